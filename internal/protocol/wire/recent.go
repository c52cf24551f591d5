package wire

import "halden.example/halden/cosign"

func init() {
	register(180, Datagram, new(AskRecent), Rule{From: Replicas, Size: 32, Work: Lookup})
	register(181, Paced, new(Recent), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
	register(182, Datagram, new(Verified), Rule{From: Replicas, Size: 64, Work: Lookup})
}

// AskRecent comes from a replica that has not followed the zone step by step up to statement Gap, and so can only guess its recent changes.
type AskRecent struct{ Gap uint64 }

func (m *AskRecent) Code(c *Codec) { Number(c, &m.Gap) }

// Recent is the answer of a replica that knows better.
type Recent struct {
	Memory []byte // as package gate encodes it
}

// MaxRecent bounds that memory. It has the zone's keys, which are one RRset.
const MaxRecent = MaxSize / 2

func (m *Recent) Code(c *Codec) { c.Bytes(&m.Memory, MaxRecent) }

// FirstVerified is the first version whose leader sends [Verified].
const FirstVerified = 8

// Verified tells the standbys that the leader's gate has checked every signature of the zone with that root.
// One that misses it checks them itself.
type Verified struct{ Root cosign.Hash }

func (m *Verified) Code(c *Codec) { c.Fixed(m.Root[:]) }
