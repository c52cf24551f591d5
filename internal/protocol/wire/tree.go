package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
)

func init() {
	register(17, Datagram, new(Report), Rule{From: Witnesses, Size: OnePacket, Work: Lookup, Rate: Rate{Sure: 100, Each: 1000, All: 20000}})
	register(18, Paced, new(Preview), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 20, Each: 200, All: 2000}})
}

// MaxGroup is the square root of [MaxWitnesses].
const MaxGroup = 256

func (c *Codec) group(indices *[]int) {
	List(c, indices, MaxGroup, func(i *int) { Number(c, i) })
}

// A Preview is changes that the statement of that number is likely to begin with. Its
// proposal may then carry only the rest.
type Preview struct {
	Number    uint64
	Changes   []byte
	Signature [ed25519.SignatureSize]byte // by the authority, of [Preview.Message]
	Relay     bool                        // the leader wants the receiver to carry it to its group
}

func (m *Preview) Code(c *Codec) {
	Number(c, &m.Number)
	c.Bytes(&m.Changes, MaxInline)
	c.Fixed(m.Signature[:])
	c.Bool(&m.Relay)
}

// Message returns what the authority of that roster signs.
func (m *Preview) Message(roster cosign.Hash) []byte {
	return fmt.Appendf(nil, "halden-preview/v1\n%x\n%d\n%x\n", roster[:], m.Number, sha256.Sum256(m.Changes))
}

// Complete returns a proposal's changes, after the previewed ones if that is what s lacks.
func (m *Preview) Complete(s *cosign.Statement, changes []byte) []byte {
	if m.Number == s.Number && len(m.Changes)+len(changes) == s.Changes.Size {
		return slices.Concat(m.Changes, changes)
	}
	return changes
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
