package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// An order is an operator's request about tokens, replicas, the serial or the roster. Any replica takes it to the leader.
// It succeeds only once a threshold of witnesses keep it, so that it outlasts every replica's disk.

// EscrowTimeout is how long an order waits if only the witnesses lack it. On the worst paths that count, they take up to 8.5 s.
const EscrowTimeout = 10 * time.Second

var (
	// ErrNotSafe means that most replicas have an order, but too few witnesses: lost disks could
	// still undo it. It is an [ErrUnavailable], and the order is worth repeating once they are back.
	ErrNotSafe = fmt.Errorf("%w: the order is in effect, but not yet safe, for too few witnesses have it, and an old disk could undo it", ErrUnavailable)

	errOvertaken = fmt.Errorf("%w: another request came between", ErrUnavailable)
)

// CatchUp calls done without an error once this replica knows all that any had confirmed
// before the call. Only then may it say that something does not exist.
func (r *Replica) CatchUp(done func(error)) { r.order(nil, nil, done) }

// AdmitsOrder returns an error if another order may have taken effect since one was sent, so long
// ago. That one may be a late copy, and would undo the other.
func (r *Replica) AdmitsOrder(age time.Duration) error {
	if b := r.bearers.Load(); !r.standby.followed || r.env.Clock.Now().Add(-age).Before(b.since) {
		return errOvertaken
	}
	return nil
}

// order calls done exactly once, now or within a few seconds. The leader gets file first, unless that is nil.
func (r *Replica) order(o orders.Order, file []byte, done func(error)) {
	if r.now = r.env.Clock.Now(); !r.Serving() || len(r.inbox.orders) >= maxRequests {
		done(errCatchingUp)
		return
	}
	q := &request{order: &wire.Order{Revision: r.orders().Revision}, data: file, done: done}
	if o != nil {
		q.order.Body = orders.Encode(o)
	}
	r.enterOrder(q)
}

func (r *Replica) enterOrder(q *request) {
	r.enter(q)
	q.order.Request = q.number
	r.inbox.orders = append(r.inbox.orders, q)
}

// tendOrders sends each to the leader until that has answered, and then waits until this replica is as far.
func (r *Replica) tendOrders() {
	b := &r.inbox
	b.orders = slices.DeleteFunc(b.orders, func(q *request) bool { return q.done == nil })
	for _, q := range slices.Clone(b.orders) {
		m, deadline := q.verdict, q.deadline
		if m != nil && m.Outcome == wire.InEffect || m == nil && len(q.order.Body) > 0 && r.Current() {
			deadline = deadline.Add(EscrowTimeout - requestTimeout)
		}
		switch late := !r.now.Before(deadline); {
		case m != nil && m.Outcome != wire.InEffect && (m.Outcome != wire.Done || r.isAsFar(q) || late && len(q.order.Body) > 0), m != nil && m.Outcome == wire.InEffect && late:
			r.end(q, errorOf(m))
		case late, q.forHead && !r.mayConfirmHead():
			r.end(q, errWaiting)
		case (m == nil || m.Outcome == wire.InEffect) && r.isDue(q):
			copied := *q.order
			copied.Sent = r.peers.Stamp()
			r.sendToLeader(&copied)
			r.again()
		case q.sendAt.After(r.now):
			r.due(q.sendAt)
		}
	}
}

func (r *Replica) isAsFar(q *request) bool {
	m := q.verdict
	if q.forHead {
		return r.hasAllGiven(m)
	}
	return !m.Plan.Above(r.standby.plan.Rank) && !m.Feed.Above(r.backlog.Position()) && min(r.safeHead(), r.receipts.To) >= m.Head
}

// onOrder judges an order once, and owes the verdict to every copy.
func (r *Replica) onOrder(from core.Peer, m *wire.Order) {
	if r.leading == nil {
		return
	}
	d := r.owe(asker{from, m.Request}, m.Sent, debt{unjudged: len(m.Body) > 0, harmless: len(m.Body) == 0})
	r.leading.verdicts.settleAt = time.Time{}
	if !d.unjudged {
		return
	}
	order, err := orders.Decode(m.Body)
	if err == nil {
		err = r.carryOut(order, m.Revision, d)
	}
	switch {
	case err == errWaiting:
	case errors.Is(err, ErrUnavailable):
		r.tell(d.asker, m.Sent, err)
	default:
		d.outcome, d.unjudged = err, false
	}
}

// carryOut applies an order that was sent at a revision, and says in d what its success waits for. With errWaiting it must be asked again.
func (r *Replica) carryOut(order orders.Order, revision uint64, d *debt) error {
	g := r.leading
	if done, err := r.admitsOrder(order, d); done || err != nil {
		return err
	}
	next := g.book.current.Clone()
	changed, err := order.Apply(next, r.env.Rand.Uint64())
	_, approves := order.(*orders.Approve)
	switch {
	case err != nil:
		return err
	case changed && !approves && revision != next.Revision:
		return errOvertaken
	}
	r.shelveApprovals(g.book.current, next)
	if renewed := r.affirm(next, order); !approves {
		next.Revision = r.env.Rand.Uint64() // a repeat too keeps out the earlier orders that are still on their way
		r.revise(next, true)
	} else if changed || renewed {
		r.revise(next, false)
	}
	d.version = g.book.version
	return nil
}

// admitsOrder returns why the log or the replicas forbid an order, or reports that events have carried it out.
func (r *Replica) admitsOrder(order orders.Order, d *debt) (done bool, err error) {
	present := r.head.Roster.ID()
	switch e := order.(type) {
	case *orders.Propose:
		if d.file = e.Roster != present; r.blobs.get(e.File) == nil && d.file {
			return false, errWaiting
		} else if d.file {
			d.after = r.leading.strays // it ends any other proposal, as a withdrawal does
		}
		return e.Roster == present, r.admitsProposal(e.From, e.Roster)
	case *orders.Withdraw:
		d.after, d.strikes = r.leading.strays, true
		return false, r.admitsProposal(e.From, cosign.Hash{})
	case *orders.AddToken:
		if e.MayOrder && r.version.InUse() < orders.FirstMayOrder {
			return false, fmt.Errorf(`%w: an administrator's token needs version %d of the protocol: "halden status" says who must upgrade`, ErrConflict, orders.FirstMayOrder)
		}
	case *orders.RevokeToken:
		d.strikes = true
	case *orders.Approve:
		if r.handingOver() && e.Roster == r.top().Roster.ID() && !r.orders().Approved(e.Witness) {
			return false, errWaiting // nothing is written behind a handover, so it succeeds once that is published
		}
		if p := r.orders().Proposal; p != nil && p.Roster == e.Roster && p.From == present && d.peer != r.env.Self {
			return false, r.checkApproval(e, nil)
		}
		return e.Roster == present, nil
	case *orders.AbandonHistory:
		p := r.orders().Proposal // while another is proposed, the operator has mistaken the id
		return e.Roster == present && (p == nil || p.Roster == present), nil
	case *orders.ResetSerial:
		e.Head = r.head.Snapshot
	case *orders.AddReplica:
		return false, r.admitsChangeOfList(!slices.Contains(r.replicas(), e.Peer))
	case *orders.RemoveReplica:
		return false, r.admitsRemoval(e, d.since)
	}
	return false, nil
}
