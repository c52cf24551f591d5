package wire

import "halden.example/halden/cosign"

func init() {
	register(140, Datagram, new(AskLocated), Rule{From: Witnesses, Size: 48, Work: Lookup, Rate: Rate{Sure: 2, Each: 5, All: 500}})
	register(141, Datagram, new(Located), Rule{From: Replicas, Size: 48 + MaxWitnesses/8, Work: Lookup})
}

// AskLocated asks a replica whose addresses it has. Only witnesses of the release before do: see [AskBook].
type AskLocated struct{ Roster cosign.Hash }

func (m *AskLocated) Code(c *Codec) { c.Hash(&m.Roster) }

// Located names the witnesses of a roster for whom the replica will answer a [Where] with a
// genuine contact. It names nobody if they are fewer than the threshold.
type Located struct {
	Roster    cosign.Hash
	Witnesses cosign.Set
}

func (m *Located) Code(c *Codec) {
	c.Hash(&m.Roster)
	c.Bytes((*[]byte)(&m.Witnesses), MaxWitnesses/8)
}
