package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// A sender has lost its answer, and "halden submit" has told it that it is safe to send the
// change again with the same key. Others send 1,000 changes a second meanwhile.
func TestBugARepeatedChangeIsPublishedTwiceAfterAMinute(t *testing.T) {
	if knownbug.Open(t, "F4") {
		return
	}
	for name, seconds := range map[string]int{"control: after 10 s": 10, "after 70 s": 70} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) { n.config.LogSize = 0 })
			r, c := n.leader(), n.change("a")
			n.insist(c)
			first := n.awaitPublished(c, 5*time.Second)
			n.insist(n.change("a")) // a later change to the same name
			for i := range seconds * 1000 {
				other := parseChange(fmt.Sprint("other-", i), "remove b.test.")
				if r.Submit(other, func(error) {}); i%20 == 19 {
					n.Wake(r.peer)
					n.Run(20 * time.Millisecond)
				}
			}
			n.publishes(3, 10*time.Second)
			if err := n.submit(r, c); err != nil {
				return // a refusal would be right too
			}
			if again := n.awaitPublished(c, 5*time.Second); again != first {
				t.Errorf("one key was published in statement %d and again in %d, which undoes a later acknowledged change", first, again)
			}
		})
	}
}
