package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// askEvery is how long a block may go without a symbol before more are asked for. A
	// block's symbols take different ways, which differ by up to this much.
	askEvery  = 200 * time.Millisecond
	lookEvery = askEvery / 2

	// On the worst paths a neighbour lies, lacks the same or is not heard about one time in two.
	askedAtOnce = 3

	// repairRate is what a witness asks for at most, in bytes a second: a third of 100 Mbit/s.
	repairRate = 4 << 20
)

// Need says that a proposal from that peer is waiting for the segment d, so that all that
// is missing is asked for at once.
func (r *Receiver) Need(d cosign.Digest, from core.Peer) {
	if !r.fits(d) {
		return
	}
	s := r.cache.find(d)
	if s == nil || !s.named {
		s = r.expect(d, blocksIn(d.Size))
		now := r.env.Clock.Now()
		for i := range s.blocks {
			s.blocks[i].askAt = now
		}
		s.named = true
		s.heard = now
		r.lookAt = now
	}
	if from.IsReplica() {
		s.leader = from
	}
}

// Stalled reports whether the stream has failed to bring d, which is then worth fetching
// whole. If no symbol of it has ever come, that is after the horizon. Otherwise the slowest
// neighbour gets time to answer, and for a large segment up to twice that.
func (r *Receiver) Stalled(d cosign.Digest) bool {
	s := r.cache.find(d)
	if s == nil || s.data != nil {
		return s == nil
	}
	timeout := horizon
	if s.begun {
		timeout = slowestTrip + min(timeToRepair(d), slowestTrip)
	}
	return r.env.Clock.Now().Sub(s.heard) >= timeout
}

func timeToRepair(d cosign.Digest) time.Duration {
	return time.Duration(d.Size) * time.Second / repairRate
}

// expect notes that so many of d's first blocks should be here by now. If they are, the stream has not
// failed, unless a statement waits for d: the leader may be holding d back for that very statement.
func (r *Receiver) expect(d cosign.Digest, blocks int) *segment {
	now := r.env.Clock.Now()
	s := r.cache.open(d, now)
	if s.heard.IsZero() || !s.named && blocks <= len(s.blocks)-s.missing {
		s.heard = now
	}
	for i := range max(min(blocks, len(s.blocks)), 0) {
		if b := &s.blocks[i]; b.askAt.IsZero() && s.hasGaps() {
			r.expectBy(b, now)
		}
	}
	return s
}

// expectBy puts off asking for more of b until then.
func (r *Receiver) expectBy(b *block, at time.Time) {
	b.askAt = at
	if r.lookAt.IsZero() {
		r.lookAt = at
	}
}

// look asks for the blocks that are overdue, small changes first, as far as repairRate allows.
func (r *Receiver) look(now time.Time) time.Time {
	if r.lookAt.IsZero() {
		return core.Never
	}
	if now.Before(r.lookAt) {
		return r.lookAt
	}
	r.cache.expire(now)
	room := repairRate / wire.SymbolPacket / int(time.Second/lookEvery)
	for turn := range never {
		for _, s := range r.cache.segments {
			if s.hasGaps() && s.turn(now) == turn {
				room = r.repair(s, room, now)
			}
		}
	}
	r.lookAt = (time.Time{})
	if !slices.ContainsFunc(r.cache.segments, (*segment).hasGaps) {
		return core.Never
	}
	r.lookAt = now.Add(lookEvery)
	return r.lookAt
}

// The order in which segments are repaired.
const (
	smallTurn = iota
	unvouchedTurn
	batchTurn
	never
)

// turn says when s is repaired. If neither a symbol nor a replica has vouched for it, it may be
// a witness's invention, which no answer would ever complete. So it gets one round trip.
func (s *segment) turn(now time.Time) int {
	switch {
	case s.expired(now):
		return never
	case s.batch:
		return batchTurn
	case s.begun || s.leader != "":
		return smallTurn
	case now.Sub(s.heard) < slowestTrip:
		return unvouchedTurn
	}
	return never
}

// repair asks for up to room symbols of s, and returns the room that is left. Each
// request is for at most a block's worth, which is what a neighbour's share allows.
func (r *Receiver) repair(s *segment, room int, now time.Time) int {
	m, asked := &wire.Repair{Segment: s.digest}, 0
	for i := 0; i < len(s.blocks) && room > 0; i++ {
		b := &s.blocks[i]
		lacks := s.shape(i).k - b.count()
		if lacks == 0 || b.askAt.IsZero() || now.Before(b.askAt) {
			continue
		}
		if asked+lacks > wire.MaxSymbols || len(m.Gaps) == wire.MaxGaps {
			r.ask(s, m)
			m, asked = &wire.Repair{Segment: s.digest}, 0
		}
		m.Gaps = append(m.Gaps, wire.Gap{Block: i, Have: b.have})
		asked = asked + lacks
		room = room - lacks
		b.asks++
		// No tick waits for a segment that has not been named, so its answers get longer.
		b.askAt = now.Add(askEvery)
		if !s.named {
			b.askAt = now.Add(2 * askEvery)
		}
	}
	if asked > 0 {
		r.ask(s, m)
	}
	return room
}

// ask sends m to the next neighbour. The leader has all the symbols but everyone to serve, so
// it is asked too only once two neighbours have failed, now or lately: they may all lack the same.
//
// A segment that the clock alone may name has time for one repair only, should liars own this witness's
// group. So it is asked of [askedAtOnce] neighbours, and of the leader as soon as a proposal waits for it.
func (r *Receiver) ask(s *segment, m *wire.Repair) {
	neighbours, urgent := 1, s.digest.Size <= SureSize && !s.batch && (s.begun || s.leader != "")
	if urgent {
		neighbours = askedAtOnce
	}
	now := r.env.Clock.Now()
	r.env.Net.Send(m, r.nextNeighbours(neighbours, now)...)
	failed := slices.ContainsFunc(m.Gaps, func(g wire.Gap) bool { return s.blocks[g.Block].asks > leaderAfter })
	if s.leader != "" && (failed || now.Before(r.leaderUntil) || urgent && s.named) {
		r.env.Net.Send(m, s.leader)
	}
}

func (r *Receiver) onRepair(from core.Peer, m *wire.Repair) {
	if slices.Contains(r.neighbours, from) {
		r.cache.serve(r.env, from, m, r.env.Net.Send)
	}
}
