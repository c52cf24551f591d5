package catchup

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A step looks at 128 statements, so a pass over a year of the log takes 17 hours.
	trailStep = 250 * time.Millisecond
	// The pause after a pass is a hundred times as long as that took, within these bounds.
	shortestTrailPause, longestTrailPause = time.Minute, 7 * 24 * time.Hour
	// wantedHashes leaves an answer 2 s to come.
	wantedHashes = 8 * wire.MaxHashes
)

// A trailer has a replica with limits take the hashes that its trail lacks from the other replicas, so that
// they outlast the replicas that pruned them. It goes over the whole trail in passes, and asks once in each.
type trailer struct {
	at     time.Time // of the next step
	began  time.Time // of the pass; zero between passes
	next   int64     // the index to look at next
	wanted []int64   // what has lately been asked for, and has not come
}

func (c *Catchup) wakeTrailer(now time.Time) time.Time {
	t := &c.trailer
	if now.Before(t.at) {
		return t.at
	}
	indexes, first, end := c.ledger.TrailSpan()
	if end == 0 {
		return core.Never
	}
	others := c.otherReplicas()
	if len(others) == 0 {
		t.at = now.Add(time.Second)
		return t.at
	}
	if t.began.IsZero() {
		t.began, t.next = now, first
	} else {
		indexes = nil
	}
	for t.next = max(t.next, first); t.next < end && len(indexes) < wire.MaxHashes; t.next++ {
		indexes = append(indexes, t.next)
	}
	if indexes = slices.DeleteFunc(indexes, c.hasHash); len(indexes) > 0 {
		t.wanted = append(t.wanted[max(0, len(t.wanted)-wantedHashes):], indexes...)
		c.env.Net.Send(&wire.AskHashes{Indexes: indexes}, others...)
	}
	if t.at = now.Add(trailStep); t.next >= end {
		t.at, t.began = now.Add(min(max(100*now.Sub(t.began), shortestTrailPause), longestTrailPause)), time.Time{}
	}
	return t.at
}

func (c *Catchup) hasHash(index int64) bool {
	_, ok := c.ledger.StoredHash(index)
	return ok
}

func (c *Catchup) otherReplicas() []core.Peer {
	others := slices.DeleteFunc(slices.Concat(c.config.Replicas, c.config.Near()), func(p core.Peer) bool { return !p.IsReplica() || p == c.env.Self })
	slices.Sort(others)
	return slices.Compact(others)
}

func (c *Catchup) onAskHashes(from core.Peer, m *wire.AskHashes) {
	answer := new(wire.Hashes)
	for _, i := range m.Indexes {
		if hash, ok := c.ledger.StoredHash(i); ok {
			answer.List = append(answer.List, wire.StoredHash{Index: i, Hash: hash})
		}
	}
	if len(answer.List) > 0 {
		c.env.Net.Send(answer, from)
	}
}

func (c *Catchup) onHashes(m *wire.Hashes) {
	t := &c.trailer
	for _, h := range m.List {
		if i := slices.Index(t.wanted, h.Index); i >= 0 {
			if !c.hasHash(h.Index) && c.ledger.AddToTrail(h.Index, h.Hash) != nil {
				return // the next pass tries again
			}
			t.wanted = slices.Delete(t.wanted, i, i+1)
		}
	}
}
