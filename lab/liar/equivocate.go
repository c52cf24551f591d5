package liar

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A split is an attempt to certify two statements at one number.
type split struct {
	head  *ledger.Tip // what both extend
	sides [2]side
}

// A side is one of the statements, and the honest witnesses that saw it first.
type side struct {
	statement, changes []byte
	half               []core.Peer
	certificate        []byte
	certified          *wire.Proposal
}

// equivocate first shows each half of the honest witnesses its own statement,
// and the accomplices both. From then on it offers everyone both, the other
// half's first, in the hope that one of them has forgotten what it signed.
func (c *cheat) equivocate(head *ledger.Tip, next *wire.Proposal) {
	first := c.split == nil
	if first {
		rival, err := rivalOf(head, next)
		if err != nil {
			return
		}
		c.split = &split{head, [2]side{
			{statement: next.Statement, changes: next.Changes},
			{statement: rival.Bytes, changes: rival.Payload()},
		}}
	}
	s, roster := c.split, c.split.head.Roster

	accomplice := cosign.NewSet(len(roster.Witnesses))
	var accomplices []core.Peer
	for _, i := range c.obeyed.Accomplices {
		if i < len(roster.Witnesses) {
			accomplice.Add(i)
			accomplices = append(accomplices, core.Witness(roster, i))
		}
	}
	if first {
		turn := 0
		for i := range accomplice.Complement(len(roster.Witnesses)).All() {
			s.sides[turn].half = append(s.sides[turn].half, core.Witness(roster, i))
			turn = 1 - turn
		}
	}

	var offers [2]*wire.Proposal
	for i, side := range s.sides {
		offers[i] = c.stamp(roster, s.head.Frontier, side.statement, side.changes, c.wall())
		c.env.Net.Send(offers[i], accomplices...)
	}
	for i, side := range s.sides {
		if !first {
			c.env.Net.Send(offers[1-i], side.half...)
		}
		c.env.Net.Send(offers[i], side.half...)
	}
}

// won notes a certificate of one side. Publishing it would tell the other half
// to stop signing, so it is held back until there are two.
func (s *split) won(c *cheat, certificate []byte, p *wire.Proposal) {
	this, other := &s.sides[0], &s.sides[1]
	if p.Stamp.Statement != cosign.LeafHash(this.statement) {
		this, other = other, this
	}
	if this.certificate != nil {
		return
	}
	this.certificate, this.certified = certificate, p
	switch {
	case other.certificate != nil:
		c.publish(this.certificate, this.certified, this.half)
		c.publish(other.certificate, other.certified, other.half)
	case c.obeyed.Reveal:
		c.publish(certificate, p, everyone(s.head.Roster))
	}
}
