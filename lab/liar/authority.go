package liar

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

const (
	// offerEvery is how often a lie is stamped and offered again.
	offerEvery = time.Second
	// leadingFor is how long after its machine's last proposal a replica takes
	// itself for the leader, which alone does the lying.
	leadingFor = 3 * time.Second
	// backdateBy is as little as is stale to every witness whose clock is within 2 s.
	backdateBy = cosign.Freshness + 2500*time.Millisecond
)

func (l *Liar) authorityConduct(o *Orders) conduct {
	c := &cheat{honest: honest{l}, sparing: l.shown, held: map[uint64]*wire.Proposal{}}
	switch o.How {
	case Equivocate:
		c.offer = c.equivocate
		// Another leader may have shown those that are pending, and then there are no halves to be had.
		if replica, ok := l.machine.(*authority.Replica); ok && !o.Reckless {
			c.sparing = max(c.sparing, l.ledger().Head().Number+uint64(replica.Status().Pending))
		}
	case Fork:
		c.offer = c.reword(func(s *cosign.Statement) { s.History = sha256.Sum256(s.History[:]) })
	case HiddenChange:
		c.offer = c.reword(func(s *cosign.Statement) { s.Snapshot = sha256.Sum256(s.Snapshot[:]) })
	case Backdate:
		c.offer = c.backdate
	case Restamp:
		c.offer = c.restamp
	case Overrun:
		c.offer = c.overrun
	case Bury:
		return &burier{honest: honest{l}}
	default:
		return honest{l}
	}
	return c
}

// A cheat withholds its machine's new proposals, and puts its own to every
// witness directly, so that no honest relay can stand in the way. It collects
// their pieces itself, and publishes any certificate that it gets.
type cheat struct {
	honest
	offer func(head *ledger.Tip, next *wire.Proposal)

	sparing  uint64                    // proposals up to here were out before the lie, and may finish
	held     map[uint64]*wire.Proposal // the first withheld at each number
	proposed time.Time
	next     time.Time
	tallies  []*tally
	split    *split
}

func (c *cheat) send(m wire.Message, to []core.Peer) {
	if c.obeyed.How == Restamp && IsNews(m) && len(to) > 0 && !to[0].IsReplica() {
		return
	}
	p, ok := m.(*wire.Proposal)
	if !ok || p.Stamp.Number <= c.sparing {
		c.honest.send(m, to)
		return
	}
	c.proposed = c.env.Clock.Now()
	if c.held[p.Stamp.Number] == nil {
		c.held[p.Stamp.Number] = c.whole(p)
	}
}

// whole puts back the changes that p leaves to the stream. If they are too many for a
// proposal it carries none, and witnesses fetch them.
func (c *cheat) whole(p *wire.Proposal) *wire.Proposal {
	s, err := cosign.ParseStatement(p.Statement)
	replica, ok := c.machine.(interface {
		Find(uint64, cosign.Digest) []byte
	})
	if err != nil || !ok || len(p.Parts) == 0 {
		return p
	}
	whole := &wire.Proposal{Stamp: p.Stamp, Statement: p.Statement}
	if s.Changes.Size <= wire.MaxInline {
		whole.Changes = replica.Find(s.Number, s.Changes)
	}
	return whole
}

func (c *cheat) receive(from core.Peer, m wire.Message) bool {
	piece, ok := m.(*wire.Piece)
	if !ok {
		return true
	}
	for _, t := range c.tallies {
		if wire.RoundOf(&t.proposal.Stamp) == piece.Round {
			if certificate := t.add(c.Liar, from, piece.Signature); certificate != nil {
				c.won(certificate, t.proposal)
			}
			return false
		}
	}
	return true
}

func (c *cheat) wake() time.Time {
	now, head := c.env.Clock.Now(), c.ledger().Head()
	if now.Before(c.next) {
		return c.next
	}
	delete(c.held, head.Number)
	next := c.held[head.Number+1]
	if c.split == nil && (next == nil || now.Sub(c.proposed) > leadingFor) {
		return core.Never
	}
	c.offer(head, next)
	c.next = now.Add(offerEvery)
	return c.next
}

