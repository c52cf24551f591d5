package authority_test

import (
	"fmt"
	"testing"
	"time"
)

// A submitter whose answer was lost sends its change again, with the same key. Meanwhile
// another has replaced the same record, and the zone has had the changes of under a minute.
func TestBugARepeatIsPublishedTwiceInABusyZone(t *testing.T) {
	t.Parallel()
	long(t)
	const many, short = (1 << 16) + 2000, 50 * time.Millisecond
	for _, c := range []struct {
		others, replicas int
		interval, later  time.Duration
	}{{1000, 3, time.Second, time.Second}, {many, 3, time.Second, time.Second}, {many, 1, short, short}, {many, 1, short, time.Second}} {
		t.Run(fmt.Sprint("after ", c.others, " others, every ", c.interval, " and then ", c.later), func(t *testing.T) {
			others := c.others
			n := newNetwork(t, c.replicas, func(n *network) { n.config.LogSize, n.config.Interval = 0, c.interval })
			first, later := n.change("a"), n.change("a")
			n.insist(first)
			n.insist(later)
			number, began := n.awaitPublished(first, 5*time.Second), n.Now()
			leader, waiting, sent := n.leader(), 0, 0
			for sent < others || waiting > 0 {
				for ; sent < others && waiting < 200; sent++ {
					c := parseChange(fmt.Sprint("other-", sent), fmt.Sprintf("replace n%d.test. 60 A 192.0.2.1\n", sent%500))
					waiting++
					leader.offer(c, func(err error) {
						if waiting--; err == nil {
							n.acked = append(n.acked, c)
						} else {
							others++
						}
					})
				}
				n.Wake(leader.peer)
				n.Run(100 * time.Millisecond)
			}
			n.Run(3 * time.Second)
			if c.later != c.interval {
				n.kill(n.replicas...)
				n.config.Interval = c.later
				n.start(n.replicas...)
			}
			n.insist(first)
			if again := n.awaitPublished(first, 10*time.Second); again != number {
				t.Errorf("it was in statement %d, and %v later it is in %d too, where it undoes a later change", number, n.Now().Sub(began).Round(time.Second), again)
			}
		})
	}
}
