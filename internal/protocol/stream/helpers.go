package stream

import (
	"time"

	"halden.example/halden/internal/protocol/core"
)

// Two witnesses may have no path between them: both are behind NATs, or they have different versions of IP. Where that is
// common, a witness is short of every block, and most of its neighbours cannot help. So it goes by how its last repairs went.
// That only ever adds to those whom it asks, so a liar gains nothing by answering, or by keeping silent.

// leaderAfter is how many times the neighbours are asked for a block before the leader is too.
const leaderAfter = 2

// helpers is whom a witness asks for repairs.
type helpers struct {
	neighbours []core.Peer
	turn       int                     // the index of the one that was asked last
	unanswered map[core.Peer]time.Time // when each was first asked since it last answered

	leaderUntil time.Time // before then, the leader is asked from the first time on
}

func newHelpers() helpers { return helpers{unanswered: map[core.Peer]time.Time{}} }

// nextNeighbours returns those whose turn it is, up to and with the last of so many that may answer. One that
// has been silent for [slowestTrip] does not count. It is asked all the same, for its path may have come back.
func (h *helpers) nextNeighbours(count int, now time.Time) (next []core.Peer) {
	for count > 0 && len(next) < len(h.neighbours) {
		h.turn = (h.turn + 1) % len(h.neighbours)
		p := h.neighbours[h.turn]
		next = append(next, p)
		if h.unanswered[p].IsZero() {
			h.unanswered[p] = now
		}
		if now.Sub(h.unanswered[p]) < slowestTrip {
			count--
		}
	}
	return next
}

// answered notes that a peer has sent a symbol of a block that was asked for.
func (h *helpers) answered(p core.Peer) { delete(h.unanswered, p) }

// neededLeader notes that the leader has given a symbol which the neighbours had failed to. In a roster of few groups, all that a
// witness can reach may lack the same symbols of every block. Each witness goes back to its neighbours alone at a time of its own,
// so that some of those can still help it.
func (r *Receiver) neededLeader() {
	now := r.env.Clock.Now()
	if !now.Before(r.leaderUntil) {
		r.leaderUntil = now.Add(Retention + time.Duration(r.env.Rand.Int64N(int64(Retention))))
	}
}
