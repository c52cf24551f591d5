package authority

import (
	"fmt"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/wire"
)

// A log that has lost statements may have lost refusals too. A request that says when it was sent is then too old.
// One that does not might be a late copy of what was refused, and only the witnesses can say whether anything was:
//
//   - A refusal is told only under a notice that they hold in escrow. Any sender may have such a copy on its way.
//   - A leader that finds its log old marks the notice as forgotten, before it takes any change.
//   - Until each refusal under that notice would have run out, such senders are told to say when they sent.
//
// All this goes by the statements' numbers, which never run faster than the time.

// noticeLasts is how long one notice covers. It is renewed when a refusal needs that.
const noticeLasts = 2 * time.Minute

var errForgotten = fmt.Errorf("%w: the replicas have lost their record of recent refusals: say with Halden-Sent when the change was sent, or wait until the log has gone on for 13 minutes", ErrUnavailable)

// notices is what a replica knows of those in its log.
type notices struct {
	seen   uint64       // the last notice's Until,
	seenBy wire.AskSafe // and an index by which the log had that
	safe   uint64       // the highest Until that is known to be in escrow
	asking bool         // it has a request for a new one under way
}

func (r *Replica) statementsIn(d time.Duration) uint64 { return uint64(d/r.config.Interval) + 1 }

// lifeOf allows for an interval that has changed since n was given.
func (r *Replica) lifeOf(n fsm.Notice) uint64 { return max(n.Life, r.statementsIn(fsm.RefusalLife)) }

// hasGivenNotice reports whether a refusal may be told. If not, it sees to that.
func (r *Replica) hasGivenNotice() bool {
	n, until := &r.notices, r.state.Notice().Until
	if r.state.Last() <= min(n.safe, until) {
		return true
	}
	if r.state.Last() > until {
		r.renewNotice()
		return false
	}
	if n.seen != until || r.outdated(n.seenBy) {
		n.seen, n.seenBy = until, r.applied()
	}
	if r.escrowed(n.seenBy, cosign.Digest{}) {
		n.safe = until
	}
	return n.safe == until
}

func (r *Replica) renewNotice() {
	next, revision := r.state.Notice(), r.state.Revision
	if r.state.Last() > next.Until+next.Life {
		next.Life = 0
	}
	next.Until, next.Life = r.state.Last()+r.statementsIn(noticeLasts), r.lifeOf(next)
	if e := r.state.SetNotice(next); e != nil && !r.notices.asking {
		r.notices.asking = true
		r.request(&request{
			entry:   fsm.Encode(e),
			outcome: func() error { return waitUntil(r.state.Revision != revision) },
			done:    []func(error){func(error) { r.notices.asking, r.tendAt = false, r.now }},
		})
	}
}

// forgetRefusals is for a leader whose log has turned out to be old. It reports whether the log says so, or need not.
func (r *Replica) forgetRefusals() bool {
	n := r.state.Notice()
	if n.Forgotten == n.Until || r.head.Number > n.Until+r.lifeOf(n) {
		return true
	}
	n.Forgotten = n.Until
	e := r.state.SetNotice(n)
	r.proposeOnce(fsm.Encode(e), e)
	return false
}

// mayHaveForgotten reports whether a request that gives no time may be a copy of one whose refusal the log has lost.
func (r *Replica) mayHaveForgotten() bool {
	n := r.state.Notice()
	return n.Forgotten > 0 && r.state.Last() <= n.Forgotten+r.lifeOf(n)
}
