package wire

import (
	"crypto/ed25519"
	"fmt"
)

func init() {
	register(200, Datagram, new(AskSeat), Rule{From: Witnesses, Size: 96, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 5000}})
}

// FirstSeats is the first version whose witnesses keep the notices in the statements that they sign.
const FirstSeats = 8

// An Incarnation names one signing record of a witness. A later record of the same witness has a higher number.
type Incarnation struct {
	Number uint64 // 0 for the record that was made with the key
	Nonce  uint64 // tells apart two records that took the same number
}

func (m *Incarnation) Code(c *Codec) {
	Number(c, &m.Number)
	Number(c, &m.Nonce)
}

// A Notice is a witness's word that it signs from that record. Its peers keep the notice, and show it to the witness at each start.
type Notice struct {
	Incarnation
	Signature [ed25519.SignatureSize]byte // by the witness's transport key
}

func (m *Notice) Code(c *Codec) {
	m.Incarnation.Code(c)
	c.Require(m.Number != 0)
	c.Fixed(m.Signature[:])
}

// Message returns what the named witness signs.
func (m *Notice) Message(origin, name string) []byte {
	return fmt.Appendf(nil, "halden-incarnation/v1\n%s\n%s\n%d\n%d\n", origin, name, m.Number, m.Nonce)
}

// AskSeat asks the leader to put the sender's notice into a statement: see package seats. Nothing answers it.
type AskSeat struct{ Notice Notice }

func (m *AskSeat) Code(c *Codec) { m.Notice.Code(c) }
