package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orderbook"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/escrow"
)

// orders returns the newest that the replica knows of.
func (r *Replica) orders() *orders.Orders {
	if r.leading != nil {
		return r.leading.orderBook.Current
	}
	if r.theft.orders != nil {
		return r.theft.orders
	}
	return r.standby.Orders
}

// newOrderBook is for a leader that begins with the orders which its claim has found.
func (r *Replica) newOrderBook(g *leader, f *paxos.Findings) *orderbook.Book {
	return orderbook.New(orderbook.Config{
		Env: r.env, Escrow: escrow.Config{Directory: r.directory, Pacer: r.pacer, Keys: &r.seals}, Blobs: r.blobs, Succession: r.succession,
		View: func() orderbook.View {
			return orderbook.View{
				Now: r.now, Term: g.term, Serial: g.serial, Replicas: r.replicas(), InOffice: r.head.Roster,
				HandingOver: r.handingOver(), Held: r.safeHead(), Top: r.top().Number, Protocol: r.version.InUse(),
			}
		},
		Due: r.due, Complain: r.complain, Revised: r.noteRevised, Rested: r.listRefusals,
		Filed:      func(d cosign.Digest, o *orders.Orders) { r.parsed = parsedOrders{d, o} },
		Replan:     func() { g.dirty = true },
		BecameSafe: func() { g.verdicts.settleAt = time.Time{} },
	}, r.now, f)
}

func (r *Replica) noteRevised(before *orders.Orders) {
	for _, p := range before.Replicas {
		if !slices.Contains(r.orders().Replicas, p) && p != r.env.Self {
			r.leading.followers.NoteRemoved(r.now, p)
		}
	}
	if len(r.orders().Tokens) < len(before.Tokens) && r.hasQueuedRevoked() {
		r.leading.mustEndQueue = true
	}
	r.noteOrders()
	r.again()
}
