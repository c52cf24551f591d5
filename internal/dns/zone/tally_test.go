package zone

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestATallyIsAnOrderedMapThatNeverChanges(t *testing.T) {
	t.Parallel()
	r, want := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	randomKey := func() string { return fmt.Sprint(r.IntN(20_000))[r.IntN(2):] }
	var got *tally
	for round := range 40 {
		old, was := got, maps.Clone(want)
		var terms []counted
		for range pick(r, 0, 1, 50, 9000) {
			terms = append(terms, counted{randomKey(), pick(r, -1, 1, 1, 300)})
		}
		for key, count := range want {
			if round%10 == 9 || round%10 == 5 && key < "5" {
				terms = append(terms, counted{key, -count})
			}
		}
		for _, term := range terms {
			want[term.key] += term.count
		}
		maps.DeleteFunc(want, func(_ string, count int) bool { return count == 0 })
		a := &adder{sum: old}
		inBatches(slices.Values(terms), func(batch []counted) error { a.add(batch); return nil })
		got = a.result()
		if !maps.Equal(maps.Collect(got.from("")), want) || !maps.Equal(maps.Collect(old.from("")), was) || (got == nil) != (len(want) == 0) {
			t.Fatalf("round %d: the counts differ", round)
		}
		changed, keys := maps.Collect(got.since(old)), slices.Sorted(maps.Keys(want))
		for key, count := range want {
			if count != was[key] && changed[key] != count || len(changed) > (fanOut+1)*len(terms) {
				t.Fatalf("round %d: %d keys since the last, with %d for %q", round, len(changed), changed[key], key)
			}
		}
		for range 50 {
			key, floor, next := randomKey(), counted{}, []string{}
			i, _ := slices.BinarySearch(keys, key+"\x00")
			if i > 0 {
				floor = counted{keys[i-1], want[keys[i-1]]}
			}
			got.from(key + "\x00")(func(k string, _ int) bool { next = append(next, k); return len(next) < 100 })
			if got.floor(key) != floor || got.count(key) != want[key] || !slices.Equal(next, keys[i:min(i+100, len(keys))]) {
				t.Fatalf("round %d: around %q are %v and %q", round, key, got.floor(key), next)
			}
		}
	}
}

func TestTheErrorOfTheEarliestBatchIsReturned(t *testing.T) {
	t.Parallel()
	endless := func(yield func(int) bool) {
		for i := 0; yield(i); i++ {
		}
	}
	for range 200 {
		err := inBatches(endless, func(batch []int) error {
			if batch[0] < 3*batchSize {
				return nil
			}
			return fmt.Errorf("batch %d", batch[0]/batchSize)
		})
		if fmt.Sprint(err) != "batch 3" {
			t.Fatal(err)
		}
	}
}
