package tree

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	maxQuestions = 4 * cosign.Window // rounds for which a member remembers who asked
	maxAskers    = 16
)

// MemberConfig configures a [Member].
type MemberConfig struct {
	Roster       *cosign.Roster
	Replicas     []core.Peer
	Address      string // where others can reach this witness
	TransportKey ed25519.PrivateKey
	// NextTransportKey, if not nil, takes over under the first roster that lists it.
	NextTransportKey ed25519.PrivateKey
}

// A Member is a witness's place in the tree. It keeps the replicas informed of
// where the witness is, relays when it is told to, and gets the witness's pieces
// to whoever asked for them. It has no say in what is signed.
type Member struct {
	env    core.Env
	config MemberConfig
	book   book
	hello  wire.Hello // the fields that are the same for every replica

	links     []*link
	questions []*question // oldest first
	relays    []core.Peer // this witness's own, as far as it knows
	friends   []core.Peer

	asked     time.Time // when the last new proposal came
	announced uint64    // the newest certificate that it has passed down
}

// A question is a round in which this witness was asked for its piece.
type question struct {
	round  wire.Round
	askers []core.Peer
	piece  *wire.Piece // nil until the witness has answered

	relayed bool        // the piece has gone to the witness's relays
	unasked []core.Peer // those of them that have yet to ask for it
}

// NewMember returns the member for the witness env.Self.
func NewMember(env core.Env, config MemberConfig) *Member {
	m := &Member{env: env, config: config, asked: env.Clock.Now()}
	m.book = book{
		env:      env,
		replicas: slices.Clone(config.Replicas),
		entries:  map[core.Peer]entry{},
		wanted:   map[core.Peer]time.Time{},
		asks:     env.Rand.IntN(len(config.Replicas)),
	}
	contact := wire.Contact{Name: string(env.Self), Address: config.Address, Time: max(0, env.Clock.Wall().UnixMilli())}
	m.hello = wire.Hello{Contact: contact, Boot: env.Rand.Uint64()}
	for _, p := range config.Replicas {
		m.links = append(m.links, &link{replica: p})
	}
	m.SetRoster(config.Roster)
	return m
}

// SetRoster names the roster that signs the next statement.
func (m *Member) SetRoster(r *cosign.Roster) {
	if m.book.roster == r {
		return
	}
	m.book.roster = r
	m.signContact()
	for _, l := range m.links {
		l.duty = nil // its indices were the old roster's
	}
	m.keep()
}

// signContact announces the address under the key that the roster lists.
func (m *Member) signContact() {
	i, listed := m.book.roster.Index(string(m.env.Self))
	key, before := m.config.TransportKey, m.hello.Contact
	m.hello.NextKey = nil
	for _, held := range []ed25519.PrivateKey{key, m.config.NextTransportKey} {
		switch {
		case held == nil || !listed:
		case m.book.roster.Witnesses[i].TransportKey.Equal(held.Public()):
			key = held
		default:
			m.hello.NextKey = held.Public().(ed25519.PublicKey)
		}
	}
	c := &m.hello.Contact
	copy(c.Signature[:], ed25519.Sign(key, c.Message(m.book.roster.Origin)))
	if *c != before {
		for _, l := range m.links {
			l.hasNews()
		}
	}
}

// SetStatus says whether the witness could sign now, and its newest certified number.
func (m *Member) SetStatus(able bool, head uint64) {
	if able != m.hello.Able {
		for _, l := range m.links {
			l.hasNews()
		}
	}
	for _, l := range m.links {
		if l.duty != nil && head > m.hello.Head {
			l.duty.notePublished(head)
		}
	}
	m.hello.Able, m.hello.Head = able, head
}

// Locate looks up the addresses of peers. Sending to one works once it is [Member.Known].
func (m *Member) Locate(peers ...core.Peer) { m.book.want(peers...) }

// Meet learns the addresses of those contacts that are genuine.
func (m *Member) Meet(contacts []wire.Contact) { m.book.learn(contacts) }

// Known reports whether p can be sent to.
func (m *Member) Known(p core.Peer) bool { return p.IsReplica() || m.book.known(p) }

// Befriend replaces the peers that can always reach this witness, besides the tree's own.
func (m *Member) Befriend(peers []core.Peer) {
	m.friends = slices.Clone(peers)
	m.keep()
}

// Neighbours returns the witnesses that the tree has to do with: its own relays, and those it relays for.
func (m *Member) Neighbours() []core.Peer {
	neighbours := slices.Clone(m.relays)
	for _, l := range m.links {
		if l.duty != nil {
			neighbours = append(neighbours, l.duty.members...)
		}
	}
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}

func (m *Member) keep() {
	m.env.Net.Keep(slices.Concat(m.replicas(), m.friends, m.Neighbours()))
}

// Receive reports whether it has dealt with a message. Proposals that are not
// answered yet, previews and certificates are passed on and left for the witness as well.
func (m *Member) Receive(from core.Peer, msg wire.Message) bool {
	switch msg := msg.(type) {
	case *wire.Proposal:
		return m.onProposal(from, msg)
	case *wire.Published:
		m.onPublished(from, msg)
		return false
	case *wire.Preview:
		m.carryPreview(from, msg)
		return false
	case *wire.Piece:
		if i, ok := m.book.roster.Index(string(from)); ok {
			m.gather(msg, i)
		}
	case *wire.Echo:
		if l := m.linkTo(from); l != nil {
			l.measured(msg.RoundTrip)
		}
	case *wire.Welcome:
		m.onWelcome(from, msg)
	case *wire.Rally:
		m.onRally(from, msg)
	case *wire.Addresses:
		if from.IsReplica() {
			m.book.learn(msg.Contacts)
			if len(m.book.wanted) == 0 {
				m.book.answers(from)
			}
		}
	case *wire.Assign:
		m.onAssign(from, msg)
	default:
		return false
	}
	return true
}

