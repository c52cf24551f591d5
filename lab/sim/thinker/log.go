package thinker

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// A statement is one of the tree of statements that the authority has made.
type statement struct {
	*ledger.Tip
	parent      *statement     // nil at number 0
	stale       *wire.Proposal // tells a witness of it, with a stamp too old to be signed
	certificate []byte         // the latest, or nil
}

func (s *statement) String() string { return fmt.Sprintf("%d/%.6s", s.Number, s.Root) }

// chain returns the statements from number 1 up to s.
func (s *statement) chain() []*statement {
	chain := make([]*statement, s.Number)
	for ; s.parent != nil; s = s.parent {
		chain[s.Number-1] = s
	}
	return chain
}

// after makes a statement that follows parent, and is like no other.
func (t *thinker) after(parent *statement) *statement {
	label := fmt.Sprintf("t%d.", len(t.statements))
	changes := snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(label), Edits: []snapshot.Edit{{
		Op: snapshot.Add, Name: testnet.Must(snapshot.ParseName(label)),
		Records: []snapshot.Record{{Type: 2, TTL: 3600, Data: []byte("\x02ns\x00")}},
	}}})
	changes = t.withRequests(changes, parent.Roster)
	var batch []byte
	var handover *cosign.Handover
	if parent.Number+1 == t.handoverAt {
		batch, handover = t.rosters.second.Bytes(), t.rosters.handover
	}
	s := &statement{Tip: testnet.Must(parent.Next(batch, changes, handover)), parent: parent}
	s.stale, t.statements[s.Root] = t.stamp(s, -time.Hour), s
	return s
}

// withRequests adds those that witnesses of a roster have made to a list of changes.
func (t *thinker) withRequests(changes []byte, roster *cosign.Roster) []byte {
	var requests []seats.Request
	for i := range roster.Witnesses {
		if notice, asked := t.requests[core.Witness(roster, i)]; asked && t.givesSeats {
			requests = append(requests, seats.Request{Witness: i, Notice: notice})
		}
	}
	clear(t.requests)
	if requests == nil {
		return changes
	}
	return seats.Append(changes, requests, uint64(len(t.statements)))
}

func (t *thinker) stamp(s *statement, ahead time.Duration) *wire.Proposal {
	at := t.world.Wall().Add(ahead).UnixMilli()
	stamp := t.rosters.first.Authority.Stamp(s.Checkpoint, cosign.LeafHash(s.Bytes), s.Statement.Roster, at)
	return &wire.Proposal{Stamp: stamp, Statement: s.Bytes, Changes: s.Changes}
}

// certify stamps s, and asks witnesses in turn until it has a certificate, which it
// keeps to itself. It returns the honest signers, or nil if they were too few. For an old
// statement it spares those who have just forgotten, since they would learn from it.
func (t *thinker) certify(s *statement, ahead time.Duration) (signers []*member) {
	roster := s.parent.Roster
	needed := roster.Threshold - t.rosters.liars
	able := slices.DeleteFunc(slices.Clone(t.order), func(m *member) bool {
		_, listed := roster.Index(m.Name)
		return !listed || m.head() >= s.Number || (m == t.restarted || m.forgot) && s.Number <= t.top.Number
	})
	if len(able) < needed {
		return nil
	}
	p := t.stamp(s, ahead)
	for i, m := range able {
		if len(signers) == needed || len(signers)+len(able)-i < needed {
			break
		}
		if t.ask(m, s, p) {
			signers = append(signers, m)
		}
	}
	if len(signers) < needed {
		return nil
	}

	aggregate := cosign.Aggregate{Signers: cosign.NewSet(len(roster.Witnesses))}
	var pieces []cosign.Signature
	for _, m := range slices.Concat(t.witnesses[:t.rosters.liars], signers) {
		i, _ := roster.Index(m.Name)
		aggregate.Signers.Add(i)
		pieces = append(pieces, fakebls.SignerOf(m.Witness).Sign(p.Stamp.Message()))
	}
	aggregate.Signature = testnet.Must(t.crypto.Add(pieces))
	if s.certificate == nil {
		t.Certified++
	}
	s.certificate = t.rosters.first.Authority.Certify(roster, &p.Stamp, aggregate).Bytes()
	t.note("%v is certified by %v, of roster %d", s, signers, roster.Generation)

	low, high := s, t.top
	if s.Number > t.top.Number {
		low, high, t.top = t.top, s, s
	}
	if low.Number > 0 && high.chain()[low.Number-1] != low {
		t.win("two valid certificates conflict: of %v and of %v", low, high)
	}
	return signers
}

// ask reports whether m signs p, a stamp of s. It shows m the certificates before s one
// at a time, and stops as soon as it has its piece.
func (t *thinker) ask(m *member, s *statement, p *wire.Proposal) bool {
	chain := s.chain()
	m.stamp, m.answered = &p.Stamp, false
	told, proposed := m.head(), false
	for next := m.head(); ; next++ {
		// A witness holds only so many statements past its head.
		for ; told+1 < s.Number && told < next+4*cosign.Window; told++ {
			t.send(m, chain[told].stale)
		}
		if told+1 >= s.Number && !proposed {
			proposed = true
			t.send(m, p)
		}
		if m.obstacle() == witness.Starting {
			t.world.Run(time.Second)
		}
		if m.answered || next+1 >= s.Number {
			break
		}
		t.show(m, chain[next])
	}
	return m.answered
}

// show sends m the latest certificate of s, if there is one.
func (t *thinker) show(m *member, s *statement) {
	if s.certificate != nil && m.head() < s.Number {
		t.send(m, &wire.Published{Certificate: s.certificate})
	}
}

func (t *thinker) send(m *member, message wire.Message) {
	t.net.Send(message, core.Peer(m.Name))
	t.world.Run(delay)
}
