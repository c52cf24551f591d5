package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/lab/fakebls"
)

// F2011: over an hour's statements at the new interval have followed the change, in under eight minutes.
func TestAnEmptyDiskAndALongerIntervalShortenNoMemoryOfKeys(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.Interval, n.keys = 100*time.Millisecond, fakebls.NewNetwork(3, 3) })
	first := n.change("a")
	n.must(n.confirm(n.leader(), first))
	number := n.numberOf(first)
	n.must(n.confirm(n.leader(), n.change("a")))
	n.publishes(4400, 8*time.Minute)
	n.config.Interval = time.Second
	n.rebuild()
	n.await(time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.leader(), first) == nil })
	if again := n.numberOf(first); again != number {
		t.Errorf("it was in statement %d, and is in %d", number, again)
	}
}
