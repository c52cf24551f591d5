package consensus

import (
	"math/bits"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// A leader that loses half of its packets is heard often enough to prevent an election, and needs
// many seconds for a statement. Nor can it pass the leadership on over that link. So it numbers its
// heartbeats, and a follower that misses too many stops listening. If a majority do, they elect another.

const (
	// tooManyMissed of the last 16 heartbeats is the loss at which a leader's ticks begin to be late.
	tooManyMissed = 6
	// Among replicas that are over slowElection apart, an election costs more than that loss does, and able
	// paths lose a fifth by themselves. There it takes tooManyMissed more. Few sound paths are so long.
	slowElection = 400 * time.Millisecond
	// ignoreFor is long enough for the other followers to come to the same view, and for an election.
	ignoreFor = time.Second
	// listenFor is how long a follower that nobody has joined then follows, before it tries again.
	// Its disk is needed to secure changes, and for the majority if another replica dies.
	listenFor = 4 * ignoreFor
	// A link counts as mended once so many keepalives in a row have come, which takes 3 s.
	mendedAfter = 12
)

// A beatCount is a leader's numbering of its heartbeats.
type beatCount struct {
	beats    uint64            // how many there have been
	numbered map[uint64]uint64 // the last that each member has been sent
}

// number returns the number for a heartbeat to that member. Only the first at each beat has one.
func (c *beatCount) number(to uint64) uint64 {
	if c.numbered[to] == c.beats {
		return 0
	}
	c.numbered[to] = c.beats
	return c.beats
}

// A beatWatch is a follower's count of one leader's heartbeats.
type beatWatch struct {
	watched     core.Peer // that leader
	beatTerm    uint64    // its term
	lastBeat    uint64    // the highest number that has come, or 0
	lastBeatAt  time.Time // when it came
	missed      uint16    // one bit for each number up to that, with the latest lowest
	ignoreUntil time.Time // that leader's messages are dropped before this
}

// ignores counts a message of the leader of that term, and reports whether to drop it.
func (n *Node) ignores(leader core.Peer, term, beat uint64) bool {
	if term != n.beatTerm {
		n.beatWatch = beatWatch{watched: leader, beatTerm: term}
	}
	switch {
	case beat == 0:
	case n.lastBeat == 0:
		n.lastBeat = beat
	case beat <= n.lastBeat:
		n.missed &^= 1 << (n.lastBeat - beat)
	default:
		// One silence counts for an election timeout at most. This replica may have been cut off itself.
		gap := beat - n.lastBeat
		lost := min(gap-1, uint64(electionTimeout/heartbeat))
		n.missed, n.lastBeat, n.lastBeatAt = n.missed<<gap|(1<<lost-1)<<1, beat, n.now
		if n.now.Sub(n.ignoreUntil) > listenFor {
			n.ignoreIf(tooManyMissed)
		}
	}
	return n.now.Before(n.ignoreUntil)
}

// ignoresCandidate takes a request for a vote, and reports whether to drop it, because it is the
// ignored leader's. Another's shows that its sender has given up on the leader. Half the evidence is
// then enough to do the same, or each follower might wait for the other's luck.
// Evidence expires, since the others may be unable to elect anyone without the old leader.
func (n *Node) ignoresCandidate(from core.Peer) bool {
	if from != n.watched && n.beatTerm == n.Term() && n.now.Sub(n.lastBeatAt) < ignoreFor {
		n.ignoreIf(tooManyMissed / 2)
	}
	return from == n.watched && n.now.Before(n.ignoreUntil)
}

// ignoreIf ignores the leader if its link has lost so many more of 16 than the links to a majority
// without it. If those are as bad, the fault may be this replica's own, and an election would not help.
func (n *Node) ignoreIf(excess int) {
	electorate, better := n.electorate(), 1
	for _, name := range electorate {
		p := n.live(name)
		if p == nil || name == n.watched {
			continue
		}
		needed := p.loss() + excess
		if p.trip() > slowElection {
			needed += tooManyMissed
		}
		if bits.OnesCount16(n.missed) >= needed {
			better++
		}
	}
	if better <= len(electorate)/2 {
		return
	}
	// It has heard enough, so it does not wait out a silence of its own making before it stands or votes.
	if !n.now.Before(n.ignoreUntil) {
		n.leaderHeard, n.campaignAt = core.Earliest(n.leaderHeard, n.now.Add(-electionTimeout)), core.Earliest(n.campaignAt, n.now.Add(n.jitter()))
	}
	n.ignoreUntil = n.now.Add(ignoreFor)
}

// forgetMended drops what a very bad link has lost, once it is good again: 9 or more of 22 keepalives, and then at most
// one of 10. Sound paths lose one now and then, and that must not bring back the rest.
func (p *peer) forgetMended() {
	if recent := p.missed & (1<<10 - 1); bits.OnesCount32(recent) <= 1 && bits.OnesCount32(p.missed^recent) >= 9 {
		p.missed, p.halved = recent, p.halved&(1<<10-1)
	}
}

// loss returns how many packets in 16 the link to p loses. It counts each copy of a keepalive, since only one copy of a heartbeat counts.
// What it lost before it was mended is left out, or for 8 s that would excuse a leader whose own link has turned bad since.
func (p *peer) loss() int {
	if bits.TrailingZeros32(p.missed|p.halved) >= mendedAfter {
		return 0
	}
	return (2*bits.OnesCount32(p.missed) + bits.OnesCount32(p.halved)) / 4
}
