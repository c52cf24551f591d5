package snapshot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// lopsided has 5,000 small names, and 40 of the largest in one part of 256. Two more of those share 32 bits.
func lopsided() *Snapshot {
	records := []Record{{Type: 65280, Data: make([]byte, MaxRecords-16)}}
	edits := []Edit{{Op: Add, Name: must(ParseName("n8251")), Records: records}, {Op: Add, Name: must(ParseName("n115747")), Records: records}}
	for i := 0; len(edits) < 42; i++ {
		if name := must(ParseName(fmt.Sprint("large", i))); keyOf([]byte(name))[0] == 0x5a {
			edits = append(edits, Edit{Op: Add, Name: name, Records: records})
		}
	}
	return must(sample(5000).Apply(encode(edits...)))
}

func TestPiecesOfAnyShapeAreSmallAndMakeTheSnapshot(t *testing.T) {
	s, r := lopsided(), rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{1, 2, 256, 4096} {
		for _, pager := range []*Pager{nil, NewPager(new(pile), 1<<10)} {
			a := must(pager.NewAssembler(s.Root(), n))
			var wanted []Prefix
			for i := range n {
				p, _ := PrefixOf(i, n)
				wanted = append(wanted, p)
			}
			for len(wanted) > 0 {
				i := r.IntN(len(wanted))
				p := wanted[i]
				piece := s.Piece(p, PieceSize)
				if len(piece) > 140<<10 || a.Snapshot() != nil {
					t.Fatalf("%d parts: a piece has %d bytes, and %d parts are missing", n, len(piece), a.Missing())
				}
				wanted = append(slices.Delete(wanted, i, i+1), must(a.AddPiece(p, piece))...)
				if _, err := a.AddPiece(p, piece); err == nil {
					t.Fatal("a piece is taken twice")
				}
			}
			got := a.Snapshot()
			if got.Root() != s.Root() || got.tally != s.tally || !slices.Equal(got.AsChange([16]byte{}), s.AsChange([16]byte{})) {
				t.Fatalf("%d parts make another snapshot", n)
			}
			if pager != nil && got.Loose() > 2<<10+n*4*nodeBytes {
				t.Errorf("%d parts leave %d bytes in memory", n, got.Loose())
			}
		}
	}
}

func TestAPieceThatHidesTooMuchIsRefused(t *testing.T) {
	s := lopsided()
	a := must(NewAssembler(s.Root(), 1))
	names := slices.Collect(s.Names())
	for name, piece := range map[string][]byte{
		"all":          s.Piece(Prefix{}, 0),
		"too early":    s.Piece(Prefix{}, 1),
		"in its midst": s.ProveAll(slices.Delete(names, 4000, 4500)),
	} {
		if _, err := a.AddPiece(Prefix{}, piece); !errors.Is(err, errCutEarly) {
			t.Errorf("a piece that hides %s: error %v", name, err)
		}
	}
	if s.Piece(Prefix{Bits: keyBits + 1}, PieceSize) != nil {
		t.Error("a prefix may be longer than a path")
	}
}
