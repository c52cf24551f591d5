package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// offerWith is like [replica.offer], with a token. It holds the authority to nothing.
func (n *network) offerWith(r *replica, token *orders.Token, c snapshot.Change) error {
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	if s.Early = true; token != nil {
		s.SentWith(token)
	}
	if err := n.call(r, func(done func(error)) { r.Take(s, done) }); err != authority.ErrPending {
		return err
	}
	return nil
}

// F2007: two replicas are cut off with a change. The third confirms a later one, at a number that the two have drafted too.
// Then the two reach the witnesses again, but not the third.
func TestAQueuedChangeUndoesNoneThatARivalHasPublished(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	old, second, far := n.leader(), n.followers()[0], n.followers()[1]
	inPair := func(p core.Peer) bool { return p == old.peer || p == second.peer }
	n.untilPhase(600 * time.Millisecond)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return inPair(from) != inPair(to) }
	earlier, later := n.change("a"), n.change("a")
	n.must(n.offerWith(old, nil, earlier))
	n.await(10*time.Second, "the later change", func() bool { return n.confirm(far, later) == nil })
	n.cut(far)
	last := n.change("b")
	n.await(30*time.Second, "a change at the two", func() bool { return n.confirm(old, last) == nil })
	if number := n.numberOf(earlier); number != 0 {
		t.Errorf("the later change is in statement %d, and the earlier one in %d", n.numberOf(later), number)
	}
}

// Here the third dies when the witnesses keep its draft, which the two then adopt.
func TestAQueuedChangeUndoesNoneThatARivalHasDrafted(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	old, second, far := n.leader(), n.followers()[0], n.followers()[1]
	inPair := func(p core.Peer) bool { return p == old.peer || p == second.peer }
	n.untilPhase(600 * time.Millisecond)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodged, *wire.Kept:
			return true
		}
		return inPair(from) != inPair(to)
	}
	earlier, later, apart := n.change("a"), n.change("a"), n.change("b")
	n.must(n.offerWith(old, nil, earlier))
	n.must(n.submit(old, apart))
	n.await(10*time.Second, "the third to lead", far.Leads)
	n.commit(far, later)
	n.Run(1200 * time.Millisecond)
	n.kill(far)
	n.drop = nil
	n.awaitPublished(later, 20*time.Second)
	n.awaitPublished(apart, 20*time.Second)
	if number := n.numberOf(earlier); number != 0 {
		t.Errorf("the later change is in statement %d, and the earlier one in %d", n.numberOf(later), number)
	}
}

// holdBatch has a batch taken, and keeps the leader from hearing that the witnesses have it.
func (n *network) holdBatch() snapshot.Change {
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Have); return is }
	batch := n.largeChange("a")
	n.must(n.submit(n.leader(), batch))
	return batch
}

// F2076: the token of a waiting change is revoked, and added again with the same secret and fewer names. Then the leader dies.
func TestAQueuedChangeOfANarrowedTokenHoldsUpNoOther(t *testing.T) {
	n := newNetwork(t, 3)
	leader, wide := n.leader(), tokenOf("registrar")
	wide.Scope = nil
	narrow := wide
	narrow.Hash = withSameID(wide.Hash)
	narrow.Scope = []snapshot.Name{n.change("b").Edits[0].Name}
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(wide, done) }))
	n.holdBatch()
	waiting := n.change("a7")
	n.must(n.offerWith(leader, &wide, waiting))
	n.must(n.revoke("registrar"))
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(narrow, done) }))
	n.kill(leader)
	n.drop = nil
	if n.insist(n.change("c")); n.numberOf(waiting) != 0 {
		t.Error("the token's change is published")
	}
}
