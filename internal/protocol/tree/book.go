package tree

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	askAgainAfter = 500 * time.Millisecond // when no replica has told an address
	askFor        = 10 * time.Second       // and for this long
	maxBook       = 1024
)

// A book holds the addresses of the few witnesses that a member talks to. The
// replicas supply them, but cannot forge one or bring back an old one.
type book struct {
	env      core.Env
	roster   *cosign.Roster
	replicas []core.Peer
	leader   core.Peer // the last to have named this witness's relays

	entries map[core.Peer]entry
	wanted  map[core.Peer]time.Time // and when to give up
	askAt   time.Time
	asks    int // how often it has asked, to take the replicas in turn
}

type entry struct {
	address string
	time    int64
}

func (b *book) known(p core.Peer) bool {
	_, ok := b.entries[p]
	return ok
}

// learn takes the contacts that are new and genuine.
func (b *book) learn(contacts []wire.Contact) {
	for _, c := range contacts {
		p := core.Peer(c.Name)
		old, known := b.entries[p]
		if known && (old.address == c.Address || old.time >= c.Time) {
			delete(b.wanted, p)
			continue
		}
		i, ok := b.roster.Index(c.Name)
		if !ok || !b.env.Work.Verify(b.roster.Witnesses[i].TransportKey[:], c.Message(b.roster.Origin), c.Signature[:]) {
			continue
		}
		if !known && len(b.entries) >= maxBook {
			// The transport keeps the address. All that is lost is a lookup.
			delete(b.entries, slices.Min(slices.Collect(maps.Keys(b.entries))))
		}
		b.entries[p] = entry{c.Address, c.Time}
		delete(b.wanted, p)
		b.env.Net.Locate(p, c.Address)
	}
}

// answers notes that a replica is up, and makes it the next to be asked.
func (b *book) answers(replica core.Peer) {
	i := slices.Index(b.replicas, replica)
	if i < 0 && len(b.replicas) < maxReplicas {
		i, b.replicas = len(b.replicas), append(b.replicas, replica)
	}
	b.asks = max(i, 0)
}

// want looks up peers, known ones too: they may have moved.
func (b *book) want(peers ...core.Peer) {
	// To hear that a known peer has not moved can wait, so the leader is not asked first.
	if len(b.wanted) == 0 && b.next() == b.leader && !slices.ContainsFunc(peers, func(p core.Peer) bool { return !b.known(p) }) {
		b.asks++
	}
	now := b.env.Clock.Now()
	for _, p := range peers {
		if _, ok := b.wanted[p]; !ok && p != b.env.Self && len(b.wanted) < maxBook {
			b.wanted[p] = now.Add(askFor)
			b.askAt = now
		}
	}
}

// next returns the replica to ask.
func (b *book) next() core.Peer { return b.replicas[b.asks%len(b.replicas)] }

func (b *book) wake(now time.Time) time.Time {
	if len(b.wanted) == 0 {
		return core.Never
	}
	if now.Before(b.askAt) {
		return b.askAt
	}
	maps.DeleteFunc(b.wanted, func(_ core.Peer, until time.Time) bool { return now.After(until) })
	var names []string
	for p := range b.wanted {
		names = append(names, string(p))
	}
	slices.Sort(names)
	for page := range slices.Chunk(names, wire.MaxContacts) {
		b.env.Net.Send(&wire.Where{Names: page}, b.next())
	}
	b.asks++
	b.askAt = now.Add(askAgainAfter)
	return b.askAt
}
