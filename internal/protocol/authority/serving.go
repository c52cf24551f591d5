package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/core"
)

// lease is how long a replica counts as current on the word of a majority. It spans eight
// keepalives, so that a lossy path does not end it, and needs no leader, so that a fail-over does not.
const lease = 2 * time.Second

// CaughtUp reports whether the replica has caught up with all that it has heard of. It may
// have heard nothing for long. It is safe for concurrent use.
func (r *Replica) CaughtUp() bool { return r.caughtUp.Load() }

// Serving reports whether the replica is current: it has caught up with what a majority had
// within the last [lease]. The clock is read here, since a replica that was paused is
// asked before it takes its next step. It is safe for concurrent use.
func (r *Replica) Serving() bool {
	until := r.currentUntil.Load()
	return until != nil && (until.Equal(core.Never) || r.env.Clock.Now().Before(*until))
}

// A word is what a replica had heard at one moment. It renews the lease once the ledger has caught up with it.
type word struct {
	at, until time.Time // when it was noted; the [Replica.leaseEnd] then
	head      uint64    // may have been served by then
}

// judgeServing decides whether the ledger is recent enough to answer clients.
func (r *Replica) judgeServing() {
	r.published.Store(r.known)
	// A replica that was removed hears of nothing new, and would not know that it lags.
	if r.head.Number+cosign.Window < r.known || !slices.Contains(r.replicas(), r.env.Self) {
		r.caughtUp.Store(false)
		r.currentUntil.Store(nil)
		r.words = nil
		return
	}
	if !r.CaughtUp() && (!r.log.CaughtUp() || r.log.Doubt()) {
		return
	}
	if w := (word{r.now, r.leaseEnd(), r.mayBeServed()}); w.until.After(r.now) {
		if last := len(r.words) - 1; last >= 0 && r.words[last].head == w.head {
			r.words[last].until = w.until
		} else {
			r.words = append(r.words, w)
		}
	}
	for ; len(r.words) > 0 && r.words[0].head <= r.head.Number; r.words = r.words[1:] {
		r.caughtUp.Store(true)
		r.currentUntil.Store(new(r.words[0].until))
	}
	// A sole replica's lease has no other end.
	if len(r.words) > 0 && r.now.Sub(r.words[0].at) > lease || r.outrunByHolders() {
		r.currentUntil.Store(nil)
	}
}

// uncommitted returns the next statement if holders have had its certificate for a [lease], and the
// replicated log still lacks that. They serve it, and no replica can. Otherwise it returns 0.
func (r *Replica) uncommitted() uint64 {
	if l := r.pendingAt(r.head.Number + 1); l != nil && l.Certificate == nil && !l.given.IsZero() && r.now.Sub(l.given) > lease {
		return l.Number
	}
	return 0
}

func (r *Replica) outrunByHolders() bool {
	return r.uncommitted() != 0 || slices.ContainsFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return n.Uncommitted > r.head.Number })
}

// mayBeServed returns the last statement whose certificate some node may have given out.
//
// A certificate that only lacks holders can do so for a whole outage of the witnesses, and the head is
// still the authority's newest then. So it counts only if this replica may be the one that is at fault.
func (r *Replica) mayBeServed() uint64 {
	if r.Serving() && r.log.Sound() && r.ledgerRetry.IsZero() {
		return max(r.head.Number, r.known)
	}
	for number := max(r.head.Number, r.known, r.certified); ; number++ {
		s, l := r.state.Statement(number+1), r.pendingAt(number+1)
		if (s == nil || s.Certificate == nil) && (l == nil || l.certificate == nil) {
			return number
		}
	}
}

// leaseEnd returns a [lease] after the last moment of which a majority of the voters have told.
func (r *Replica) leaseEnd() time.Time {
	var ends []time.Time
	voters, neighbours := r.voters(), r.log.Neighbours()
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
