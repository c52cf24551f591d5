package zone

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/userfile"
	"halden.example/halden/snapshot"
)

// LoadFile is [Load] for the file at path, whose text must be [Whole].
func LoadFile(path string) (*snapshot.Snapshot, error) { return LoadFileSaying(path, func(string) {}) }

// LoadFileSaying is [LoadFile], and says every two seconds how far it has got.
func LoadFileSaying(path string, say func(progress string)) (*snapshot.Snapshot, error) {
	return new(Builder).loadFile(nil, path, say)
}

// LoadVersion is [LoadFileSaying] for a later version of a zone, whose name can be asked if the file needs it and does not give it.
// If that is signed or forced, it may have the records that [Publishable] sets aside, since those cannot be corrected in the file.
func LoadVersion(zoneName func() (snapshot.Name, error), path string, forced bool, say func(progress string)) (*snapshot.Snapshot, error) {
	b := Builder{setsAside: func(s Seals) bool { return s.Any() || forced }}
	return b.loadFile(zoneName, path, say)
}

func (b *Builder) loadFile(zoneName func() (snapshot.Name, error), path string, say func(progress string)) (*snapshot.Snapshot, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the zone: %w", err)
	}
	defer f.Close()
	// Only the authority knows the log's limit. A file ends, and its records seldom take more than its text.
	if info, err := f.Stat(); err == nil && info.Size() > snapshot.MaxSize/2 {
		b.Limit = min(snapshot.Limit(2*info.Size()), snapshot.MaxLimit)
	}
	return b.load(&narrator{file: f, say: say, said: time.Now()}, path, Whole, zoneName)
}

type narrator struct {
	file *os.File
	say  func(string)
	read int64
	said time.Time
}

func (r *narrator) Read(p []byte) (int, error) {
	n, err := r.file.Read(p)
	if r.read += int64(n); time.Since(r.said) >= 2*time.Second {
		of := ""
		if info, err := r.file.Stat(); err == nil && info.Size() >= r.read {
			of = fmt.Sprint(" of ", info.Size()/1e6)
		}
		r.say(fmt.Sprintf("read %d%s MB of the zone %s", r.read/1e6, of, r.file.Name()))
		r.said = time.Now()
	}
	return n, err
}

// Load reads a zone file, which must pass [Apex]. Names are relative to the owner of
// the SOA record until $ORIGIN says otherwise; $INCLUDE is refused. The file's name is
// used only in errors. It also takes what [snapshot.Snapshot.WriteTo] wrote, which
// is quicker.
func Load(r io.Reader, file string) (*snapshot.Snapshot, error) {
	return new(Builder).load(r, file, userfile.Decode, nil)
}

