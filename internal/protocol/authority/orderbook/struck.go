package orderbook

import (
	"halden.example/halden/internal/protocol/authority/orders"
)

// Rule 10: a revocation or a withdrawal holds without the witnesses. Until it is safe, plans list the nonce that it
// has struck, and every leader carries out all that a replica shows it.
//
// That replica may have been cut off since before a later order. So whatever an order affirms gets a nonce
// that no earlier term has known, and nothing that was struck before can hit it.

// struck is a nonce, with the first version of the orders that lacks it.
type struck struct{ nonce, version uint64 }

// Strike carries out what a replica has shown.
func (b *Book) Strike(nonces []uint64) {
	for _, nonce := range nonces {
		// Rule 5: the chain outranks the orders.
		if o := b.Current; o.Has(nonce) && !(o.Proposal != nil && o.Proposal.Nonce == nonce && b.config.View().HandingOver) {
			o = o.Clone()
			o.Strike(nonce)
			b.ShelveApprovals(o)
			o.Revision = b.config.Env.Rand.Uint64()
			b.Revise(o, true)
		}
	}
}

// Affirm renews the nonce of what an order has affirmed in next, once in each term. It reports whether it has.
func (b *Book) Affirm(next *orders.Orders, order orders.Order) bool {
	nonce := orders.Affirms(order, next)
	if _, own := b.affirmed[nonce]; own || nonce == 0 {
		return false
	}
	fresh := b.config.Env.Rand.Uint64()
	next.Renew(nonce, fresh)
	if _, proposes := order.(*orders.Propose); proposes && b.Current.Proposal != nil {
		nonce = b.Current.Proposal.Nonce
	}
	b.affirmed[fresh] = append(b.affirmed[nonce], nonce)
	delete(b.affirmed, nonce)
	return true
}

// noteStruck has the plans list nonces, and those that they replace, which are all that another leader may know.
func (b *Book) noteStruck(nonces []uint64) {
	for _, last := range nonces {
		for _, nonce := range append(b.affirmed[last], last) {
			b.struck = append(b.struck, struck{nonce, b.Version})
			b.config.Replan()
		}
		delete(b.affirmed, last)
	}
}
