package authority

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/core"
)

// lease is how long a replica counts as current on the word of a majority. It spans eight
// keepalives, so that neither a lossy path nor a fail-over ends it.
const lease = 2 * time.Second

// CaughtUp reports whether the replica has caught up with all that it has heard of. It may
// have heard nothing for long. It is safe for concurrent use.
func (r *Replica) CaughtUp() bool { return r.caughtUp.Load() }

// Serving reports whether the replica has caught up with what a majority had within the
// last [lease]. It is safe for concurrent use.
func (r *Replica) Serving() bool { return r.serving.holds(r.env.Clock) }

// Current reports whether the replica may give its head as the newest, and deny what lies past it: it is
// serving, and a [lease] ago no later certificate had left the authority. It is safe for concurrent use.
//
// Witnesses serve a certificate as soon as they are given it, which is before it is committed, and whether
// or not their answers arrive. Only a leader can tell that none has been given out: see [Replica.given].
func (r *Replica) Current() bool { return r.Serving() && r.current.holds(r.env.Clock) }

// Untold returns the age of the word on which the replica is [Replica.Current]. It is safe for concurrent use.
func (r *Replica) Untold() time.Duration {
	until := r.current.until.Load()
	if until == nil {
		return math.MaxInt64
	}
	return r.env.Clock.Now().Sub(until.Add(-lease))
}

// A word is what a replica had heard at one moment.
type word struct {
	at, until time.Time // when it was noted, and when it is too old
	head      uint64    // may have been served by then
}

// A tenure is a lease that each word renews, once the ledger has caught up with it.
type tenure struct {
	words []word                    // that the ledger has yet to catch up with, oldest first
	until atomic.Pointer[time.Time] // nil if it was never renewed, or has been ended
}

// holds reads the clock, since a replica that was paused is asked before it takes its next step.
func (t *tenure) holds(clock core.Clock) bool {
	until := t.until.Load()
	return until != nil && (until.Equal(core.Never) || clock.Now().Before(*until))
}

// renew notes w, and reports whether a ledger that is at head has caught up with any word.
func (t *tenure) renew(w word, head uint64) (renewed bool) {
	if w.until.After(w.at) {
		if last := len(t.words) - 1; last >= 0 && t.words[last].head == w.head {
			t.words[last].until = w.until
		} else {
			t.words = append(t.words, w)
		}
	}
	for ; len(t.words) > 0 && t.words[0].head <= head; t.words = t.words[1:] {
		t.until.Store(new(t.words[0].until))
		renewed = true
	}
	// A sole replica's lease has no other end.
	if len(t.words) > 0 && w.at.Sub(t.words[0].at) > lease {
		t.until.Store(nil)
	}
	return renewed
}

func (t *tenure) end() {
	t.words = nil
	t.until.Store(nil)
}

// judgeServing decides whether the ledger is recent enough to answer clients.
func (r *Replica) judgeServing() {
	r.published.Store(r.known)
	// A replica that was removed hears of nothing new, and would not know that it lags.
	if r.head.Number+cosign.Window < r.known || r.headIsHearsay() || !slices.Contains(r.replicas(), r.env.Self) {
		r.stopServing()
		return
	}
	if !r.CaughtUp() && (!r.log.CaughtUp() || r.log.Doubt()) {
		return
	}
	served := max(r.head.Number, r.known)
	if r.serving.renew(word{r.now, r.leaseEnd(r.log.Neighbours()), served}, r.head.Number) {
		r.caughtUp.Store(true)
	}
	given, until := r.leadersWord()
	r.current.renew(word{r.now, until, max(served, given)}, r.head.Number)
}

func (r *Replica) stopServing() {
	r.caughtUp.Store(false)
	r.serving.end()
	r.current.end()
}

// given returns the last statement of which a certificate may have left the authority. It is sure of that if
// it leads, and does not doubt its log. Any statement that it did not issue itself counts: another leader
// may have given out its certificate, and died before that was committed.
func (r *Replica) given() (number uint64, sure bool) {
	if r.leading == nil || r.log.Doubt() {
		return 0, false
	}
	return r.leading.given, true
}

// leadersWord returns what the leader has last said of [Replica.given], and until when that counts. It
// is the word of the only leader as long as a majority have seen no later term.
func (r *Replica) leadersWord() (given uint64, until time.Time) {
	inTerm := slices.DeleteFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return n.Term > r.log.Term() })
	given, sure := r.given()
	asOf := r.now
	for _, n := range inTerm {
		if n.Peer == r.log.Leader() && n.Term == r.log.Term() {
			given, sure, asOf = n.Given, !n.Unsure, n.AsOf
		}
	}
	if !sure {
		return 0, time.Time{}
	}
	return given, slices.MinFunc([]time.Time{asOf.Add(lease), r.leaseEnd(inTerm)}, time.Time.Compare)
}

// leaseEnd returns a [lease] after the last moment of which a majority of the voters have told.
func (r *Replica) leaseEnd(neighbours []consensus.Neighbour) time.Time {
	var ends []time.Time
	voters := r.voters()
	if slices.Contains(voters, r.env.Self) {
		ends = append(ends, core.Never)
	}
	for _, n := range neighbours {
		if slices.Contains(voters, n.Peer) {
			ends = append(ends, n.AsOf.Add(lease))
		}
	}
	if len(ends) <= len(voters)/2 {
		return time.Time{}
	}
	slices.SortFunc(ends, func(a, b time.Time) int { return b.Compare(a) })
	return ends[len(voters)/2]
}

func (r *Replica) voters() (peers []core.Peer) {
	for _, m := range r.log.Members() {
		if m.Voter && !slices.Contains(peers, m.Peer) {
			peers = append(peers, m.Peer)
		}
	}
	return peers
}
