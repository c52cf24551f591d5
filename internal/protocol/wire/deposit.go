package wire

import "halden.example/halden/cosign"

func init() {
	register(110, Paced, new(Deposit), Rule{From: Replicas, Size: 16 << 10, Work: Transfer})
	register(111, Datagram, new(Deposited), Rule{From: Witnesses, Size: 16, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(112, Datagram, new(AskDeposits), Rule{From: Replicas, Size: OnePacket, Work: Transfer})
	register(113, Datagram, new(Deposits), Rule{From: Witnesses, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 2, Each: 20, All: 500}})
}

// A Deposit is a full certificate that a witness is to keep for the authority. Its [Hello] says whether it can.
type Deposit struct {
	Minute      uint64 // of the log, counted in statements: it takes the place of those of 64 minutes before
	Grade       Grade
	Certificate []byte
}

func (m *Deposit) Code(c *Codec) {
	Number(c, &m.Minute)
	m.Grade.code(c)
	c.Bytes(&m.Certificate, cosign.MaxCertificate)
}

// A Grade says of which statement a certificate is, and how many have signed it.
type Grade struct {
	Number  uint64
	Signers int
}

func (g *Grade) code(c *Codec) {
	Number(c, &g.Number)
	Number(c, &g.Signers)
}

// Deposited says that the [Deposit] of a statement is on the sender's disk.
type Deposited struct{ Number uint64 }

func (m *Deposited) Code(c *Codec) { Number(c, &m.Number) }

// MaxDeposits bounds the certificates of one question, and of its answer.
const MaxDeposits = 64

// AskDeposits asks a witness for the deposits of some statements, if they have more signers than the asker's.
type AskDeposits struct {
	Nonce uint64
	Above []Grade
}

func (m *AskDeposits) Code(c *Codec) {
	Number(c, &m.Nonce)
	List(c, &m.Above, MaxDeposits, func(g *Grade) { g.code(c) })
}

// Deposits answers [AskDeposits], also if there are none.
type Deposits struct {
	Nonce        uint64
	Certificates [][]byte
}

func (m *Deposits) Code(c *Codec) {
	Number(c, &m.Nonce)
	List(c, &m.Certificates, MaxDeposits, func(data *[]byte) { c.Bytes(data, cosign.MaxCertificate) })
}
