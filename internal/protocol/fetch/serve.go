package fetch

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// Bytes a second that a node spends on blobs: about two thirds of the link that
	// each kind is expected to have, so that proposals never queue behind chunks.
	witnessRate = 7 << 20
	replicaRate = 64 << 20

	// How soon a server that has spent its budget looks again.
	budgetRetry = 4 * time.Millisecond

	maxQueued = 1 << 15 // chunks to send
)

// A server sends the chunks that peers have asked for, in turn and at a bounded
// rate. Each peer has a window's worth of places in the queue, so a greedy one
// gets no more than its share.
type server struct {
	net    core.Net
	pacer  *pacer.Pacer      // or nil
	budget *rate.Limiter     // bytes of chunks
	queue  []delivery        // chunks that were asked for, and wait for the budget
	queued map[core.Peer]int // how many of those each peer has
	// Reading and hashing a blob for a peer has its own, smaller budget, or
	// asking for one chunk each of many blobs would be a cheap attack.
	reads *budget.Share
}

type delivery struct {
	to    core.Peer // who asked
	blob  *blob     // for which blob
	chunk int       // and which of its chunks
}

func newServer(env core.Env, p *pacer.Pacer) server {
	perSecond := witnessRate
	if env.Self.IsReplica() {
		perSecond = replicaRate
	}
	return server{
		net:    env.Net,
		pacer:  p,
		budget: rate.NewLimiter(rate.Limit(perSecond), perSecond/100),
		queued: map[core.Peer]int{},
		reads:  budget.Capped(witnessRate, time.Second),
	}
}

func (v *server) enqueue(to core.Peer, b *blob, chunk int) {
	d := delivery{to, b, chunk}
	switch {
	case to.IsReplica() && v.queued[to] < wire.MaxWanted:
		// Replication is on the way to an acknowledgement, and goes first.
		at := 0
		for at < len(v.queue) && v.queue[at].to.IsReplica() {
			at++
		}
		v.queue = slices.Insert(v.queue, at, d)
	case v.queued[to] < peerWindow && len(v.queue) < maxQueued:
		v.queue = append(v.queue, d)
	default:
		return
	}
	v.queued[to]++
}

func (v *server) wake(now time.Time) time.Time {
	for len(v.queue) > 0 {
		d := v.queue[0]
		if v.pacer != nil && !d.to.IsReplica() && !v.pacer.Ready(pacer.Batch) || !v.budget.AllowN(now, cosign.ChunkSize) {
			return now.Add(budgetRetry)
		}
		v.queue[0], v.queue = delivery{}, v.queue[1:]
		v.queued[d.to]--
		if v.queued[d.to] == 0 {
			delete(v.queued, d.to)
		}
		if chunk := d.blob.chunk(d.chunk); chunk == nil {
			d.blob.used = time.Time{} // it is forgotten, and hashed again if it is still wanted
		} else if v.pacer != nil {
			v.pacer.Send(chunk, d.to)
		} else {
			v.net.Send(chunk, d.to)
		}
	}
	return core.Never
}

// load opens the blob that m asks for, if the node has it and the peer can pay. Replicas need not.
func (s *Fetcher) load(from core.Peer, m *wire.Want, now time.Time) {
	bill, ok := s.server.reads.Open(from, now)
	if !ok && !from.IsReplica() {
		return
	}
	var data []byte
	if !s.openFile(m, now) {
		data = s.config.Find(m.Number, m.Digest)
	}
	if ok {
		bill.Pay(max(len(data), cosign.ChunkSize)) // even a search that finds nothing costs a read
	}
	if len(data) > 0 && len(data) == m.Digest.Size {
		s.fill(s.open(m.Digest), data)
	}
}

func (s *Fetcher) onWant(from core.Peer, m *wire.Want) {
	now := s.env.Clock.Now()
	b := s.find(m.Digest)
	if (b == nil || !b.whole()) && s.config.Find != nil {
		s.load(from, m, now)
		b = s.find(m.Digest)
	}
	if b == nil || !b.whole() {
		s.env.Net.Send(&wire.Lack{Digest: m.Digest}, from)
		return
	}
	b.used = now
	for _, i := range m.Chunks {
		if i >= 0 && i < len(b.has) {
			s.server.enqueue(from, b, i)
		}
	}
}
