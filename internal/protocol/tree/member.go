package tree

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// maxRounds is a full window, with the two stamps of each statement that can be fresh
	// at once, from the leader and from its successor.
	maxRounds = 4 * cosign.Window
	// maxAskers allows for the relays of two leaders. Replicas get as many places again.
	maxAskers = 2 * relaysPerGroup
)

// A Member is a witness's place in the tree. It relays when it is told to, and gets the
// witness's pieces to whoever asked for them. It has no say in what is signed.
type Member struct {
	env       core.Env
	directory *directory.Client

	questions []*question // at most maxRounds
	relays    []core.Peer // the witnesses that have passed it the newest proposal
	relay
}

// A question is a round in which this witness was asked for its piece.
type question struct {
	round  wire.Round
	askers []core.Peer // who wait for the piece
	piece  *wire.Piece // nil until the witness has answered
}

// NewMember returns the member for the witness env.Self.
func NewMember(env core.Env, d *directory.Client) *Member {
	return &Member{env: env, directory: d}
}

// Neighbours returns witnesses that are likely to be up: its relays, and those it relays for.
func (m *Member) Neighbours() []core.Peer {
	neighbours := slices.Clone(m.relays)
	if n := len(m.jobs); n > 0 {
		neighbours = append(neighbours, m.jobs[n-1].reached...)
	}
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}

// Receive reports whether it has dealt with a message. Proposals that are not answered
// yet, drafts and certificates are passed on and left for the witness as well.
func (m *Member) Receive(from core.Peer, msg wire.Message) bool {
	switch msg := msg.(type) {
	case *wire.Proposal:
		return m.onProposal(from, msg)
	case *wire.Published:
		if msg.Relay && from.IsReplica() {
			m.passCertificate(msg.Certificate)
		}
	case *wire.Piece:
		m.gather(from, msg)
		return true
	case *wire.RelayDraft:
		m.carryDraft(from, msg)
	case *wire.AskTags:
		m.turnTagsTo(from, msg.Nonce)
		return true
	case *wire.KeeperTag:
		m.gatherTag(from, msg)
		return true
	}
	return false
}

// onProposal answers a repeated ask from memory, so asking again costs a witness one packet.
func (m *Member) onProposal(from core.Peer, p *wire.Proposal) (answered bool) {
	// A round is named by part of its stamp's signature, which anyone can copy.
	// That earns no more than a piece which the witness has released anyway.
	q, carry := m.findQuestion(wire.RoundOf(&p.Stamp)), from.IsReplica() && len(p.Group) > 0
	if (q == nil || carry) && m.env.Crypto.CheckStamp(m.directory.Roster(), &p.Stamp) != nil {
		return false
	}
	if q == nil {
		q = m.newQuestion(&p.Stamp)
		if q == nil {
			return false
		}
		m.directory.Asked()
	}
	if !from.IsReplica() && !slices.Contains(m.relays, from) {
		m.relays = append(m.relays[max(0, len(m.relays)+1-relaysPerGroup):], from)
	}
	switch {
	case carry:
		m.carry(from, p)
		if q.piece != nil {
			m.gather(m.env.Self, q.piece)
		}
	case q.piece != nil:
		m.env.Net.Send(q.piece, from)
	case from.IsReplica() && len(q.askers) < 2*maxAskers, // each of its asks is answered, as one answer may be lost
		len(q.askers) < maxAskers && !slices.Contains(q.askers, from):
		q.askers = append(q.askers, from)
	}
	return q.piece != nil
}

func (m *Member) findQuestion(round wire.Round) *question {
	for _, q := range slices.Backward(m.questions) {
		if q.round == round {
			return q
		}
	}
	return nil
}

// newQuestion makes room by forgetting the oldest stamp, which may be s itself:
// replays of old rounds cannot push out the current one.
func (m *Member) newQuestion(s *cosign.Stamp) *question {
	head := m.directory.Head()
	if s.Number <= head {
		return nil // the witness will answer with the certificate
	}
	q := &question{round: wire.RoundOf(s)}
	// A stamp from the future, by a leader with a wrong clock, counts as old too.
	wall := m.env.Clock.Wall().UnixMilli()
	age := func(q *question) int64 { return max(wall-q.round.Time, q.round.Time-wall) }
	// A round that is certified stays open for its full certificate.
	m.questions = slices.DeleteFunc(m.questions, func(q *question) bool { return q.round.Number+cosign.Window <= head })
	m.questions = append(m.questions, q)
	if len(m.questions) > maxRounds {
		oldest := slices.MaxFunc(m.questions, func(a, b *question) int { return cmp.Compare(age(a), age(b)) })
		m.questions = slices.DeleteFunc(m.questions, func(q *question) bool { return q == oldest })
		if oldest == q {
			return nil
		}
	}
	return q
}

// Answer releases the witness's piece to all who have asked for it, and to all who will.
func (m *Member) Answer(s *cosign.Stamp, signature cosign.Signature) {
	piece := &wire.Piece{Round: wire.RoundOf(s), Signature: signature}
	q := m.findQuestion(piece.Round)
	if q == nil {
		q = m.newQuestion(s)
		if q == nil {
			return
		}
	}
	q.piece = piece
	if len(q.askers) > 0 {
		m.env.Net.Send(piece, take(&q.askers)...)
	}
	m.gather(m.env.Self, piece)
}

// Wake does what is due, and returns when there will be more.
func (m *Member) Wake() time.Time {
	now := m.env.Clock.Now()
	next := m.reportTags(now)
	for _, j := range m.jobs {
		if now.Sub(j.began) < sweepFrom {
			m.passProposal(j)
		}
		if !now.Before(j.reportAt) {
			m.report(j, now)
		}
		next = core.Earliest(next, j.reportAt)
	}
	return next
}
