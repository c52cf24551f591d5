// Package transport carries messages between nodes. It is the real [core.Net].
//
// A node has one UDP socket (socket.go), and one QUIC connection to each peer that
// it talks to. Both ends prove a key from the roster (identity.go). A message
// travels in one of three ways:
//
//   - On a QUIC stream: the Stream lane and the Bulk lane each have one. A lane has
//     a queue that drops its oldest message (queue.go) and a writer that runs only
//     while that is not empty (conn.go), so no peer can hold up a sender.
//   - In express packets (express.go): what every witness sends and receives for
//     every statement borrows the connection's keys, and nothing else of it.
//   - In a signed letter (letter.go), for one exchange between strangers.
//
// QUIC retransmits ever more rarely to a peer that does not answer, and would
// stay silent for up to a minute after an outage has ended. So the transport
// watches for acknowledgements itself. When they stop, it asks with tiny probes
// until the peer is back (dial.go).
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// Config says who a node is.
type Config struct {
	Self core.Peer
	// Keys holds a witness's transport key or the authority's key, and then the one
	// that is to replace it, if any. The admitted rosters decide which is shown.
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
	self     core.Peer
	log      *slog.Logger
	identity *identity
	socket   *socket
	quic     *quic.Transport
	gate     *gate
	inbox    chan Delivery
	urgent   chan Delivery
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc

	renewWithin  time.Duration // after this node's key has changed
	oneProcessor bool
	handedOver   atomic.Uint64 // messages given to QUIC

	serial                    atomic.Uint64 // of the last letter
	connections               atomic.Int64
	dials, malformed, dropped atomic.Uint64

	// Each peer has a lock of its own, which is taken before this one. With one lock
	// for all, a leader's every Send would queue behind 2,000 readers and writers.
	mu       sync.Mutex
	peers    map[core.Peer]*peer
	sessions map[sessionID]*conn
	restless []*peer // to be swept soon
	probes   map[nonce]probe
	sent     map[reflect.Type]uint64
}

// Stats counts what a transport has done since it started.
type Stats struct {
	Connections   int    `json:"connections"` // open now
	Dials         uint64 `json:"dials"`
	Refused       uint64 `json:"refused"`   // handshakes of strangers, and those over the limits
	Malformed     uint64 `json:"malformed"` // messages for which a peer was shut out
	Dropped       uint64 `json:"dropped"`   // messages that went stale or overflowed a queue
	PacketsSent   uint64 `json:"packets_sent"`
	BytesSent     uint64 `json:"bytes_sent"`
	BytesReceived uint64 `json:"bytes_received"`

	Sent map[string]uint64 `json:"sent"` // messages, by kind
}

// packetSize still fits in 1,500 bytes with IPv6 and a WireGuard tunnel around it.
const packetSize = 1350

// quicConfig is the same for both ends.
var quicConfig = &quic.Config{
	Versions:                []quic.Version{quic.Version1},
	InitialPacketSize:       packetSize,
	DisablePathMTUDiscovery: true,
	// Giving up on a handshake wastes it, just when processors are short.
	HandshakeIdleTimeout: 10 * time.Second,
	// QUIC does not see express packets, so it cannot tell what is idle.
	MaxIdleTimeout:                 1000 * 24 * time.Hour,
	MaxIncomingStreams:             -1,
	MaxIncomingUniStreams:          2, // the Stream lane and the Bulk lane
	InitialStreamReceiveWindow:     256 << 10,
	MaxStreamReceiveWindow:         512 << 10,
	InitialConnectionReceiveWindow: 1 << 20,
	MaxConnectionReceiveWindow:     1 << 20,
}

// Listen opens the node's socket. It answers nobody until Admit is called, so that
// those who call while the node is starting are not taken for strangers.
func Listen(c Config) (*Transport, error) {
	id, err := newIdentity(c.Self, c.Keys)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		self: c.Self, log: c.Log, identity: id, gate: newGate(c.Self),
		// Readers wait their turn when this is full, each with one message. So
		// the shorter it is, the less a flood can put ahead of an honest peer.
		inbox:        make(chan Delivery, 128),
		urgent:       make(chan Delivery, 128),
		renewWithin:  core.Retirement * 3 / 4,
		oneProcessor: runtime.GOMAXPROCS(0) == 1,
		peers:        map[core.Peer]*peer{},
		sent:         map[reflect.Type]uint64{},
		sessions:     map[sessionID]*conn{},
		probes:       map[nonce]probe{},
	}
	if t.socket, err = openSocket(c.Listen, t.receive); err != nil {
		return nil, fmt.Errorf("cannot listen for other nodes: %w", err)
	}
	t.serial.Store(uint64(time.Now().UnixNano()))
	t.ctx, t.cancel = context.WithCancel(context.Background())
	// The same key after a restart lets this node tell its old peers, at their
	// first packet, that their connections are gone. Replicas share a secret, so
	// the name keeps one of them from resetting another's connections.
	resetKey := quic.StatelessResetKey(sha256.Sum256(fmt.Appendf(nil, "halden stateless reset\n%s\n%x", c.Self, c.Keys[0].Seed())))
	t.quic = &quic.Transport{
		Conn:              t.socket,
		StatelessResetKey: &resetKey,
		// Only packets of over 42 bytes are answered with a reset. With the
		// longest ids, every packet that holds a message is.
		ConnectionIDLength:  20,
		VerifySourceAddress: t.gate.crowded,
		ConnContext:         t.gate.enter,
	}
	listener, err := t.quic.Listen(id.config(""), quicConfig)
	if err != nil {
		t.Close()
		return nil, err
	}
	go t.accept(listener)
	go t.sweepAll()
	return t, nil
}

