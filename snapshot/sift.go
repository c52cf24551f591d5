package snapshot

import (
	"io"
	"slices"
)

// longestEdit bounds the bytes of an edit, and those of a change's head.
const longestEdit = maxName + MaxRecords + 16

// SiftChanges is [ChangesAt] for a list that is too large to hold. The name must not be empty.
func SiftChanges(list io.WriterTo, name Name) ([]Change, error) {
	s := sifter{name: name}
	if _, err := list.WriteTo(&s); err != nil {
		return nil, err
	}
	if err := s.sift(len(s.unread)); err != nil {
		return nil, err
	}
	return s.changes, nil
}

type sifter struct {
	name    Name
	changes []Change
	unread  []byte
	left    uint64 // see [scanner]
}

func (s *sifter) Write(data []byte) (int, error) {
	s.unread = append(s.unread, data...)
	if len(s.unread) < 4*longestEdit {
		return len(data), nil
	}
	return len(data), s.sift(len(s.unread) - longestEdit - 1)
}

// sift reads what begins before end.
func (s *sifter) sift(end int) error {
	list := scanner{cursor{data: s.unread}, s.left, end}
	err := list.scan(func(id [16]byte) { s.changes = append(s.changes, Change{ID: id}) }, func(e rawEdit, _, _ int) {
		if string(e.name) == string(s.name) {
			last := &s.changes[len(s.changes)-1]
			e.records = slices.Clone(e.records)
			last.Edits = append(last.Edits, e.decode())
		}
	})
	s.unread, s.left = append(s.unread[:0], s.unread[list.at:]...), list.left
	return err
}
