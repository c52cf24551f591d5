package liar

import (
	"time"

	"halden.example/halden/lab/strategy"
)

// A pesterer is not told which requests are costly. It tries one that is drawn
// from all the kinds of message, and counts the bytes that come back. The gang
// remembers the best, for others to try. Each liar keeps what has drawn most for itself, so
// when one kind's budget is spent, they spread over the next.

// A trial is one request, sent for [trialLasts].
type trial struct {
	To      strategy.Role
	Request int64 // its number for [strategy.Request]
	Drawn   int   // bytes
	Began   time.Time
}

const (
	trialLasts = time.Second
	// A record is forgotten after this, as what it drew may since have been refused.
	recordLasts = 2 * time.Second
)

func (t *trial) beats(best trial) bool {
	return t.Drawn > best.Drawn || t.Began.Sub(best.Began) > recordLasts
}

// tryRequests ends p's trial when its time is up, and begins the next.
func (s *schemer) tryRequests(p *play) {
	if p.trial != nil {
		if s.date().Sub(p.trial.Began) < trialLasts {
			return
		}
		s.env.Log.Debug("pestered", "drawn", p.trial.Drawn, "with", p.Tactic)
		if s.tell(note{Trial: p.trial}); p.trial.Request == p.favourite.Request || p.trial.Drawn > p.favourite.Drawn {
			p.favourite = *p.trial
		}
	}
	p.trial = &trial{To: p.To, Request: s.env.Rand.Int64(), Began: s.date()}
	switch best := s.gang.best[p.To]; {
	case s.env.Rand.IntN(5) == 0:
	case best.Drawn > 2*p.favourite.Drawn && s.env.Rand.IntN(2) == 0:
		p.trial.Request = best.Request
	case p.favourite.Drawn > 0:
		p.trial.Request = p.favourite.Request
	}
	request := strategy.Request(p.trial.Request)
	p.Kind, p.Edits, p.Once, p.made, p.data = request.Kind, request.Edits, request.Once, nil, nil
}
