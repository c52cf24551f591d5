package directory

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// An urgent address is asked for every askAgainAfter, of each replica in turn, for askFor. One
	// that is only sought is asked for again after as long as it has been, and at least every seekEvery.
	askAgainAfter = helloRetry / 2
	askFor        = 10 * time.Second
	seekEvery     = time.Minute

	// lookupTakes is the time between two of a witness's lookups, for each witness in the roster. If all
	// start together, the replicas then get 10,000 a second, which takes a tenth of each one's thread.
	lookupTakes = 100 * time.Microsecond
	// urgentBurst is by how many lookups the urgent may run ahead of that: enough for any one group.
	urgentBurst = 16

	// maxBook is several times what a witness of 10,000 needs for its groups and its sample.
	maxBook = 1024
)

// An addressCache holds the addresses of the few witnesses that a client talks to.
type addressCache struct {
	known  map[core.Peer]wire.Contact // each was signed by its witness
	wanted map[core.Peer]*want        // what is being looked up; at most maxBook
	lookAt time.Time                  // no lookup is due before this
	turn   int                        // modulo the number of replicas, the one that was asked last

	urgent, sought lookupPace // each has its own, so that neither can starve the other

	visits []visit // the last maxVisits, oldest first
}

// A lookupPace spaces lookups by [lookupTakes].
type lookupPace struct {
	burst  int       // by how many they may run ahead
	paidAt time.Time // when those so far will have taken their time
}

// take reports whether a lookup that takes each may be sent now, and if so charges for it.
func (p *lookupPace) take(now time.Time, each time.Duration) bool {
	owed := max(p.paidAt.Sub(now), 0)
	if owed > time.Duration(p.burst)*each {
		return false
	}
	p.paidAt = now.Add(owed + each)
	return true
}

// A want is an address that is being looked up. It ends when it is neither urgent nor sought.
type want struct {
	since, askAt time.Time // when it began, and when it is next due
	urgentUntil  time.Time // see [Client.Locate]
	sought       bool      // see [Client.Seek]
}

// Known reports whether p can be sent to.
func (c *Client) Known(p core.Peer) bool {
	_, ok := c.known[p]
	return ok || p.IsReplica()
}

// AddressOf returns where a witness is, or "" if that is not known.
func (c *Client) AddressOf(p core.Peer) string { return c.known[p].Address }

// Locate looks up peers that are needed now, known ones too: they may have moved.
func (c *Client) Locate(peers ...core.Peer) {
	now := c.env.Clock.Now()
	for _, p := range peers {
		if w := c.want(p, now); w != nil && !now.Before(w.urgentUntil) {
			w.askAt, w.urgentUntil = now, now.Add(askFor)
		}
	}
}

// Seek replaces the peers that are looked up at leisure, until they are known.
func (c *Client) Seek(peers ...core.Peer) {
	for _, w := range c.wanted {
		w.sought = false
	}
	now := c.env.Clock.Now()
	for _, p := range peers {
		if !c.Known(p) {
			if w := c.want(p, now); w != nil {
				w.sought = true
			}
		}
	}
}

// want finds or adds p's. It returns nil for the witness itself, and if there is no room.
func (c *Client) want(p core.Peer, now time.Time) *want {
	if c.wanted[p] == nil && p != c.env.Self && len(c.wanted) < maxBook {
		c.wanted[p] = &want{since: now, askAt: now}
	}
	c.lookAt = now
	return c.wanted[p]
}

// Meet learns those contacts that are new and genuine.
func (c *Client) Meet(contacts []wire.Contact) {
	for _, contact := range contacts {
		p := core.Peer(contact.Name)
		old, known := c.known[p]
		if known && (old.Address == contact.Address || old.Time >= contact.Time) {
			delete(c.wanted, p)
			continue
		}
		if !Genuine(c.env.Work, c.roster, &contact) {
			continue
		}
		if v := c.visitTo(p); v != nil && !known && c.wanted[p] == nil {
			v.located = true
			c.env.Net.Locate(p, contact.Address)
			continue
		}
		if !known && len(c.known) >= maxBook {
			// The transport keeps the address. All that is lost is a lookup.
			delete(c.known, slices.Min(slices.Collect(maps.Keys(c.known))))
		}
		if contact.Time > c.env.Clock.Wall().Add(cosign.Freshness).UnixMilli() {
			contact.Time = 0 // its clock was ahead, and the next contact must win once that is mended
		}
		c.known[p] = contact
		delete(c.wanted, p)
		c.env.Net.Locate(p, contact.Address)
	}
}

// nextReplica takes the replicas in turn, but passes over any that has not answered a hello.
func (c *Client) nextReplica() core.Peer {
	anyWelcomed := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.welcomed })
	for {
		c.turn++
		if c.replicas[c.turn%len(c.replicas)].welcomed || !anyWelcomed {
			return c.replicas[c.turn%len(c.replicas)].peer
		}
	}
}

// lookUp asks for the addresses that are due, and returns when more will be.
func (c *Client) lookUp(now time.Time) time.Time {
	if now.Before(c.lookAt) {
		return c.lookAt
	}
	maps.DeleteFunc(c.wanted, func(_ core.Peer, w *want) bool { return !w.sought && !now.Before(w.urgentUntil) })
	var urgent, sought []string
	for p, w := range c.wanted {
		switch {
		case now.Before(w.askAt):
		case now.Before(w.urgentUntil):
			urgent = append(urgent, string(p))
		default:
			sought = append(sought, string(p))
		}
	}
	each := lookupTakes * time.Duration(len(c.roster.Witnesses))
	c.ask(urgent, &c.urgent, now, each)
	c.ask(sought, &c.sought, now, each)

	c.lookAt = core.Never
	for _, w := range c.wanted {
		c.lookAt = core.Earliest(c.lookAt, w.askAt)
	}
	if !c.lookAt.After(now) { // some have yet to be paid for
		c.lookAt = now.Add(each)
	}
	return c.lookAt
}

// ask asks one replica for names, a packet at a time, as far as the pace allows.
func (c *Client) ask(names []string, lookupPace *lookupPace, now time.Time, each time.Duration) {
	// In a new order each time, or long addresses could keep those behind them out of every answer.
	slices.Sort(names)
	c.env.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	var replica core.Peer
	for page := range slices.Chunk(names, wire.MaxWhere) {
		if !lookupPace.take(now, each) {
			break
		}
		if replica == "" {
			replica = c.nextReplica()
		}
		c.env.Net.Send(&wire.Where{Names: page}, replica)
		for _, name := range page {
			w := c.wanted[core.Peer(name)]
			w.askAt = now.Add(askAgainAfter)
			if !now.Before(w.urgentUntil) {
				w.askAt = now.Add(min(max(now.Sub(w.since), askAgainAfter), seekEvery))
			}
		}
	}
}
