// Package zone translates between snapshots and the forms that DNS tools and
// people use: zone files, the records of github.com/miekg/dns, and a text
// format for edits. It also checks a zone as a DNS server would: begin at [CheckForm]
// and [Verify].
package zone

import (
	"bufio"
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Example is a small zone file that looks like a root zone.
//
//go:embed example.zone
var Example string

// LoadFile is [Load] for the file at path.
func LoadFile(path string) (*snapshot.Snapshot, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the zone: %w", err)
	}
	defer f.Close()
	return Load(f, path)
}

// Load reads a zone file, which must pass [Apex]. Names are relative to the
// root until $ORIGIN says otherwise; $INCLUDE is refused. The file's name is
// used only in errors.
func Load(r io.Reader, file string) (*snapshot.Snapshot, error) {
	var b Builder
	parser := dns.NewZoneParser(bufio.NewReader(r), ".", "")
	for rr, ok := parser.Next(); ok; rr, ok = parser.Next() {
		if err := b.Add(rr); err != nil {
			return nil, fmt.Errorf("zone %s: %w", file, err)
		}
	}
	if err := parser.Err(); err != nil && b.size == 0 {
		// The parser quotes what it found, and this may be a secret that was named by mistake.
		_, where, _ := strings.Cut(err.Error(), " at line: ")
		return nil, fmt.Errorf("zone %s does not parse: its first record, at line %s, is not NAME TTL TYPE DATA", file, cmp.Or(where, "1"))
	} else if err != nil {
		return nil, fmt.Errorf("zone %s does not parse: %w", file, err)
	}
	s, err := b.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("zone %s: %w", file, err)
	}
	return s, nil
}

// A Builder collects the records of a whole zone. The zero value is empty.
type Builder struct {
	records map[snapshot.Name][]snapshot.Record
	size    int
}

// Add adds a record. One that is there already is ignored.
func (b *Builder) Add(rr dns.RR) error {
	name, r, err := Record(rr)
	if err != nil {
		return err
	}
	if b.records == nil {
		b.records = map[snapshot.Name][]snapshot.Record{}
	}
	// This is the least that the snapshot will take. An endless input must not fill the memory.
	if b.size += len(r.Data) + 3; b.records[name] == nil {
		b.size += len(name)
	}
	if b.size > snapshot.MaxSize {
		return fmt.Errorf("it is over the limit of %d MiB", snapshot.MaxSize>>20)
	}
	b.records[name] = append(b.records[name], r)
	return nil
}

// Snapshot returns the zone, which must pass [Apex].
func (b *Builder) Snapshot() (*snapshot.Snapshot, error) {
	edits := make([]snapshot.Edit, 0, len(b.records))
	for name, records := range b.records {
		e := snapshot.Edit{Op: snapshot.Replace, Name: name, Records: records}
		if err := e.Check(); err != nil {
			return nil, err
		}
		edits = append(edits, e)
	}
	s, err := Apply(snapshot.Empty(), edits)
	if err != nil {
		return nil, err
	}
	if _, err := Apex(s); err != nil {
		return nil, err
	}
	return s, nil
}

// Apply returns what edits make of s.
func Apply(s *snapshot.Snapshot, edits []snapshot.Edit) (*snapshot.Snapshot, error) {
	return s.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: edits}))
}

// FirstChanges returns the changes that make s of the empty snapshot. They
// depend on nothing else, so replicas that load the same zone agree on them.
func FirstChanges(s *snapshot.Snapshot) []byte {
	first := snapshot.Change{ID: snapshot.ChangeID("first zone"), Edits: snapshot.Diff(snapshot.Empty(), s)}
	return snapshot.AppendChange(nil, first)
}

// Apex returns the name of the zone in s. It fails unless s has exactly one SOA
// record, and no name outside that record's zone.
func Apex(s *snapshot.Snapshot) (snapshot.Name, error) {
	var apex snapshot.Name
	names := make([]snapshot.Name, 0, s.Len())
	for name, records := range s.All() {
		names = append(names, name)
		for _, r := range records {
			if r.Type != dns.TypeSOA {
				continue
			}
			if apex != "" {
				return "", fmt.Errorf("it has two SOA records, at %v and %v; a zone has one", apex, name)
			}
			if _, err := RR(name, r); err != nil {
				return "", err
			}
			apex = name
		}
	}
	if apex == "" {
		return "", errors.New("it has no SOA record")
	}
	for _, name := range names {
		if !name.Within(apex) {
			return "", fmt.Errorf("%v is outside the zone %v", name, apex)
		}
	}
	return apex, nil
}

// SOA returns the SOA record among a name's records, or nil unless there is
// exactly one and it is well-formed.
func SOA(name snapshot.Name, records []snapshot.Record) *dns.SOA {
	soas := slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return r.Type != dns.TypeSOA })
	if len(soas) != 1 {
		return nil
	}
	rr, _ := RR(name, soas[0])
	soa, _ := rr.(*dns.SOA)
	return soa
}

// Newer reports whether serial a comes after b, in the arithmetic of RFC 1982.
func Newer(a, b uint32) bool { return int32(a-b) > 0 }

// Write writes s as a zone file, in the canonical order of RFC 4034 but with
// the SOA record first.
func Write(w io.Writer, s *snapshot.Snapshot) error {
	buffered := bufio.NewWriter(w)
	for _, name := range sortedNames(s) {
		records := s.Lookup(name)
		if i := slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeSOA }); i > 0 {
			records = slices.Concat(records[i:i+1], records[:i], records[i+1:])
		}
		for _, r := range records {
			fmt.Fprintln(buffered, Text(name, r))
		}
	}
	return buffered.Flush()
}

func sortedNames(s *snapshot.Snapshot) []snapshot.Name {
	names := make([]snapshot.Name, 0, s.Len())
	for name := range s.All() {
		names = append(names, name)
	}
	slices.SortFunc(names, Compare)
	return names
}

// Compare orders names as RFC 4034 does: label by label, from the right.
func Compare(a, b snapshot.Name) int {
	var bufferA, bufferB [8][]byte
	as, bs := labels(bufferA[:0], a), labels(bufferB[:0], b)
	for i := 1; i <= min(len(as), len(bs)); i++ {
		if order := bytes.Compare(as[len(as)-i], bs[len(bs)-i]); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(as), len(bs))
}

func labels(dst [][]byte, name snapshot.Name) [][]byte {
	for wire := []byte(name); len(wire) > 1; wire = wire[1+wire[0]:] {
		dst = append(dst, wire[1:1+wire[0]])
	}
	return dst
}
