package sim

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// This file models package transport, packet.go the network under it, and resend.go
// the lanes that repeat what is lost. A message that is sent once is gone if it
// loses more packets than its parity makes up for.
const (
	packetOverhead = wire.PacketOverhead
	maxWaiting     = 64                   // messages, for a peer's address
	replicaPause   = 4 * time.Millisecond // between a replica's reads of what witnesses send
)

// A link is one run of a node's view of one peer.
type link struct {
	from, peer *node
	back       *link // the peer's view of from, in its run backBoot
	backBoot   int

	located    bool
	met        bool
	admitted   bool // by both ends, when their admissions added up to admissions
	admissions int
	waiting    []*flight     // until it is located
	shutOut    time.Duration // until when, for a malformed message
	// One replica hears another's boot only once it has answered a ping.
	boot       int
	believedAt time.Duration
	outbox     *outbox // nil until a lane that resends is used
}

// A parcel is a message as it travels. It has been encoded and decoded once, and
// all its receivers share the result, which they must not change.
type parcel struct {
	message wire.Message // nil if it does not decode
	unknown bool         // it is of a kind that a later release might have
	lane    wire.Lane
	size    int // encoded
	// It takes so many packets, of so many bytes each, of which any needed will do.
	packets, bytes, needed int
}

func newParcel(m wire.Message, lane wire.Lane, size int) *parcel {
	p := &parcel{message: m, lane: lane.For(size), size: size, needed: max(1, (size+wire.OnePacket-1)/wire.OnePacket)}
	p.packets, p.bytes = p.needed+p.lane.Parities(p.needed), size/p.needed+packetOverhead
	return p
}

// A flight is a parcel on its way to one peer.
type flight struct {
	*parcel
	sent    time.Duration
	arrived int // packets
	repeats int // of packets, so far
}

// stale reports whether whoever sent f will have asked again.
func (f *flight) stale(now time.Duration) bool {
	if f.lane == wire.Bulk {
		return now-f.sent > 10*time.Second
	}
	return now-f.sent > 2500*time.Millisecond
}

// linkTo returns nil if there is no such peer.
func (n *node) linkTo(name core.Peer) *link {
	l := n.links[name]
	if l == nil {
		if peer := n.world.byName[name]; peer != nil && peer != n {
			l = &link{from: n, peer: peer, located: peer.isReplica()}
			n.links[name] = l
		}
	}
	return l
}

// Send implements [core.Net].
func (n *node) Send(m wire.Message, to ...core.Peer) {
	_, asksSeat := m.(*wire.AskSeat)
	if len(to) == 0 || asksSeat && n.world.noSeats {
		return
	}
	// A message that is passed on as it came has been through its encoding.
	for _, e := range n.inbox[:min(len(n.inbox), 16)] {
		if e.parcel != nil && e.parcel.message == m && e.parcel.lane == wire.LaneOf(m).For(e.parcel.size) {
			n.post(e.parcel, to)
			return
		}
	}
	data := wire.Encode(m)
	decoded, err := wire.Decode(data)
	if err != nil && !n.lying() {
		n.world.fail(Broken, "%s sent a message that nobody can read: %v", n, err)
	}
	n.post(newParcel(decoded, wire.LaneOf(m), len(data)), to)
}

// SendRaw implements [liar.RawSender].
func (n *node) SendRaw(lane wire.Lane, data []byte, to ...core.Peer) {
	m, err := wire.Decode(data)
	p := newParcel(m, lane, len(data))
	p.unknown = errors.Is(err, wire.ErrUnknown)
	n.post(p, to)
}

func (n *node) post(p *parcel, to []core.Peer) {
	for _, name := range to {
		l := n.linkTo(name)
		if l == nil {
			continue
		}
		if n.spend(sendCost + time.Duration(p.packets-1)*packetCost); !l.met {
			n.spend(meetingCost)
			l.met = true
		}
		n.sentMessages++
		n.world.observer.sent(n, l.peer, p.message)
		switch {
		case n.world.storm != nil && n.world.storm.censorship.loses(n.world, l.peer, p.message):
		case !l.located:
			l.waiting = append(l.waiting[max(0, len(l.waiting)-maxWaiting):], &flight{parcel: p, sent: n.time()})
		case p.packets == 1 && !p.lane.Resent():
			l.launch(p.bytes, event{parcel: p})
		default:
			l.transmit(&flight{parcel: p, sent: n.time()})
		}
	}
}

func (l *link) transmit(f *flight) {
	if f.lane.Resent() {
		l.enqueue(f)
		return
	}
	for range f.packets {
		l.launch(f.bytes, event{parcel: f.parcel, flight: f})
	}
}

