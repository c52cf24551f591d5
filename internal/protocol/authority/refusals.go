package authority

import (
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/wire"
)

// A client that is told of a refusal may have other copies of its request on the way, to any replica.
// None of them may pass, so:
//
//   - A refusal is told only once a later statement is published. A log that loses it then lacks that
//     statement too, and to adopt one drops the backlog and ends every older request: see adopt.go.
//     After an inquiry it waits for a whole window: see [contest].
//   - It is told for a shorter time than it binds. Replicas forget at different moments, and one
//     must not tell it while another lets a copy through.
//   - It is told only by a state that is newer than the request. A replica can serve and yet lag
//     behind the log, and its old state has refusals that the others have let go.
//   - A request that does not say when it was sent may be ten minutes old. So for that a refusal
//     binds for [fsm.RefusalLife], and a replica that has lost one of those does not act on it.
//   - That holds even if the replicas lose their disks. So it is told only once the witnesses hold it in
//     escrow, and a leader in doubt gets it back from there: see [fsm.State.ListLost].
//
// So a refusal is of no use while nothing is published. None is made in an outage, and one that an
// outage or a flood of others has overtaken is made again when its sender asks.

const (
	toldFor  = 40 * time.Second
	bindsFor = time.Minute // a copy that was sent by then, however late it comes

	maxWithheld = 3 * maxRequests // what three replicas can have waiting
)

var (
	errRefusing = fmt.Errorf("%w: the gate has refused the change, which is not final before the next statement", ErrUnavailable)
	errUndated  = fmt.Errorf("%w: this replica has not kept every refusal of the last ten minutes: say with Halden-Sent when the change was sent, or wait", ErrUnavailable)
	errLost     = fmt.Errorf("%w: the change may have been refused before the replicas lost their disks: say with Halden-Sent when it was sent, or wait for eleven minutes", ErrUnavailable)
)

type refusal struct {
	*fsm.Refuse
	after uint64 // the last statement when it was applied here
	first uint64 // the same, of the refusal that it renews, or else its own
	count int    // how many the replica had seen before it
	final uint64 // it is not told before this one is published

	by       wire.AskSafe // an index by which the log had it; zero until a sender waits for it
	escrowed bool         // the witnesses hold it
}

// binds reports whether e holds for a request that was sent when that statement was the last released.
func (r *Replica) binds(e *refusal, asOf uint64) bool {
	return e != nil && asOf <= e.after+uint64(max(bindsFor/r.config.Interval, 6))
}

// remembered reports whether e holds for a request that does not say when it was sent.
func (r *Replica) remembered(e *fsm.Refuse) bool {
	return e != nil && r.state.Age(e) <= fsm.RefusalLife
}

// lapsed reports whether e may no longer be told: a replica that starts from the replicated state may not know it.
// That state lets refusals go by age and by count, and one that has replaced it may never have had e.
func (r *Replica) lapsed(e *refusal) bool {
	return r.state.Age(e.Refuse) > r.tellsFor() || r.memory.seen()-e.count > fsm.MaxRefusals || e.count < r.memory.restored
}

func (r *Replica) tellsFor() time.Duration { return max(toldFor, 4*r.config.Interval) }

// ageByClock returns what the age of e will be with the next statement. By the statements alone it stands still in an outage.
func (r *Replica) ageByClock(e *refusal) time.Duration {
	return r.state.Age(e.Refuse) + time.Duration(max(0, r.env.Clock.Wall().UnixNano()-r.state.Tick))
}

// overtaken reports whether e has lapsed before half of its statements were made. Those are
// counted from the gate's verdict, so that no run of outages renews it for ever.
func (r *Replica) overtaken(e *refusal) bool {
	return r.lapsed(e) && r.state.Last() <= e.first+uint64(max(toldFor/r.config.Interval, 4))/2
}

// orRefusal returns what to forward for a change: its entry or, if one binds it, the refusal,
// to be renewed. The leader may not know of that refusal, and would take the change.
func (r *Replica) orRefusal(c *fsm.Change, entry []byte) []byte {
	if e := r.memory.refused[c.Attempt()]; r.binds(e, c.AsOf) {
		return fsm.Encode(e.Refuse)
	}
	return entry
}

// inOutage reports whether a statement has outlasted its first stamp.
func (r *Replica) inOutage() bool { return r.stalledFor() > restampEvery }

// withhold reports whether a refusal must stay out of the log. The gate is then spared
// that change until the outage is over, however often it is offered.
func (r *Replica) withhold(e *fsm.Refuse) bool {
	g := r.leading
	if !r.inOutage() || len(g.withheld) >= maxWithheld {
		clear(g.withheld)
	}
	if r.inOutage() {
		g.withheld[e.Attempt] = true
	}
	return r.inOutage()
}

// hasAllBefore reports whether the replica has applied every entry that was committed before t.
// If it cannot tell, it begins to find out. All requests that wait share one [Replica.CatchUp].
func (r *Replica) hasAllBefore(t time.Time) bool {
	m := &r.memory
	if began := r.now; m.freshAt.Before(t) && !m.refreshing {
		m.refreshing = true
		r.CatchUp(func(err error) {
			if m.refreshing = false; err == nil {
				m.freshAt, r.tendAt = began, r.now
			}
		})
	}
	return !m.freshAt.Before(t)
}

// isEscrowed reports whether the witnesses hold e, and otherwise asks for that.
func (r *Replica) isEscrowed(e *refusal) bool {
	if !e.escrowed && r.outdated(e.by) {
		e.by = r.applied()
	}
	e.escrowed = e.escrowed || r.escrowed(e.by, cosign.Digest{})
	return e.escrowed
}

// refusalOf returns what to say of a change that has not been taken.
func (r *Replica) refusalOf(c *fsm.Change, q *request) error {
	e, dated := r.memory.refused[c.Attempt()], q.age > 0
	switch bound := r.binds(e, c.AsOf) || !dated && e != nil && r.remembered(e.Refuse); {
	case !bound && !dated && r.remembered(r.memory.lost):
		return errUndated
	case !bound && !dated && r.state.MayHaveRefused(c.Attempt()):
		return errLost
	case bound && q.refused && r.overtaken(e) && r.binds(e, c.AsOf):
		return errRefusing // among over [fsm.MaxRefusals] that wait, each renewal would call for the next
	case !bound || r.overtaken(e) && r.binds(e, c.AsOf):
		return errWaiting
	case r.lapsed(e) && dated:
		return fmt.Errorf("%w: the change was refused a moment ago, and is judged anew in under a minute: %s", ErrUnavailable, e.Reason)
	case !dated && (r.lapsed(e) || r.ageByClock(e) > r.tellsFor()):
		return fmt.Errorf("%w: the change was refused, and is judged anew eleven minutes after that, or at once under a new key: %s", ErrUnavailable, e.Reason)
	case !r.isEscrowed(e) || !r.hasAllBefore(q.came) || min(r.matched, r.head.Number) < e.final || !r.Serving():
		q.refused = true
		return errRefusing
	}
	if r.counters.Refused++; e.Reason == gate.ErrStaleBase.Error() {
		return ErrStaleBase
	}
	return fmt.Errorf("%w: %s", ErrInvalid, e.Reason)
}
