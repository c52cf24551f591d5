package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// An order is an operator's request about tokens, replicas or the roster. It is judged only by a state
// that is newer than the order itself, and succeeds only when that state would outlast the replicas' disks:
// one replica more than a majority has it, and the witnesses do (escrow.go).

// EscrowTimeout is how long an order waits if only the witnesses lack it. On the worst paths that count, they take up to 8.5 s.
const EscrowTimeout = 10 * time.Second

var (
	// ErrNotSafe means that an order is in effect, but that too few replicas or witnesses have it: an old disk could
	// still undo it. It is an [ErrUnavailable], and the order is worth repeating once they are back.
	ErrNotSafe = fmt.Errorf("%w: the order is in effect, but not yet safe, for too few replicas or witnesses have it, and an old disk could undo it", ErrUnavailable)

	errOvertaken = fmt.Errorf("%w: another request came between", ErrUnavailable)
)

type order struct {
	// judge looks in the replicated state. It returns nil if that is as ordered, errWaiting
	// if the entry would make it so, and otherwise why the order is refused.
	judge func() error
	entry func(revision uint64) fsm.Entry
	file  []byte // stored before the entry is proposed; or nil

	approves *cosign.Roster // if it is an approval, which takes effect whatever other orders come between
	// cancels has the entry made even if there is nothing to take back. That keeps out
	// an earlier order which is still on its way.
	cancels bool
	asksAll bool // it is judged by what the other replicas say, which must not be from a process that has ended
	alone   bool // there is no second disk to wait for
}

// CatchUp calls done without an error once this replica has applied every entry that
// was committed before the call. Only then may it say that something does not exist.
func (r *Replica) CatchUp(done func(error)) { r.catchUp(false, done) }

// With everyone, it also waits until each replica that is in touch has spoken since the call.
func (r *Replica) catchUp(everyone bool, done func(error)) {
	if !r.Serving() {
		done(errCatchingUp)
		return
	}
	q := &request{entry: fsm.Encode(fsm.Barrier(r.env.Rand.Uint64(), r.env.Rand.Uint64()))}
	q.done = append(q.done, func(err error) {
		r.noteTokens()
		done(err)
	})
	asked := r.env.Clock.Now()
	q.outcome = func() error {
		if everyone && slices.ContainsFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return n.AsOf.Before(asked) }) {
			r.tendAt = core.Earliest(r.tendAt, r.now.Add(choresEvery))
			return errWaiting
		}
		return waitUntil(q.applied)
	}
	r.request(q)
}

// AdmitsOrder returns an error if another order may have taken effect since one was sent, so long
// ago. That one may be a late copy, and would undo the other.
func (r *Replica) AdmitsOrder(age time.Duration) error {
	r.now = r.env.Clock.Now()
	if r.horizon(); r.now.Add(-age).Before(r.memory.revisedAt) {
		return errOvertaken
	}
	return nil
}

// order calls done exactly once, now or within a few seconds.
func (r *Replica) order(o order, done func(error)) {
	revision := r.state.Revision
	r.catchUp(o.asksAll, func(err error) {
		if err == nil && o.cancels && r.state.Revision != revision {
			err = errOvertaken
		}
		if err != nil {
			done(err)
			return
		}
		var inEffect wire.AskSafe // the log had the order by this index, in this term
		q := &request{entry: fsm.Encode(o.entry(revision)), done: []func(error){done}}
		q.outcome = func() error {
			switch err, revised := o.judge(), r.state.Revision != revision; {
			case err != nil && inEffect.Index > 0, err == errWaiting && revised && o.approves == nil:
				return errOvertaken
			case err != nil:
				return err
			case o.cancels && !revised:
				return errWaiting
			case o.approves != nil && o.approves.ID() == r.head.Roster.ID():
				return nil // the witnesses have signed the handover
			case o.approves != nil && r.outdated(inEffect):
				inEffect = r.approvedAt()
			case r.outdated(inEffect):
				inEffect = r.applied()
			}
			switch escrowed := r.escrowed(inEffect, q.digest); {
			case r.log.Secured() < inEffect.Index && !o.alone:
				return ErrNotSafe
			case !escrowed:
				if later := q.sent.Add(EscrowTimeout); later.After(q.deadline) {
					q.deadline = later
				}
				return ErrNotSafe
			}
			return nil
		}
		if o.file != nil {
			q.digest, q.data = cosign.DigestOf(o.file), o.file
		}
		r.request(q)
	})
}

func waitUntil(done bool) error {
	if done {
		return nil
	}
	return errWaiting
}
