package wire

import (
	"crypto/ed25519"
	"fmt"

	"halden.example/halden/cosign"
)

func init() {
	register(159, Datagram, new(Guard), Rule{From: Replicas, Size: MaxWitnesses/8 + 1<<10, Work: Pairing})
	register(158, Paced, new(Petition), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
}

// A Guard shuts out a thief of the authority's key while that is being changed. It is signed by the key of a roster
// that a threshold have approved, and names the only ballots and orders that a witness is to take for some seconds.
type Guard struct {
	Handover cosign.Handover
	File     cosign.Digest // names that roster

	Leads, Claims Ballot      // either may be zero
	Orders        cosign.Hash // the subject of a label's warrant, or zero
	Until         uint64      // in Unix milliseconds
	Signature     [ed25519.SignatureSize]byte
}

// Signed returns what the next key signs, while r is in office. Nothing else that it signs begins so.
func (m *Guard) Signed(r *cosign.Roster) []byte {
	terms := fmt.Appendf(nil, "%s %s %s %s %d", r.ID(), m.Leads, m.Claims, m.Orders, m.Until)
	return fmt.Appendf(nil, "halden-guard/v1\n%s\n", cosign.LeafHash(terms))
}

// Handover codes the approvals of a roster.
func (c *Codec) Handover(h *cosign.Handover) {
	c.Hash(&h.Roster)
	c.Bytes((*[]byte)(&h.Approvals.Signers), MaxWitnesses/8)
	c.Fixed(h.Approvals.Signature[:])
}

func (m *Guard) Code(c *Codec) {
	c.Handover(&m.Handover)
	c.Digest(&m.File)
	m.Leads.Code(c)
	m.Claims.Code(c)
	c.Hash(&m.Orders)
	Number(c, &m.Until)
	c.Fixed(m.Signature[:])
}

// A Petition passes the approvals of a declared roster among replicas that a thief keeps from finding a leader.
type Petition struct {
	// Only version 7 reads these three.
	Plan     Rank
	Revision uint64
	Serial   uint64

	Orders []byte // as package orders encodes them, with nothing else
}

func (m *Petition) Code(c *Codec) {
	m.Plan.Code(c)
	Number(c, &m.Revision)
	Number(c, &m.Serial)
	c.Bytes(&m.Orders, MaxSize)
}
