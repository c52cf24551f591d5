package authority

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A claim may find higher orders at the witnesses than in any plan. They are a thief's, or those of a replica that is away
// or has lost its disk, and then they may be confirmed. No disk can tell which, since any may be old. So they are passed over
// only on the word of processes that run now, at every listed replica.

// everyOther reports whether each other replica that the findings list is in touch, and something holds of it.
func (r *Replica) everyOther(f *paxos.Findings, holds func(peers.Neighbour) bool) bool {
	return !slices.ContainsFunc(f.Orders.Replicas, func(p core.Peer) bool {
		n, inTouch := r.peers.Last(p)
		return p != r.env.Self && !(inTouch && holds(n))
	})
}

// setIsWhole reports whether every listed replica has run since the newest plan's claim, so that none has forgotten any orders.
func (r *Replica) setIsWhole(f *paxos.Findings) bool {
	set := f.Newest.Plan.Set
	return slices.Contains(set, r.member()) && r.everyOther(f, func(n peers.Neighbour) bool { return slices.Contains(set, n.Member()) })
}

func (r source) allHaveAnswered(f *paxos.Findings) bool {
	return r.everyOther(f, func(n peers.Neighbour) bool { return r.HasHeard(n.Member()) })
}

// opensAllOwnOrders reports whether orders that do not open must be a thief's.
func (r source) opensAllOwnOrders(f *paxos.Findings) bool {
	return r.setIsWhole(f) && r.allHaveAnswered(f) && f.Newest.Plan.Sample == r.seals.Sample(r.Roster)
}

// isThiefs reports whether a label lacks the seal of a proposed key that every replica has. Until it is sure, the claim waits.
func (r source) isThiefs(l *wire.Label, f *paxos.Findings) (thiefs, sure bool) {
	next := cmp.Or(r.next, r.peeked)
	if next == nil || next.Authority == r.Roster.Authority {
		return false, true
	}
	planned := f.Orders.Proposal != nil && f.Orders.Proposal.Roster == next.ID()
	// A petition is the operator's word that there is a thief. It must rest on a plan, or the last orders are at the witnesses alone.
	petitioned := r.siege.petition != nil && (planned || r.approvedNext() != nil && !f.Newest.Plan.Ballot.IsOld())
	switch {
	case !petitioned && !(planned && r.isForeign(l, f)):
		return false, true
	case r.keyFor(next) == nil:
		r.complain("somebody else has written orders, and only the authority's next key can tell whether that was a thief: give this replica that key, and then propose the roster again")
		return false, false
	case !r.everyOther(f, func(n peers.Neighbour) bool { return n.NextKey }):
		return false, true
	}
	vouches, sure := r.seals.NextVouches(r.Roster.Origin, l)
	if petitioned && sure && !vouches && !r.siege.isOrdered() && !(planned && r.isForeign(l, f)) {
		r.complain(`somebody without the authority's next key has written orders: if that was a thief, repeat "halden roster propose"`)
		return false, false
	}
	return !vouches, vouches || sure && r.allHaveAnswered(f)
}

// isForeign reports whether no listed replica has written a label. The leader notes that, since it may take a restart to bring the next key.
func (r source) isForeign(l *wire.Label, f *paxos.Findings) bool {
	subject := l.Warrant().Subject
	id := orders.Secret(subject[:])
	if !r.setIsWhole(f) {
		return f.Orders.IsSpent(id)
	}
	if r.leading != nil && r.allHaveAnswered(f) && !r.orders().IsSpent(id) && l.SignedBy(r.Roster) {
		o := r.orders().Clone()
		o.Spend(id)
		r.revise(o, false)
	}
	return true
}
