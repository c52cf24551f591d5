package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// isolate cuts two replicas off from the third, and from the witnesses. It returns the one that then takes changes.
func (n *network) isolate(pair []*replica) (successor *replica) {
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return (from == pair[0].peer || from == pair[1].peer) != (to == pair[0].peer || to == pair[1].peer)
	}
	n.Run(2 * time.Second)
	i := slices.IndexFunc(pair, func(r *replica) bool { return r.Status().Leading })
	if i < 0 {
		n.t.Fatal("neither leads")
	}
	return pair[i]
}

// No disk is lost. The leader goes on alone, while the others hand the lead down to one of their own,
// which takes changes. All restart, and the next leader finds what the first has drafted.
func TestWaitingChangesAreJudgedAgainAfterADraftOfAnotherLeader(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 3 * time.Second} { // after which they are in statements
		t.Run(fmt.Sprint("after ", wait), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
			n.untilPhase(500 * time.Millisecond)
			first, others := n.leader(), n.followers()
			base := first.Ledger().Head().Snapshot.Root()
			n.cut(first)
			alias := parseChange("alias", "add x.test. 60 CNAME ns.test.")
			n.offer(first, alias)
			n.acked = append(n.acked, alias)

			r, clash, difference := n.isolate(others), parseChange("clash", "add x.test. 60 TXT hello"), n.change("d")
			send := func(r *replica, c snapshot.Change, early bool) error {
				s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
				if s.Early, s.Age = early, 1; c.ID == difference.ID {
					s.MadeFrom(base)
				}
				return n.call(r, func(done func(error)) { r.Take(s, done) })
			}
			if a, b := send(r, difference, true), send(r, clash, true); a != authority.ErrPending || b != a {
				t.Fatal(a, b)
			}
			for _, c := range []snapshot.Change{n.change("a"), n.largeChange("b"), n.change("a")} {
				n.must(n.submit(r, c)) // the audit holds the log to each
			}
			n.Run(wait)

			n.kill(n.replicas...)
			n.drop = nil
			n.start(n.replicas...)
			n.awaitPublished(alias, 10*time.Second)
			n.publishes(12, 20*time.Second)
			if err := send(n.leader(), difference, false); err != authority.ErrStaleBase {
				t.Errorf("the difference from the zone before the draft: %v", err)
			}
			if err := send(n.leader(), clash, false); !errors.Is(err, authority.ErrInvalid) {
				t.Errorf("the change that the draft has made wrong: %v", err)
			}
		})
	}
}

// A client sends a change to both sides of a partition. The side that has the witnesses refuses it, and then the reason goes.
// The other side knows of none of that, and takes a late copy.
func TestARefusedChangeIsNotInheritedFromADeposedLeader(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		t.Run(fmt.Sprint("replica ", first, " is back first"), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
			alone, others := n.leader(), n.followers()
			deposed := n.isolate(others)
			n.await(10*time.Second, "the leader to go on alone", func() bool { return n.confirm(alone, parseChange("text", "add x.test. 60 TXT hello")) == nil })
			alias := parseChange("alias", "add x.test. 60 CNAME ns.test.")
			n.await(10*time.Second, "the refusal", func() bool { return errors.Is(n.confirm(alone, alias), authority.ErrInvalid) })
			n.must(n.confirm(alone, parseChange("room", "remove x.test.")))
			deposed.Submit(alias, func(error) {})
			n.Wake(deposed.peer)
			n.await(time.Second, "the late copy to be taken", func() bool { _, taken := deposed.Receipt(alias.ID); return taken })
			n.Run(time.Second)

			n.kill(n.replicas...)
			n.drop = nil
			n.start(n.replicas[first])
			n.Run(100 * time.Millisecond)
			n.start(slices.Delete(slices.Clone(n.replicas), first, first+1)...)
			if n.publishes(5, 10*time.Second); n.numberOf(alias) != 0 {
				t.Error("it was refused, and is published")
			}
		})
	}
}
