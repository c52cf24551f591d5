package liar

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A tally collects the pieces for one of a cheating authority's proposals.
type tally struct {
	roster   *cosign.Roster
	proposal *wire.Proposal
	heard    cosign.Set
	pieces   []cosign.Aggregate // of one signer each
	done     bool
}

func newTally(roster *cosign.Roster, p *wire.Proposal) *tally {
	return &tally{roster: roster, proposal: p, heard: cosign.NewSet(len(roster.Witnesses))}
}

// add counts a piece, and returns a certificate when it completes one.
func (t *tally) add(l *Liar, from core.Peer, piece cosign.Signature) []byte {
	i, ok := t.roster.Index(string(from))
	if !ok || t.done || t.heard.Has(i) {
		return nil
	}
	t.heard.Add(i)
	one := cosign.Aggregate{Signers: cosign.NewSet(len(t.roster.Witnesses)), Signature: piece}
	one.Signers.Add(i)
	if t.pieces = append(t.pieces, one); len(t.pieces) < t.roster.Threshold {
		return nil
	}

	message := t.proposal.Stamp.Message()
	sum, err := t.sum(l.env.Crypto)
	if err == nil && l.env.Crypto.Verify(t.roster, message, sum)[0] {
		t.done = true
		return l.key.Certify(t.roster, &t.proposal.Stamp, sum).Bytes()
	}
	// Even a cheat has to put up with other liars.
	var good []cosign.Aggregate
	for i, valid := range l.env.Crypto.Verify(t.roster, message, t.pieces...) {
		if valid {
			good = append(good, t.pieces[i])
		}
	}
	t.pieces = good
	return nil
}

func (t *tally) sum(crypto core.Crypto) (sum cosign.Aggregate, err error) {
	sum.Signers = cosign.NewSet(len(t.roster.Witnesses))
	var signatures []cosign.Signature
	for _, p := range t.pieces {
		signatures = append(signatures, p.Signature)
		for i := range p.Signers.All() {
			sum.Signers.Add(i)
		}
	}
	sum.Signature, err = crypto.Add(signatures)
	return sum, err
}
