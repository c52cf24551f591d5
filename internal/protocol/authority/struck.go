package authority

import (
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
)

// Rule 10: a revocation or a withdrawal holds without the witnesses. Until it is safe, plans list the nonce that it
// has struck, and every leader carries out all that a replica shows it.
//
// That replica may have been beyond a cut, where other orders were given. Of two orders about one thing, the later wins.
// So whatever an order affirms gets a new nonce, which nothing that was struck before can hit. And since only
// clocks can tell which side of a cut came first, nonces are dates, and a revocation also strikes all of its subject that is older.

// struck is a number for [wire.Plan.Struck], with the first version of the orders that has carried it out.
type struck struct{ nonce, version uint64 }

// strike carries out what a replica has shown.
func (r *Replica) strike(list []uint64) {
	for _, nonce := range r.orders().StruckBy(list) {
		// Rule 5: the chain outranks the orders.
		if o := r.orders(); o.Proposal == nil || o.Proposal.Nonce != nonce || !r.handingOver() {
			o = o.Clone()
			o.Strike(nonce)
			o.Revision = r.env.Rand.Uint64()
			r.revise(o, true)
		}
	}
}

// date returns a nonce for this moment, above all that the leader has drawn.
func (r *Replica) date() uint64 {
	b := &r.leading.book
	b.dated = max(b.dated+1, orders.Date(r.env.Clock.Wall(), r.env.Rand.Uint64()))
	return b.dated
}

// mayDate reports whether the present can stand for the time of an order. A leader that was paused may have got it long ago.
func (r *Replica) mayDate() bool {
	agree := 1
	for _, n := range r.inTouch() {
		agree += rank(n.Offset > -clockTolerance-n.Trip/2)
	}
	return paxos.IsMost(agree, len(r.replicas())) && r.now.Sub(r.leading.term.Backed()) < silenceFor+r.quorumTrip()
}

// affirm renews the nonce of what an order has affirmed in next, and reports whether it has. Of a term's approvals only the first does.
func (r *Replica) affirm(next *orders.Orders, order orders.Order) bool {
	b, nonce := &r.leading.book, orders.Affirms(order, next)
	_, approves := order.(*orders.Approve)
	if _, own := b.affirmed[nonce]; own && approves || nonce == 0 {
		return false
	}
	fresh := max(r.date(), orders.LastStruck(order, r.standby.struck)+1) // whatever the clocks say
	next.Renew(nonce, fresh)
	if _, proposes := order.(*orders.Propose); proposes && b.current.Proposal != nil {
		nonce = b.current.Proposal.Nonce
	}
	b.affirmed[fresh] = append(b.affirmed[nonce], nonce)
	delete(b.affirmed, nonce)
	return true
}

// noteStruck has the plans list nonces, and those that they replace, which are all that another leader may know.
func (r *Replica) noteStruck(nonces []uint64) {
	b := &r.leading.book
	for _, last := range nonces {
		for _, nonce := range append(b.affirmed[last], last) {
			b.struck, r.leading.dirty = append(b.struck, struck{nonce, b.version}), true
		}
		delete(b.affirmed, last)
	}
}

func (b *book) struckNonces() (nonces []uint64) {
	for _, s := range b.struck[max(0, len(b.struck)-wire.MaxStruck):] {
		nonces = append(nonces, s.nonce)
	}
	return nonces
}
