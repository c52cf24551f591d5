package guard

import (
	"slices"
	"testing"
)

func TestACacheKeepsWhatIsUsedAndNoMoreThanItsBytes(t *testing.T) {
	const bytes = 10_000
	var c cache[int, bool]
	for i := range 10 * generation / bytes {
		c.put(i, true, bytes)
		if !c.get(0) {
			t.Fatalf("after %d entries, the one in use is gone", i)
		}
	}
	if held := (len(c.young) + len(c.old)) * bytes; held > 2*generation || c.get(1) {
		t.Errorf("it holds %d bytes", held)
	}
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func TestAFullCrowdClosesItsOldest(t *testing.T) {
	c := crowd{limit: 2}
	var closed []int
	add := func(i int) func() { return c.add(closerFunc(func() { closed = append(closed, i) })) }
	add(1)
	add(2)()
	add(3)
	add(4)
	if !slices.Equal(closed, []int{2, 1}) {
		t.Errorf("it closed %v", closed)
	}
}
