package directory

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// addressRate is for a witness's answers to [wire.Where], in bytes on the link. An
// honest peer wants one packet in 10 s at most, and 500 liars get under 2 Mbit/s.
var addressRate = wire.Rate{Sure: 200, Each: 2000, All: 100_000}

// Consult asks a replica and another witness, once, where up to [wire.MaxWhere] peers are. Contacts
// are signed, so the witness cannot forge them, and it may know what the replicas keep back.
func (c *Client) Consult(witness core.Peer, about ...core.Peer) {
	c.consulted, c.about = witness, nil
	for _, p := range about[:min(len(about), wire.MaxWhere)] {
		c.about = append(c.about, string(p))
	}
	c.env.Net.Send(&wire.Where{Names: c.about}, c.nextReplica(), witness)
}

func (c *Client) receiveFromPeer(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Where:
		bill, covered := c.answers.Open(from, c.env.Clock.Now())
		if !covered {
			break
		}
		if reply := addressesOf(m.Names, func(p core.Peer) wire.Contact { return c.known[p] }); len(reply.Contacts) > 0 {
			c.env.Net.Send(reply, from)
			bill.Pay(wire.CostOf(reply))
		}
	case *wire.Addresses:
		// Only what was asked for, or liars could fill the book with their own.
		if from == c.consulted {
			c.consulted = ""
			c.Meet(slices.DeleteFunc(slices.Clone(m.Contacts), func(contact wire.Contact) bool { return !slices.Contains(c.about, contact.Name) }))
		}
	default:
		return false
	}
	return true
}

// addressesOf returns those contacts that find knows, as far as they fit one packet.
func addressesOf(names []string, find func(core.Peer) wire.Contact) *wire.Addresses {
	reply := new(wire.Addresses)
	for _, name := range names {
		contact := find(core.Peer(name))
		if contact.Address == "" {
			continue
		}
		longer := &wire.Addresses{Contacts: append(reply.Contacts, contact)}
		if len(wire.Encode(longer)) > wire.OnePacket {
			break // the witness asks again for the rest
		}
		reply = longer
	}
	return reply
}
