package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
)

// A client is told that its change is waiting only once the leader has called that much of its feed secured. This file says when it may.

// securedWhole returns how far most of the listed replicas have saved the feed, with the batches of which that has only the digests.
func (r *Replica) securedWhole() uint64 {
	g, listed := r.leading, r.replicas()
	secured := g.term.Secured(listed)
	for _, c := range r.backlog.Batches(g.secured, secured) {
		it, have := r.blobs.name(c.Stored), 0
		for _, p := range listed {
			have += rank(r.custodyAt(p, it).saved)
		}
		if !paxos.IsMost(have, len(listed)) {
			r.spread(it)
			return c.Seq - 1
		}
	}
	return secured
}

// A fedToken is the first change with a named token in one piece of the feed.
type fedToken struct {
	seq uint64
	at  time.Time
}

func (r *Replica) noteTokens(m *wire.Taken) {
	if i := slices.IndexFunc(m.Changes, func(c wire.Change) bool { return c.Token != "" }); i >= 0 {
		r.leading.unchecked = append(r.leading.unchecked, fedToken{m.Changes[i].Seq, r.now})
	}
}

// authorised returns how far the feed has no change whose token a later leader may have revoked before it came.
func (r *Replica) authorised() uint64 {
	g := r.leading
	for ; len(g.unchecked) > 0; g.unchecked = g.unchecked[1:] {
		if first := g.unchecked[0]; r.checked().Before(first.at) {
			r.check(first.at)
			return first.seq - 1
		}
	}
	return g.fed
}
