package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// An index lists the statements that edit each name. It is made from the ledger alone, so whatever is lost or damaged is made anew.
// Old statements are in parts, on disk. The newest are in memory until they make a part, so a start reads only those again.
type index struct {
	folder         string
	ledger         *ledger.Ledger
	partStatements uint64 // a part covers at most so many

	mu    sync.Mutex
	parts []*part // in order; there is a gap where one was damaged. The slice is replaced, never altered
	tail  stretch // it follows the parts
}

// A stretch is the edits of some consecutive statements, in their order. Edits are only ever appended.
type stretch struct {
	first, next uint64
	edits       []edit
}

const (
	indexFolder = "edited"
	// A part ends after so many edits, which take 24 MiB in memory, or after so many statements.
	partEdits, partStatements = 1 << 20, 1 << 16
	// indexWait is how long a reader waits for the index to reach a statement.
	indexWait = 4 * time.Second
)

var (
	errBehind  = errors.New("this archive's index has not come that far: try again, or ask another")
	errTooMany = fmt.Errorf("over %d of those statements edit that name: ask about fewer", client.MaxEdited)
)

// openIndex keeps the parts that are of the ledger's log, and removes all else.
func openIndex(data string, l *ledger.Ledger) (*index, error) {
	x := &index{folder: filepath.Join(data, indexFolder), ledger: l, partStatements: partStatements, tail: stretch{first: 1, next: 1}}
	unfit := []string{filepath.Join(data, "edited.db"), filepath.Join(data, "edited.db.seal")} // the index of 0.7.1
	files, err := os.ReadDir(x.folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files { // their names are in the order of their statements
		path := filepath.Join(x.folder, file.Name())
		p, err := readPart(path)
		if err != nil || !x.fits(p) {
			unfit = append(unfit, path)
			continue
		}
		x.parts, x.tail = append(x.parts, p), stretch{first: p.Last + 1, next: p.Last + 1}
	}
	for _, path := range unfit {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	return x, nil
}

func (x *index) fits(p *part) bool {
	root, err := x.ledger.RootAt(p.Last)
	return err == nil && root == p.Root && p.First >= x.tail.first && p.path == x.pathOf(p.First)
}

func (x *index) pathOf(first uint64) string {
	return filepath.Join(x.folder, fmt.Sprintf("%016d", first))
}

func (x *index) now() ([]*part, stretch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.parts, x.tail
}

// update takes the index to the ledger's head, and fills its gaps. A statement that the ledger lacks holds up only its own part. It is for one goroutine.
func (x *index) update(ctx context.Context) error {
	err := x.extendTail(ctx)
	parts, tail := x.now()
	first := uint64(1)
	for _, p := range parts {
		err, first = cmp.Or(x.fillGap(ctx, first, p.First), err), p.Last+1
	}
	return cmp.Or(x.fillGap(ctx, first, tail.first), err)
}

func (x *index) extendTail(ctx context.Context) error {
	for {
		_, tail := x.now()
		tail, err := x.extend(ctx, tail, x.ledger.Head().Number+1)
		x.mu.Lock()
		x.tail = tail
		x.mu.Unlock()
		if err != nil || !x.isFull(tail) {
			return err
		}
		if err := x.store(tail); err != nil {
			return err
		}
	}
}

func (x *index) fillGap(ctx context.Context, first, end uint64) error {
	for first < end {
		r, err := x.extend(ctx, stretch{first: first, next: first}, end)
		if err == nil {
			err = x.store(r)
		}
		if err != nil {
			return err
		}
		first = r.next
	}
	return nil
}

func (x *index) isFull(r stretch) bool {
	return len(r.edits) >= partEdits || r.next-r.first >= x.partStatements
}

// extend adds the statements below end, until the stretch is full. With an error, it returns the stretch as far as it has come.
func (x *index) extend(ctx context.Context, r stretch, end uint64) (stretch, error) {
	for ; r.next < end && !x.isFull(r); r.next++ {
		edits, err := x.appendEdits(r.edits, r.next)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return r, err
		}
		r.edits = edits
	}
	return r, nil
}

func (x *index) appendEdits(edits []edit, number uint64) ([]edit, error) {
	statement, err := x.ledger.Parsed(number)
	if err != nil || statement.PayloadSize() == 0 {
		return edits, err
	}
	payload, err := x.ledger.Payload(number)
	if err != nil {
		return edits, err
	}
	var last []byte
	err = snapshot.EditedNames(statement.ChangesIn(payload), func(name []byte, _ snapshot.Op) {
		if string(name) != string(last) {
			edits, last = append(edits, edit{hashOf(name), number}), name
		}
	})
	return edits, err
}

// store makes a part of a stretch. If that is the tail, the next begins.
func (x *index) store(r stretch) error {
	root, err := x.ledger.RootAt(r.next - 1)
	if err = cmp.Or(err, os.MkdirAll(x.folder, 0o700)); err != nil {
		return err
	}
	p, err := writePart(x.pathOf(r.first), span{r.first, r.next - 1, root}, slices.Clone(r.edits)) // readers have the edits too
	if err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.parts = append(slices.Clone(x.parts), p)
	slices.SortFunc(x.parts, func(a, b *part) int { return cmp.Compare(a.First, b.First) })
	if r.first == x.tail.first {
		x.tail = stretch{first: r.next, next: r.next}
	}
	return nil
}

// drop leaves a gap, whose first part will take the place of the file.
func (x *index) drop(damaged *part) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.parts = slices.DeleteFunc(slices.Clone(x.parts), func(p *part) bool { return p == damaged })
}

