package sim

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// The network is a model of package transport over a scenario's packets. A
// connection costs a round trip to open, and one more to find out that the old
// one is dead. On it, a lost datagram is gone, while a lost packet of a stream
// holds that stream up until it has been sent again.
const (
	packetPayload  = 1250
	packetOverhead = 80 // IP, UDP and QUIC
	expressPackets = 40 // a proposal or a chunk of up to this many goes as datagrams, with one for parity
	windowPackets  = 10 // what a connection that loses packets passes in a round trip
	ackDelay       = 25 * time.Millisecond
	firstTimeout   = 200 * time.Millisecond // of a handshake
	idleTimeout    = 8 * time.Second
	staleAfter     = 2500 * time.Millisecond // in a queue
	probeEvery     = 500 * time.Millisecond  // how soon such a peer is found to be back
	maxWaiting     = 64
)

// A link is one run of a node's view of one peer.
type link struct {
	peer     *node
	located  bool
	kept     bool
	conn     *conn
	waiting  []parcel
	shutOut  time.Duration // until when, for a malformed message
	flushing bool
	lanes
}

// lanes says when each may next send, and when its last message arrives.
type lanes struct{ window, tail [wire.Bulk + 1]time.Duration }

// A conn is shared by the links at its two ends.
type conn struct {
	boots       int // the sum of its ends' boots
	ready, used time.Duration
	ends        [2]*link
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
		n.linkOf[peer.id], n.links = l, append(n.links, l)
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
	_, proposal := p.message.(*wire.Proposal)
	if _, chunk := p.message.(*wire.Chunk); (proposal || chunk) && p.size <= expressPackets*packetPayload {
		p.lane = wire.Datagram
	} else if p.lane == wire.Datagram && p.size > packetPayload {
		p.lane = wire.Stream
	}
	for _, name := range to {
		peer := n.world.byName[name]
		if peer == nil || peer == n {
			continue
		}
		n.spend(sendCost)
		p.sent = n.time()
		n.world.observer.sent(n, peer, p.message)
		l := n.linkTo(peer)
		// The transport mails during any handshake. Here a short one is waited for.
		if (l.conn == nil || l.conn.ready > p.sent+staleAfter) && n.mail(l, p) {
			continue
		}
		if len(l.waiting) == 0 && n.connect(l) {
			n.transmit(l, p)
		} else if p.lane != wire.Datagram || l.conn == nil || peer.down() {
			l.waiting = append(l.waiting[max(0, len(l.waiting)-maxWaiting):], p)
			n.retry(l)
		}
	}
}

// mail sends a sample's question or answer between witnesses as signed packets,
// which need no connection. It reports whether p is one of those.
func (n *node) mail(l *link, p parcel) bool {
	_, question := p.message.(*wire.AskPending)
	_, answer := p.message.(*wire.Pending)
	w, peer := n.world, l.peer
	if n.isReplica() || peer.isReplica() || !answer && !(question && l.located) {
		return false
	}
	n.spend(ed25519Cost)
	n.sentBytes += p.size + packetOverhead
	for range 1 + p.size/packetPayload {
		if peer.down() || !n.reaches(peer) || !peer.admits(n) || w.lost(n, peer) {
			return true
		}
	}
	n.dispatch(peer, p, n.time()+w.delay(n, peer)+w.jitter(w.scenario.Network.Jitter.D()))
	return true
}

// connect reports whether l has a connection, which it opens if it can.
func (n *node) connect(l *link) bool {
	w, peer, now := n.world, l.peer, n.time()
	if peer.down() || !n.reaches(peer) || now < l.shutOut {
		return false
	}
	c := l.conn
	if c != nil && c.boots == n.boot+peer.boot && (now < c.used+idleTimeout || c.ends[0].kept || c.ends[1].kept) {
		return true
	}
	if !l.located || !peer.reaches(n) || !n.admits(peer) || !peer.admits(n) {
		return false
	}
	trip := w.delay(n, peer) + w.delay(peer, n)
	ready := now + trip + handshakeCost
	if c != nil && c.boots != n.boot+peer.boot {
		ready += trip
	}
	for range 4 { // the packets of a handshake
		ready += w.resends(n, peer, firstTimeout)
	}
	back := peer.linkTo(n)
	l.conn = &conn{boots: n.boot + peer.boot, ready: ready, used: now, ends: [2]*link{l, back}}
	back.conn, back.located = l.conn, true
	l.lanes, back.lanes = lanes{}, lanes{}
	n.sentBytes += 3 * packetPayload
	peer.sentBytes += 2 * packetPayload
	return true
}

// retry looks again for a peer that is out of reach, while messages wait for it.
func (n *node) retry(l *link) {
	if l.flushing {
		return
	}
	l.flushing = true
	n.world.push(n.time()+probeEvery/2+n.world.jitter(probeEvery/2), event{node: n, boot: n.boot, do: func() {
		l.flushing = false
		n.flush(l)
	}})
}

