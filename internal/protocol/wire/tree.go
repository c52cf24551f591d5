package wire

import "halden.example/halden/cosign"

func init() {
	register(17, Datagram, new(Report), Rule{From: Witnesses, Size: OnePacket, Work: Lookup, Rate: Rate{Sure: 100, Each: 1000, All: 20000}})
}

// MaxGroup is the square root of [MaxWitnesses].
const MaxGroup = 256

func (c *Codec) group(indices *[]int) {
	List(c, indices, MaxGroup, func(i *int) { Number(c, i) })
}

// A Report is the aggregate of all the pieces that a relay has so far. The
// relay has verified it, so one that fails convicts the relay.
type Report struct {
	Round     Round
	Signers   []int // roster indices, ascending
	Signature cosign.Signature
}

func (m *Report) Code(c *Codec) {
	m.Round.code(c)
	c.group(&m.Signers)
	c.Fixed(m.Signature[:])
}
