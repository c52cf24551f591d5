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
	witnessRate = 8 << 20
	replicaRate = 80 << 20
	leastCharge = wire.OnePacket // any chunk takes a proof and a message

	readRate = 7 << 20 // bytes a second that are read and hashed for witnesses

	// How soon a server that has spent its budget looks again.
	budgetRetry = 4 * time.Millisecond

	maxQueued = 1 << 15 // chunks to send
)

// A server sends the chunks that peers have asked for, at a bounded rate. The peers take
// turns, a chunk each, so a greedy one gets no more than its share, and holds up no other.
type server struct {
	net    core.Net
	pacer  *pacer.Pacer  // or nil
	budget *rate.Limiter // bytes on the link

	waiting map[core.Peer][]delivery // the chunks that each peer has asked for, in order; never empty
	queued  int                      // how many those are in all
	// The peers in waiting, whoever is next first. Replication is on the way to an
	// acknowledgement, so replicas go before witnesses.
	replicas, witnesses []core.Peer

	// Reading and hashing a blob for a peer has its own, smaller budget, or
	// asking for one chunk each of many blobs would be a cheap attack.
	reads *budget.Share
}

type delivery struct {
	blob   *blob // that was asked for
	chunk  int   // and which of its chunks
	accept wire.Packing
}

func newServer(env core.Env, p *pacer.Pacer) server {
	perSecond := witnessRate
	if env.Self.IsReplica() {
		perSecond = replicaRate
	}
	return server{
		net:     env.Net,
		pacer:   p,
		budget:  rate.NewLimiter(rate.Limit(perSecond), perSecond/100),
		waiting: map[core.Peer][]delivery{},
		reads:   budget.Capped(readRate, time.Second),
	}
}

func (v *server) enqueue(to core.Peer, d delivery) {
	turns, room := &v.witnesses, min(peerWindow-len(v.waiting[to]), maxQueued-v.queued)
	if to.IsReplica() {
		turns, room = &v.replicas, widest-len(v.waiting[to])
	}
	// A witness that asks again may only have had to wait for its turn.
	if room <= 0 || !to.IsReplica() && slices.Contains(v.waiting[to], d) {
		return
	}
	if len(v.waiting[to]) == 0 {
		*turns = append(*turns, to)
	}
	v.waiting[to] = append(v.waiting[to], d)
	v.queued++
}

// dequeue gives the first of turns its turn.
func (v *server) dequeue(turns *[]core.Peer) (core.Peer, delivery) {
	to := (*turns)[0]
	d := v.waiting[to][0]
	v.waiting[to], *turns = slices.Delete(v.waiting[to], 0, 1), (*turns)[1:]
	v.queued--
	if len(v.waiting[to]) > 0 {
		*turns = append(*turns, to)
	} else {
		delete(v.waiting, to)
	}
	return to, d
}

func (v *server) wake(now time.Time) time.Time {
	for v.queued > 0 {
		turns := &v.replicas
		if len(v.replicas) == 0 {
			turns = &v.witnesses
		}
		if v.budget.TokensAt(now) <= 0 || len(v.replicas) == 0 && !v.linkHasRoom() {
			return now.Add(budgetRetry)
		}
		to, d := v.dequeue(turns)
		if chunk := d.blob.chunk(d.chunk); chunk == nil {
			d.blob.used = time.Time{} // it is forgotten, and hashed again if it is still wanted
		} else {
			v.budget.ReserveN(now, max(wire.CostOf(chunk), leastCharge)) // unpacked, since the work follows that
			chunk.Data, chunk.Packed = Pack(d.blob.work, chunk.Data, d.accept)
			v.send(chunk, to)
		}
	}
	return core.Never
}

// linkHasRoom reports whether a witness may be answered. That never goes before the stream.
func (v *server) linkHasRoom() bool { return v.pacer == nil || v.pacer.Ready(pacer.Answer) }

func (v *server) send(m wire.Message, to core.Peer) {
	if v.pacer != nil {
		v.pacer.Send(m, to)
	} else {
		v.net.Send(m, to)
	}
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
	if (b == nil || !b.whole() && b.spool == nil) && s.config.Find != nil {
		s.load(from, m, now)
		b = s.find(m.Digest)
	}
	if b == nil || !b.whole() || !s.canProve(b) {
		if from.IsReplica() || s.server.linkHasRoom() {
			s.server.send(&wire.Lack{Digest: m.Digest}, from)
		}
		return
	}
	b.used = now
	for _, i := range m.Chunks {
		if i >= 0 && i < len(b.has) {
			s.server.enqueue(from, delivery{b, i, m.Accept})
		}
	}
}
