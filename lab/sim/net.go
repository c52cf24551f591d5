package sim

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The network is a model of package transport over a scenario's packets. A message
// that is sent once is gone if it loses more packets than its parity makes up for.
// Any other is late by as many timeouts as its unluckiest packet needs.
const (
	packetPayload  = 1280
	packetOverhead = 90  // IP, UDP and the seal
	receiptSize    = 100 // with those
	windowPackets  = 32  // what a lane that resends passes in a round trip, at 1% loss
	receiptSlack   = 40 * time.Millisecond
	staleAfter     = 2500 * time.Millisecond // in a queue
	retryEvery     = time.Second             // at the slowest, to a peer that does not answer
	maxWaiting     = 64
)

// A link is one run of a node's view of one peer.
type link struct {
	peer     *node
	located  bool
	met      bool
	waiting  []parcel
	shutOut  time.Duration // until when, for a malformed message
	flushing bool
	// One replica hears another's boot only once it has answered a ping.
	boot       int
	believedAt time.Duration
	window     [wire.Bulk + 1]time.Duration // when each lane may next send
}

// A parcel is a message on its way. It has been encoded and decoded once, and
// all its receivers share the result, which they must not change.
type parcel struct {
	message wire.Message
	lane    wire.Lane
	size    int
	sent    time.Duration
}

// patience is how long p may wait in a queue.
func (p parcel) patience() time.Duration {
	if p.lane == wire.Bulk {
		return 4 * staleAfter
	}
	return staleAfter
}

func (n *node) linkTo(peer *node) *link {
	l := n.linkOf[peer.id]
	if l == nil {
		l = &link{peer: peer, located: peer.isReplica()}
		n.linkOf[peer.id] = l
	}
	return l
}

// Send implements [core.Net].
func (n *node) Send(m wire.Message, to ...core.Peer) {
	if len(to) == 0 {
		return
	}
	data := wire.Encode(m)
	decoded, err := wire.Decode(data)
	if err != nil && !n.lying() {
		n.world.fail(Broken, "%s sent a message that nobody can read: %v", n, err)
	}
	n.post(parcel{message: decoded, lane: wire.LaneOf(m), size: len(data)}, to)
}

// SendRaw implements [liar.RawSender].
func (n *node) SendRaw(lane wire.Lane, data []byte, to ...core.Peer) {
	m, _ := wire.Decode(data)
	n.post(parcel{message: m, lane: lane, size: len(data)}, to)
}

func (n *node) post(p parcel, to []core.Peer) {
	p.lane = p.lane.For(p.size)
	for _, name := range to {
		peer := n.world.byName[name]
		if peer == nil || peer == n {
			continue
		}
		l := n.linkTo(peer)
		if n.spend(sendCost); !l.met {
			n.spend(meetingCost)
			l.met = true
		}
		p.sent = n.time()
		n.world.observer.sent(n, peer, p.message)
		if n.passes(l) {
			n.transmit(l, p)
		} else if p.lane.Resent() || !l.located {
			l.waiting = append(l.waiting[max(0, len(l.waiting)-maxWaiting):], p)
			n.retry(l)
		} else {
			n.emit(p.size)
		}
	}
}

// passes reports whether what is sent on l can be heard at its far end.
func (n *node) passes(l *link) bool {
	return l.located && !l.peer.down() && n.reaches(l.peer) && n.admits(l.peer) && l.peer.admits(n)
}

// retry looks again for a peer that is out of reach, while messages wait for it.
func (n *node) retry(l *link) {
	if l.flushing {
		return
	}
	l.flushing = true
	n.world.push(n.time()+retryEvery/2+n.world.jitter(retryEvery/2), event{node: n, boot: n.boot, do: func() {
		l.flushing = false
		n.flush(l)
	}})
}

func (n *node) flush(l *link) {
	l.waiting = slices.DeleteFunc(l.waiting, func(p parcel) bool { return n.time()-p.sent > p.patience() })
	switch {
	case len(l.waiting) == 0:
	case n.paused() || !n.passes(l):
		n.retry(l)
	default:
		for _, p := range l.waiting {
			n.transmit(l, p)
		}
		l.waiting = nil
	}
}

// emit charges the node's uplink for a message, and returns its size in packets and bytes.
func (n *node) emit(size int) (packets, bytes int) {
	packets = 1 + size/packetPayload
	bytes = size + packets*packetOverhead
	n.sentBytes += bytes
	n.sentMessages++
	n.uplink = max(n.uplink, n.time()) + n.timeToPass(bytes)
	return packets, bytes
}