// Urgent returns the messages that one replica gets from another. They have their
// own way in, or a heartbeat would wait behind 2,000 pieces.
func (t *Transport) Urgent() <-chan Delivery { return t.urgent }

// Inbox returns all other messages that arrive.
func (t *Transport) Inbox() <-chan Delivery { return t.inbox }

// Address returns the address of the socket.
func (t *Transport) Address() string { return t.socket.LocalAddr().String() }

// Send implements [core.Net].
func (t *Transport) Send(m wire.Message, to ...core.Peer) {
	if len(to) == 0 {
		return
	}
	data := wire.Encode(m)
	if len(data) > wire.MaxSize {
		// The receiver would rightly shut us out.
		t.log.Error("not sending an oversized message", "type", fmt.Sprintf("%T", m), "bytes", len(data))
		return
	}
	t.send(m, wire.LaneOf(m), data, to)
}

// SendRaw is Send for bytes that are already encoded.
func (t *Transport) SendRaw(lane wire.Lane, data []byte, to ...core.Peer) {
	t.send(nil, lane, data, to)
}

func (t *Transport) send(m wire.Message, lane wire.Lane, data []byte, to []core.Peer) {
	if m != nil {
		t.mu.Lock()
		t.sent[reflect.TypeOf(m)] += uint64(len(to))
		t.mu.Unlock()
	}
	var express [][]byte
	var buffer []byte
	if lane == wire.Datagram && len(data) <= maxShard || paced(m) && len(data) <= maxShards*maxShard {
		express = fragments(data)
		buffer = make([]byte, 0, expressHead+len(express[0])+tagSize)
	}
	out, queued := outgoing{frame(data), max(lane, wire.Stream), time.Now()}, false
	for _, name := range to {
		t.with(name, func(p *peer) {
			if c := p.current(); express != nil && c != nil && c.confirmed {
				c.express(express, buffer, out.at)
				if lane != wire.Bulk {
					p.remember(out)
				}
			} else if !p.post(m, data, out.at) {
				p.send(out)
				queued = true
			}
		})
	}
	if queued && t.oneProcessor && lane != wire.Bulk {
		t.yield()
	}
}

// paced reports whether the sender of m bounds its rate, and repeats it if it must.
// A congestion window would cost such a message whole round trips.
func paced(m wire.Message) bool {
	switch m.(type) {
	case *wire.Proposal, *wire.Chunk:
		return true
	}
	return false
}

// yield lets what was just queued reach the socket. A packet passes through three
// goroutines, and with one processor none of them would run while the caller
// goes on to a pairing or an fdatasync: a relay would sign before it relays.
func (t *Transport) yield() {
	progress := func() uint64 { return t.handedOver.Load() + t.socket.packetsSent.Load() }
	// The scheduler now and then resumes a goroutine that has yielded ahead of
	// the others, so one quiet turn does not show that they are done.
	for turns, quiet := 0, 0; turns < 32 && quiet < 2; turns++ {
		before := progress()
		runtime.Gosched()
		if quiet++; progress() != before {
			quiet = 0
		}
	}
}

// Locate implements [core.Net].
func (t *Transport) Locate(name core.Peer, address string) {
	t.with(name, func(p *peer) { p.locate(address) })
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
	t.with(name, func(p *peer) { p.probe(p.addr, forMachine) })
}

// Admit implements [core.Net]. It closes the connections of those who are left out.
func (t *Transport) Admit(rosters ...*cosign.Roster) {
	shown := t.identity.key()
	t.identity.rosters.Store(&rosters)
	t.socket.open()
	rekeyed := !shown.Equal(t.identity.key())
	t.withEach(func(p *peer) {
		for _, c := range p.conns {
			if rekeyed {
				time.AfterFunc(t.renewWithin/16+rand.N(t.renewWithin), func() { p.renew(c) })
			}
			if err := t.identity.check(p.name, c.key); err != nil {
				c.close(codeRefused, err.Error())
			}
		}
	})
}

// Stats returns the transport's counters.
func (t *Transport) Stats() Stats {
	s := Stats{
		Connections: int(t.connections.Load()), Dials: t.dials.Load(),
		Refused:   t.gate.refused.Load() + t.identity.refused.Load(),
		Malformed: t.malformed.Load(), Dropped: t.dropped.Load(),
		PacketsSent: t.socket.packetsSent.Load(),
		BytesSent:   t.socket.bytesSent.Load(), BytesReceived: t.socket.bytesReceived.Load(),
		Sent: map[string]uint64{},
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind, n := range t.sent {
		s.Sent[kind.Elem().Name()] = n
	}
	return s
}

// Close says goodbye to every peer and closes the socket.
func (t *Transport) Close() {
	t.cancel()
	var closing sync.WaitGroup
	t.withEach(func(p *peer) {
		for _, c := range p.conns {
			closing.Go(func() { c.CloseWithError(codeDone, "shutting down") })
		}
	})
	closing.Wait()
	t.socket.open()
	t.quic.Close()
	t.socket.Close()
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
