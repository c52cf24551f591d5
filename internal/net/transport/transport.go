// Package transport carries messages between nodes. It is the real [core.Net].
//
// There are no connections. Any two nodes of a roster share a key without ever
// having met (keys.go), so the first packet between them can carry a message, and
// a restart or a cut leaves nothing to set up again. From the bottom:
//
//   - socket.go has the node's one UDP socket;
//   - seal.go wraps a frame in a packet that only the two ends can make or read;
//   - replay.go tells a new packet from one that somebody has recorded;
//   - path.go decides where a peer's packets go, and how many may;
//   - shard.go, parity.go and assemble.go cut messages into frames, and put them together;
//   - resend.go repeats what is lost, for the lanes that want that;
//   - intake.go bounds what one peer's messages can cost.
package transport

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Config says who a node is.
type Config struct {
	Self core.Peer
	// Keys holds a witness's transport key or the authority's key, and then the one
	// that is to replace it, if any. The admitted rosters decide which is used.
	Keys   []ed25519.PrivateKey
	Listen string // a UDP address
	Log    *slog.Logger
}

// A Delivery is a message that has arrived.
type Delivery struct {
	From    core.Peer
	Message wire.Message
}

// A Transport is a node's end of the network. It is safe for concurrent use.
type Transport struct {
	self    core.Peer
	log     *slog.Logger
	keyring *keyring
	socket  *socket
	inbox   chan Delivery
	urgent  chan Delivery
	begin   func() // to read the socket
	closed  chan struct{}
	close   func()

	scratch   [packetSize]byte // the socket's reader opens packets into this
	warnings  *rate.Limiter
	inquiries *rate.Limiter // into refusals, each of which looks at every peer

	serial                              atomic.Uint32 // of the last message
	assembling                          atomic.Int64  // bytes, from all peers
	resent, refused, malformed, dropped atomic.Uint64

	// Each peer has a lock of its own, which is taken before this one. With one lock
	// for all, a leader could not read while it sends to 2,000.
	mu    sync.Mutex
	peers map[core.Peer]*peer
	sent  map[reflect.Type]uint64
}

// Stats counts what a transport has done since it started.
type Stats struct {
	Peers         int    `json:"peers"`     // heard from in the last minute
	Refused       uint64 `json:"refused"`   // packets that no admitted key opens
	Malformed     uint64 `json:"malformed"` // messages for which a peer was shut out
	Dropped       uint64 `json:"dropped"`   // messages that went stale or overflowed a queue
	PacketsSent   uint64 `json:"packets_sent"`
	PacketsResent uint64 `json:"packets_resent"`
	BytesSent     uint64 `json:"bytes_sent"`
	BytesReceived uint64 `json:"bytes_received"`

	Sent map[string]uint64 `json:"sent"` // messages, by kind
}

// Listen opens the node's socket. It answers nobody until Admit is called, so that
// those who call while the node is starting are not taken for strangers.
func Listen(c Config) (*Transport, error) {
	t := &Transport{
		self: c.Self, log: c.Log, keyring: newKeyring(c.Self, c.Keys),
		// Each peer's messages wait apart when this is full. So the shorter it is,
		// the less a flood can put ahead of an honest peer.
		inbox:     make(chan Delivery, 128),
		urgent:    make(chan Delivery, 128),
		closed:    make(chan struct{}),
		warnings:  rate.NewLimiter(rate.Every(30*time.Second), 3),
		inquiries: rate.NewLimiter(1, 4),
		peers:     map[core.Peer]*peer{},
		sent:      map[reflect.Type]uint64{},
	}
	var err error
	if t.socket, err = openSocket(c.Listen); err != nil {
		return nil, fmt.Errorf("cannot listen for other nodes: %w", err)
	}
	t.begin = sync.OnceFunc(func() { go t.socket.serve(t.receive) })
	t.close = sync.OnceFunc(func() { close(t.closed) })
	go t.sweep()
	return t, nil
}

// Urgent returns the messages that one replica gets from another. They have their
// own way in, or a heartbeat would wait behind 2,000 pieces.
func (t *Transport) Urgent() <-chan Delivery { return t.urgent }

// Inbox returns all other messages that arrive.
func (t *Transport) Inbox() <-chan Delivery { return t.inbox }

