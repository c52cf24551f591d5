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

// A trailer has a replica take the hashes that its trail lacks from the other replicas, so that they outlast
// the replicas that pruned them. It goes over the whole trail in passes, and asks once in each. Between
// two passes it follows the trail's end.
type trailer struct {
	at      time.Time // no step comes before this
	began   time.Time // when the pass did; zero before the first
	againAt time.Time // when the next begins; zero until this one has reached the end
	next    int64     // the index to look at next
	lacking uint64    // counts the hashes below that which have been asked for, and have not come
	wanted  []int64   // the latest of those
}

func (c *Catchup) wakeTrailer(now time.Time) time.Time {
	t, end := &c.trailer, c.ledger.TrailEnd()
	if end == 0 {
		return core.Never
	}
	if t.began.IsZero() || !t.againAt.IsZero() && !now.Before(t.againAt) {
		*t = trailer{began: now}
	}
	if t.next >= end {
		if t.againAt.IsZero() {
			t.againAt = now.Add(min(max(100*now.Sub(t.began), shortestTrailPause), longestTrailPause))
		}
		return t.againAt
	}
	if now.Before(t.at) {
		return t.at
	}
	others := c.otherReplicas()
	if len(others) == 0 {
		t.at, t.began = now.Add(time.Second), t.began.Add(time.Second) // waiting does not lengthen the pause
		return t.at
	}
	var indexes []int64
	for last := min(end, t.next+wire.MaxHashes); t.next < last; t.next++ {
		if !c.hasHash(t.next) {
			indexes = append(indexes, t.next)
		}
	}
	if len(indexes) > 0 {
		t.lacking += uint64(len(indexes))
		t.wanted = append(t.wanted[max(0, len(t.wanted)-wantedHashes):], indexes...)
		c.env.Net.Send(&wire.AskHashes{Indexes: indexes}, others...)
	}
	t.at = now.Add(trailStep)
	return t.at
}

// Unhashed bounds the number of hashes that the ledger's trail lacks.
func (c *Catchup) Unhashed() (atLeast, atMost uint64) {
	t, end := &c.trailer, c.ledger.TrailEnd()
	atLeast = min(t.lacking, uint64(end))
	return atLeast, atLeast + uint64(max(0, end-t.next))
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
			t.wanted, t.lacking = slices.Delete(t.wanted, i, i+1), t.lacking-1
		}
	}
}