func (l *link) locate() {
	l.located = true
	for _, f := range l.waiting {
		if !f.stale(l.from.time()) {
			l.transmit(f)
		}
	}
	l.waiting = nil
}

// passes reports whether what is sent on l can be heard at its far end.
func (l *link) passes() bool {
	n, peer := l.from, l.peer
	if sum := n.admissions + peer.admissions; sum != l.admissions {
		l.admitted, l.admissions = n.admits(peer) && peer.admits(n), sum
	}
	return l.located && l.admitted && !peer.down() && n.reaches(peer)
}

// arrive takes a packet of a message that is sent once.
func (n *node) arrive(e event) {
	passed, ok := n.downlink.pass(n.world.now, e.parcel.bytes)
	if ok && e.flight != nil {
		e.flight.arrived++
		ok = e.flight.arrived == e.parcel.needed
	}
	if ok {
		n.assembled(e.link, e.parcel, passed)
	}
}

// assembled delivers a message that is whole at that time, as often and as late as
// the weather likes.
func (n *node) assembled(l *link, p *parcel, at time.Duration) {
	w := n.world
	for range w.weather.copies(w) {
		// Up to a millisecond in the downlink is not worth an event of its own.
		if at := n.readAt(l.from, at+w.weather.detour(w)); at > w.now+time.Millisecond {
			w.push(at, event{node: n, boot: n.boot, do: func() { n.deliver(l, p) }})
		} else {
			n.deliver(l, p)
		}
	}
}

// readAt returns when n reads a packet that reaches it at that time. A real replica's
// pauses are never longer.
func (n *node) readAt(from *node, at time.Duration) time.Duration {
	if !n.isReplica() || from.isReplica() {
		return at
	}
	return at.Truncate(replicaPause) + replicaPause
}

func (n *node) deliver(in *link, p *parcel) {
	if in.backBoot != n.boot {
		in.back, in.backBoot = n.linkTo(in.from.name), n.boot
	}
	switch l := in.back; {
	case n.down() || n.world.now < l.shutOut:
	case n.isReplica() && in.from.isReplica() && !n.believes(l):
	case p.unknown:
	case p.message == nil:
		l.shutOut = n.world.now + wire.ShutOut
	default:
		if _, echo := p.message.(*wire.Echo); !echo && !l.located {
			l.locate()
		}
		n.enqueue(event{link: in, parcel: p})
	}
}

func (n *node) believes(l *link) bool {
	w, peer := n.world, l.peer
	if l.boot != peer.boot && n.reaches(peer) {
		l.boot, l.believedAt = peer.boot, w.now+w.delay(n, peer)+w.delay(peer, n)
	}
	return l.boot == peer.boot && w.now >= l.believedAt
}

// Locate implements [core.Net].
func (n *node) Locate(name core.Peer, address string) {
	if l := n.linkTo(name); l != nil && address == l.peer.address() {
		l.locate()
	}
}

// Keep implements [core.Net]. No simulated router forgets a path.
func (n *node) Keep([]core.Peer) {}

// Unpaced implements [core.Net].
func (n *node) Unpaced() int64 { return n.unpaced }

// Written implements [core.Net].
func (n *node) Written() int64 { return n.written }

// Probe implements [core.Net].
func (n *node) Probe(name core.Peer) {
	w, l := n.world, n.linkTo(name)
	if l == nil {
		return
	}
	peer, sent := l.peer, n.time()
	l.launch(smallPacket, event{do: func() {
		if _, ok := peer.downlink.pass(w.now, smallPacket); !ok || peer.paused() || n.links[name] != l {
			return
		}
		back := &link{from: peer, peer: n, located: true}
		back.launchAt(peer.readAt(n, w.now+peer.downlink.delay(w.now)), smallPacket, event{do: func() {
			if passed, ok := n.downlink.pass(w.now, smallPacket); ok {
				echo := newParcel(&wire.Echo{Left: epoch.Add(sent), RoundTrip: passed - sent}, wire.Datagram, 0)
				w.push(passed, event{node: n, boot: n.boot, do: func() { n.deliver(back, echo) }})
			}
		}})
	}})
}

// Admit implements [core.Net].
func (n *node) Admit(rosters ...*cosign.Roster) {
	n.admitted = rosters
	n.admissions++
}

func (n *node) admits(peer *node) bool {
	return slices.ContainsFunc(n.admitted, func(r *cosign.Roster) bool {
		_, listed := r.Index(string(peer.name))
		return listed || peer.isReplica()
	})
}
