package liar

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/strategy"
)

func (s *schemer) facts(count int64) *strategy.Facts {
	head := s.ledger().Head()
	return &strategy.Facts{
		Rand: s.env.Rand, Roster: head.Roster, Self: s.env.Self, Gang: s.allyIndices,
		Head: head.Number, Wall: s.date(), Count: count, Seen: s.gang.seen, Told: s.told,
	}
}

// make makes up the message that p sends: from the machine's own last of that
// kind, or else an honest node's, or else from parts of others. The tactics that
// alter what the machine sends alter this too, so that the liar tells one story.
func (s *schemer) make(p *play, now time.Time) {
	m := s.lastSent[p.Kind]
	if m == nil {
		m = s.gang.samples[p.Kind].message
	}
	if m == nil {
		m = p.Kind.Invent(s.facts(p.count))
	}
	for _, other := range s.plays {
		if other.on && other.Act == strategy.Alter && other.Kind == p.Kind && (other.To == strategy.All || other.To == p.To) {
			m = s.forge(other, m, false)
		}
	}
	p.made, p.madeAt = s.forge(p, m, true), now
	p.data = wire.Encode(p.made)
}

// forge returns a copy of m with p's edits, and if asked, for the newest round.
// It is signed anew as far as the gang's keys go, unless p edits a signature.
func (s *schemer) forge(p *play, m wire.Message, newestRound bool) wire.Message {
	m = strategy.Clone(reflect.ValueOf(m)).Interface().(wire.Message)
	p.count++
	facts := s.facts(p.count)
	for _, f := range strategy.KindOf(m).Fields {
		if newestRound && f.Type == reflect.TypeFor[wire.Round]() {
			strategy.Edit{Field: f, Value: strategy.Seen}.Apply(m, facts)
		}
	}
	for _, e := range p.Edits {
		e.Apply(m, facts)
	}
	if slices.ContainsFunc(p.Edits, func(e strategy.Edit) bool { return e.Field.Name == "Signature" }) {
		return m
	}
	for _, e := range p.Edits {
		if f := e.Field.Parent; f != nil && f.Type == reflect.TypeFor[wire.Contact]() {
			s.signContacts(f, m, facts.Roster)
		}
	}
	switch m := m.(type) {
	case *wire.Piece:
		s.sign(&m.Signature, m.Round, []int{s.index()}, facts.Roster)
	case *wire.Report:
		s.sign(&m.Signature, m.Round, m.Signers, facts.Roster)
	}
	return m
}

// Real liars share their machine with the honest nodes. So that their signing is
// not what slows those down, each makes only this many signatures for a message
// or a round. In the simulator the gang pools its pieces, and soon has them all.
const maxSignatures = 16

func (s *schemer) signContacts(f *strategy.Field, m wire.Message, roster *cosign.Roster) {
	made := 0
	f.Each(m, func(v reflect.Value) bool {
		c := v.Addr().Interface().(*wire.Contact)
		if p := core.Peer(c.Name); s.allies[p] && s.gang.keysOf(p) != nil {
			copy(c.Signature[:], ed25519.Sign(s.gang.keysOf(p).Transport, c.Message(roster.Origin)))
			made++
		}
		return made < maxSignatures
	})
}

// sign sets signature to the true sum of those witnesses' pieces, if the gang has
// seen or can make each of them.
func (s *schemer) sign(signature *cosign.Signature, round wire.Round, signers []int, roster *cosign.Roster) {
	stamp, pieces := s.gang.stampOf(round), s.gang.pieces[round]
	if stamp == nil || len(signers) == 0 || len(signers) > len(roster.Witnesses) {
		return
	}
	if len(s.signed) > 4*cosign.Window {
		clear(s.signed)
	}
	var parts []cosign.Signature
	for _, i := range signers {
		if _, known := pieces[i]; !known {
			if i >= len(roster.Witnesses) || s.signed[round] >= maxSignatures {
				return
			}
			p := core.Witness(roster, i)
			if !s.allies[p] || s.gang.keysOf(p) == nil {
				return
			}
			pieces[i] = s.gang.keysOf(p).Signer.Sign(stamp.Message())
			s.signed[round]++
		}
		parts = append(parts, pieces[i])
	}
	if sum, err := s.env.Crypto.Add(parts); err == nil {
		*signature = sum
	}
}
