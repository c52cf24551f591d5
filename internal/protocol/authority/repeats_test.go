package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/fsm"
)

// A submitter whose answer was lost sends its change again, with the same key. Meanwhile
// another has replaced the same record, and the zone has had the changes of under a minute.
func TestBugARepeatIsPublishedTwiceInABusyZone(t *testing.T) {
	t.Parallel()
	long(t)
	for _, others := range []int{1000, fsm.Retention + 2000} {
		t.Run(fmt.Sprint("after ", others, " others"), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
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
			n.publishes(3, 10*time.Second)
			n.insist(first)
			if again := n.awaitPublished(first, 10*time.Second); again != number {
				t.Errorf("it was in statement %d, and %v later it is in %d too, where it undoes a later change", number, n.Now().Sub(began).Round(time.Second), again)
			}
		})
	}
}
