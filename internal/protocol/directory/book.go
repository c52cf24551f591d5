package directory

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// An address is asked for every askAgainAfter, of each replica in turn, for askFor.
	askAgainAfter = helloRetry / 2
	askFor        = 10 * time.Second

	// maxBook is several times what a witness of 10,000 needs for its groups and its sample.
	maxBook = 1024
)

// A book holds the addresses of the few witnesses that a client talks to.
type book struct {
	known  map[core.Peer]address   // each was signed by its witness
	wanted map[core.Peer]time.Time // what is being looked up, and when to give up
	askAt  time.Time               // when a replica is next asked
	turn   int                     // modulo the number of replicas, the one that was asked last
}

type address struct {
	host string
	time int64 // of its contact
}

// Known reports whether p can be sent to.
func (c *Client) Known(p core.Peer) bool {
	_, ok := c.known[p]
	return ok || p.IsReplica()
}

// Locate looks up peers, known ones too: they may have moved.
func (c *Client) Locate(peers ...core.Peer) {
	now := c.env.Clock.Now()
	for _, p := range peers {
		if _, ok := c.wanted[p]; ok || p == c.env.Self || len(c.wanted) >= maxBook {
			continue
		}
		if len(c.wanted) == 0 {
			c.askAt = now
		}
		c.wanted[p] = now.Add(askFor)
	}
}

// Meet learns those contacts that are new and genuine.
func (c *Client) Meet(contacts []wire.Contact) {
	for _, contact := range contacts {
		p := core.Peer(contact.Name)
		old, known := c.known[p]
		if known && (old.host == contact.Address || old.time >= contact.Time) {
			delete(c.wanted, p)
			continue
		}
		i, ok := c.roster.Index(contact.Name)
		if !ok || !c.env.Work.Verify(c.roster.Witnesses[i].TransportKey[:], contact.Message(c.roster.Origin), contact.Signature[:]) {
			continue
		}
		if !known && len(c.known) >= maxBook {
			// The transport keeps the address. All that is lost is a lookup.
			delete(c.known, slices.Min(slices.Collect(maps.Keys(c.known))))
		}
		c.known[p] = address{contact.Address, contact.Time}
		delete(c.wanted, p)
		c.env.Net.Locate(p, contact.Address)
	}
}

// nextReplica takes the replicas in turn, but passes over any that has not answered a hello.
func (c *Client) nextReplica() core.Peer {
	anyWelcomed := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.welcomed })
	for {
		if c.turn++; c.replicas[c.turn%len(c.replicas)].welcomed || !anyWelcomed {
			return c.replicas[c.turn%len(c.replicas)].peer
		}
	}
}

// lookUp asks for the addresses that are wanted, and returns when to ask again.
func (c *Client) lookUp(now time.Time) time.Time {
	if len(c.wanted) == 0 {
		return core.Never
	}
	if now.Before(c.askAt) {
		return c.askAt
	}
	maps.DeleteFunc(c.wanted, func(_ core.Peer, until time.Time) bool { return now.After(until) })
	var names []string
	for p := range c.wanted {
		names = append(names, string(p))
	}
	// In a new order each time, or long addresses could keep those behind them out of every answer.
	slices.Sort(names)
	c.env.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	replica := c.nextReplica()
	for page := range slices.Chunk(names, wire.MaxWhere) {
		c.env.Net.Send(&wire.Where{Names: page}, replica)
	}
	c.askAt = now.Add(askAgainAfter)
	return c.askAt
}
