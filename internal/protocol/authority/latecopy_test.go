package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// largeChangeEndingIn returns a change of about 4 MB, with one more edit at its end.
func largeChangeEndingIn(key, last string) snapshot.Change {
	var text strings.Builder
	for i := range 18_000 {
		fmt.Fprintf(&text, "replace a%d.test. 60 TXT \"%s\"\n", i, strings.Repeat("x", 200))
	}
	return parseChange(key, text.String()+last)
}

// sendTraffic sends count changes, so many in each 10 ms, and returns how many were acknowledged.
// They have no edits, so that the audit need not know of them.
func sendTraffic(n *network, r *replica, count, each int) (taken int) {
	for i := range count {
		r.offer(snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i))}, func(err error) {
			if err == nil {
				taken++
			}
		})
		if i%each == 0 {
			n.Wake(r.peer)
			n.Run(10 * time.Millisecond)
		}
	}
	n.Run(4 * time.Second)
	return taken
}

// A client sends a large change to a replica that is cut off and, as writeapi.Client does, to the
// next as well. That one refuses it. The client sends it no more.
func TestBugALargeChangeThatWasRefusedIsNotPublishedLater(t *testing.T) {
	t.Parallel()
	long(t)
	for _, away := range []time.Duration{50 * time.Second, 70 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, cutOff := n.leader(), n.followers()[0]
			n.insist(parseChange("text", "add x.test. 60 TXT hello"))
			c := largeChangeEndingIn("alias", "add x.test. 60 CNAME ns.test.")
			n.cut(cutOff)
			cutOff.Submit(c, func(error) {})
			n.Wake(cutOff.peer)
			if err := n.submit(leader, c); !errors.Is(err, authority.ErrInvalid) {
				t.Fatal(err)
			}
			n.must(n.submit(leader, parseChange("other", "remove x.test.")))
			sendTraffic(n, leader, int(away/(10*time.Millisecond)), 1)
			n.drop = nil
			if n.Run(20 * time.Second); n.numberOf(c) != 0 {
				t.Errorf("it was refused, and is in statement %d", n.numberOf(c))
			}
		})
	}
}

// The same, but the next replica acknowledges it, and the zone is busy: 1,500 changes a second.
func TestBugALargeChangeThatWasSentOnceIsNotPublishedTwice(t *testing.T) {
	t.Parallel()
	long(t)
	for _, others := range []int{(1 << 16) - 5000, (1 << 16) + 5000} { // the first is the control
		t.Run(fmt.Sprint(others, " later changes"), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
			leader, cutOff := n.leader(), n.followers()[0]
			c := largeChangeEndingIn("large", "replace x.test. 60 TXT old")
			n.cut(cutOff)
			began := n.Now()
			cutOff.Submit(c, func(error) {})
			n.Wake(cutOff.peer)
			n.must(n.submit(leader, c))
			first := n.awaitPublished(c, 10*time.Second)
			n.must(n.submit(leader, parseChange("later", "replace x.test. 60 TXT new")))
			if taken := sendTraffic(n, leader, others, 15); taken != others {
				t.Fatalf("%d of %d were acknowledged: %+v", taken, others, leader.Status())
			}
			n.publishes(3, 5*time.Second)
			want, away := leader.Ledger().Head().Snapshot.Root(), n.Now().Sub(began)
			n.drop = nil
			n.Run(20 * time.Second)
			if again := n.numberOf(c); again != first || leader.Ledger().Head().Snapshot.Root() != want {
				t.Errorf("a replica was cut off for %v. The change is in statements %d and %d, and x.test. is back at %q", away, first, again,
					leader.Ledger().Head().Snapshot.Lookup(testnet.Must(snapshot.ParseName("x.test.")))[0].Data[1:])
			}
		})
	}
}
