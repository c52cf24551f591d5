package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// manyEdits are of names in any order, with repeats. They take several stretches, and are applied in shards.
func manyEdits(r *rand.Rand) (edits []Edit) {
	for range 3 * shardAbove / 2 {
		e := Edit{Op: Remove, Name: nameOf(r.IntN(30_000))}
		if r.IntN(4) > 0 {
			e.Op, e.Records = Op(1+r.IntN(2)), []Record{{uint16(1 + r.IntN(2)), 60, bytes.Repeat([]byte{byte(r.IntN(3))}, 4+r.IntN(300))}}
		}
		edits = append(edits, e)
	}
	return edits
}

func TestShardsMakeWhatShortListsDo(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	const above = 256 << 10
	store := &pile{make([]byte, 0, 64<<20)} // it never moves, so it can be read while it grows
	whole, paged, want := Empty(), NewPager(fixedPile{store, store.data[:cap(store.data)]}, above).Empty(), Empty()
	for round := range 3 {
		edits := manyEdits(r)
		for some := range slices.Chunk(edits, shardAbove/4) {
			want = must(want.Apply(encode(some...)))
		}
		list := append(encode(edits[:5]...), encode(edits[5:]...)...)
		whole, paged = must(whole.Apply(list)), must(paged.Apply(list))
		for _, got := range []*Snapshot{whole, paged} {
			if got.Root() != want.Root() || got.tally != want.tally || !bytes.Equal(got.AsChange([16]byte{}), want.AsChange([16]byte{})) {
				t.Fatalf("round %d: got %+v, want %+v, or the records differ", round, got.tally, want.tally)
			}
		}
		if !paged.Spilled() || paged.Loose() > 3*above {
			t.Fatalf("round %d: %d bytes are loose", round, paged.Loose())
		}
	}
}

// A fixedPile reads without a look at the pile's length.
type fixedPile struct {
	*pile
	all []byte
}

func (p fixedPile) Spill() func() Draft          { return func() Draft { return p } }
func (p fixedPile) Commit(uint32) (Shelf, error) { return p, nil }

func (p fixedPile) ReadPage(at Place, page []byte) error {
	copy(page, p.all[at.Offset:])
	return nil
}

func TestPagesDoNotDependOnTheProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	list := encode(manyEdits(rand.New(rand.NewPCG(5, 6)))...)
	var stores [2]pile
	for i, processors := range []int{1, 8} {
		runtime.GOMAXPROCS(processors)
		must(NewPager(&stores[i], 64<<10).Empty().Apply(list))
	}
	if len(stores[0].data) == 0 || !bytes.Equal(stores[0].data, stores[1].data) {
		t.Errorf("one processor writes %d bytes, and eight write %d or other ones", len(stores[0].data), len(stores[1].data))
	}
}

func TestAShardReportsAnOverflowAndAHiddenSubtree(t *testing.T) {
	edits := manyEdits(rand.New(rand.NewPCG(7, 8)))
	if err := must(Empty().Prepare(encode(edits...))).Overflow(); err != nil {
		t.Fatal(err)
	}
	full := nameOf(-1)
	for data := range byte(2) {
		edits = append(edits, Edit{Op: Add, Name: full, Records: []Record{{999, 60, bytes.Repeat([]byte{data}, 40_000)}}})
	}
	list := encode(edits...)
	if err := must(Empty().Prepare(list)).Overflow(); !errors.Is(err, ErrOverflow) || !strings.Contains(err.Error(), full.String()) {
		t.Errorf("got %v, want an overflow at %v", err, full)
	}
	s := sample(5000)
	if must(CheckApply(s.Root(), list, s.ProveApply(list))) != must(s.Apply(list)).Root() {
		t.Error("the changes have another effect on their proof")
	}
	if _, err := CheckApply(s.Root(), list, s.ProveApply(encode(edits[:100]...))); err == nil {
		t.Error("a proof that hides most of the names is accepted")
	}
}

func TestStretchesFindWhatOneScanDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 10))
	edits := manyEdits(r)
	var sound []byte
	for some := range slices.Chunk(edits, 7000) {
		sound = append(append(sound, encode(some...)...), encode()...)
	}
	stretches, _ := stretchesOf(sound)
	if len(stretches) <= ownShares {
		t.Fatalf("there are only %d stretches", len(stretches))
	}
	lists := [][]byte{sound}
	for _, s := range stretches[1:] {
		lists = append(lists, sound[:s.at], sound[:s.at+1])
		for _, at := range []int{s.at - 1, s.at, s.at + 1, s.at + 2, s.at + r.IntN(300), r.IntN(len(sound))} {
			spoilt := slices.Clone(sound)
			spoilt[min(at, len(sound)-1)] = []byte{0, 'A', 0xff}[r.IntN(3)]
			lists = append(lists, spoilt)
		}
	}
	for i, list := range lists {
		changes, want := ParseChanges(list)
		split, err := SplitChanges(list)
		_, _, planErr := plan(list)
		if fmt.Sprint(err) != fmt.Sprint(want) || fmt.Sprint(planErr) != fmt.Sprint(want) || len(split) != len(changes) {
			t.Fatalf("list %d: got %d changes, %v and %v, want %d and %v", i, len(split), err, planErr, len(changes), want)
		}
		if err == nil && !bytes.Equal(slices.Concat(split...), list) {
			t.Fatalf("list %d is not its changes", i)
		}
	}
}
