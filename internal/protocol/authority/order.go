package authority

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// An order is an operator's request about tokens, replicas, the serial or the roster. Any replica takes it to the leader.
// It succeeds only once a threshold of witnesses keep it, so that it outlasts every replica's disk.

// EscrowTimeout is how long an order waits if only the witnesses lack it.
const EscrowTimeout = timing.Escrow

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
	if b := r.bearers.Load(); !r.standby.Followed || r.env.Clock.Now().Add(-age).Before(b.since) {
		return errOvertaken
	}
	return nil
}

// order calls done exactly once, now or within a few seconds. The leader gets file first, unless that is nil.
func (r *Replica) order(o orders.Order, file []byte, done func(error)) {
	r.now = r.env.Clock.Now()
	if !r.Serving() {
		done(inbox.ErrCatchingUp)
		return
	}
	m := &wire.Order{Revision: r.orders().Revision}
	if o != nil {
		m.Body = orders.Encode(o)
	}
	r.inbox.AddOrder(m, file, done)
}

// isAsFar is [inbox.Config.IsAsFar].
func (r *Replica) isAsFar(m *wire.Verdict, forHead bool) bool {
	if forHead {
		return r.hasAllGiven(m)
	}
	return !m.Plan.Above(r.standby.Plan.Rank) && !m.Feed.Above(r.backlog.Position()) && min(r.safeHead(), r.receipts.To()) >= m.Head
}

// onOrder judges an order once, and owes the verdict to every copy.
func (r *Replica) onOrder(from core.Peer, m *wire.Order) {
	if r.leading == nil {
		return
	}
	if m.ID != [16]byte{} {
		r.tellWhetherAtGate(asker{from, m.Request}, m.Sent, m.ID)
		return
	}
	d := r.owe(asker{from, m.Request}, m.Sent, owedVerdict{unjudged: len(m.Body) > 0, harmless: len(m.Body) == 0})
	r.leading.verdicts.settleAt = time.Time{}
	if !d.unjudged {
		return
	}
	order, err := orders.Decode(m.Body)
	if err == nil {
		err = r.carryOut(order, m.Revision, d)
	}
	switch {
	case err == inbox.ErrWaiting:
	case errors.Is(err, ErrUnavailable):
		r.tell(d.asker, m.Sent, err)
	default:
		d.outcome, d.unjudged = err, false
	}
}

// carryOut applies an order that was sent at a revision, and says in d what its success waits for. With inbox.ErrWaiting it must be asked again.
func (r *Replica) carryOut(order orders.Order, revision uint64, d *owedVerdict) error {
	g := r.leading
	if done, err := r.admitsOrder(order, d); done || err != nil {
		return err
	}
	next := g.orderBook.Current.Clone()
	changed, err := order.Apply(next, r.env.Rand.Uint64())
	_, approves := order.(*orders.Approve)
	switch {
	case err != nil:
		return err
	case changed && !approves && revision != next.Revision:
		return errOvertaken
	}
	g.orderBook.ShelveApprovals(next)
	if renewed := g.orderBook.Affirm(next, order); !approves {
		next.Revision = r.env.Rand.Uint64() // a repeat too keeps out the earlier orders that are still on their way
		g.orderBook.Revise(next, true)
	} else if changed || renewed {
		// The handover waits for any write that is under way. One that begins now ends while the roster goes out, and a rest follows.
		g.orderBook.Revise(next, changed && next.Approvers() == r.head.Roster.Threshold && g.orderBook.IsIdle())
	}
	d.version = g.orderBook.Version
	return nil
}

// admitsOrder returns why the log or the replicas forbid an order, or reports that events have carried it out.
func (r *Replica) admitsOrder(order orders.Order, d *owedVerdict) (done bool, err error) {
	present := r.head.Roster.ID()
	switch e := order.(type) {
	case *orders.Propose:
		d.file = e.Roster != present
		if r.blobs.Get(e.File) == nil && d.file {
			return false, inbox.ErrWaiting
		} else if d.file {
			d.after = r.leading.verdictsAfter // it ends any other proposal, as a withdrawal does
		}
		return e.Roster == present, r.admitsProposal(e.From, e.Roster)
	case *orders.Withdraw:
		d.after, d.strikes = r.leading.verdictsAfter, true
		return false, r.admitsProposal(e.From, cosign.Hash{})
	case *orders.AddToken:
		if e.MayOrder {
			return false, r.admitsAdministrator()
		}
	case *orders.RevokeToken:
		d.strikes = true
	case *orders.Approve:
		if r.handingOver() && e.Roster == r.top().Roster.ID() && !r.orders().Approved(e.Witness) {
			return false, inbox.ErrWaiting // nothing is written behind a handover, so it succeeds once that is published
		}
		if p := r.orders().Proposal; p != nil && p.Roster == e.Roster && p.From == present && d.peer != r.env.Self {
			return false, r.succession.CheckApproval(r.orders(), e, nil)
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
