package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A link of 100 Mbit/s passes a window in 70 ms, which costs Raft no heartbeat.
	window     = 832 << 10
	probeEvery = window / 4 // bytes
	// A probe that is not answered this long after its round trip is taken as lost.
	probeLapses = 100 * time.Millisecond
	// Far replicas answer late on any link. The window grows with their round trip,
	// so that they never hold the leader below this many bytes a second.
	leastRate = 48 << 20
	// Raft's round trips say how far the replicas are once the link has rested this long.
	restedAfter = 300 * time.Millisecond

	// An echo that is this late has waited behind what was sent.
	behindAfter = 35 * time.Millisecond

	// A link that has passed more than a window in this time is given as much again.
	widenWithin = 40 * time.Millisecond

	stampAndHeaders, packetSize = 500, 1300 // bytes, roughly
)

// An outlet keeps volleys from filling the leader's link. A star is megabytes, and
// Raft's heartbeats would wait behind it until another replica took over, and began
// with a star of its own.
//
// Nothing says how fast the link is. But a probe to another replica queues behind
// what was sent before it, so its echo shows that all of that has left. Volleys wait
// while a window of bytes is not known to have.
type outlet struct {
	trip     time.Duration // to the other replicas
	marks    []mark        // oldest first
	echoed   []mark        // of the last moments, with the times of their echoes
	unmarked int           // bytes sent since the last
	markedAt time.Time
	promptAt time.Time // when an echo last came within [directDelay]
	behindAt time.Time // and when one last came after [behindAfter]
	waiting  []volley  // oldest first
}

// A mark is a probe, and the bytes that were sent between it and the one before.
type mark struct {
	at    time.Time
	bytes int
}

// A volley names the group that is to be asked. Who is missing is seen when it goes.
type volley struct {
	round *round
	tally *tally
}

func sizeOf(p *wire.Proposal) int {
	size := stampAndHeaders + len(p.Statement) + len(p.Changes)
	return size + packetSize*wire.LaneOf(p).Parities(1+size/packetSize)
}

// send is the way of every proposal that the leader sends.
func (r *Root) send(p *wire.Proposal, to []*witness) {
	r.env.Net.Send(p, peersOf(to)...)
	r.Sent(sizeOf(p) * len(to))
}

// HasRoom reports whether the link can take more that is in no great hurry.
func (r *Root) HasRoom() bool { return !r.outlet.full(r.env.Clock.Now()) }

// Sent notes bytes that have been given to the link.
func (r *Root) Sent(bytes int) {
	l, now := &r.outlet, r.env.Clock.Now()
	l.unmarked += bytes
	if l.unmarked < probeEvery || len(r.replicas) == 0 {
		return
	}
	if r.replicaTrip != nil && now.Sub(l.markedAt) > restedAfter {
		l.trip = r.replicaTrip()
	}
	l.marks, l.unmarked, l.markedAt = append(l.marks, mark{now, l.unmarked}), 0, now
	r.probeReplicas()
}

func (r *Root) probeReplicas() {
	for _, replica := range r.replicas {
		r.env.Net.Probe(replica)
	}
}

// echo notes that all which was sent a round trip ago has left.
func (l *outlet) echo(now time.Time, roundTrip time.Duration) {
	if roundTrip < directDelay {
		l.promptAt = now
	}
	if roundTrip > l.trip+behindAfter && len(l.marks) > 0 {
		l.behindAt = now
	}
	gone := forget(&l.marks, now.Add(-roundTrip))
	forget(&l.echoed, now.Add(-widenWithin))
	l.echoed = append(l.echoed, mark{now, gone})
}

// thin reports whether the link has lately fallen behind.
func (l *outlet) thin(now time.Time) bool { return now.Sub(l.behindAt) < roundLasts }

func (l *outlet) full(now time.Time) bool {
	forget(&l.marks, now.Add(-l.trip-probeLapses))
	forget(&l.echoed, now.Add(-widenWithin))
	return bytesOf(l.marks) >= max(window, bytesOf(l.echoed), int(l.trip.Seconds()*leastRate))
}

// forget drops the marks up to that time, and returns their bytes.
func forget(marks *[]mark, upTo time.Time) int {
	before := bytesOf(*marks)
	*marks = slices.DeleteFunc(*marks, func(m mark) bool { return !m.at.After(upTo) })
	return before - bytesOf(*marks)
}

func bytesOf(marks []mark) (bytes int) {
	for _, m := range marks {
		bytes += m.bytes
	}
	return bytes
}

// release sends the volleys for which there is room, and returns when to try again.
func (r *Root) release() time.Time {
	l := &r.outlet
	for len(l.waiting) > 0 {
		now := r.env.Clock.Now()
		if l.full(now) {
			return l.marks[0].at.Add(l.trip + probeLapses)
		}
		v := l.waiting[0]
		l.waiting = l.waiting[1:]
		if slices.Contains(r.rounds, v.round) {
			r.sendVolley(v.round, v.tally, now)
		}
	}
	l.waiting = nil
	return core.Never
}