func (n *node) flush(l *link) {
	l.waiting = slices.DeleteFunc(l.waiting, func(p parcel) bool { return n.time()-p.sent > p.patience() })
	switch {
	case len(l.waiting) == 0:
	case n.paused() || !n.connect(l):
		n.retry(l)
	default:
		for _, p := range l.waiting {
			n.transmit(l, p)
		}
		l.waiting = nil
	}
}

func (n *node) transmit(l *link, p parcel) {
	w, peer := n.world, l.peer
	if n.time() < l.conn.ready {
		p.lane = max(p.lane, wire.Stream) // there are no keys for datagrams yet
	}
	if l.window[p.lane]-p.sent > p.patience() {
		return // it went stale in the queue
	}
	packets := 1 + p.size/packetPayload
	parity := 0
	if p.lane == wire.Datagram && packets >= 3 {
		parity = 1
	}
	size := p.size + packets*packetOverhead + parity*packetPayload
	n.sentBytes += size
	n.sentMessages++
	if p.lane != wire.Datagram {
		peer.sentBytes += packetOverhead * (packets + 1) / 2 // acknowledgements
	}

	way := w.delay(n, peer)
	trip := way + w.delay(peer, n)
	n.uplink = max(n.uplink, n.time()) + n.timeToPass(size)
	leaves := max(n.uplink, l.conn.ready)
	l.conn.used = leaves
	if w.loss(n, peer) > 0 && p.lane != wire.Datagram {
		l.window[p.lane] = max(l.window[p.lane], leaves-trip) + time.Duration(packets)*trip/windowPackets
		leaves = max(leaves, l.window[p.lane])
	}
	arrives := leaves + way + w.jitter(w.scenario.Network.Jitter.D())
	if p.lane == wire.Datagram {
		for range packets + parity {
			if w.lost(n, peer) {
				if parity--; parity < 0 {
					return
				}
			}
		}
	} else {
		var held time.Duration
		for range packets {
			held = max(held, w.resends(n, peer, trip+2*w.scenario.Network.Jitter.D()+ackDelay))
		}
		arrives = max(arrives+held, l.tail[p.lane])
		l.tail[p.lane] = arrives
	}
	p.size = size
	n.dispatch(peer, p, arrives)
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
	} else if e.message == nil {
		l.shutOut = w.now + 10*time.Second
		back := e.from.linkTo(n)
		l.conn, back.conn, back.shutOut = nil, nil, l.shutOut
		return
	}
	n.downlink = max(n.downlink, w.now) + n.timeToPass(e.size)
	if e.size > 0 && n.downlink > w.now+time.Millisecond {
		e.size = 0
		w.push(n.downlink, e)
		return
	}
	n.enqueue(e)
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
		if l.located = true; l.kept {
			n.connect(l)
		}
		n.flush(l)
	}
}

// Keep implements [core.Net].
func (n *node) Keep(peers []core.Peer) {
	for _, l := range n.kept {
		if l.kept = false; l.conn != nil {
			l.conn.used = n.time()
		}
	}
	n.kept = n.kept[:0]
	for _, name := range peers {
		if peer := n.world.byName[name]; peer != nil && peer != n {
			l := n.linkTo(peer)
			l.kept, n.kept = true, append(n.kept, l)
			n.connect(l)
		}
	}
}

// redial has those who keep a connection to n open it again, now that n is back.
func (n *node) redial() {
	w := n.world
	for _, old := range n.links {
		peer := old.peer
		if l := peer.linkOf[n.id]; l != nil && l.kept {
			w.push(w.now+w.jitter(4*probeEvery), event{node: peer, boot: peer.boot, do: func() { peer.connect(l) }})
		}
	}
}

// Probe implements [core.Net].
func (n *node) Probe(name core.Peer) {
	w, peer := n.world, n.world.byName[name]
	if peer == nil || peer == n || peer.down() || peer.paused() || !n.linkTo(peer).located ||
		!n.reaches(peer) || !peer.reaches(n) || w.lost(n, peer) || w.lost(peer, n) {
		return
	}
	jitter := w.scenario.Network.Jitter.D()
	trip := w.delay(n, peer) + w.delay(peer, n) + w.jitter(jitter) + w.jitter(jitter)
	w.push(n.time()+trip, event{node: n, boot: n.boot, from: peer, message: &wire.Echo{RoundTrip: trip}})
}

// Admit implements [core.Net].
func (n *node) Admit(rosters ...*cosign.Roster) {
	n.admitted = rosters
	for _, l := range n.links {
		if l.conn != nil && !n.admits(l.peer) {
			l.conn, l.peer.linkTo(n).conn = nil, nil
		}
	}
}

func (n *node) admits(peer *node) bool {
	return slices.ContainsFunc(n.admitted, func(r *cosign.Roster) bool {
		_, listed := r.Index(string(peer.name))
		return listed || peer.isReplica()
	})
}