func (m *Member) onProposal(from core.Peer, p *wire.Proposal) (answered bool) {
	// A round is named by part of its stamp's signature, which anyone can copy.
	// That earns no more than a piece which the witness has released anyway.
	q := m.findQuestion(wire.RoundOf(&p.Stamp))
	if q == nil || p.Relay {
		if m.env.Crypto.CheckStamp(m.book.roster, &p.Stamp) != nil {
			return false
		}
	}
	if q == nil {
		if q = m.newQuestion(&p.Stamp); q == nil {
			return false
		}
		m.asked = m.env.Clock.Now()
	}
	l := m.linkTo(from)
	if p.Relay && l != nil && l.duty == nil {
		l.early = p
	}
	switch {
	case p.Relay && l != nil && l.duty != nil:
		l.duty.carry(p)
		if q.piece != nil {
			m.gatherOwn(q.piece)
		}
	case slices.Contains(q.unasked, from):
		q.unasked = slices.DeleteFunc(q.unasked, func(p core.Peer) bool { return p == from })
	case q.piece != nil:
		m.give(q, from)
	case from.IsReplica() && len(q.askers) < 2*maxAskers, // each of its asks is answered: see [scout]
		!slices.Contains(q.askers, from) && (len(q.askers) < maxAskers || from.IsReplica()):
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
	if s.Number <= m.hello.Head {
		return nil // the witness will answer with the certificate
	}
	q := &question{round: wire.RoundOf(s)}
	// A stamp from the future, by a leader with a wrong clock, counts as old too.
	wall := m.env.Clock.Wall().UnixMilli()
	age := func(q *question) int64 { return max(wall-q.round.Time, q.round.Time-wall) }
	m.questions = slices.DeleteFunc(m.questions, func(q *question) bool { return q.round.Number <= m.hello.Head })
	m.questions = append(m.questions, q)
	if len(m.questions) > maxQuestions {
		oldest := slices.MaxFunc(m.questions, func(a, b *question) int { return cmp.Compare(age(a), age(b)) })
		m.questions = slices.DeleteFunc(m.questions, func(q *question) bool { return q == oldest })
		if oldest == q {
			return nil
		}
	}
	return q
}

// Answer releases the witness's piece to all who have asked for it, and to all
// who will while the round lasts.
func (m *Member) Answer(s *cosign.Stamp, signature cosign.Signature) {
	piece := &wire.Piece{Round: wire.RoundOf(s), Signature: signature}
	q := m.findQuestion(piece.Round)
	if q == nil {
		if q = m.newQuestion(s); q == nil {
			return
		}
	}
	q.piece = piece
	m.give(q, q.askers...)
	q.askers = nil
	m.gatherOwn(piece)
}

// give sends q's piece to those who have asked. What one of the witness's relays asks for goes
// to them all, so that each has it by the quickest way down, even if its own copy was lost.
func (m *Member) give(q *question, to ...core.Peer) {
	if !q.relayed && slices.ContainsFunc(to, func(p core.Peer) bool { return slices.Contains(m.relays, p) }) {
		q.relayed = true
		q.unasked = slices.DeleteFunc(slices.Clone(m.relays), func(p core.Peer) bool { return slices.Contains(to, p) })
		to = slices.Concat(to, q.unasked)
	}
	if len(to) > 0 {
		m.env.Net.Send(q.piece, to...)
	}
}

func (m *Member) gatherOwn(piece *wire.Piece) {
	if i, ok := m.book.roster.Index(string(m.env.Self)); ok {
		m.gather(piece, i)
	}
}

func (m *Member) gather(piece *wire.Piece, from int) {
	for _, l := range m.links {
		if l.duty != nil {
			l.duty.gather(piece, from)
		}
	}
}

// onPublished passes a certificate down unverified. It came from the authority
// itself, and every member verifies it.
func (m *Member) onPublished(from core.Peer, p *wire.Published) {
	l := m.linkTo(from)
	if l == nil || l.duty == nil || !p.Relay {
		return
	}
	if c, err := cosign.PeekCheckpoint(p.Certificate); err == nil && c.Number != m.announced {
		m.announced = c.Number
		m.env.Net.Send(&wire.Published{Certificate: p.Certificate}, l.duty.members...)
	}
}

func (m *Member) onAssign(from core.Peer, a *wire.Assign) {
	l := m.linkTo(from)
	if l == nil {
		return
	}
	switch {
	case len(a.Members) == 0:
		l.duty = nil
	case l.duty == nil:
		l.duty = newDuty(m.env, m.book.roster, from)
		fallthrough
	default:
		m.book.learn(a.Members)
		l.duty.assign(a.Members)
	}
	m.keep()
	m.env.Net.Send(&wire.Assigned{Version: a.Version}, from)
	if p := l.early; p != nil && l.duty != nil && p.Stamp.Number > m.hello.Head {
		m.onProposal(from, p)
	}
	l.early = nil
}

// Wake does what is due, and returns when there will be more.
func (m *Member) Wake() time.Time {
	now := m.env.Clock.Now()
	next := core.Never
	for _, l := range m.links {
		next = core.Earliest(next, m.wakeLink(l, now))
		if l.duty == nil {
			continue
		}
		next = core.Earliest(next, l.duty.wake(now))
		// A replica that no longer leads cannot be relied on to say so.
		if m.asked.Sub(l.duty.used) > dutyLapses {
			l.duty = nil
			m.keep()
		}
	}
	return core.Earliest(next, m.book.wake(now))
}
