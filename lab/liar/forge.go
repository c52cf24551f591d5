package liar

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A forger plays the authority without its key. Ahead of each proposal and
// certificate that it passes on goes one of its own making, and it tells a
// witness that is starting, or a replica that claims the lead, of statements that were never proposed.
type forger struct{ honest }

func (f forger) send(m wire.Message, to []core.Peer) {
	switch honest := m.(type) {
	case *wire.Proposal:
		if p := f.proposal(honest); p != nil {
			f.env.Net.Send(p, to...)
		}
	case *wire.Published:
		if c := f.certificate(honest.Certificate); c != nil {
			f.env.Net.Send(&wire.Published{Certificate: c}, to...)
		}
	case *wire.Pending:
		m = &wire.Pending{Nonce: honest.Nonce, Uptime: honest.Uptime, Wall: honest.Wall - 60_000, Certificate: f.certificate(honest.Certificate), Signed: f.proposals(honest.Signed)}
	case *wire.Promise:
		m = &wire.Promise{Nonce: honest.Nonce, Certificate: f.certificate(honest.Certificate), Stamped: f.proposals(honest.Stamped)}
	}
	f.env.Net.Send(m, to...)
}

func (f forger) proposals(honest []wire.Proposal) (rivals []wire.Proposal) {
	for i := range honest {
		if p := f.proposal(&honest[i]); p != nil {
			rivals = append(rivals, *p)
		}
	}
	return rivals
}

// proposal returns a rival of p that is right in all but the stamp's signature.
func (f forger) proposal(p *wire.Proposal) *wire.Proposal {
	head := f.ledger().Head()
	rival, err := rivalOf(head, p)
	if err != nil || rival.Number != p.Stamp.Number {
		return nil
	}
	stamp := p.Stamp
	stamp.Checkpoint, stamp.Statement = rival.Checkpoint, cosign.LeafHash(rival.Bytes)
	if stamp.Number%2 == 0 {
		stamp.Signature[0]++ // or it is taken for the honest round
	}
	return &wire.Proposal{Stamp: stamp, Statement: rival.Bytes, Changes: rival.Payload()}
}

// certificate returns the same certificate with a later time, which the
// authority's own signature does not cover.
func (f forger) certificate(data []byte) []byte {
	c, err := cosign.ParseCertificate(f.ledger().Head().Roster, data)
	if err != nil {
		return nil
	}
	c.Time += 60_000
	return c.Bytes()
}
