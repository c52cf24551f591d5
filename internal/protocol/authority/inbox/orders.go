package inbox

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/wire"
)

// AddOrder takes an order to the leader, which gets file first, unless that is nil. One with no body only asks how far the leader is.
func (b *Inbox) AddOrder(m *wire.Order, file []byte, done func(error)) {
	b.addOrder(&Request{order: m, data: file, done: done})
}

// AskHead calls done without an error once the ledger has every statement that the leader had given out when the question came.
func (b *Inbox) AskHead(done func(error)) {
	b.addOrder(&Request{order: new(wire.Order), forHead: true, done: done})
}

func (b *Inbox) addOrder(q *Request) {
	if len(b.orders) >= maxRequests {
		q.done(ErrCatchingUp)
		return
	}
	b.enter(q)
	q.order.Request = q.number
	b.orders = append(b.orders, q)
}

// tendOrders sends each to the leader until that has answered, and then waits until this replica is as far.
func (b *Inbox) tendOrders() {
	if b.now().Before(b.ordersAt) {
		b.config.Due(b.ordersAt)
		return
	}
	// Hundreds of approvals can wait for seconds, and to look at all in every step took a fifth of a replica's time.
	b.ordersAt = b.now().Add(time.Duration(len(b.orders)/64) * time.Millisecond)
	b.orders = slices.DeleteFunc(b.orders, func(q *Request) bool { return q.done == nil })
	for _, q := range slices.Clone(b.orders) {
		m, deadline := q.verdict, q.deadline
		if m != nil && m.Outcome == wire.InEffect || m == nil && len(q.order.Body) > 0 && b.config.IsCurrent() {
			deadline = deadline.Add(timing.Escrow - Timeout)
		}
		switch late := !b.now().Before(deadline); {
		case m != nil && m.Outcome != wire.InEffect && (m.Outcome != wire.Done || b.config.IsAsFar(m, q.forHead) || late && len(q.order.Body) > 0), m != nil && m.Outcome == wire.InEffect && late:
			b.end(q, q.outcome)
		case late, q.forHead && !b.config.MayConfirmHead():
			b.end(q, ErrWaiting)
		case (m == nil || m.Outcome == wire.InEffect) && b.isDue(q):
			copied := *q.order
			copied.Sent = b.config.Peers.Stamp()
			b.config.Send(&copied)
			b.config.Due(b.now())
		case q.sendAt.After(b.now()):
			b.config.Due(q.sendAt)
		}
	}
}