// stamp proposes a statement on top of a log, and starts to count its pieces.
func (c *cheat) stamp(roster *cosign.Roster, log cosign.Frontier, statement, changes []byte, at time.Time) *wire.Proposal {
	leaf := cosign.LeafHash(statement)
	checkpoint := cosign.Checkpoint{Origin: roster.Origin, Number: log.Size() + 1, Root: log.Append(leaf).Root()}
	p := &wire.Proposal{Stamp: c.key.Stamp(checkpoint, leaf, roster.ID(), at.UnixMilli()), Statement: statement, Changes: changes}
	if !slices.ContainsFunc(c.tallies, func(t *tally) bool { return t.proposal.Stamp == p.Stamp }) {
		const kept = 4 * cosign.Window
		c.tallies = append(c.tallies[max(0, len(c.tallies)-kept):], newTally(roster, p))
	}
	return p
}

func (c *cheat) won(certificate []byte, p *wire.Proposal) {
	if c.split != nil {
		c.split.won(c, certificate, p)
		return
	}
	c.publish(certificate, p, everyone(c.ledger().Head().Roster))
}

func (c *cheat) publish(certificate []byte, p *wire.Proposal, to []core.Peer) {
	if c.Forged != nil {
		c.Forged(certificate, p)
	}
	c.env.Net.Send(&wire.Published{Certificate: certificate}, to...)
}

// IsNews reports whether m could tell a witness how far the log has got.
func IsNews(m wire.Message) bool {
	switch m.(type) {
	case *wire.Published, *wire.Entries, *wire.Anchor:
		return true
	}
	return false
}

func everyone(r *cosign.Roster) []core.Peer {
	peers := make([]core.Peer, len(r.Witnesses))
	for i := range peers {
		peers[i] = core.Witness(r, i)
	}
	return peers
}

// reword offers the next statement with one line changed.
func (c *cheat) reword(change func(*cosign.Statement)) func(*ledger.Tip, *wire.Proposal) {
	return func(head *ledger.Tip, next *wire.Proposal) {
		if s, err := cosign.ParseStatement(next.Statement); err == nil {
			change(s)
			c.env.Net.Send(c.stamp(head.Roster, head.Frontier, s.Bytes(), next.Changes, c.wall()), everyone(head.Roster)...)
		}
	}
}

// backdate offers the next statement as if it had been made some time before it was.
func (c *cheat) backdate(head *ledger.Tip, next *wire.Proposal) {
	at := time.UnixMilli(next.Stamp.Time).Add(-backdateBy)
	c.env.Net.Send(c.stamp(head.Roster, head.Frontier, next.Statement, next.Changes, at), everyone(head.Roster)...)
}

// restamp offers published statements again as if they were new: the head, and
// ever older ones for witnesses that may have forgotten more.
func (c *cheat) restamp(head *ledger.Tip, _ *wire.Proposal) {
	log := c.ledger()
	for number := head.Number; number > 0; number = number * 2 / 3 {
		statement, err1 := log.Statement(number)
		payload, err2 := log.Payload(number)
		before, err3 := log.FrontierAt(number - 1)
		if errors.Join(err1, err2, err3) == nil && len(payload) <= wire.MaxInline {
			p := c.stamp(head.Roster, before, statement, payload, c.wall())
			c.env.Net.Send(p, everyone(head.Roster)...)
		}
	}
}

// overrun offers well over a window of statements, and certifies none. They are
// not the machine's, so this is an equivocation too, once the lie ends.
func (c *cheat) overrun(head *ledger.Tip, _ *wire.Proposal) {
	for range cosign.Window + 3 {
		next, err := head.Next(nil, nil, nil)
		if err != nil {
			return
		}
		stamp := c.key.Stamp(next.Checkpoint, cosign.LeafHash(next.Bytes), head.Roster.ID(), c.wall().UnixMilli())
		c.env.Net.Send(&wire.Proposal{Stamp: stamp, Statement: next.Bytes}, everyone(head.Roster)...)
		head = next
	}
}

// rivalOf returns another statement on top of head than p, which is as valid: it
// suppresses p's changes or, if there are none, makes one.
func rivalOf(head *ledger.Tip, p *wire.Proposal) (*ledger.Tip, error) {
	rival, err := head.Next(nil, nil, nil)
	if err != nil || rival.Root != p.Stamp.Root {
		return rival, err
	}
	return head.Next(nil, hijack(head.Number), nil)
}

// hijack returns a change that nobody asked for.
func hijack(serial uint64) []byte {
	const txt = 16
	return snapshot.AppendChange(nil, snapshot.Change{ID: [16]byte{byte(serial), byte(serial >> 8)}, Edits: []snapshot.Edit{{
		Op: snapshot.Add, Name: "\x08hijacked\x00", Type: txt, Records: []snapshot.Record{{Type: txt, Data: []byte{1, byte(serial)}}},
	}}})
}
