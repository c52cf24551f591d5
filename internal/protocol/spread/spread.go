// Package spread moves batches between nodes, in chunks that are verified one by
// one against the batch's digest.
//
// To spread a batch ahead of its statement, the leader offers it to the witnesses
// that a round needs, as many at a time as the ticks allow. Each is told of a few
// others from which to fetch it, and is soon asked to supply it in turn. A node that
// merely lacks a batch fetches it from whichever peers are quickest to answer.
//
// Chunks move only when asked for, so the receiver sets the pace, and a node
// never has to hold anything that it did not want.
package spread

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	maxBatches = 32
	keptFor    = 30 * time.Second // after anyone last cared about a batch
)

// Config configures a [Spread].
type Config struct {
	// Find returns a batch that the node holds elsewhere, or nil. The number is
	// that of the statement said to name it, or 0.
	Find func(number uint64, d cosign.Digest) []byte

	// Keep, if not nil, stores an offered batch durably. The leader is told only
	// once that has worked.
	Keep func(d cosign.Digest, data []byte) error

	// Meet, if not nil, is told where the suppliers of an offered batch are.
	Meet func([]wire.Contact)

	// BusyFor, if not nil, says for how long the node has more urgent things to do
	// than to offer a batch, or to fetch and keep an offered one.
	BusyFor func() time.Duration

	// Link, if not nil, holds back the chunks that witnesses have asked for.
	Link Link
}

// A Link knows how much of what a node has sent is still waiting to leave it.
type Link interface {
	HasRoom() bool
	Sent(bytes int)
}

// A Spread is a deterministic part of a core.Machine that fetches and serves batches.
type Spread struct {
	env     core.Env
	config  Config
	batches []*batch
	server  server

	pace    pace
	stirred bool      // there may be room for more offers
	offerAt time.Time // but none are made before this
}

// New returns a Spread that holds nothing.
func New(env core.Env, config Config) *Spread {
	return &Spread{env: env, config: config, server: newServer(env, config.Link)}
}

func (s *Spread) find(d cosign.Digest) *batch {
	for _, b := range s.batches {
		if b.digest == d {
			return b
		}
	}
	return nil
}

// open returns the batch d, new if need be, and keeps it for a while longer.
func (s *Spread) open(d cosign.Digest) *batch {
	b := s.find(d)
	if b == nil {
		if len(s.batches) >= maxBatches {
			// Peers' requests must not push out what this node wants for itself.
			s.Drop(slices.MinFunc(s.batches, func(a, b *batch) int { return a.wanted.Compare(b.wanted) }).digest)
		}
		b = newBatch(d, s.env.Work)
		s.batches = append(s.batches, b)
	}
	b.used = s.env.Clock.Now()
	return b
}

// want is open for a batch that this node, or the authority, cares about.
func (s *Spread) want(d cosign.Digest) *batch {
	b := s.open(d)
	b.wanted = b.used
	return b
}

// Put holds data, which must not change afterwards, for peers to fetch.
func (s *Spread) Put(data []byte) cosign.Digest {
	d := s.env.Work.Digest(data)
	if b := s.want(d); !b.whole() {
		s.fill(b, data)
	}
	return d
}

func (s *Spread) fill(b *batch, data []byte) {
	b.fill(data)
	s.complete(b)
}

// Get returns the batch d, or nil if it is not all here.
func (s *Spread) Get(d cosign.Digest) []byte {
	if b := s.find(d); b != nil && b.whole() {
		return b.data
	}
	return nil
}

// Fetch gets the batch d from any of the given peers, best first. The caller must
// know that the authority named d, since its size is taken on trust. Calling
// again adds to the peers.
func (s *Spread) Fetch(d cosign.Digest, number uint64, from []core.Peer) {
	b := s.want(d)
	if b.whole() {
		return
	}
	f := s.fetchOf(b)
	f.number = max(f.number, number)
	for _, p := range from {
		if p != s.env.Self {
			if source := f.sourceOf(p); source != nil {
				source.general = true
			}
		}
	}
}

// Drop forgets the batch d. One that is not dropped is forgotten half a minute
// after it was last asked for.
func (s *Spread) Drop(d cosign.Digest) {
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return b.digest == d })
}

// Receive reports whether it has dealt with a message.
func (s *Spread) Receive(from core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Offer:
		if from.IsReplica() && m.Digest.Size > 0 && m.Digest.Size <= cosign.MaxBatch {
			s.onOffer(from, m)
		}
	case *wire.Have:
		if b := s.find(m.Digest); b != nil && b.offer != nil {
			s.onHave(b.offer, from)
		}
	case *wire.Want:
		s.onWant(from, m)
	case *wire.Chunk:
		if b := s.find(m.Digest); b != nil && b.fetch != nil {
			s.onChunk(b, from, m)
		}
	case *wire.Lack:
		if b := s.find(m.Digest); b != nil && b.fetch != nil {
			b.fetch.onLack(from, s.env.Clock.Now())
		}
	default:
		return false
	}
	return true
}

// Wake does what is due, and returns when there will be more.
func (s *Spread) Wake() time.Time {
	if len(s.batches) == 0 {
		return core.Never
	}
	now := s.env.Clock.Now()
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return !now.Before(b.used.Add(keptFor)) })
	next := s.server.wake(now)
	for _, b := range s.batches {
		next = core.Earliest(next, b.used.Add(keptFor))
		if b.fetch != nil {
			next = core.Earliest(next, s.wakeFetch(b, now))
		}
		if b.toConfirm {
			next = core.Earliest(next, s.confirmInLull(b, now))
		}
	}
	return core.Earliest(next, s.wakeOffers(now))
}
