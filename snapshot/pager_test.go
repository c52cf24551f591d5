package snapshot

import (
	"reflect"
	"slices"
	"testing"
)

// The pager is tested with its store, in internal/store/pages. Here is what takes a look inside.

// A pile is a store of one file in memory, and its only draft and shelf.
type pile struct{ data []byte }

func (p *pile) Spill() Draft                 { return p }
func (p *pile) Damaged(*DamageError)         {}
func (p *pile) Keeps(uint32) bool            { return true }
func (p *pile) Commit(uint32) (Shelf, error) { return p, nil }
func (p *pile) Prefetch(Place)               {}
func (p *pile) Close()                       {}

func (p *pile) Append(page []byte) (Place, error) {
	p.data = append(p.data, page...)
	return Place{1, uint32(len(p.data) - len(page)), uint32(len(page))}, nil
}

func (p *pile) ReadPage(at Place, page []byte) error {
	copy(page, p.data[at.Offset:])
	return nil
}

func TestATallyByOtherRulesIsCountedAgain(t *testing.T) {
	store, s := new(pile), sample(100)
	if len(s.fields()) != reflect.TypeFor[tally]().NumField() {
		t.Fatal("not all of a tally is saved")
	}
	want, p := s.tally, NewPager(store, 1)
	s.malformed += 7
	head, _, _ := p.Save(store.Spill, s)
	if must(p.Load(head, store)).tally != s.tally {
		t.Error("the tally is not taken from the head")
	}
	if head[0]++; must(p.Load(head, store)).tally != want {
		t.Error("the tally of another release is believed")
	}
}

// Whatever a page holds, a reader gets the true records or none.
func FuzzPage(f *testing.F) {
	sound, s := new(pile), sample(60)
	head, _, _ := NewPager(sound, 1).Save(sound.Spill, s)
	f.Add(uint(0), []byte{tagBranch})
	f.Add(uint(len(sound.data)-40), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, at uint, damage []byte) {
		store := &pile{slices.Clone(sound.data)}
		copy(store.data[at%uint(len(store.data)):], damage)
		CatchDamage(func() error {
			if got := must(NewPager(store, 1).Load(head, store)).AsChange([16]byte{}); !slices.Equal(got, s.AsChange([16]byte{})) {
				t.Error("damage has changed the records")
			}
			return nil
		})
	})
}
