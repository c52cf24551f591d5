package snapshot

import (
	"reflect"
	"slices"
	"testing"
)

// The pager is tested with its store, in internal/store/pages. Here is what takes a look inside.

// A pile is a store of one file in memory, and its only draft and shelf.
type pile struct{ data []byte }

func (p *pile) Spill() func() Draft          { return p.begin }
func (p *pile) begin() Draft                 { return p }
func (p *pile) Damaged(*DamageError)         {}
func (p *pile) Keeps(Shelf, uint32) bool     { return true }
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
	head, _, _ := p.Save(store.begin, s)
	if must(p.Load(head, store)).tally != s.tally {
		t.Error("the tally is not taken from the head")
	}
	if head[0]++; must(p.Load(head, store)).tally != want {
		t.Error("the tally of another release is believed")
	}
}

// A countedPile counts the pages that are read.
type countedPile struct {
	pile
	reads int
}

func (p *countedPile) ReadPage(at Place, page []byte) error {
	p.reads++
	return p.pile.ReadPage(at, page)
}

// The gate moves a signed change whenever another has passed it.
func TestAChangeAfterAMovedOneReadsOnlyItsOwnPages(t *testing.T) {
	store := new(countedPile)
	p := NewPager(store, 1<<24)
	head, _, _ := p.Save(store.begin, sample(5000))
	removal := func(i int) []byte { return encode(Edit{Op: Remove, Name: nameOf(i)}) }
	s := must(p.Load(head, store))
	for i := 0; i < 300; i += 2 {
		store.reads = 0
		if s = must(s.Prepare(removal(i))).On(must(s.Apply(removal(i + 1)))).Result(); store.reads > 10 {
			t.Fatalf("after %d changes, two more read %d pages", i, store.reads)
		}
	}
	// One that was prepared before a save must still let go of what that has written.
	early := must(s.Prepare(removal(300)))
	p.Save(store.begin, s)
	if loose := early.On(s).Result().Rebased().Loose(); loose > s.Loose()/10 {
		t.Errorf("%d of %d bytes stay loose after a save", loose, s.Loose())
	}
}

// Whatever a page holds, a reader gets the true records or none.
func FuzzPage(f *testing.F) {
	sound, s := new(pile), sample(60)
	head, _, _ := NewPager(sound, 1).Save(sound.begin, s)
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
