package wire

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"

	"halden.example/halden/cosign"
)

// Only a leader of release 0.7.1 sends or heeds these. They go when [Oldest] rises to 8.
func init() {
	register(111, Datagram, new(Deposited), Rule{From: Witnesses, Size: 64, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(113, Datagram, new(Deposits), Rule{From: Witnesses, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 2, Each: 20, All: 500}})
	register(114, Datagram, new(Search), Rule{From: Replicas, Size: 4 << 10, Work: Signature})
	register(115, Paced, new(Deposit), Rule{From: Replicas, Size: MaxCertificate + 256, Work: Signature})
}

// A Deposit is a full certificate that a witness is to keep for the authority.
type Deposit struct {
	Minute      uint64 // of the log, counted in statements: it takes the place of those of 64 minutes before
	Grade       Grade
	Certificate []byte
	Seal        Seal
}

func (m *Deposit) Code(c *Codec) {
	Number(c, &m.Minute)
	m.Grade.code(c)
	c.Bytes(&m.Certificate, cosign.MaxCertificate)
	m.Seal.Code(c)
}

// Merit returns that of the deposit.
func (m *Deposit) Merit() Merit { return Merit{m.Grade, m.Seal.Rank()} }

// A Writ names the key that seals the deposits of one ballot. The authority signs it, so a slow signer is asked once in a term.
type Writ struct {
	Ballot    Ballot
	Key       [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// Warrant returns that of the writ.
func (w *Writ) Warrant() Warrant {
	return Warrant{w.Ballot, cosign.LeafHash(fmt.Appendf(nil, "deposits %x", w.Key)), w.Signature}
}

func (w *Writ) code(c *Codec) {
	w.Ballot.Code(c)
	c.Fixed(w.Key[:])
	c.Fixed(w.Signature[:])
}

// A Seal binds the bytes of a deposit to a ballot. Without one, a witness could add its own signature to the certificate, or name any ballot.
type Seal struct {
	Writ      Writ
	Chosen    bool // a panel has kept the certificate already, so no ballot can choose another
	Signature [ed25519.SignatureSize]byte
}

// Signed returns what the writ's key signs for the certificate of a statement.
func (s *Seal) Signed(number uint64, certificate []byte) []byte {
	return fmt.Appendf(nil, "halden-deposit/v1\nnumber %d\nchosen %t\n%s", number, s.Chosen, certificate)
}

// Rank returns the ballot under which the deposit counts. One that is chosen outranks its whole generation.
func (s *Seal) Rank() Ballot {
	if s.Chosen {
		return Ballot{Generation: s.Writ.Ballot.Generation, Count: math.MaxUint64}
	}
	return s.Writ.Ballot
}

func (s *Seal) Code(c *Codec) {
	s.Writ.code(c)
	c.Bool(&s.Chosen)
	c.Fixed(s.Signature[:])
}

// A Merit orders the deposits of one statement: by their ranks, and those of version 6 by their signers.
type Merit struct {
	Grade
	Rank Ballot
}

// Compare returns -1, 0 or 1.
func (m Merit) Compare(o Merit) int {
	return cmp.Or(m.Rank.Compare(o.Rank), cmp.Compare(m.Signers, o.Signers))
}

// A Grade says of which statement a certificate is, and how many have signed it.
type Grade struct {
	Number  uint64
	Signers int // 0 in a deposit that has a seal
}

func (g *Grade) code(c *Codec) {
	Number(c, &g.Number)
	Number(c, &g.Signers)
}

// Deposited says that the [Deposit] of a statement is on the sender's disk.
type Deposited struct {
	Number uint64
	Rank   Ballot // of its seal
}

func (m *Deposited) Code(c *Codec) {
	Number(c, &m.Number)
	if c.More(m.Rank != Ballot{}) {
		m.Rank.Code(c)
		if m.Rank == (Ballot{}) {
			c.fail(errNumber)
		}
	}
}

// MaxDeposits bounds the certificates of one question, and of its answer.
const MaxDeposits = 64

// A Search asks a witness to take nothing of a lower ballot from now on, and for any deposits that are better than the asker's.
type Search struct {
	Writ  Writ
	Nonce uint64
	Above []Merit
}

func (m *Search) Code(c *Codec) {
	m.Writ.code(c)
	Number(c, &m.Nonce)
	List(c, &m.Above, MaxDeposits, func(o *Merit) {
		o.code(c)
		o.Rank.Code(c)
	})
}

// Deposits answers a [Search], also if there are none.
type Deposits struct {
	Nonce        uint64
	Certificates [][]byte
	Seals        []Seal // of each of those
}

func (m *Deposits) Code(c *Codec) {
	Number(c, &m.Nonce)
	List(c, &m.Certificates, MaxDeposits, func(data *[]byte) { c.Bytes(data, cosign.MaxCertificate) })
	if c.More(len(m.Seals) > 0) {
		List(c, &m.Seals, MaxDeposits, func(s *Seal) { s.Code(c) })
		if len(m.Seals) == 0 {
			c.fail(errNumber)
		}
	}
}
