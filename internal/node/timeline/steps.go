package timeline

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (r *Recorder) witnessGets(m wire.Message) {
	switch m := m.(type) {
	case *wire.Lodge:
		r.reachWith(GotDraft, m)
	case *wire.PassOn:
		r.reachWith(GotDraft, &m.Lodge)
	case *wire.RelayDraft:
		r.reachWith(GotDraft, &m.Lodge)
	case *wire.Proposal:
		r.reach(GotProposal, m.Stamp.Number)
	case *wire.Published:
		r.reach(GotCertificate, certified(m.Certificate))
	}
}

func (r *Recorder) witnessSends(m wire.Message) {
	switch m := m.(type) {
	case *wire.Lodged:
		r.reach(Kept, m.Number)
	case *wire.Kept:
		r.reach(Kept, m.Number)
	case *wire.KeeperTag:
		r.reach(Kept, r.askedWith(m.Nonce))
	case *wire.Piece:
		r.reach(Signed, m.Round.Number)
	case *wire.Held:
		r.reach(Held, m.Number)
	}
}

func (r *Recorder) replicaSends(m wire.Message) {
	switch m := m.(type) {
	case *wire.Summons:
		r.reach(Summoned, r.head.Number+1)
	case *wire.Claim:
		r.reach(Claimed, r.head.Number+1)
	case *wire.Lodge:
		r.reachWith(Drafted, m)
	case *wire.PassOn:
		r.reachWith(Drafted, &m.Lodge)
	case *wire.RelayDraft:
		r.reachWith(Drafted, &m.Lodge)
	case *wire.Proposal:
		r.reach(Stamped, m.Stamp.Number)
	case *wire.Published:
		if m.Hold {
			r.reach(Certified, certified(m.Certificate))
		}
	case *wire.Plan:
		for _, p := range m.Pending {
			if p.Certificate != nil {
				r.reach(Certified, certified(p.Certificate))
			}
		}
	}
}

// replicaGets takes every answer at its word, also a liar's.
func (r *Recorder) replicaGets(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Lodged:
		r.hear(HeardKept, m.Number, from)
	case *wire.Kept:
		r.hearOf(HeardKept, m.Number, m.Keeper)
	case *wire.KeeperTags:
		number := r.askedWith(m.Nonce)
		for _, t := range m.Tags {
			r.hearOf(HeardKept, number, t.Member)
		}
	case *wire.Piece:
		r.hear(HeardSigned, m.Round.Number, from)
	case *wire.Report:
		r.hearOf(HeardSigned, m.Round.Number, m.Signers...)
	case *wire.Held:
		r.hear(HeardHeld, m.Number, from)
	}
}

// reachWith takes a step of a draft, and remembers its nonce, which is all that a relayed answer names.
func (r *Recorder) reachWith(step Step, m *wire.Lodge) {
	s, err := cosign.ParseStatement(m.Statement)
	if err != nil || !r.isNear(s.Number) {
		return
	}
	r.nonces[s.Number] = m.Nonce
	r.reach(step, s.Number)
}

// askedWith returns the number of the newest draft that came with a nonce, or 0.
func (r *Recorder) askedWith(nonce uint64) (newest uint64) {
	for number, known := range r.nonces {
		if known == nonce {
			newest = max(newest, number)
		}
	}
	return newest
}

// certified returns 0 for what is no certificate.
func certified(certificate []byte) uint64 {
	c, err := cosign.PeekCheckpoint(certificate)
	if err != nil {
		return 0
	}
	return c.Number
}
