package consensus

import (
	"math/bits"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// A leader that loses only what comes in looks sound to its followers, so it has to judge itself. They
// answer each heartbeat. If too many answers are missing from every majority, and a follower says that
// it hears a majority without the leader well, the fault is its own, and it resigns.

// tooManyUnanswered of the last 16 heartbeats is the loss at which such a leader's ticks begin to be late.
const tooManyUnanswered = 10

// longestSilence is under half of that, since a path that turns slow in both directions is silent twice.
const longestSilence = 4

// An answerCount is a leader's count of one follower's answers.
type answerCount struct {
	missed uint16    // one bit for each heartbeat that counts, with the latest lowest
	silent int       // heartbeats since the last answer
	heard  time.Time // when that came

	// A busy follower answers many times between two heartbeats, so it numbers its answers.
	came           uint64 // how many have come since the last heartbeat
	newest, before uint64 // the highest number among those, and among the last before them; or 0
	mostLost       bool   // at the last heartbeat before which any came, over two had been lost for each
}

// noteAnswer takes the number of an answer.
func (n *Node) noteAnswer(from, number uint64) {
	c := n.answers[from]
	c.came, c.newest = c.came+1, max(c.newest, number)
	n.answers[from] = c
}

// count is called before each heartbeat. The last is unanswered if no answer has come, or most were lost. One silence
// counts for four at most: the path may only have become slow, or the follower may have stalled.
func (c *answerCount) count(heard time.Time) {
	if c.came > 0 {
		c.mostLost = c.before > 0 && c.newest > c.before+3*c.came
		c.came, c.newest, c.before = 0, 0, c.newest
	}
	if heard.After(c.heard) {
		if c.missed, c.silent, c.heard = c.missed<<1, 0, heard; c.mostLost {
			c.missed |= 1
		}
	} else if c.silent++; c.silent <= longestSilence {
		c.missed = c.missed<<1 | 1
	}
}

// deaf counts the answers to the last heartbeat, and reports whether to resign.
func (n *Node) deaf() bool {
	voters, heardWell, rival := 0, 0, false
	for _, m := range n.store.members {
		if !m.Voter {
			continue
		}
		voters++
		c := n.answers[m.ID]
		c.count(later(n.heard[m.ID], core.Earliest(n.now, later(n.busyUntil, n.slowDiskUntil))))
		if n.answers[m.ID] = c; m.ID == n.store.id || bits.OnesCount16(c.missed) < tooManyUnanswered {
			heardWell++
		}
		if p := n.peers[m.Peer]; p != nil && p.ID == m.ID && p.Clear && p.Fitness.Able {
			rival = true
		}
	}
	return heardWell <= voters/2 && rival
}

// clear reports whether this replica loses under a quarter of the keepalives from a majority without its leader.
func (n *Node) clear() bool {
	electorate, good := n.electorate(), 1
	for _, name := range electorate {
		if p := n.live(name); p != nil && name != n.Leader() && bits.OnesCount16(uint16(p.missed)) < 4 {
			good++
		}
	}
	return good > len(electorate)/2
}
