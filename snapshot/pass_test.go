package snapshot

import (
	"errors"
	"sync/atomic"
	"testing"
)

// A talliedPile counts the pages that are read, on any goroutine.
type talliedPile struct {
	pile
	reads atomic.Int64
}

func (p *talliedPile) ReadPage(at Place, page []byte) error {
	p.reads.Add(1)
	return p.pile.ReadPage(at, page)
}

func TestManyReadersCostOneReading(t *testing.T) {
	store := new(talliedPile)
	pager := NewPager(store, 1)
	head, _, _ := pager.Save(store.begin, sample(5000))
	readsOf := func(readers int) int64 {
		pass, counts := NewPass(Empty(), must(pager.Load(head, store))), make([]int, readers)
		var waits []func() error
		for i := range counts {
			size := func(share []Difference) int { return len(share) }
			waits = append(waits, Join(pass.From(Empty()), size, func(n int) error { counts[i] += n; return nil }))
		}
		store.reads.Store(0)
		for i, wait := range waits {
			if err := wait(); err != nil || counts[i] != pass.New.Len() {
				t.Fatalf("reader %d saw %d of %d names: %v", i, counts[i], pass.New.Len(), err)
			}
		}
		return store.reads.Load()
	}
	if one, five := readsOf(1), readsOf(5); one == 0 || five != one {
		t.Errorf("one reader takes %d pages, and five take %d", one, five)
	}
}

func TestNoReaderPassesWithoutSeeingEveryName(t *testing.T) {
	s, fault := sample(5000), errors.New("a fault")
	var seen atomic.Int64
	join := func(p *Pass) (failing, sound func() error) {
		seen.Store(0)
		return p.Check(func(Difference) error { return fault }), p.Check(func(Difference) error { seen.Add(1); return nil })
	}
	failing, sound := join(NewPass(Empty(), s))
	if failing() != fault || sound() != fault {
		t.Error("a pass that its first reader ended has passed for another")
	}
	pass := NewPass(Empty(), s)
	failing, sound = join(pass)
	if sound() != nil || failing() != fault || seen.Load() != int64(s.Len()) {
		t.Errorf("beside a reader that failed, another saw %d of %d names, or the results are wrong", seen.Load(), s.Len())
	}
	if late, _ := join(pass); late() != fault {
		t.Error("a reader that joined late was passed over")
	}
}
