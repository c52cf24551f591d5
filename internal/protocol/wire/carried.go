package wire

import (
	"crypto/ed25519"
	"fmt"

	"halden.example/halden/cosign"
)

func init() {
	register(37, Datagram, new(PassClaim), Rule{From: Anyone, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 2, Each: 20, All: 500}})
	register(38, Datagram, new(Pledged), Rule{From: Witnesses, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 20, Each: 100, All: 5000}})
}

// PassClaim is [PassOn] for a claim. The courier sends it on without To, and brings back each [Pledged].
type PassClaim struct {
	Claim
	To []int // roster indices
}

func (m *PassClaim) Code(c *Codec) {
	m.Claim.Code(c)
	c.group(&m.To)
}

// Pledged is a [Promise] or an [Outbid] that goes by way of another witness, and so is signed with its maker's transport key.
type Pledged struct {
	Promise
	Outbid    Warrant // if this is not zero, the promise has only its nonce
	Witness   int     // its maker's roster index
	Signature [ed25519.SignatureSize]byte
}

// Signed returns what its maker signs. That has all of the question, since a courier could alter what the answer leaves out.
func (m *Pledged) Signed(r *cosign.Roster, q *Claim) []byte {
	return fmt.Appendf(nil, "halden-pledged/v1\nroster %s\nclaim %x\noutbid %s\npromise %s\n", r.ID(), Marshal(q), m.Outbid.Ballot, cosign.LeafHash(Marshal(&m.Promise)))
}

func (m *Pledged) Code(c *Codec) {
	m.Promise.Code(c)
	m.Outbid.Code(c)
	Number(c, &m.Witness)
	c.Fixed(m.Signature[:])
}
