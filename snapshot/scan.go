package snapshot

import (
	"bytes"
	"fmt"
	"iter"
	"math"
)

// Most of the time that it takes to read a list of changes goes into checking its records. So a long list is
// first skimmed, which finds only where its edits are, and then checked in stretches, on all processors.

// stretchBytes take about half a millisecond to check.
const stretchBytes = 512 << 10

// A scanner reads some of a list of changes. It allocates nothing.
type scanner struct {
	cursor
	left uint64 // the edits of the present change that are still to come
	end  int    // it stops here, which is between two edits or changes
}

func scannerOf(changes []byte) scanner { return scanner{cursor{data: changes}, 0, len(changes)} }

// scanChanges checks a list of changes, and reports the start of each change, and each edit with its place.
func scanChanges(changes []byte, begin func(id [16]byte), edit func(e rawEdit, from, to int)) error {
	s := scannerOf(changes)
	return s.scan(begin, edit)
}

// skimChanges is [scanChanges] for one who needs no record. It lets by some edits that are malformed.
func skimChanges(changes []byte, edit func(e rawEdit, from, to int)) {
	s := scannerOf(changes)
	s.skims = true
	s.scan(func([16]byte) {}, edit)
}

func (s *scanner) scan(begin func(id [16]byte), edit func(e rawEdit, from, to int)) error {
	for s.err == nil && (s.at < s.end || s.left > 0 && !s.more()) {
		if s.left == 0 {
			var id [16]byte
			copy(id[:], s.take(len(id)))
			begin(id)
			s.left = s.number(math.MaxUint32)
			continue
		}
		from := s.at
		e := s.edit()
		s.left--
		if s.err == nil {
			edit(e, from, s.at)
		}
	}
	if s.err != nil {
		return fmt.Errorf("malformed changes: %w", s.err)
	}
	return nil
}

// stretchesOf divides a list of changes, and guesses its number of steps. Whatever is malformed is left for the stretches to report.
func stretchesOf(changes []byte) (stretches []scanner, steps int) {
	stretches = []scanner{scannerOf(changes)}
	if len(changes) < ownShares*stretchBytes {
		return stretches, 1 + len(changes)/100 // enough for most delegations
	}
	skimmer := scannerOf(changes)
	skimmer.skims = true
	var name []byte
	skimmer.scan(func([16]byte) { name = nil }, func(e rawEdit, _, to int) {
		if !bytes.Equal(e.name, name) {
			name = e.name
			steps++
		}
		if last := &stretches[len(stretches)-1]; to-last.at >= stretchBytes {
			last.end = to
			stretches = append(stretches, scanner{cursor{data: changes, at: to}, skimmer.left, len(changes)})
		}
	})
	return stretches, steps + len(stretches)
}

// eachOf yields in their order what work makes of some items, as [inOrder] does.
func eachOf[I, T any](items []I, work func(I) T) iter.Seq[T] {
	return inOrder(func(yield func(func() T) bool) {
		for _, item := range items {
			if !yield(func() T { return work(item) }) {
				return
			}
		}
	})
}

// A found is what a stretch has, up to its first error.
type found[T any] struct {
	items []T
	err   error
}

// gather appends what find appends for each stretch, and stops at the first error.
func gather[T any](dst []T, stretches []scanner, find func(dst []T, s scanner) ([]T, error)) ([]T, error) {
	if isShort := stretches[len(stretches)-1].end < ownShares*stretchBytes; isShort {
		var err error
		for i := 0; i < len(stretches) && err == nil; i++ {
			dst, err = find(dst, stretches[i])
		}
		return dst, err
	}
	for f := range eachOf(stretches, func(s scanner) (f found[T]) { f.items, f.err = find(nil, s); return f }) {
		if f.err != nil {
			return nil, f.err
		}
		dst = append(dst, f.items...)
	}
	return dst, nil
}

// changeStarts checks a list of changes, and returns where each begins.
func changeStarts(changes []byte) ([]int, error) {
	stretches, _ := stretchesOf(changes)
	return gather(nil, stretches, func(starts []int, s scanner) ([]int, error) {
		err := s.scan(func(id [16]byte) { starts = append(starts, s.at-len(id)) }, func(rawEdit, int, int) {})
		return starts, err
	})
}
