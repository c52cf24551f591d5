package sim

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The network treats each packet as the switch of package emulator does: it waits
// for the sender's link, may be lost, takes half a round trip and some jitter, and
// waits for the receiver's link.
const (
	maxQueue    = 100 * time.Millisecond // a packet that would wait longer for a link is dropped
	smallPacket = 100                    // bytes of a ping or a receipt
)

// A queue is one direction of a node's connection to the network.
type queue struct {
	world   *world
	perByte float64       // nanoseconds; 0 if there is no cap
	free    time.Duration // when all that waits will have passed
}

func newQueue(n *node) queue {
	q, mbit := queue{world: n.world}, n.world.scenario.Network.WitnessMbit
	if n.isReplica() {
		mbit = n.world.scenario.Network.AuthorityMbit
	}
	if mbit > 0 {
		q.perByte = 8000 / mbit
	}
	return q
}

// delay is how long a packet that comes at that time waits.
func (q *queue) delay(at time.Duration) time.Duration { return max(q.free-at, 0) }

// pass returns when a packet that comes at that time will have passed, or false if
// the queue is full.
func (q *queue) pass(at time.Duration, bytes int) (time.Duration, bool) {
	if q.perByte == 0 {
		return at, true
	}
	if q.delay(at) > maxQueue {
		q.world.overCap++
		return 0, false
	}
	q.free = max(q.free, at) + time.Duration(q.perByte*float64(bytes))
	return q.free, true
}

// launch sends a packet now. If it gets as far as the peer's downlink, e happens.
func (l *link) launch(bytes int, e event) { l.launchAt(l.from.time(), bytes, e) }

func (l *link) launchAt(at time.Duration, bytes int, e event) {
	n, w := l.from, l.from.world
	w.packets++
	n.sentBytes += bytes
	n.written += int64(bytes)
	n.router.Open(l.peer.id, at)
	left, ok := n.uplink.pass(at, bytes)
	if !ok || !l.passes() {
		return
	}
	arrives, ok := l.travel(e.parcel, bytes, at, left)
	if ok {
		e.node, e.boot, e.link = l.peer, l.peer.boot, l
		w.push(arrives+w.jitter(w.scenario.Network.Jitter.D()), e)
	}
}

// travel returns when a packet that has left the sender's link is at the peer's, or false if it is lost.
// If the peer's router keeps it out, a kind that can take a detour goes by way of a replica. A ping or a receipt has no parcel.
func (l *link) travel(p *parcel, bytes int, sent, left time.Duration) (time.Duration, bool) {
	from, w := l.from, l.from.world
	if !l.peer.router.Admits(from.id, from.router, sent) {
		if p == nil || p.message == nil || from.isReplica() || wire.KindOf(p.message).Detour == wire.Direct {
			return 0, false
		}
		via := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]]
		if via.down() || via.paused() || !from.reaches(via) || !via.reaches(l.peer) || w.lost(from, via) {
			return 0, false
		}
		via.sentBytes += bytes
		from, left = via, left+w.delay(from, via)
	}
	return left + w.delay(from, l.peer), !w.lost(from, l.peer)
}

// reaches reports whether n's packets get to peer.
func (n *node) reaches(peer *node) bool {
	w := n.world
	if w.passes != nil && !n.isReplica() && !peer.isReplica() && !w.passes(n.id, peer.id, w.now) && w.zero > 0 {
		return false
	}
	return n.cut == peer.cut || n.cut == nil && peer.cut.Fault.OneWay
}

func (w *world) delay(from, to *node) time.Duration {
	return w.places.Delay(from.id, to.id) + from.extraDelay + to.extraDelay
}

func (w *world) lost(from, to *node) bool {
	return w.chance(1 - (1-w.scenario.Network.LossPercent/100)*max(1-from.extraLoss, 0)*max(1-to.extraLoss, 0))
}
