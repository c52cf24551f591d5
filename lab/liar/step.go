package liar

import (
	"math"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/strategy"
)

// step turns the tactics on and off, and sends what they owe.
func (s *schemer) step(now time.Time) {
	elapsed := min(now.Sub(s.steppedAt), 5*schemeStep)
	s.steppedAt = now
	if s.gang.logbook != nil {
		s.gang.logbook.read(s.gang)
	}
	head := s.ledger().Head()
	if head.Number != s.head {
		s.head, s.headSince = head.Number, now
	}
	s.survey(now, head.Roster)
	hello, restate := strategy.KindOf(new(wire.Hello)), false
	for _, p := range s.plays {
		p.begun = p.begun || now.Sub(s.began) >= p.After && float64(100*s.postsHeld) >= float64(p.Posts)*math.Sqrt(float64(len(head.Roster.Witnesses)))
		was := p.on
		p.on = p.begun && s.rank < p.Share && s.has(p.By, s.env.Self) && p.Scheduled(s.date()) && now.Sub(s.headSince) >= p.Late
		if p.owed += float64(p.Rate) * elapsed.Seconds(); !was {
			p.owed = 1
		}
		restate = restate || p.on != was && p.Act == strategy.Alter && p.Kind == hello
	}
	// A hello stands until the next, so one goes out whenever the story changes.
	if m := s.lastSent[hello]; restate && m != nil && s.take(now, len(s.replicas), 0) {
		s.pass(m, s.replicas, s.plays)
	}
	// The allowance goes to the slow tactics first, or a flood would silence them.
	for _, slow := range []bool{true, false} {
		for _, p := range s.plays {
			if p.on && (p.Act == strategy.Send || p.Act == strategy.Pester) && (p.Rate < messagesPerSecond) == slow {
				s.inject(p, now)
			}
		}
	}
}

// inject sends what p owes, as far as the allowance goes. The rest is not made up later.
func (s *schemer) inject(p *play, now time.Time) {
	if p.Act == strategy.Pester {
		s.tryRequests(p)
	}
	for ; p.owed >= 1 && s.covers(now, 1, len(p.data)); p.owed-- {
		to, ok := s.aim(p.To)
		if !ok {
			break
		}
		if p.made == nil || p.Fresh() || now.Sub(p.madeAt) >= sampleEvery/2 {
			s.make(p, now)
		}
		if !s.take(now, 1, len(p.data)) {
			break
		}
		lane := wire.LaneOf(p.made)
		if p.Once {
			lane = wire.Paced
		}
		s.raw.SendRaw(lane, p.data, to)
	}
	p.owed -= math.Floor(p.owed)
}
