package election

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/authority/timing"
)

// Every other criterion looks at one sign of health, and a leader can pass them all while nothing is published: its path may
// lose only large packets, for one. So a leader whose work makes no headway lets another replica try.
//
// The fault may be the witnesses', and each change of leader empties the gate. So a replica waits twice as long each time.
const (
	// triesFor is how long a leader goes on with work that is overdue. It doubles up to mostDoublings times.
	triesFor      = 3 * time.Second
	mostDoublings = 6
	// The doublings are forgotten once the replica has not given way for forgottenAfter.
	forgottenAfter = 10 * time.Minute
	// blamedFor is how long a replica counts as unable, once the log has gone on under its successor. Or the lead might come straight back to it.
	blamedFor = time.Minute
	// goesOnWithin is the time in which that shows that the fault was this replica's.
	goesOnWithin = HandDownFor + timing.Restamp
)

const noHeadway = "its statements, batches or orders do not reach the witnesses"

// headway is a replica's memory of having given way for want of it.
type headway struct {
	doublings   int
	gaveWayAt   time.Time
	head        uint64 // the ledger's at that time
	blamedUntil time.Time
	aloneSince  time.Time // since when its work has been overdue, and only replicas that are unable could try; or zero
}

// In an outage no replica does better, nor with starved witnesses. A standby polls only while it knows of a statement that is overdue.
func publishing(c comparison) advantage {
	enough := c.Poll.enough
	hearsWitnesses := c.other.Answers > 0 && c.other.Answers >= enough || c.other.Answers == 0 && c.Poll.Answers() >= enough
	return advantage{better: c.leads() && c.own.IsOverdue && !c.own.Starved && c.other.Greeted && hearsWitnesses, after: triesFor<<c.headway.doublings + c.doubt()}
}

// inTurn sorts other replicas by how far they come after this one in the list. So the lead goes round them all: the nearest may share the fault.
func (m moment) inTurn(others []peers.Neighbour) []peers.Neighbour {
	own, count := slices.Index(m.Replicas, m.env.Self), max(len(m.Replicas), 1)
	turn := func(n peers.Neighbour) int { return (slices.Index(m.Replicas, n.Peer) - own + count) % count }
	return slices.SortedStableFunc(slices.Values(others), func(a, b peers.Neighbour) int { return turn(a) - turn(b) })
}

// tryUnable is for a leader that has no able successor. The others may only be blamed for a fault that has passed.
func (m moment) tryUnable(own Condition) Decision {
	h := &m.headway
	for _, n := range m.inTurn(m.inTouch()) {
		e := publishing(comparison{moment: m, own: own, other: n})
		if !e.better || !signer.Signs(n.Signing) {
			continue
		}
		h.aloneSince = cmp.Or(h.aloneSince, m.Now)
		if m.Now.Sub(h.aloneSince) < e.after {
			return Decision{}
		}
		return resignTo(n, noHeadway)
	}
	h.aloneSince = time.Time{}
	return Decision{}
}

func (h *headway) noteGivingWay(now time.Time, head uint64) {
	h.doublings = min(h.doublings+1, mostDoublings)
	h.gaveWayAt = now
	h.head = head
}

// tendHeadway is one of the chores. A replica that leads again is judged anew.
func (m moment) tendHeadway(own Condition) {
	h := &m.headway
	since := m.Now.Sub(h.gaveWayAt)
	switch {
	case m.leads():
		h.blamedUntil = time.Time{}
	case since < goesOnWithin && m.Head.Number > h.head:
		h.blamedUntil = h.gaveWayAt.Add(blamedFor)
	}
	if since > forgottenAfter {
		h.doublings = 0
	}
	if !own.IsOverdue {
		h.aloneSince = time.Time{}
	}
}
