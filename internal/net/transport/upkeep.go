package transport

import (
	"time"

	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
)

// Repeats, receipts, pings and pongs pass no machine's budget and no pacer, so the transport
// charges a witness for them itself, at the rate of [wire.Upkeep].
const (
	// ipOverhead is the bytes of IPv6 and UDP.
	ipOverhead = 48

	// One in earnedPart of the bytes that a witness sends may go back to it for free, as
	// receipts and pongs. So liars cannot keep an honest witness's long message from its receipts.
	earnedPart, maxEarned = 16, 4 << 10
)

// costOf returns the bytes that a frame of that size takes of the link.
func costOf(size int) int { return size + overhead + ipOverhead }

// charge has a peer pay so many bytes from a share, and reports whether it could. A replica need not.
func (t *Transport) charge(share *budget.Share, to core.Peer, bytes int, now time.Time) bool {
	if to.IsReplica() {
		return true
	}
	t.sharing.Lock()
	defer t.sharing.Unlock()
	bill, ok := share.Open(to, now)
	if ok {
		bill.Pay(bytes)
	}
	return ok
}

// earn notes a frame that the peer has sent.
func (p *peer) earn(frame []byte) { p.earned = min(p.earned+costOf(len(frame))/earnedPart, maxEarned) }

// mayReply charges the peer for a receipt, a ping or a pong of that size, and reports whether it could pay.
func (p *peer) mayReply(size int, now time.Time) bool {
	if p.earned >= costOf(size) {
		p.earned -= costOf(size)
		return true
	}
	return p.t.charge(p.t.upkeep, p.name, costOf(size), now)
}

// mayPong is mayReply for a ping. One that is in doubt may be anybody's recording, and
// is not charged to the peer: all such pings share one account.
func (p *peer) mayPong(size int, doubt bool, now time.Time) bool {
	if doubt {
		return p.name.IsReplica() || p.t.charge(p.t.upkeep, "", costOf(size), now)
	}
	return p.allows(0, now) && p.mayReply(size, now)
}
