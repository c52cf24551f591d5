package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/authority/consensus"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	// clockTolerance is far inside what witnesses accept: a clock that is behind
	// makes every tick late by as much, and one that is ahead makes it early.
	clockTolerance = 250 * time.Millisecond
	clockSample    = 21
	clockEvery     = time.Second

	successorEvery = 1500 * time.Millisecond
)

// fitness says how well this replica could lead.
func (r *Replica) fitness() wire.Fitness {
	return wire.Fitness{Able: r.inability() == "", Head: r.head.Number, Reachable: r.root.Reachable()}
}

// inability says why this replica should not lead, if there is a reason.
func (r *Replica) inability() string {
	switch {
	case !r.log.Sound() || !r.ledgerRetry.IsZero():
		return "its disk refuses writes"
	case r.clock.offset.Abs() > clockTolerance:
		return "its clock is wrong"
	case r.keyFor(r.head.Roster) == nil || r.next != nil && r.keyFor(r.next) == nil:
		return "it lacks the authority's new key"
	case !r.log.CaughtUp() || r.head.Number+cosign.Window < r.known:
		return "it is catching up"
	}
	return ""
}

// succession is a leader's state for deciding to hand over.
type succession struct {
	slowSince   time.Time
	successorAt time.Time // no other attempt before this
}

// considerSuccessor hands over to a replica that would do better.
func (r *Replica) considerSuccessor() {
	able := slices.DeleteFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool {
		return !n.Voter || !n.Able || !slices.Contains(r.replicas(), n.Peer)
	})
	g, threshold := r.reign, r.head.Roster.Threshold
	if len(able) == 0 {
		return
	}
	best := slices.MinFunc(able, func(a, b consensus.Neighbour) int {
		return cmp.Or(cmp.Compare(min(b.Reachable, threshold), min(a.Reachable, threshold)), cmp.Compare(a.Quorum, b.Quorum))
	})
	if slow := r.log.QuorumTrip() > 2*best.Quorum+150*time.Millisecond; !slow || g.slowSince.IsZero() {
		g.slowSince = r.now
	}
	stuck := r.stalledFor() > 700*time.Millisecond || g.inquiry != nil && r.now.Sub(g.inquiry.began) > 2*time.Second
	reason := r.inability()
	switch {
	case reason != "":
	case !slices.Contains(r.replicas(), r.env.Self):
		reason = "it is being removed"
	case best.Reachable < threshold:
	case stuck && r.root.Reachable() < threshold:
		reason = "it cannot reach the witnesses"
	case r.now.Sub(g.slowSince) > time.Second:
		reason = "its network is slow"
	}
	if reason != "" && !r.now.Before(g.successorAt) {
		g.successorAt = r.now.Add(successorEvery)
		r.env.Log.Warn("this replica hands over, because "+reason, "to", best.Peer)
		r.log.Transfer(best.Peer)
	}
}

// A clockCheck compares this replica's clock with those of random witnesses. Two
// replicas that disagree cannot tell which is wrong, but the witnesses' opinion is
// the one that counts.
type clockCheck struct {
	nonce   uint64
	sentAt  time.Time
	asked   []core.Peer // and yet to answer
	enough  int
	offsets []time.Duration
	offset  time.Duration // the verdict: how far this clock is ahead
}

// checkClock asks the witnesses for the time, while there is reason to wonder.
func (r *Replica) checkClock() {
	c := &r.clock
	disputed := slices.ContainsFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool { return n.Offset.Abs() > clockTolerance+n.Trip/2 })
	if !disputed && c.offset.Abs() <= clockTolerance && (r.reign == nil || r.stalledFor() < restampEvery) || r.now.Sub(c.sentAt) < clockEvery {
		return
	}
	if c.offset.Abs() > clockTolerance && r.reign != nil {
		r.complain("this replica's clock disagrees with the witnesses': set it", "ahead_by", c.offset)
	}
	roster := r.head.Roster
	*c = clockCheck{nonce: r.env.Rand.Uint64(), sentAt: r.now, offset: c.offset}
	for _, i := range r.env.Rand.Perm(len(roster.Witnesses))[:min(clockSample, len(roster.Witnesses))] {
		c.asked = append(c.asked, core.Witness(roster, i))
	}
	c.enough = len(c.asked)/2 + 1
	r.env.Net.Send(&wire.AskPending{Nonce: c.nonce}, c.asked...)
	c.asked = slices.Clone(c.asked)
}

func (c *clockCheck) hear(from core.Peer, m *wire.Pending, clock core.Clock) {
	i := slices.Index(c.asked, from)
	if m.Nonce != c.nonce || i < 0 {
		return
	}
	c.asked = slices.Delete(c.asked, i, i+1)
	// The witness read its clock at some time since the question. Only what that
	// cannot explain counts as an offset.
	offset := clock.Wall().Sub(time.UnixMilli(m.Wall))
	if offset > 0 {
		offset = max(0, offset-clock.Now().Sub(c.sentAt))
	}
	if c.offsets = append(c.offsets, offset); len(c.offsets) >= c.enough {
		slices.Sort(c.offsets)
		c.offset = c.offsets[len(c.offsets)/2]
	}
}
