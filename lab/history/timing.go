package history

import (
	"slices"
	"sort"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

const (
	// DeadlineMS is the wait that is promised for a covered tick.
	DeadlineMS = 3000
	// CalmMS is how long a network gets to recover before it counts as stalled.
	CalmMS = 15_000
)

func (c *checker) checkTicks() {
	for _, t := range c.Ticks {
		wait := c.waitFor(t.Marker, t.At)
		c.findings.Waits = append(c.findings.Waits, wait)
		c.findings.Numbers = append(c.findings.Numbers, c.numberOf[snapshot.ChangeID(t.Marker)])
		switch {
		case !t.Covered:
		case wait == Never:
			c.violate(OnTime, "the tick at %s was never served", c.clock(t.At))
		case wait > DeadlineMS:
			c.violate(OnTime, "the tick at %s was served after %d ms", c.clock(t.At), wait)
		}
	}
}

// covered reports whether the first tick from that time on is covered.
func (c *checker) covered(at int64) bool {
	i := sort.Search(len(c.Ticks), func(i int) bool { return c.Ticks[i].At >= at })
	return i < len(c.Ticks) && c.Ticks[i].Covered
}

// coveredToEnd returns for how long, from that time at the earliest to the last tick, every tick was covered.
func (c *checker) coveredToEnd(from int64) (ms int64) {
	for _, t := range slices.Backward(c.Ticks) {
		if !t.Covered || t.At < from {
			break
		}
		ms = c.Ticks[len(c.Ticks)-1].At - t.At
	}
	return ms
}

// checkStalled requires a run to end publishing, if its faults allow that.
func (c *checker) checkStalled(first *cosign.Roster) {
	well := func(count int, node func(int) Node) (n int) {
		for i := range count {
			if !c.faulty(node(i), c.Run.End-CalmMS, c.Run.End) {
				n++
			}
		}
		return n
	}
	needed := c.Run.Replicas/2 + 1
	if from := c.Run.OneReplicaFrom; from != 0 && from <= c.Run.End {
		needed = 1
	}
	if c.equivocated() || well(len(first.Witnesses), Witness) < first.Threshold || well(c.Run.Replicas, Replica) < needed {
		return
	}
	since := c.Run.End - c.Run.Interval - DeadlineMS
	if !slices.ContainsFunc(c.findings.Published, func(p Publication) bool { return p.At >= since && c.inRun(p.At) }) {
		c.violate(Stalled, "nothing was published after %s; the log ends at statement %d", c.clock(since), c.head())
	}
}
