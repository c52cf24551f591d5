package wire

import "halden.example/halden/cosign"

func init() {
	register(131, Datagram, new(Approved), Rule{From: Replicas, Size: 16 << 10, Work: Pairing})
	register(132, Datagram, new(Archive), Rule{From: Witnesses, Size: 48, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
}

// Approved shows a witness in office that a threshold of the operators have approved the roster that it has
// been offered, so that it lets the newcomers read the log. Earlier builds drop it.
type Approved struct {
	File      cosign.Digest // as in the [Offer]
	Roster    cosign.Hash   // its id
	Signers   cosign.Set    // of the roster in office
	Signature cosign.Signature
}

func (m *Approved) Code(c *Codec) {
	c.Digest(&m.File)
	c.Hash(&m.Roster)
	c.Bytes((*[]byte)(&m.Signers), cosign.MaxWitnesses/8)
	c.Fixed(m.Signature[:])
}

// An Archive says what a witness has of the log below its head. It goes before each [Hello], unless the witness
// is in office, has no limits, and lacks nothing but the newest. Earlier builds do not send it.
type Archive struct {
	Limited   bool   // it has limits, or has pruned
	KeepsAll  bool   // neither
	Missing   uint64 // the statements and the certificates that it has yet to fetch, added up
	FirstHole uint64 // the lowest number among those; 0 if there are none

	Boot, Serial uint64 // of the hello that it goes with
}

func (m *Archive) Code(c *Codec) {
	c.Bool(&m.Limited)
	c.Bool(&m.KeepsAll)
	Number(c, &m.Missing)
	Number(c, &m.FirstHole)
	Number(c, &m.Boot)
	Number(c, &m.Serial)
}
