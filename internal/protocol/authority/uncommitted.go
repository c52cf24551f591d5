package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/consensus"
)

// Heartbeats and keepalives are small, so they can pass a link that loses every large packet. Nobody
// then finds fault with the leader, and nothing is committed. So a leader watches that itself.
const (
	// longestCommit, and four round trips, is longer than any commit takes between replicas that are able.
	longestCommit = 1500 * time.Millisecond
	// standAsideFor is long enough for the others to elect one of themselves.
	standAsideFor = 5 * time.Second
)

type commitWatch struct {
	lookedAt    time.Time
	applied     uint64        // the last index, at that look
	waited      time.Duration // for the next to be committed. The replica's own pauses do not count
	unableUntil time.Time     // it has resigned for this reason
}

// watchCommits resigns if a statement, or the first entry of a term, has waited that long while a majority without this replica are able.
func (r *Replica) watchCommits() {
	w := &r.commits
	w.waited, w.lookedAt = w.waited+min(r.now.Sub(w.lookedAt), choresEvery), r.now
	able := slices.DeleteFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return !n.Voter || !n.Able })
	waits := r.log.Elected() && (!r.log.Leading() || r.leading != nil && len(r.leading.drafts) > 0)
	if !waits || w.applied != r.log.Applied() || len(able) <= len(r.log.Members())/2 {
		w.applied, w.waited = r.log.Applied(), 0
	}
	if w.waited > longestCommit+4*r.log.QuorumTrip() {
		r.env.Log.Warn("this replica resigns, because its entries do not reach the other replicas")
		w.unableUntil = r.now.Add(standAsideFor)
		r.log.Resign()
		r.noteRole()
	}
}
