package snapshot

import (
	"bytes"
	"fmt"
	"testing"
)

func TestBesideCountsWhatAnEditCopies(t *testing.T) {
	replace := func(s *Snapshot, name string, rrtype uint16, size int) *Snapshot {
		parsed, err := ParseName(name)
		if err != nil {
			t.Fatal(err)
		}
		edit := Edit{Op: Replace, Name: parsed, Type: rrtype, Records: []Record{{Type: rrtype, Data: make([]byte, size)}}}
		next, err := s.Apply(AppendChange(nil, Change{Edits: []Edit{edit}}))
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	const size, all = 30_000, 1 << 30
	s := Empty()
	for i := range 50 {
		s = replace(s, fmt.Sprintf("name%d.", i), 65280, size)
	}
	if got := s.Beside(replace(s, "name7.", 65281, 1), all); got < size || got > size+2000 {
		t.Errorf("a short edit of a name of %d bytes leaves %d behind", size, got)
	}
	if got := s.Beside(s, all); got != 0 {
		t.Errorf("a snapshot holds %d bytes beside itself", got)
	}
	if got := s.Beside(Empty(), all); got < s.Size() {
		t.Errorf("a snapshot of %d bytes holds %d", s.Size(), got)
	}
	if got := s.Beside(Empty(), size); got != size {
		t.Errorf("the count goes on to %d", got)
	}
}

// A busy second has thousands of edits, most of them of the same few names.
func TestABusySecondCopiesLittleBesideItsNames(t *testing.T) {
	edits := func(count, names int, data byte) (all []Edit) {
		for i := range count {
			all = append(all, Edit{Op: Replace, Name: nameOf(i % names), Records: []Record{{65280, 60, bytes.Repeat([]byte{data}, 200)}}})
		}
		return all
	}
	const hot = 1000
	first := must(Empty().Apply(encode(edits(90_000, 90_000, 1)...)))
	second := must(first.Apply(encode(edits(9000, hot, 2)...)))
	third := must(second.Apply(encode(edits(9000, hot, 3)...)))
	if copied := second.Beside(third, 1<<30); copied > hot*1500 {
		t.Errorf("edits of %d names copy %d bytes", hot, copied)
	}
}
