// Package zone translates between snapshots and the forms that DNS tools and
// people use: zone files, the records of github.com/miekg/dns, and a text
// format for edits. It also checks a zone as a DNS server would: begin at [CheckForm]
// and [Verified.Next].
//
// A check that reads every name has a second form, whose name starts with Begin. That joins a
// [snapshot.Pass], and returns the function that gives its result. So many checks cost one reading.
package zone

import (
	"bufio"
	"cmp"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Example is a small zone file that looks like a root zone.
//
//go:embed example.zone
var Example string

// Apply returns what edits make of s.
func Apply(s *snapshot.Snapshot, edits []snapshot.Edit) (*snapshot.Snapshot, error) {
	return s.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: edits}))
}

// FirstChanges returns the changes that make the [Publishable] form of s out of the empty snapshot. They
// depend on nothing else, so replicas that load the same zone agree on them.
func FirstChanges(s *snapshot.Snapshot) []byte {
	if trimmed, err := Publishable(s, nil); err == nil { // or else the gate says what is wrong with it
		s = trimmed
	}
	return s.AsChange(snapshot.ChangeID("first zone"))
}

// Apex returns the name of the zone in s. It fails unless s has exactly one SOA
// record, and no name outside that record's zone.
func Apex(s *snapshot.Snapshot) (snapshot.Name, error) {
	return BeginApex(snapshot.NewPass(snapshot.Empty(), s))()
}

// BeginApex is [Apex] for the new snapshot of a pass.
func BeginApex(pass *snapshot.Pass) func() (snapshot.Name, error) {
	type finding struct {
		soas    []snapshot.Difference // the first two, each as the one new record
		outside snapshot.Name         // the first
	}
	likely := FindApex(pass.New)
	look := func(share []snapshot.Difference) (f finding) {
		for _, d := range share {
			if f.outside == "" && !d.Name.Within(likely) {
				f.outside = d.Name
			}
			for i, r := range d.New {
				if r.Type == dns.TypeSOA && len(f.soas) < 2 {
					f.soas = append(f.soas, snapshot.Difference{Name: d.Name, New: d.New[i : i+1]})
				}
			}
		}
		return f
	}
	var apex, outside snapshot.Name
	wait := snapshot.Join(pass.From(snapshot.Empty()), look, func(f finding) error {
		outside = cmp.Or(outside, f.outside)
		for _, soa := range f.soas {
			if apex != "" {
				return fmt.Errorf("it has two SOA records, at %v and %v; a zone has one", apex, soa.Name)
			}
			if _, err := RR(soa.Name, soa.New[0]); err != nil {
				return err
			}
			apex = soa.Name
		}
		return nil
	})
	return func() (snapshot.Name, error) {
		switch err := wait(); {
		case err != nil:
			return "", err
		case apex == "":
			return "", errors.New("it has no SOA record")
		case outside != "":
			return "", fmt.Errorf("%v is outside the zone %v", outside, apex)
		}
		return apex, nil
	}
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
	var bufferA, bufferB [8]string
	as, bs := labels(bufferA[:0], a), labels(bufferB[:0], b)
	for i := 1; i <= min(len(as), len(bs)); i++ {
		if order := cmp.Compare(as[len(as)-i], bs[len(bs)-i]); order != 0 {
			return order
		}
	}
	return cmp.Compare(len(as), len(bs))
}

func labels(dst []string, name snapshot.Name) []string {
	for wire := string(name); len(wire) > 1; wire = wire[1+wire[0]:] {
		dst = append(dst, wire[1:1+wire[0]])
	}
	return dst
}

// SerialOf returns the serial of s, if that is a zone.
func SerialOf(s *snapshot.Snapshot) (uint32, bool) {
	soa, count := s.First(FindApex(s), dns.TypeSOA)
	soa.TTL = 0 // only the form of the data matters
	if count != 1 || soa.Check() != nil {
		return 0, false
	}
	return binary.BigEndian.Uint32(soa.Data[len(soa.Data)-20:]), true // four more numbers follow it
}