func (n *node) transmit(l *link, p parcel) {
	w, peer := n.world, l.peer
	if l.window[p.lane]-p.sent > p.patience() {
		return // it went stale in the queue
	}
	parity := p.lane.Parities(1 + p.size/packetPayload)
	var packets int
	packets, p.size = n.emit(p.size + parity*packetPayload)
	way, leaves := w.delay(n, peer), n.uplink
	if p.lane.Resent() {
		trip := way + w.delay(peer, n)
		peer.sentBytes += receiptSize
		l.window[p.lane] = max(l.window[p.lane], leaves-trip) + time.Duration(packets)*trip/windowPackets
		var held time.Duration
		for range packets {
			held = max(held, w.resends(n, peer, trip*5/4+receiptSlack))
		}
		leaves = max(leaves, l.window[p.lane]) + held
	} else {
		for range packets {
			if w.lost(n, peer) {
				if parity--; parity < 0 {
					return
				}
			}
		}
	}
	n.dispatch(peer, p, leaves+way+w.jitter(w.scenario.Network.Jitter.D()))
}

// dispatch has p arrive, as often and as late as the weather likes.
func (n *node) dispatch(peer *node, p parcel, arrives time.Duration) {
	w, e := n.world, event{node: peer, boot: peer.boot, from: n, message: p.message, size: p.size}
	for range w.weather.copies(w) {
		w.push(arrives+w.weather.detour(w), e)
	}
}

// arrive takes a message off the wire.
func (n *node) arrive(e event) {
	w := n.world
	if l := n.linkTo(e.from); w.now < l.shutOut {
		return
	} else if n.isReplica() && e.from.isReplica() && !n.believes(l) {
		return
	} else if e.message == nil {
		l.shutOut = w.now + 10*time.Second
		return
	} else if _, echo := e.message.(*wire.Echo); !echo && !l.located {
		l.located = true
		n.flush(l)
	}
	n.downlink = max(n.downlink, w.now) + n.timeToPass(e.size)
	if e.size > 0 && n.downlink > w.now+time.Millisecond {
		e.size = 0
		w.push(n.downlink, e)
		return
	}
	n.enqueue(e)
}

func (n *node) believes(l *link) bool {
	w, peer := n.world, l.peer
	if l.boot != peer.boot && n.reaches(peer) {
		l.boot, l.believedAt = peer.boot, w.now+w.delay(n, peer)+w.delay(peer, n)
	}
	return l.boot == peer.boot && w.now >= l.believedAt
}

func (n *node) timeToPass(bytes int) time.Duration {
	mbit := n.world.scenario.Network.WitnessMbit
	if n.isReplica() {
		mbit = n.world.scenario.Network.AuthorityMbit
	}
	if mbit == 0 {
		return 0
	}
	return time.Duration(float64(bytes) * 8000 / mbit)
}

// Locate implements [core.Net].
func (n *node) Locate(name core.Peer, address string) {
	if peer := n.world.byName[name]; peer != nil && peer != n && address == peer.address() {
		l := n.linkTo(peer)
		l.located = true
		n.flush(l)
	}
}

// Keep implements [core.Net]. No simulated router forgets a path.
func (n *node) Keep([]core.Peer) {}

// Probe implements [core.Net].
func (n *node) Probe(name core.Peer) {
	w, peer := n.world, n.world.byName[name]
	if peer == nil || peer == n || peer.paused() || !n.passes(n.linkTo(peer)) ||
		!peer.reaches(n) || w.lost(n, peer) || w.lost(peer, n) {
		return
	}
	jitter := w.scenario.Network.Jitter.D()
	trip := max(0, n.uplink-n.time()) + w.delay(n, peer) + w.delay(peer, n) + w.jitter(jitter) + w.jitter(jitter)
	w.push(n.time()+trip, event{node: n, boot: n.boot, from: peer, message: &wire.Echo{RoundTrip: trip}})
}

// Admit implements [core.Net].
func (n *node) Admit(rosters ...*cosign.Roster) { n.admitted = rosters }

func (n *node) admits(peer *node) bool {
	return slices.ContainsFunc(n.admitted, func(r *cosign.Roster) bool {
		_, listed := r.Index(string(peer.name))
		return listed || peer.isReplica()
	})
}
