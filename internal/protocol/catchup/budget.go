package catchup

import (
	"maps"
	"time"

	"halden.example/halden/internal/protocol/core"
)

const (
	// Bytes a second that a node spends on answers: a third of the link that each
	// kind is expected to have.
	witnessRate = 4 << 20
	replicaRate = 40 << 20

	leastCharge = 4 << 10 // any answer takes reads and a message
	maxDebt     = 120 * time.Millisecond
	// While the node is busy, a peer's own debt grows this many times as fast.
	busyPrice = 32
)

// A budget shares out a node's answers. Each is paid for in time, afterwards, both
// by the node and by the peer. While the node is busy, the second half of its
// budget is for peers without debt, so a few greedy ones cannot shut out the rest.
type budget struct {
	rate   int
	paidAt time.Time
	peers  map[core.Peer]time.Time // those in debt, and some that lately were
	swept  time.Time
}

func (b *budget) busy(now time.Time) bool { return b.paidAt.Sub(now) > maxDebt/2 }

func (b *budget) admits(now time.Time, p core.Peer) bool {
	if b.busy(now) {
		return b.paidAt.Sub(now) <= maxDebt && !b.peers[p].After(now)
	}
	return b.peers[p].Sub(now) <= maxDebt/2
}

func (b *budget) charge(now time.Time, p core.Peer, size int) {
	cost := time.Duration(max(size, leastCharge)) * time.Second / time.Duration(b.rate)
	price := 2 * cost
	if b.busy(now) {
		price = busyPrice * cost
	}
	if b.peers == nil {
		b.peers = map[core.Peer]time.Time{}
	}
	if now.Sub(b.swept) > time.Second {
		b.swept = now
		maps.DeleteFunc(b.peers, func(_ core.Peer, paidAt time.Time) bool { return paidAt.Before(now) })
	}
	b.paidAt, b.peers[p] = owing(now, b.paidAt, cost), owing(now, b.peers[p], price)
}

func owing(now, paidAt time.Time, more time.Duration) time.Time {
	if paidAt.Before(now) {
		paidAt = now
	}
	return paidAt.Add(more)
}
