package wire

func init() {
	register(180, Datagram, new(AskRecent), Rule{From: Replicas, Size: 32, Work: Lookup})
	register(181, Paced, new(Recent), Rule{From: Replicas, Size: MaxSize, Work: Transfer})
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