// Lull says that nothing that arrives before that time is urgent, so that packets may
// gather for longer. Each call replaces the last.
func (t *Transport) Lull(until time.Time) {
	t.socket.lull.Store(int64(until.Sub(t.socket.opened)))
}

// Address returns the address of the socket.
func (t *Transport) Address() string { return t.socket.address.String() }

// Send implements [core.Net].
func (t *Transport) Send(m wire.Message, to ...core.Peer) {
	if len(to) == 0 {
		return
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	data := wire.Append((*buffer)[:0], m)
	*buffer = data
	if len(data) > wire.MaxSize {
		// The receiver would rightly shut us out.
		t.log.Error("not sending an oversized message", "type", fmt.Sprintf("%T", m), "bytes", len(data))
		return
	}
	t.mu.Lock()
	t.sent[reflect.TypeOf(m)] += uint64(len(to))
	t.mu.Unlock()
	t.SendRaw(wire.LaneOf(m), data, to...)
}

// What a message takes for each peer, roughly.
const sendCost, frameCost = 10 * time.Microsecond, 2 * time.Microsecond

// SendRaw is Send for bytes that are already encoded.
func (t *Transport) SendRaw(lane wire.Lane, data []byte, to ...core.Peer) {
	now, buffer := time.Now(), new([]byte)
	if lane = lane.For(len(data)); !lane.Resent() {
		buffer = buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
	}
	frames := shardFrames(buffer, t.serial.Add(1), data, shardRoom(t.self), lane)
	procs.Expect(time.Duration(len(to)) * (sendCost + time.Duration(len(frames))*frameCost))
	for _, name := range to {
		t.with(name, func(p *peer) { p.send(lane, frames, now) })
	}
}

// Locate implements [core.Net].
func (t *Transport) Locate(name core.Peer, address string) {
	t.with(name, func(p *peer) { p.locate(address, time.Now()) })
}

// Keep implements [core.Net].
func (t *Transport) Keep(names []core.Peer) {
	now, kept := time.Now(), make(map[core.Peer]bool, len(names))
	for _, name := range names {
		kept[name] = name != t.self
		t.with(name, func(p *peer) { p.keep(kept[name], now) })
	}
	t.withEach(func(p *peer) { p.keep(kept[p.name], now) })
}

// Probe implements [core.Net].
func (t *Transport) Probe(name core.Peer) {
	t.with(name, func(p *peer) { p.ping(p.addr, forMachine, time.Now()) })
}

// Admit implements [core.Net].
func (t *Transport) Admit(rosters ...*cosign.Roster) {
	t.keyring.admit(rosters)
	t.withEach(func(p *peer) { p.rekey() })
	t.begin()
}

// Stats returns the transport's counters.
func (t *Transport) Stats() Stats {
	s := Stats{
		Refused: t.refused.Load(), Malformed: t.malformed.Load(), Dropped: t.dropped.Load(),
		PacketsSent: t.socket.packetsSent.Load(), PacketsResent: t.resent.Load(),
		BytesSent: t.socket.bytesSent.Load(), BytesReceived: t.socket.bytesReceived.Load(),
		Sent: map[string]uint64{},
	}
	lately := time.Now().Add(-time.Minute)
	t.withEach(func(p *peer) {
		if p.heard.After(lately) {
			s.Peers++
		}
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind, n := range t.sent {
		s.Sent[kind.Elem().Name()] = n
	}
	return s
}

// Close closes the socket.
func (t *Transport) Close() {
	t.close()
	t.socket.port.Close()
}

// with calls f with the peer of that name locked, and makes it if there is none.
func (t *Transport) with(name core.Peer, f func(*peer)) {
	for done := false; !done; {
		t.mu.Lock()
		p := t.peers[name]
		if p == nil {
			p = newPeer(t, name)
			t.peers[name] = p
		}
		t.mu.Unlock()
		done = p.use(f)
	}
}

// withEach calls f with each peer locked in turn.
func (t *Transport) withEach(f func(*peer)) {
	t.mu.Lock()
	peers := slices.AppendSeq(make([]*peer, 0, len(t.peers)), maps.Values(t.peers))
	t.mu.Unlock()
	for _, p := range peers {
		p.use(f)
	}
}

// warn tells the operator of something that others can make happen at will.
func (t *Transport) warn(what string, details ...any) {
	if t.warnings.Allow() {
		t.log.Warn(what, details...)
	}
}
