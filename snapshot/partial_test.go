package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
)

func numberedName(i int) Name { return Name(fmt.Sprintf("\x05%05d\x00", i)) }

// evenNames returns a snapshot of the even numbers below limit.
func evenNames(t testing.TB, limit int) *Snapshot {
	var edits []Edit
	for i := 0; i < limit; i += 2 {
		edits = append(edits, Edit{Op: Add, Name: numberedName(i), Records: []Record{{Type: 65280, Data: fmt.Append(nil, i)}}})
	}
	s, err := Empty().Apply(AppendChange(nil, Change{Edits: edits}))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOneProofShowsSeveralNames(t *testing.T) {
	for _, size := range []int{0, 1, 10, 3000} {
		s, names := evenNames(t, size), []Name{numberedName(0)}
		for i := range 40 {
			names = append(names, numberedName(i*7))
			p, err := OpenPartial(s.Root(), s.ProveAll(names))
			if err != nil {
				t.Fatal(err)
			}
			listed := slices.Collect(p.Names())
			for _, name := range names {
				got, shown := p.Lookup(name)
				if !shown || !slices.EqualFunc(got, s.Lookup(name), Record.Equal) || slices.Contains(listed, name) != (got != nil) || len(listed) > len(names) {
					t.Fatalf("%v among %d: %v, %v, in %v", name, size, got, shown, listed)
				}
			}
		}
	}
}

func TestAPartialHasFewBranches(t *testing.T) {
	s := evenNames(t, 2*partialBranches)
	if _, err := OpenPartial(s.Root(), s.ProveAll(slices.Collect(s.Names()))); !errors.Is(err, errShape) {
		t.Error(err)
	}
}

func FuzzOpenPartial(f *testing.F) {
	s := evenNames(f, 40)
	f.Add(s.ProveAll([]Name{numberedName(1), numberedName(2)}))
	f.Add(bytes.ReplaceAll(s.Prove(numberedName(2)), []byte("\x012"), []byte("\x013")))
	f.Fuzz(func(t *testing.T, proof []byte) {
		p, err := OpenPartial(s.Root(), proof)
		for i := 0; err == nil && i < 40; i++ {
			if got, shown := p.Lookup(numberedName(i)); shown && !slices.EqualFunc(got, s.Lookup(numberedName(i)), Record.Equal) {
				t.Errorf("%d has %v", i, got)
			}
		}
	})
}
