package wire

import "halden.example/halden/cosign"

func init() {
	register(60, Datagram, new(Gossip), Rule{From: Anyone, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 2, Each: 20, All: 500}, Detour: Follow})
	register(61, Bulk, new(Evidence), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 0.02, Each: 5, All: 20}, Detour: Follow})
	register(62, Bulk, new(EvidenceAgainstLater), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 0.02, Each: 5, All: 20}, Detour: Follow})
}

// Gossip is what one witness tells another of its view of the log, so that the
// authority and the relays cannot keep two views apart.
type Gossip struct {
	Wall      int64        // the sender's clock, in Unix milliseconds
	Published uint64       // the number of its certified head
	Root      cosign.Hash  // the root of the log at that number
	Stamp     cosign.Stamp // on the last statement that it accepted, or zero
	Evidence  uint64       // a fingerprint of the evidence that it holds
	Reply     bool         // it answers gossip, and so is not answered with more
}

func (m *Gossip) Code(c *Codec) {
	Number(c, &m.Wall)
	Number(c, &m.Published)
	c.Hash(&m.Root)
	c.Stamp(&m.Stamp)
	Number(c, &m.Evidence)
	c.Bool(&m.Reply)
}

// MaxEvidence bounds the evidence that nodes send each other.
const MaxEvidence = MaxSize - 16

// Evidence carries the text of a [cosign.Evidence], to a witness or a replica.
type Evidence struct{ Text []byte }

func (m *Evidence) Code(c *Codec) { c.Bytes(&m.Text, MaxEvidence) }

// EvidenceAgainstLater is [Evidence] of the form that [cosign.Evidence.AgainstLater] makes.
// It has a tag of its own, because the release before would fine its sender for a forgery.
type EvidenceAgainstLater struct{ Evidence }
