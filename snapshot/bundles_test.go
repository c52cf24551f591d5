package snapshot

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The lists are in order, in order but for some edits, or in none, and have names that come again.
func TestBundlesMakeWhatSingleStepsDo(t *testing.T) {
	for seed := range uint64(9) {
		r := rand.New(rand.NewPCG(seed, 15))
		some := func(n int) []Edit { return manyEdits(r)[:n] }
		p, _ := pagerInMemory()
		base := must([]*Snapshot{Empty(), p.Empty()}[seed%2].Apply(encode(some([]int{0, 30, 6000}[seed/3])...)))
		edits := some(6000)
		slices.SortStableFunc(edits[:[]int{6000, 5900, 0}[seed%3]], func(a, b Edit) int {
			first, second := keyOf([]byte(a.Name)), keyOf([]byte(b.Name))
			return bytes.Compare(first[:], second[:])
		})
		list := append(encode(edits[:3000]...), encode(edits[3000:]...)...)
		shared := bundling(1 + r.IntN(12))
		bundled := must(base.prepareIn(func(int, scanner) bundling { return shared }, list))
		for _, other := range []*Snapshot{base, must(base.Apply(encode(some(40)...))), must(base.Apply(encode(edits[:20]...))), Empty()} {
			got, want := bundled.On(other).Result(), must(other.Apply(list))
			if got.Root() != want.Root() || got.tally != want.tally || !bytes.Equal(got.AsChange([16]byte{}), want.AsChange([16]byte{})) {
				t.Fatalf("seed %d: bundles of %d bits make another snapshot", seed, shared)
			}
		}
	}
}

func TestOnlyALongListInOrderIsBundled(t *testing.T) {
	edits := make([]Edit, bundleAbove+1)
	for i := range edits {
		edits[i] = Edit{Op: Add, Name: nameOf(i), Records: []Record{{Type: 999}}}
	}
	scattered := must(Empty().Prepare(encode(edits...)))
	inOrder := must(Empty().Prepare(scattered.Result().AsChange([16]byte{})))
	if scattered.bundling != 0 || cap(inOrder.steps) > len(edits)/10 || inOrder.Result().Root() != scattered.Result().Root() {
		t.Errorf("a list in no order has bundles of %d bits, one in order has room for %d steps, or they differ", scattered.bundling, cap(inOrder.steps))
	}
}