// list returns a line for each statement from first to last that edits a name.
func (x *index) list(name snapshot.Name, first, last uint64) (lines []byte, err error) {
	parts, tail := x.now()
	if last >= tail.next {
		return nil, errBehind
	}
	hash, next, count := hashOf([]byte(name)), max(first, 1), 0
	add := func(number uint64) {
		if number >= next && number <= last {
			lines, next, count = fmt.Appendln(lines, number), number+1, count+1
		}
	}
	for _, p := range parts {
		if next > last || next < p.First || count > client.MaxEdited {
			break
		} else if next > p.Last {
			continue
		}
		numbers, err := p.numbers(hash)
		if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			x.drop(p)
		}
		if err != nil {
			return nil, errBehind
		}
		for _, number := range numbers {
			add(number)
		}
		next = p.Last + 1
	}
	hasGap := next <= last && next < tail.first
	for _, e := range tail.edits {
		if e.name == hash {
			add(e.number)
		}
	}
	switch {
	case count > client.MaxEdited:
		return nil, errTooMany
	case hasGap:
		return nil, errBehind
	}
	return lines, nil
}

// newest returns the statements that edit a name, as far as the index has come. If those are too many, it leaves out the oldest.
func (x *index) newest(name snapshot.Name) (numbers []uint64, err error) {
	_, tail := x.now()
	reached := tail.next - 1
	lines, err := x.list(name, 1, reached)
	if err == errTooMany {
		lines, err = x.list(name, reached-client.MaxEdited+1, reached)
	}
	for line := range strings.FieldsSeq(string(lines)) {
		number, _ := strconv.ParseUint(line, 10, 64)
		numbers = append(numbers, number)
	}
	return numbers, err
}

// ServeHTTP answers /edited/{first}/{last}/{name...}.
func (x *index) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "public, max-age=1") // also a refusal, or a cache would pass those one at a time
	first, badFirst := strconv.ParseUint(r.PathValue("first"), 10, 62)
	last, badLast := strconv.ParseUint(r.PathValue("last"), 10, 62)
	name, badName := snapshot.ParseName(cmp.Or(r.PathValue("name"), "."))
	if cmp.Or(badFirst, badLast, badName) != nil {
		http.Error(w, "ask for /edited/FIRST/LAST/NAME", http.StatusNotFound)
		return
	}
	lines, err := x.list(name, first, last)
	for began := time.Now(); err == errBehind && time.Since(began) < indexWait && r.Context().Err() == nil; {
		time.Sleep(50 * time.Millisecond)
		lines, err = x.list(name, first, last)
	}
	switch err {
	case nil:
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Write(lines)
	case errTooMany:
		http.Error(w, err.Error(), http.StatusBadRequest)
	default: // any other error may name the archive's files
		http.Error(w, errBehind.Error(), http.StatusServiceUnavailable)
	}
}
