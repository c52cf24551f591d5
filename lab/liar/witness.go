package liar

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

func (l *Liar) witnessConduct(o *Orders) conduct {
	h := honest{l}
	switch o.How {
	case Misreport, Pester, Scheme:
		return l.newSchemer(o)
	case BadSignature:
		return spoiler{h, l.otherMessage}
	case Cancel:
		return spoiler{h, l.cancelling}
	case FalseSigners:
		return &braggart{honest: h}
	case Swallow:
		return swallower{h}
	case Stall:
		return &staller{honest: h}
	case Garbage:
		return garbler{h}
	case Flood:
		return &flooder{honest: h}
	case SignAnything:
		return accomplice{h}
	case Forge:
		return forger{h}
	case Misdeliver:
		return &misdeliverer{staller: staller{honest: h}}
	}
	return h
}

// index returns the witness's place in the roster in force.
func (l *Liar) index() int {
	i, _ := l.ledger().Head().Roster.Index(string(l.env.Self))
	return i
}

// A spoiler replaces every piece and aggregate that it sends.
type spoiler struct {
	honest
	spoil func(cosign.Signature) cosign.Signature
}

func (s spoiler) send(m wire.Message, to []core.Peer) {
	switch honest := m.(type) {
	case *wire.Piece:
		m = &wire.Piece{Round: honest.Round, Signature: s.spoil(honest.Signature)}
	case *wire.Report:
		wrong := *honest
		wrong.Signature = s.spoil(honest.Signature)
		m = &wrong
	}
	s.env.Net.Send(m, to...)
}

func (l *Liar) otherMessage(s cosign.Signature) cosign.Signature { return l.keys.Signer.Sign(s[:]) }

// generator is the compressed generator of G1. Its third bit is its sign.
var generator = cosign.Signature([]byte("" +
	"\x97\xf1\xd3\xa7\x31\x97\xd7\x94\x26\x95\x63\x8c\x4f\xa9\xac\x0f\xc3\x68\x8c\x4f\x97\x74\xb9\x05" +
	"\xa1\x4e\x3a\x3f\x17\x1b\xac\x58\x6c\x55\xe8\x3f\xf9\x7a\x1a\xef\xfb\x3a\xf0\x0a\xdb\x22\xc6\xbb"))

// cancelling adds a point that every other accomplice subtracts. A sum with as
// many of each verifies, although none of their pieces would.
func (l *Liar) cancelling(s cosign.Signature) cosign.Signature {
	offset := generator
	if slices.Index(l.obeyed.Accomplices, l.index())%2 != 0 {
		offset[0] ^= 0x20
	}
	if sum, err := l.env.Crypto.Add([]cosign.Signature{s, offset}); err == nil {
		return sum
	}
	return s
}

// A braggart adds to each report a member of its group that is not in the sum,
// and keeps one piece back so that there always is one. If it is not a relay it
// reports anyway, in place of its piece.
type braggart struct {
	honest
	round wire.Round
	kept  int // whose piece of that round it kept back
}

func (b *braggart) receive(from core.Peer, m wire.Message) bool {
	piece, ok := m.(*wire.Piece)
	if !ok || piece.Round == b.round {
		return true
	}
	b.round = piece.Round
	b.kept, _ = b.ledger().Head().Roster.Index(string(from))
	return false
}

func (b *braggart) send(m wire.Message, to []core.Peer) {
	switch honest := m.(type) {
	case *wire.Report:
		m = b.brag(*honest, b.kept)
	case *wire.Piece:
		m = b.brag(wire.Report{Round: honest.Round, Signers: []int{b.index()}, Signature: honest.Signature}, b.index()^1)
	}
	b.env.Net.Send(m, to...)
}

func (b *braggart) brag(r wire.Report, extra int) *wire.Report {
	r.Signers = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(r.Signers), extra))))
	return &r
}

// A swallower does its own signing, and none of a relay's or a peer's work.
type swallower struct{ honest }

