package authority

import (
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lease is how long a replica counts as healthy on a leader's word. It spans eight keepalives, so that neither
// a lossy path nor a fail-over ends it. No answer rests on it: see [Replica.ConfirmHead] and [Replica.CatchUp].
const lease = 2 * time.Second

// CaughtUp reports whether the replica has caught up with all that it has heard of. It may
// have heard nothing for long. It is safe for concurrent use.
func (r *Replica) CaughtUp() bool { return r.caughtUp.Load() }

// Stranded reports whether the replica has waited in vain for a leader, as in an outage of the witnesses. It
// may then serve by number up to [Replica.Held]. It is safe for concurrent use.
func (r *Replica) Stranded() bool { return r.stranded.Load() }

// Held returns the last statement in the ledger that a leader has released, or that witnesses hold: see unheld.go. It is safe for concurrent use.
func (r *Replica) Held() uint64 { return r.held.Load() }

// Serving reports whether the replica has caught up with what a leader had, whom most of its set followed, within the
// last [lease]. It is safe for concurrent use.
func (r *Replica) Serving() bool { return r.serving.holds(r.env.Clock) }

// Current reports whether the replica is serving, and had all that had left the authority a [lease] ago. Otherwise
// followers had better go elsewhere. It is safe for concurrent use.
func (r *Replica) Current() bool { return r.Serving() && r.current.holds(r.env.Clock) }

// A headReport is what a replica had heard at one moment.
type headReport struct {
	at, until time.Time // when it was noted, and when it is too old
	head      uint64    // may have been served by then
}

// A renewableLease is a lease that each word renews, once the ledger has caught up with it.
type renewableLease struct {
	headReports []headReport              // that the ledger has yet to catch up with, oldest first
	until       atomic.Pointer[time.Time] // nil if it was never renewed, or has been ended
}

// holds reads the clock, since a replica that was paused is asked before it takes its next step.
func (t *renewableLease) holds(clock core.Clock) bool {
	until := t.until.Load()
	return until != nil && (until.Equal(core.Never) || clock.Now().Before(*until))
}

// renew notes w, and reports whether a ledger that is at head has caught up with any word.
func (t *renewableLease) renew(w headReport, head uint64) (renewed bool) {
	if w.until.After(w.at) {
		if last := len(t.headReports) - 1; last >= 0 && t.headReports[last].head == w.head {
			t.headReports[last].until = w.until
		} else {
			t.headReports = append(t.headReports, w)
		}
	}
	for ; len(t.headReports) > 0 && t.headReports[0].head <= head; t.headReports = t.headReports[1:] {
		t.until.Store(new(t.headReports[0].until))
		renewed = true
	}
	// A sole replica's lease has no other end.
	if len(t.headReports) > 0 && w.at.Sub(t.headReports[0].at) > lease {
		t.until.Store(nil)
	}
	return renewed
}

func (t *renewableLease) end() {
	t.headReports = nil
	t.until.Store(nil)
}

// judgeServing decides whether the ledger is recent enough to answer clients.
func (r *Replica) judgeServing() {
	r.published.Store(r.known)
	r.held.Store(r.safeHead())
	r.stranded.Store(!r.led() && r.now.Sub(r.standby.LedUntil) > lease && slices.Contains(r.replicas(), r.env.Self))
	// A replica that was removed hears of nothing new, and would not know that it lags.
	if r.head.Number+cosign.Window < r.known || r.headIsUnheldCertificate() || !slices.Contains(r.replicas(), r.env.Self) {
		r.stopServing()
		return
	}
	m, asOf := r.leadersReport()
	served := max(r.head.Number, r.known, m.Head)
	if r.serving.renew(headReport{r.now, asOf.Add(lease - m.Backed), served}, r.head.Number) {
		r.caughtUp.Store(true)
	}
	r.current.renew(headReport{r.now, asOf.Add(lease - m.Checked), max(served, m.Given)}, r.head.Number)
	if m.Backed < lease {
		r.access.NoteListed(asOf)
	}
}

func (r *Replica) stopServing() {
	r.caughtUp.Store(false)
	r.serving.end()
	r.current.end()
}

// leadersReport returns what the leader has last said, and a time since which it has said that. Both are zero if there is none.
func (r *Replica) leadersReport() (wire.Keepalive, time.Time) {
	if g := r.leading; g != nil {
		m := r.ownReport()
		if m.Checked > recheckAfter {
			g.term.Check(r.now.Add(-recheckAfter / 4))
		}
		if m.Checked < lease && !r.Current() {
			r.peers.Hurry()
		}
		return m, r.now
	}
	s := r.standby
	// One that serves goes on through a change of leader. Any other may have orders from long ago, until it has that leader's plan.
	if n, _ := r.peers.Last(s.Leader); s.Followed && !n.AsOf.IsZero() && !n.Leads.IsOld() && s.Admits(n.Leads) && (s.Plan.Ballot == n.Leads || r.Serving() && n.Leads.Above(s.Plan.Ballot)) {
		return n.Keepalive, n.AsOf
	}
	return wire.Keepalive{}, time.Time{}
}

// ownReport returns a leader's part of a keepalive.
func (r *Replica) ownReport() wire.Keepalive {
	g := r.leading
	age := func(t time.Time) time.Duration {
		return min(max(r.now.Sub(t), 0), time.Hour)
	}
	if r.head.Number < r.known { // an earlier leader may have served that
		return wire.Keepalive{Leads: g.term.Ballot, Backed: time.Hour, Checked: time.Hour}
	}
	return wire.Keepalive{Leads: g.term.Ballot, Given: g.given, Backed: age(g.term.Backed()), Checked: age(r.checked())}
}
