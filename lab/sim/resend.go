package sim

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/wire"
)

// The numbers of package transport. A lane's window of packets grows by one for each
// that arrives, and shrinks by four for each that does not.
const (
	narrowest, firstWindow, widest = 2, 32, 96
	lossCosts                      = 4
	receiptGrace                   = 40 * time.Millisecond
	longestBackoff                 = time.Second
)

// An outbox holds what one node repeats to one peer until it has arrived.
type outbox struct {
	stream, bulk lane
	silences     int           // timeouts since the last receipt
	timedOut     time.Duration // when the last was
}

type lane struct {
	waiting        []*shard
	flying, window int
	retrying       bool // a shard that was too late to leave will be tried again
}

// A shard is one packet of a flight.
type shard struct {
	*flight
	tried, flying, there, confirmed bool
}

func (l *link) enqueue(f *flight) {
	if l.outbox == nil {
		l.outbox = &outbox{stream: lane{window: firstWindow}, bulk: lane{window: firstWindow}}
	}
	q := &l.outbox.stream
	if f.lane == wire.Bulk {
		q = &l.outbox.bulk
	}
	for range f.packets {
		q.waiting = append(q.waiting, &shard{flight: f})
	}
	l.pump(q)
}

// pump sends what the window has room for.
func (l *link) pump(q *lane) {
	for len(q.waiting) > 0 && q.flying < q.window {
		s := q.waiting[0]
		due := !s.confirmed && !s.stale(l.from.time())
		if due && !s.tried && !l.hasRoom(s) {
			l.retry(q)
			return
		}
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; due {
			l.try(q, s)
		}
	}
}

// hasRoom charges a witness for a shard of a long answer that did not leave at once, and reports whether it could pay.
func (l *link) hasRoom(s *shard) bool {
	n := l.from
	if s.lane != wire.Bulk || l.peer.isReplica() || n.time() == s.sent {
		return true
	}
	if n.late == nil {
		n.late = budget.Capped(wire.LateRate(n.name.Role()), wire.LateBurst)
	}
	bill, ok := n.late.Open(l.peer.name, n.Now())
	if ok {
		bill.Pay(s.bytes)
		n.unpaced += int64(s.bytes)
	}
	return ok
}

// retry pumps q again after a timeout.
func (l *link) retry(q *lane) {
	if n := l.from; !q.retrying {
		q.retrying = true
		n.world.push(n.time()+l.timeout(), event{node: n, boot: n.boot, do: func() {
			q.retrying = false
			l.pump(q)
		}})
	}
}

// timeout is how long a shard may be on its way before it counts as lost.
func (l *link) timeout() time.Duration {
	n, w, now := l.from, l.from.world, l.from.time()
	trip := 2*w.delay(n, l.peer) + w.scenario.Network.Jitter.D() + n.uplink.delay(now) + l.peer.downlink.delay(now)
	timeout := trip*5/4 + receiptGrace
	return max(timeout, min(timeout<<min(l.outbox.silences, 5), longestBackoff))
}

// try sends a shard, and has it sent again unless its receipt comes in time.
func (l *link) try(q *lane, s *shard) {
	n, w, box := l.from, l.from.world, l.outbox
	now, boot, timeout := n.time(), n.boot, l.timeout()

	s.flying = true
	q.flying++
	if !n.paused() && l.pays(s) {
		l.launch(s.bytes, event{do: func() { l.land(q, s, boot) }})
	}
	w.push(now+timeout, event{node: n, boot: boot, do: func() {
		if !s.flying {
			return
		}
		if w.now-box.timedOut > receiptGrace {
			box.silences++
		}
		box.timedOut, s.flying = w.now, false
		q.flying, q.window, q.waiting = q.flying-1, max(narrowest, q.window-lossCosts), slices.Insert(q.waiting, 0, s)
		l.pump(q)
	}})
}

// pays reports whether s may leave. A witness is charged for the repeats that are not free.
func (l *link) pays(s *shard) bool {
	if !s.tried || l.peer.isReplica() {
		s.tried = true
		return true
	}
	if s.repeats++; s.repeats <= s.lane.Repeats(s.packets) && l.hasRoom(s) {
		return true
	}
	n := l.from
	if n.upkeep == nil {
		n.upkeep = budget.NewShare(wire.Upkeep(n.name.Role()), wire.UpkeepBurst)
	}
	bill, ok := n.upkeep.Open(l.peer.name, time.Unix(0, 0).Add(n.time()))
	if ok {
		bill.Pay(s.bytes)
	}
	return ok
}

// land takes a shard at the peer's end, and sends its receipt to that run of the sender.
func (l *link) land(q *lane, s *shard, boot int) {
	n, peer, w := l.from, l.peer, l.from.world
	passed, ok := peer.downlink.pass(w.now, s.bytes)
	if !ok {
		return
	}
	if !s.there {
		s.there = true
		if s.arrived++; s.arrived == s.needed {
			peer.sentBytes += smallPacket
			peer.assembled(l, s.parcel, passed)
		}
	}
	// Each receipt lists all the shards so far, so only the last can be missed.
	if !peer.reaches(n) || s.arrived == s.needed && w.lost(peer, n) {
		return
	}
	w.push(passed+w.delay(peer, n)+w.jitter(w.scenario.Network.Jitter.D()), event{node: n, boot: boot, do: func() {
		if s.flying {
			q.flying, q.window = q.flying-1, min(q.window+1, widest)
		}
		s.flying, s.confirmed, l.outbox.silences = false, true, 0
		l.pump(q)
	}})
}
