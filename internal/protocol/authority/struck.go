package authority

import (
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
)

// Rule 10: a revocation or a withdrawal holds without the witnesses. Until it is safe, plans list the nonce that it
// has struck, and every leader carries out all that a replica shows it.
//
// That replica may have been cut off since before a later order. So whatever an order affirms gets a nonce
// that no earlier term has known, and nothing that was struck before can hit it.

// struck is a nonce, with the first version of the orders that lacks it.
type struck struct{ nonce, version uint64 }

// strike carries out what a replica has shown.
func (r *Replica) strike(nonces []uint64) {
	for _, nonce := range nonces {
		// Rule 5: the chain outranks the orders.
		if o := r.orders(); o.Has(nonce) && !(o.Proposal != nil && o.Proposal.Nonce == nonce && r.handingOver()) {
			o = o.Clone()
			o.Strike(nonce)
			o.Revision = r.env.Rand.Uint64()
			r.revise(o, true)
		}
	}
}

// affirm renews the nonce of what an order has affirmed in next, once in each term. It reports whether it has.
func (r *Replica) affirm(next *orders.Orders, order orders.Order) bool {
	b, nonce := &r.leading.book, orders.Affirms(order, next)
	if _, own := b.affirmed[nonce]; own || nonce == 0 {
		return false
	}
	fresh := r.env.Rand.Uint64()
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
