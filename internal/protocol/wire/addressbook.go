package wire

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"halden.example/halden/cosign"
)

func init() {
	register(190, Datagram, new(AskBook), Rule{From: Witnesses, Size: 48 + MaxWitnesses/8, Work: Lookup, Rate: Rate{Sure: 2, Each: 5, All: 500}})
	register(191, Datagram, new(BookPage), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(192, Datagram, new(AskListed), Rule{From: Witnesses, Size: OnePacket, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(193, Datagram, new(Listed), Rule{From: Replicas, Size: OnePacket, Work: Signature})
}

// AskBook asks a replica for its book of a roster's addresses. The answer is some of its [BookPage]s, or
// nothing while it has under a threshold.
type AskBook struct {
	Roster cosign.Hash
	Has    cosign.Set // whose addresses the witness has from that book already; or empty
}

func (m *AskBook) Code(c *Codec) {
	c.Hash(&m.Roster)
	c.Bytes((*[]byte)(&m.Has), MaxWitnesses/8)
}

// A BookPage has the addresses of some witnesses in a row, without their signatures.
type BookPage struct {
	Roster    cosign.Hash
	First     int      // an index in the roster
	Addresses [][]byte // each from [PackAddress], or empty
}

func (m *BookPage) Code(c *Codec) {
	c.Hash(&m.Roster)
	Number(c, &m.First)
	c.Require(m.First < MaxWitnesses)
	List(c, &m.Addresses, OnePacket, func(address *[]byte) { c.Bytes(address, MaxName) })
}

// PackAddress returns an address as text or, if it is IPv4, as a zero and six bytes.
func PackAddress(address string) []byte {
	host, port, _ := strings.Cut(address, ":")
	packed := []byte{0}
	for part := range strings.SplitSeq(host, ".") {
		n, _ := strconv.Atoi(part)
		packed = append(packed, byte(n))
	}
	n, _ := strconv.Atoi(port)
	packed = binary.BigEndian.AppendUint16(packed, uint16(n))
	if UnpackAddress(packed) != address {
		return []byte(address)
	}
	return packed
}

// UnpackAddress is the inverse of [PackAddress], for any address that does not begin with a zero.
func UnpackAddress(p []byte) string {
	if len(p) == 7 && p[0] == 0 {
		return fmt.Sprintf("%d.%d.%d.%d:%d", p[1], p[2], p[3], p[4], binary.BigEndian.Uint16(p[5:]))
	}
	return string(p)
}

// AskListed is like [Where], but asks for the contacts that the replica's book has, which may be older.
type AskListed struct{ Where }

// Listed is the answer. A contact that the book lacks has only its name.
type Listed struct{ Addresses }
