package snapshot

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func pagerInMemory() (*Pager, *pile) {
	store := &pile{make([]byte, 0, 64<<20)}
	return NewPager(fixedPile{store, store.data[:cap(store.data)]}, 256<<10), store
}

func TestALenderSavesWritesAndHasNoSayInTheResult(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	p, store := pagerInMemory()
	base := p.Empty()
	for round := range 2 {
		edits := manyEdits(r)
		before := len(store.data)
		lender := must(base.Apply(encode(edits...)))
		whole := len(store.data) - before
		end := lender.Lend()
		for _, c := range []struct {
			edits []Edit
			most  int
		}{{slices.Concat(edits, manyEdits(r)[:3]), whole / 10}, {manyEdits(r), 3 * whole}} {
			before = len(store.data)
			got, want := must(base.Apply(encode(c.edits...))), must(must(Empty().Apply(base.AsChange([16]byte{}))).Apply(encode(c.edits...)))
			if got.Root() != want.Root() || got.tally != want.tally || !bytes.Equal(got.AsChange([16]byte{}), want.AsChange([16]byte{})) {
				t.Fatalf("round %d: it is another snapshot", round)
			}
			if written := len(store.data) - before; written > c.most || !got.Spilled() {
				t.Errorf("round %d: %d bytes are written, and the lender wrote %d", round, written, whole)
			}
		}
		end()
		if p.lender() != nil {
			t.Fatal("it still lends")
		}
		base = lender
	}
}

func TestDamageShowsInARunThatIsRememberedAsSound(t *testing.T) {
	r := rand.New(rand.NewPCG(13, 14))
	p, store := pagerInMemory()
	s := must(p.Empty().Apply(encode(manyEdits(r)...)))
	want, runs, remembered := s.AsChange([16]byte{}), 0, 0
	var visit func(n *node)
	visit = func(n *node) {
		switch open := n.open(); {
		case open.isBranch():
			visit(open.child[0])
			visit(open.child[1])
		case n.isPaged():
			runs++
			if p.sound.has(n.hash, open.run.bytes()) {
				remembered++
			}
			spoilt := &store.data[int(n.page.Offset)+r.IntN(int(n.page.Size))]
			*spoilt ^= 1 << r.IntN(8)
			if CatchDamage(func() error { n.open(); return nil }) == nil {
				t.Fatal("a damaged run is read")
			}
			copy(store.data[n.page.Offset+1:], open.run.bytes())
			store.data[n.page.Offset] = tagRun
		}
	}
	visit(s.root)
	if runs < 1000 || remembered < runs || !bytes.Equal(s.AsChange([16]byte{}), want) {
		t.Errorf("%d of %d runs are remembered, or the records have changed", remembered, runs)
	}
}
