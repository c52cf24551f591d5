package liar

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/strategy"
)

const (
	// A schemer looks at its tactics this often.
	schemeStep = 20 * time.Millisecond
	// It plans no more copies than its allowance covers in ten seconds.
	maxHeld = 10 * messagesPerSecond
)

// A schemer plays a strategy, as one of a gang.
type schemer struct {
	honest
	allowance
	gang      *Gang
	plays     []*play
	began     time.Time
	steppedAt time.Time
	rank      int // 0 to 99: it plays the tactics whose share is greater

	head      uint64                          // of its ledger
	headSince time.Time                       // when that last moved
	told      map[*strategy.Kind]wire.Message // the last from a replica
	held      []heldMessage                   // what it has delayed, or will repeat
	signed    map[wire.Round]int              // how many pieces it has made with the gang's keys

	// See [schemer.survey].
	allies       map[core.Peer]bool // the gang, itself included
	allyIndices  []int              // theirs, ascending
	alliesAsOf   *Orders            // from which those two were made
	honestRelays []core.Peer
	postsHeld    int // by the gang
	surveyedAt   time.Time
	introduced   map[core.Peer]bool // its transport has been told where these listen
}

// A play is a tactic and its progress.
type play struct {
	strategy.Tactic
	begun bool    // its wait is over
	on    bool    // as of the last step
	count int64   // of the messages that it has made
	owed  float64 // messages that are due by its rate

	made   wire.Message // the last that Send made
	data   []byte       // and its encoding
	madeAt time.Time

	trial     *trial // of Pester: the one under way
	favourite trial  // and the last of the request that has served this liar best
}

type heldMessage struct {
	message wire.Message
	to      []core.Peer
	due     time.Time
	extra   bool // it is a copy
}

func (l *Liar) newSchemer(o *Orders) conduct {
	s := &schemer{
		honest: honest{l}, gang: o.Gang, began: l.env.Clock.Now(), headSince: l.env.Clock.Now(),
		rank: percentile(l.env.Self, 0), allowance: newAllowance(l.env.Rand.Float64()),
		told: map[*strategy.Kind]wire.Message{}, introduced: map[core.Peer]bool{}, signed: map[wire.Round]int{},
	}
	tactics, err := o.strategy()
	if s.gang == nil {
		s.gang = NewGang()
	}
	if err == nil && o.Logbook != "" {
		s.gang.logbook, err = openLogbook(o.Logbook)
	}
	if err != nil {
		panic(err) // a run in which the liars stayed honest must not pass
	}
	for _, t := range tactics {
		s.plays = append(s.plays, &play{Tactic: t})
	}
	s.gang.keys[l.env.Self] = &l.keys
	s.tell(note{Peer: l.env.Self, KeyFile: l.keys.File})
	for _, p := range slices.Sorted(maps.Keys(l.located)) {
		s.tell(note{Peer: p, Address: l.located[p]})
	}
	return s
}

func (o *Orders) strategy() (strategy.Strategy, error) {
	switch {
	case o.How == Misreport:
		return strategy.Misreporting(), nil
	case o.How == Pester:
		return strategy.Pestering(), nil
	case o.Tactics != "":
		return strategy.Parse(o.Tactics)
	}
	return strategy.Draw(o.Strategy), nil
}

// percentile gives a peer a number from 0 to 99, on which all liars agree.
func percentile(p core.Peer, salt int64) int {
	h := fnv.New64a()
	h.Write([]byte(p))
	return int((h.Sum64() ^ uint64(salt)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9 >> 32 % 100)
}

func (s *schemer) date() time.Time { return s.env.Clock.Wall() }

func (s *schemer) tell(n note) {
	n.At = s.date()
	s.gang.tell(n)
}

// acts reports whether p does that act to a message from or to peer.
func (s *schemer) acts(p *play, act strategy.Act, kind *strategy.Kind, peer core.Peer) bool {
	return p.on && p.Act == act && (p.Kind == nil || p.Kind == kind) && s.has(p.To, peer) &&
		percentile(peer, s.date().Unix()) < p.Peers && s.env.Rand.IntN(100) < p.Chance
}

func (s *schemer) receive(from core.Peer, m wire.Message) bool {
	kind := strategy.KindOf(m)
	if kind == nil {
		return true
	}
	if !s.allies[from] {
		s.observe(from, m)
	}
	return !slices.ContainsFunc(s.plays, func(p *play) bool { return s.acts(p, strategy.Ignore, kind, from) })
}

// observe learns from an honest node's message.
func (s *schemer) observe(from core.Peer, m wire.Message) {
	s.tell(note{Peer: from, Message: m})
	if from.IsReplica() {
		s.told[strategy.KindOf(m)] = m
	}
	if piece, ok := m.(*wire.Piece); ok {
		s.tell(note{Peer: s.env.Self, Relay: true})
		if i, ok := s.ledger().Head().Roster.Index(string(from)); ok && s.gang.pieces[piece.Round] != nil {
			s.gang.pieces[piece.Round][i] = piece.Signature
		}
	}
	for _, p := range s.plays {
		if p.trial != nil && s.has(p.To, from) {
			p.trial.Drawn += len(wire.Encode(m))
		}
	}
}

func (s *schemer) send(m wire.Message, to []core.Peer) {
	if _, ok := m.(*wire.Piece); ok {
		for _, peer := range to {
			if !peer.IsReplica() {
				s.tell(note{Peer: peer, Relay: true})
			}
		}
	}
	s.pass(m, to, s.plays)
}

// pass takes a message through the tactics. Each may split its receivers in two.
func (s *schemer) pass(m wire.Message, to []core.Peer, plays []*play) {
	kind, now := strategy.KindOf(m), s.env.Clock.Now()
	for i, p := range plays {
		if !p.on || p.Act == strategy.Ignore || p.Act == strategy.Send || p.Act == strategy.Pester {
			continue
		}
		var hit, spared []core.Peer
		for _, peer := range to {
			if s.acts(p, p.Act, kind, peer) {
				hit = append(hit, peer)
			} else {
				spared = append(spared, peer)
			}
		}
		switch {
		case len(hit) == 0:
		case p.Act == strategy.Repeat:
			for n := 1; n <= p.Rate && len(s.held) < maxHeld; n++ {
				s.held = append(s.held, heldMessage{m, hit, now.Add(time.Duration(n) * p.Hold), true})
			}
			continue
		case p.Act == strategy.Delay:
			s.held = append(s.held, heldMessage{m, hit, now.Add(p.Hold + time.Duration(s.turn*float64(p.Spread))), false})
		case p.Act == strategy.Alter:
			if altered := s.forge(p, m, false); s.take(now, 0, (len(wire.Encode(altered))-len(wire.Encode(m)))*len(hit)) {
				s.pass(altered, hit, plays[i+1:])
			}
		}
		to = spared
	}
	s.env.Net.Send(m, to...)
}

func (s *schemer) wake() time.Time {
	now := s.env.Clock.Now()
	if !now.Before(s.steppedAt.Add(schemeStep)) {
		s.step(now)
	}
	next := s.steppedAt.Add(schemeStep)
	s.held = slices.DeleteFunc(s.held, func(h heldMessage) bool {
		if h.due.After(now) {
			next = core.Earliest(next, h.due)
			return false
		}
		if !h.extra || s.take(now, len(h.to), len(h.to)*len(wire.Encode(h.message))) {
			s.env.Net.Send(h.message, h.to...)
		}
		return true
	})
	return next
}
