package application

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
)

const (
	// MaxApplicants bounds the records of lines that no roster lists, since anyone may apply.
	MaxApplicants = 1000
	// keptFor is how long such a record outlasts its last renewal.
	keptFor = 7 * 24 * time.Hour
	// maxAhead allows for an applicant's clock. Without a limit, one application could pass for running for ever.
	maxAhead = time.Minute
)

var (
	errFull = fmt.Errorf("%d other applicants are waiting: try later, or send the authority your line in another way", MaxApplicants)
	errBusy = errors.New("too many applications are coming at once")
)

// A Record is the newest application of one line.
type Record struct {
	Application
	// WasListed says that a roster in office has had the line. A witness that was dropped may go on applying.
	WasListed bool `json:"was_listed,omitempty"`
}

// Listing returns the record's line, or zero if that is malformed. No record of a [Book] has such a one.
func (r Record) Listing() cosign.Listing {
	l, _ := cosign.ParseListing(r.Line)
	return l
}

// In reports whether a roster, which may be nil, has exactly the record's line.
func (r Record) In(roster *cosign.Roster) bool {
	if roster == nil {
		return false
	}
	i, named := roster.Index(r.Listing().Name)
	return named && roster.Listing(i).String() == r.Line
}

// RunsAt reports whether the witness, if it is not listed, has renewed its application as a running one does. Two renewals may be lost.
func (r Record) RunsAt(now time.Time) bool {
	return r.Running && now.Sub(time.UnixMilli(r.Time)) < 3*RenewWaiting
}

// Rosters are those whose witnesses always have room in a book. Proposed may be nil.
type Rosters struct{ InOffice, Proposed *cosign.Roster }

func (rs Rosters) list(r Record) bool { return r.In(rs.InOffice) || r.In(rs.Proposed) }

// A Book is the records that one replica has. It is safe for concurrent use, and its zero value is empty.
type Book struct {
	mu         sync.Mutex
	records    map[string]Record // by line
	applicants map[string]bool   // the lines among those that no roster lists
	hasNews    bool              // a record has come or gone, or has other details, since the last [Book.TakeNews]
}

// Add takes a record unless the book has it or a later one, and reports whether it did. Before it spends 2 ms on the key of an
// unknown line, it asks mayCheck.
func (b *Book) Add(r Record, rosters Rosters, now time.Time, mayCheck func() bool) (added bool, err error) {
	origin := rosters.InOffice.Origin
	line, err := r.open(origin)
	if err != nil {
		return false, err
	}
	if time.UnixMilli(r.Time).Sub(now) > maxAhead || now.Sub(time.UnixMilli(r.Time)) > keptFor && !rosters.list(r) {
		return false, errors.New("the application's date is wrong: check this machine's clock")
	}
	if !b.has(r.Line) && !rosters.list(r) {
		if !mayCheck() {
			return false, errBusy
		}
		if err := r.checkKey(line, origin); err != nil {
			return false, err
		}
	}
	return b.put(r, rosters, now)
}

func (b *Book) has(line string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, known := b.records[line]
	return known
}

// put takes a record that has been checked.
func (b *Book) put(r Record, rosters Rosters, now time.Time) (added bool, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.records == nil {
		b.records, b.applicants = map[string]Record{}, map[string]bool{}
	}
	old, known := b.records[r.Line]
	if !known && !rosters.list(r) {
		if len(b.applicants) >= MaxApplicants && !b.dropStillest(now) {
			return false, errFull
		}
		b.applicants[r.Line] = true
	}
	added = !known || r.Time > old.Time
	if !added {
		r.Application = old.Application
	}
	r.WasListed = r.WasListed || old.WasListed || r.In(rosters.InOffice)
	b.hasNews = b.hasNews || r.Operator != old.Operator || r.WasListed != old.WasListed || len(r.Endorsements) != len(old.Endorsements)
	b.records[r.Line] = r
	return added, nil
}

// dropStillest makes room, unless every applicant has lately renewed. So a flood pushes out no witness that runs.
func (b *Book) dropStillest(now time.Time) bool {
	line := slices.MinFunc(slices.Collect(maps.Keys(b.applicants)), func(x, y string) int { return cmp.Compare(b.records[x].Time, b.records[y].Time) })
	if now.Sub(time.UnixMilli(b.records[line].Time)) < 3*RenewWaiting {
		return false
	}
	b.drop(line)
	return true
}

func (b *Book) drop(line string) {
	delete(b.records, line)
	delete(b.applicants, line)
	b.hasNews = true
}

// Tidy notes who is listed, and drops the applicants that have long been silent.
func (b *Book) Tidy(rosters Rosters, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for line, r := range b.records {
		if !r.WasListed && r.In(rosters.InOffice) {
			r.WasListed = true
			b.records[line], b.hasNews = r, true
		}
		switch {
		case rosters.list(r):
			delete(b.applicants, line)
		case now.Sub(time.UnixMilli(r.Time)) > keptFor:
			b.drop(line)
		default:
			b.applicants[line] = true
		}
	}
}

// All returns the records in the order of their lines, and so of their names.
func (b *Book) All() []Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := slices.AppendSeq([]Record{}, maps.Values(b.records))
	slices.SortFunc(all, func(x, y Record) int { return cmp.Compare(x.Line, y.Line) })
	return all
}

// IsEmpty reports whether the book has no record.
func (b *Book) IsEmpty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.records) == 0
}

// TakeNews reports whether more than renewals have happened since its last call.
func (b *Book) TakeNews() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	had := b.hasNews
	b.hasNews = false
	return had
}
