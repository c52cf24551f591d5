package liar

import (
	"bytes"
	"crypto/ed25519"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// buryingSize makes two drafts fill a witness's file of them, which is then written anew.
const buryingSize = 24 << 10

// A burier has a statement signed, and gives no witness its certificate. It lodges rivals under higher
// ballots instead, until the signers have let go of the draft that has the statement's changes.
type burier struct {
	honest
	ballot wire.Ballot       // the highest that it or its machine has used
	signed *cosign.Statement // the last that its machine has proposed, until that is buried
}

func (b *burier) send(m wire.Message, to []core.Peer) {
	switch m := m.(type) {
	case *wire.Lodge:
		if m.Ballot.Above(b.ballot) {
			b.ballot = m.Ballot
		}
	case *wire.Proposal:
		b.signed, _ = cosign.ParseStatement(m.Statement)
	case *wire.Published:
		if c, err := cosign.PeekCheckpoint(m.Certificate); err == nil && b.signed != nil && c.Number == b.signed.Number && !b.ballot.IsOld() {
			b.bury()
		}
	}
	if !IsNews(m) || len(to) > 0 && to[0].IsReplica() {
		b.honest.send(m, to)
	}
}

func (b *burier) bury() {
	roster, rival := b.ledger().Head().Roster, *b.signed
	for i := range byte(4) {
		b.ballot.Count++
		d := wire.Draft{Ballot: b.ballot, Changes: bytes.Repeat([]byte{i}, buryingSize)}
		rival.Changes = cosign.DigestOf(d.Changes)
		d.Statement = rival.Bytes()
		copy(d.Signature[:], ed25519.Sign(b.key.PrivateKey(), d.Signed(roster)))
		b.env.Net.Send(&wire.Lodge{Draft: d}, everyone(roster)...)
	}
	b.signed = nil
}