func (b *Builder) load(r io.Reader, file string, text func(io.Reader) io.Reader, zoneName func() (snapshot.Name, error)) (s *snapshot.Snapshot, err error) {
	in := bufio.NewReaderSize(r, 64<<10)
	if start, _ := in.Peek(len(snapshot.FileHeader)); string(start) == snapshot.FileHeader {
		if s, err = snapshot.Read(in); err == nil {
			_, err = Apex(s)
		}
	} else {
		if line, err := b.addAll(bufio.NewReader(text(in)), zoneName); err != nil {
			return nil, lineError(err, file, line, b.count)
		}
		unfit, line, setsAside := b.unfit, b.unfitLine, b.setsAside
		if s, err = b.Snapshot(); unfit != nil && (err != nil || !setsAside(SealsOf(s))) {
			return nil, lineError(rejected{unfit}, file, line, 0)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("zone %s: %w", file, err)
	}
	return s, nil
}

// A rejected error is about a record that was read, and cannot be in the zone.
type rejected struct{ error }

func lineError(err error, file string, line, after int) error {
	if _, is := err.(rejected); is || err == userfile.ErrCutShort {
		return fmt.Errorf("zone %s: %w, at line: %d", file, err, line)
	} else if after == 0 && strings.Contains(err.Error(), `"`) && !errors.Is(err, errNoOrigin) {
		// The error quotes what was found, and this may be a secret that was named by mistake.
		return fmt.Errorf("zone %s does not parse: its first record, at line %d, is not NAME TTL TYPE DATA: %s", file, line, quotation.ReplaceAllString(err.Error(), "a word"))
	}
	return fmt.Errorf("zone %s does not parse: %w, at line: %d", file, err, line)
}

var quotation = regexp.MustCompile(`".*"`)

// addAll adds the records of a zone file. With an error it returns the line at fault.
func (b *Builder) addAll(in io.ByteReader, zoneName func() (snapshot.Name, error)) (line int, err error) {
	entries, p, ttls := entryReader{in: in}, parser{zoneName: zoneName}, newTTLCheck()
	p.add = func(name snapshot.Name, r snapshot.Record) error {
		err := check(name, r)
		if err != nil && b.setsAside != nil && r.Type == dns.TypeDS && mayBeSetAside(name, r, "") {
			b.unfit, b.unfitLine, err = cmp.Or(b.unfit, err), cmp.Or(b.unfitLine, line), nil
		}
		if err == nil {
			err = cmp.Or(ttls.check(name, r), b.add(name, r))
		}
		if err != nil {
			return rejected{err}
		}
		return nil
	}
	for {
		e, err := entries.next()
		if err == io.EOF {
			return 0, nil
		} else if line = e.line; err == nil {
			err = p.parse(e)
		}
		if err != nil {
			return e.line, err
		}
	}
}

// A Builder collects the records of a whole zone. The zero value is empty.
type Builder struct {
	Limit snapshot.Limit // on the zone

	// edits has one for each record, followed by its length, by the first byte of its name's path. That leaves the collector nothing to visit.
	edits   bulk.Piles
	count   int // of edits
	bytes   int // that they take
	size    int // the least that the snapshot will take, if no record is repeated
	scratch []byte

	setsAside func(Seals) bool // whether a file with those seals may have records that are to be set aside; nil if none may
	unfit     error            // what is wrong with the first of those
	unfitLine int
}

// OrRaiseLimit ends a refusal for the log's limit.
const OrRaiseLimit = "or raise zone_limit_mib in every replica's configuration"

// CheckLimit returns an error if a zone of that size is over the limit.
func CheckLimit(size int, limit snapshot.Limit) error {
	if size > limit.Size() {
		return fmt.Errorf("it is over the limit of %d MiB: remove records, %s", limit.Size()>>20, OrRaiseLimit)
	}
	return nil
}

// Add adds a record. One that is there already is ignored.
func (b *Builder) Add(rr dns.RR) error {
	name, r, err := Record(rr)
	if err != nil {
		return err
	}
	return b.add(name, r)
}

func (b *Builder) add(name snapshot.Name, r snapshot.Record) error {
	// An endless input must not fill the memory.
	b.size += len(r.Data) + 3
	if err := CheckLimit(max(b.size, b.bytes/3), b.Limit); err != nil {
		return err
	}
	b.scratch = snapshot.AppendEdits(b.scratch[:0], []snapshot.Edit{{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}}})
	b.count, b.bytes = b.count+1, b.bytes+len(b.scratch)
	b.scratch = be.AppendUint32(b.scratch, uint32(len(b.scratch)))
	b.edits.Add(sha256.Sum256([]byte(name))[0], b.scratch)
	return nil
}

// take returns as one change the piles from the first on, until that has so many bytes, and the next pile.
// Each pile is taken from its end, so that of two equal records the first sets the TTL.
func (b *Builder) take(first, bytes int) (change []byte, next int) {
	change, count := make([]byte, ChangeHeadRoom, ChangeHeadRoom+min(bytes+b.bytes/128, b.bytes)), 0
	for next = first; next < 256 && len(change)-ChangeHeadRoom <= bytes; next++ {
		for pile := b.edits.Take(byte(next)); len(pile) > 0; count++ {
			end := len(pile) - 4
			start := end - int(be.Uint32(pile[end:]))
			change, pile = append(change, pile[start:end]...), pile[:start]
		}
	}
	return WithChangeHead(change, count), next
}

// Snapshot returns the zone, which must pass [Apex]. It leaves b empty.
func (b *Builder) Snapshot() (*snapshot.Snapshot, error) {
	return b.build(snapshot.Empty(), b.bytes)
}

// build applies the edits to s, which is empty, about so many bytes at a time.
func (b *Builder) build(s *snapshot.Snapshot, bytes int) (_ *snapshot.Snapshot, err error) {
	defer func() { *b = Builder{Limit: b.Limit} }()
	for pile := 0; pile < 256; {
		var change []byte
		change, pile = b.take(pile, bytes)
		overflow := make(chan error, 1)
		go func() {
			_, err := snapshot.Empty().Weigh(change, 0)
			overflow <- err
		}()
		s, err = s.Apply(change)
		if err = cmp.Or(<-overflow, err); err != nil {
			return nil, err
		}
	}
	if err := CheckLimit(s.Size(), b.Limit); err != nil {
		return nil, err
	}
	if _, err := Apex(s); err != nil {
		return nil, err
	}
	return s, nil
}
