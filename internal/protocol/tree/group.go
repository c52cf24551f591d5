package tree

import (
	"slices"
	"time"
)

const (
	// Added to a group's round trip for jitter, syncs and busy machines.
	deadlineSlack = 90 * time.Millisecond

	// Deadlines are rounded to this, so that one wake serves several groups.
	deadlineStep = 10 * time.Millisecond

	// A relay is relieved after two rounds missed in a row, or five late.
	lateStrikes   = 1
	missedStrikes = 3
	enoughStrikes = 5
	relayRestsFor = time.Minute
	assignAgainIn = time.Second
)

// A group is witnesses about as far from the leader as each other, and the relays that carry them. A nil group
// stands for the witnesses that are not placed: it has no relays.
type group struct {
	members []*witness    // replaced rather than changed: rounds under way share it
	centre  time.Duration // the round trip of its middle member
	relays  []*relay

	version uint64 // of the members and their addresses
	staffed uint64 // of the relays
}

// A relay is one of a group's.
type relay struct {
	*witness
	carries   *group
	sent      uint64 // the version of the group that it was last sent
	sentAt    time.Time
	confirmed uint64 // the last that it has acknowledged, or 0
	proven    bool   // it carried the last round well
	strikes   int
	echoed    time.Time // when it last answered a probe
}

func (y *relay) briefed() bool { return y.confirmed != 0 }

func (g *group) relayWitnesses() []*witness {
	witnesses := make([]*witness, len(g.relays))
	for i, y := range g.relays {
		witnesses[i] = y.witness
	}
	return witnesses
}

// trusted reports whether g can be left to its relays.
func (g *group) trusted() bool {
	return g != nil && slices.ContainsFunc(g.relays, func(y *relay) bool { return y.proven })
}

// restarted notes that the relay has forgotten its duty.
func (y *relay) restarted() { *y = relay{witness: y.witness, carries: y.carries, strikes: y.strikes} }

// patience is how long after asking the leader waits for these witnesses. It goes
// by nine in ten of them, so that a few cannot stretch it by claiming to be remote.
func patience(witnesses []*witness) time.Duration {
	if len(witnesses) == 0 {
		return 0
	}
	return Patience(byTrip(witnesses)[(len(witnesses)-1)*9/10].trip())
}

// Patience is how long the leader waits for a group that is a round trip away.
func Patience(roundTrip time.Duration) time.Duration { return roundTrip*5/4 + deadlineSlack }
