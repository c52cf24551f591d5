package stream

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A large segment has too few symbols for the worst paths, however it is coded. So it is dealt
// with only the parity that an ordinary day needs, and a statement waits to name it until
// most of a sample of the witnesses have it. On a bad day changes are then later, and ticks are not.

// sampleSize witnesses are asked, whom nobody can foresee. With a quarter of the roster lying, liars
// are over half of them one time in 200,000. So they can neither confirm a segment nor hold it back.
// During an upgrade the sample is drawn from as few as a threshold, and liars are half of it one time in 87.
const sampleSize = 64

// A confirmation is the asking of a sample whether they have a segment.
type confirmation struct {
	silent []core.Peer // those of the sample that have not said so
	needed int         // how many more must; the segment is confirmed at 0
	short  int         // how many more would stand for a threshold of the roster
	askAt  time.Time   // when they are next asked

	at    time.Time     // when it was confirmed
	grace time.Duration // from then until it may be named: see [stragglersNeed]
}

// SendLean is [Sender.Send] for a segment that may be named only once it is confirmed.
func (s *Sender) SendLean(data []byte) *Transfer {
	t := s.Send(data)
	t.parity, t.confirmation = lean, new(confirmation)
	return t
}

// SendAmple is [Sender.SendLean] for a leader that does not know yet which forwarders are gone, or has seen that [Sender.LeanFallsShort].
func (s *Sender) SendAmple(data []byte) *Transfer {
	t := s.SendLean(data)
	t.parity = ample
	return t
}

// await draws the sample for a segment whose last symbol has left.
func (s *Sender) await(t *Transfer) {
	c, alive := t.confirmation, 0
	for _, i := range s.env.Rand.Perm(len(s.config.Roster.Witnesses)) {
		if !s.config.Alive(i) {
			continue
		}
		alive++
		if len(c.silent) < sampleSize {
			c.silent = append(c.silent, core.Witness(s.config.Roster, i))
		}
	}
	c.short = len(c.silent) * s.config.Roster.Threshold / max(alive, s.config.Roster.Threshold)
	c.needed, s.awaited = len(c.silent)/2+1, append(s.awaited, t)
}

// askSamples asks those that are silent, again after each [horizon], and returns when there will be more.
func (s *Sender) askSamples(now time.Time) time.Time {
	next := core.Never
	s.awaited = slices.DeleteFunc(s.awaited, func(t *Transfer) bool {
		c := t.confirmation
		if c.needed <= 0 && !t.MayLag(now) || now.Sub(t.sentAt) >= Retention {
			return true
		}
		if !now.Before(c.askAt) {
			s.config.Pacer.Send(&wire.AskWhole{Segment: t.Digest}, c.silent...)
			c.askAt = now.Add(horizon)
		}
		next = core.Earliest(next, c.askAt)
		return false
	})
	return next
}

func (s *Sender) onWhole(from core.Peer, m *wire.Whole) {
	for _, t := range s.awaited {
		c := t.confirmation
		if i := slices.Index(c.silent, from); i >= 0 && t.Digest == m.Segment {
			c.silent, c.short = slices.Delete(c.silent, i, i+1), c.short-1
			if c.needed == 0 {
				continue
			}
			c.needed--
			if c.needed == 0 {
				c.at = s.env.Clock.Now()
				s.shortfall.note(c.at.Sub(t.sentAt), c.at)
				c.grace = stragglersNeed(c.at.Sub(t.sentAt))
			}
		}
	}
}

// stragglersNeed returns how long a segment waits after a confirmation that took so long. With false answers,
// a third of the honest witnesses can make one. On ordinary paths the others catch up within the round. If
// even the first took over [slowestTrip], the others get up to that much more, for another repair.
func stragglersNeed(took time.Duration) time.Duration {
	return min(max(took-slowestTrip, 0), slowestTrip)
}

// onAskWhole answers now, or when the segment is whole. A leader that asks again has waited for [horizon] since
// the last symbol left. The witness then asks even for blocks of which it has seen nothing, or each would wait for the other.
func (r *Receiver) onAskWhole(leader core.Peer, m *wire.AskWhole) {
	if !leader.IsReplica() || m.Segment.Size <= 0 || m.Segment.Size > cosign.MaxBatch {
		return
	}
	s := r.cache.open(m.Segment, r.env.Clock.Now())
	if s.sampled {
		r.expect(m.Segment, len(s.blocks))
	}
	s.leader, s.sampled = leader, true
	r.sayWhole(s)
}

func (r *Receiver) sayWhole(s *segment) {
	if s.sampled && s.data != nil {
		r.env.Net.Send(&wire.Whole{Segment: s.digest}, s.leader)
	}
}