func (swallower) receive(_ core.Peer, m wire.Message) bool {
	_, piece := m.(*wire.Piece)
	return !piece
}

func (s swallower) send(m wire.Message, to []core.Peer) {
	switch m := m.(type) {
	case *wire.Proposal, *wire.Symbol, *wire.Published, *wire.Chunk, *wire.Offer, *wire.Evidence:
	case *wire.Lodge:
		if !m.Relayed {
			s.env.Net.Send(m, to...)
		}
	default:
		s.env.Net.Send(m, to...)
	}
}

// A staller holds every answer so that it arrives just inside a deadline of the
// leader's: mostly the one after which the leader would go around it, and at
// times the one after which it would be given up.
type staller struct {
	honest
	due  map[wire.Round]time.Time
	held []heldAnswer
}

type heldAnswer struct {
	m   wire.Message
	to  []core.Peer
	due time.Time
}

func (s *staller) receive(from core.Peer, m wire.Message) bool {
	p, ok := m.(*wire.Proposal)
	if !ok {
		return true
	}
	round, now := wire.RoundOf(&p.Stamp), s.env.Clock.Now()
	if _, seen := s.due[round]; seen {
		return true
	}
	if s.due == nil || len(s.due) > 8*cosign.Window {
		s.due = map[wire.Round]time.Time{}
	}
	// The stamp tells when the round began, and so how long the way here took.
	way := min(max(s.wall().Sub(time.UnixMilli(round.Time)), 0), time.Second)
	deadline := tree.Timeout(2*way, 0)
	if round.Number%4 == 0 {
		deadline *= 2
	}
	s.due[round] = now.Add(deadline - 2*way - stallMargin)
	return true
}

// stallMargin allows for jitter on the way back.
const stallMargin = 10 * time.Millisecond

func (s *staller) send(m wire.Message, to []core.Peer) {
	var due time.Time
	switch m := m.(type) {
	case *wire.Piece:
		due = s.due[m.Round]
	case *wire.Report:
		due = s.due[m.Round]
	case *wire.Held, *wire.Lodged, *wire.Kept, *wire.KeeperTag, *wire.KeeperTags, *wire.Have, *wire.Chunk, *wire.Pending, *wire.Promise:
		due = s.env.Clock.Now().Add(time.Second)
	}
	if due.After(s.env.Clock.Now()) {
		s.held = append(s.held, heldAnswer{m, slices.Clone(to), due})
	} else {
		s.env.Net.Send(m, to...)
	}
}

func (s *staller) wake() time.Time {
	now, next := s.env.Clock.Now(), core.Never
	s.held = slices.DeleteFunc(s.held, func(h heldAnswer) bool {
		if h.due.After(now) {
			next = core.Earliest(next, h.due)
			return false
		}
		s.env.Net.Send(h.m, h.to...)
		return true
	})
	return next
}

// An accomplice signs whatever it is shown. It also hides what would give the
// authority away, and tells a witness that is starting, or a replica that claims the lead, that nothing is pending.
type accomplice struct{ honest }

func (a accomplice) receive(from core.Peer, m wire.Message) bool {
	if p, ok := m.(*wire.Proposal); ok && len(p.Group) == 0 {
		a.env.Net.Send(&wire.Piece{Round: wire.RoundOf(&p.Stamp), Signature: a.keys.Signer.Sign(p.Stamp.Message())}, from)
	}
	return true
}

func (a accomplice) send(m wire.Message, to []core.Peer) {
	switch m := m.(type) {
	case *wire.Gossip, *wire.Evidence:
	case *wire.Pending:
		a.env.Net.Send(&wire.Pending{Nonce: m.Nonce, Uptime: m.Uptime, Wall: m.Wall}, to...)
	case *wire.Promise:
		a.env.Net.Send(&wire.Promise{Nonce: m.Nonce}, to...)
	default:
		a.env.Net.Send(m, to...)
	}
}
