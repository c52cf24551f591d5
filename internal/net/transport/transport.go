// Package transport carries messages between nodes. It is the real [core.Net].
//
// There are no connections. Any two witnesses of a roster share a key without ever
// having met, so the first packet between them can carry a message, and a restart or a
// cut leaves nothing to set up again. A replica's key is fetched once. From the bottom:
//
//   - socket.go has the node's UDP socket, and connect.go those between replicas;
//   - moderate_linux.go lets packets gather in it, and steer_linux.go keeps the urgent ones apart;
//   - sendqueue.go takes a replica's bursts off its machine's goroutine;
//   - keys.go works out the key for each peer;
//   - credential.go, identity.go and introduce.go do for replicas what the roster does for witnesses;
//   - seal.go wraps a frame in a packet that only the two ends can make or read;
//   - replay.go tells a new packet from one that somebody has recorded;
//   - address.go and path.go decide where a peer's packets go, and how many may;
//   - search.go finds another route when that one fails;
//   - detour.go goes by way of a replica where two witnesses have no path;
//   - shard.go and assemble.go cut messages into frames, and put them together;
//   - resend.go repeats what is lost, for the lanes that want that;
//   - intake.go bounds what one peer's messages can cost, and upkeep.go what it can have sent.
package transport

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Config says who a node is.
type Config struct {
	Self core.Peer
	// Keys holds a witness's transport key, and then the one that is to replace it,
	// if any. The admitted rosters decide which is used.
	Keys []ed25519.PrivateKey
	// Authority is for a replica, which makes its own key: the authority's Ed25519 key
	// that vouches for it, and then the one that is to replace that, if any. They are
	// called about once a day, and may fail or hang.
	Authority []crypto.Signer
	// SoleVoucher is nil, unless the key in office is stolen. It is then the next key, and no other can vouch for a replica.
	SoleVoucher ed25519.PublicKey
	// Dir is the folder in which to keep a replica's key and others' credentials, or "".
	Dir    string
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
	self         core.Peer
	id           id
	log          *slog.Logger
	keyring      *keyring
	credential   atomic.Pointer[credential] // nil unless this is a replica
	refusals     atomic.Uint64              // of that credential, as the asks for it say
	refusal      []byte                     // the packet
	socket       *socket
	queue        *sendQueue // nil unless this is a replica
	pages        pages
	inbox        chan Delivery
	urgent       chan Delivery
	admitted     chan struct{} // closed once sockets may be read
	closed       chan struct{}
	begin, close func()

	dir   string
	files sync.Mutex

	warnings  *rate.Limiter
	inquiries *rate.Limiter // into refusals, each of which looks at every peer
	unasked   *rate.Limiter // credentials, each of which is verified
	recalls   *rate.Limiter // of borrowed room, each of which looks at every peer

	others   atomic.Int64 // the most witnesses that share a group with this one
	expected atomic.Int64 // see [Transport.expectSymbols]

	counts    counts
	lastHeard atomic.Int64 // when any peer was, in Unix nanoseconds

	held, borrowed, queued                                 atomic.Int64 // bytes, from and for all peers
	resent, refused, malformed, unknown, dropped, detoured atomic.Uint64

	// Each peer has a lock of its own, which is taken before this one. With one lock
	// for all, a leader could not read while it sends to 2,000.
	mu    sync.Mutex
	peers map[core.Peer]*peer
	sent  map[*wire.Kind]uint64
	asks  map[askNonce]core.Peer // that await a credential

	sharing      sync.Mutex // guards these three, and is taken last
	detours      *budget.Detours
	upkeep, late *budget.Share
}

// Stats counts what a transport has done since it started.
type Stats struct {
	Peers         int    `json:"peers"`     // heard from in the last minute
	Refused       uint64 `json:"refused"`   // packets that no admitted key opens
	Malformed     uint64 `json:"malformed"` // messages for which a peer was shut out
	Unknown       uint64 `json:"unknown"`   // messages of kinds that this release lacks
	Dropped       uint64 `json:"dropped"`   // messages that went stale or overflowed a queue
	Detoured      uint64 `json:"detoured"`  // packets passed on between witnesses that have no path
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
		self: c.Self, id: idOf(c.Self), log: c.Log, dir: c.Dir,
		refusal: append([]byte{refusalByte, versionByte}, c.Self...),
		// Each peer's messages wait apart when this is full. So the shorter it is,
		// the less a flood can put ahead of an honest peer.
		inbox:     make(chan Delivery, 128),
		urgent:    make(chan Delivery, 128),
		admitted:  make(chan struct{}),
		closed:    make(chan struct{}),
		warnings:  rate.NewLimiter(rate.Every(30*time.Second), 3),
		inquiries: rate.NewLimiter(1, 4),
		peers:     map[core.Peer]*peer{},
		sent:      map[*wire.Kind]uint64{},
		unasked:   rate.NewLimiter(100, 20),
		asks:      map[askNonce]core.Peer{},
		detours:   budget.NewDetours(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		upkeep:    budget.NewShare(wire.Upkeep(c.Self.Role()), wire.UpkeepBurst),
		late:      budget.Capped(wire.LateRate(c.Self.Role()), wire.LateBurst),
		recalls:   rate.NewLimiter(rate.Every(loanLasts/8), 1),
	}
	var err error
	if t.socket, err = listenUDP(c.Listen, c.Self.IsReplica(), &t.counts); err != nil {
		return nil, fmt.Errorf("cannot listen for other nodes: %w", err)
	}
	t.pages.arrived = make(chan []byte, 2*pagesAtOnce)
	if c.Self.IsReplica() {
		c.Keys = []ed25519.PrivateKey{t.takeIdentity(c.Authority)}
		t.queue = newSendQueue(t.closed)
	}
	t.keyring = newKeyring(c.Self, c.Keys)
	t.keyring.soleVoucher = c.SoleVoucher
	if saved := new(credentials); wire.Unmarshal(t.readFile(credentialsFile), saved) == nil {
		t.keyring.remember(*saved)
	}
	t.begin = sync.OnceFunc(func() {
		close(t.admitted)
		go t.socket.serve(t.receive)
	})
	t.close = sync.OnceFunc(func() { close(t.closed) })
	go t.sweep()
	return t, nil
}

// Urgent returns the messages that come from replicas. They have their own way in, or
// a heartbeat would wait behind 2,000 pieces, and a proposal behind 500 liars.
func (t *Transport) Urgent() <-chan Delivery { return t.urgent }

// Inbox returns all other messages that arrive.
func (t *Transport) Inbox() <-chan Delivery { return t.inbox }

// Address returns the address of the socket.
func (t *Transport) Address() string { return t.socket.address.String() }

// Send implements [core.Net].
func (t *Transport) Send(m wire.Message, to ...core.Peer) {
	if len(to) == 0 {
		return
	}
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	data, err := wire.Append((*buffer)[:0], m)
	if *buffer = data; err != nil {
		// The receiver would rightly shut us out.
		t.log.Error("not sending an oversized message", "error", err)
		return
	}
	t.socket.port.noteSent(m)
	kind := wire.KindOf(m)
	t.mu.Lock()
	t.sent[kind] += uint64(len(to))
	t.mu.Unlock()
	t.send(wire.LaneOf(m), kind.Detour, wire.Invites(m), data, to)
}

// What a message takes for each peer, roughly.
const sendCost, frameCost = 10 * time.Microsecond, 2 * time.Microsecond

// SendRaw is Send for bytes that are already encoded.
func (t *Transport) SendRaw(lane wire.Lane, data []byte, to ...core.Peer) {
	t.send(lane, wire.Direct, false, data, to)
}

// An outgoing is a message that has been cut into frames.
type outgoing struct {
	lane    wire.Lane
	detour  wire.Detour
	invites bool
	data    []byte
	frames  [][]byte
}

func (t *Transport) send(lane wire.Lane, detour wire.Detour, invites bool, data []byte, to []core.Peer) {
	now := time.Now()
	lane = lane.For(len(data))
	packets := 1 + len(data)/shardRoom
	procs.Expect(time.Duration(len(to)) * (sendCost + time.Duration(packets)*frameCost))

	// Replicas have their own sockets, and wait for no queue.
	queued := t.queue != nil && !slices.ContainsFunc(to, core.Peer.IsReplica) && t.queue.count(len(to)*packets, now)
	buffer := new([]byte)
	if !lane.Resent() {
		buffer = buffers.Get().(*[]byte)
	}
	m := outgoing{lane, detour, invites, data, shardFrames(buffer, rand.Uint32(), data, shardRoom, lane)}
	if queued {
		t.sendLater(m, buffer, to)
	} else {
		t.sendNow(m, buffer, to, now)
	}
}

// sendLater keeps nothing of its caller's but the frames and their buffer.
func (t *Transport) sendLater(m outgoing, buffer *[]byte, to []core.Peer) {
	m.data = nil // only witnesses make detours
	own := slices.Clone(to)
	t.queue.add(func() { t.sendNow(m, buffer, own, time.Now()) })
}

// sendNow frees buffer, which holds m's frames, unless the peers keep those.
func (t *Transport) sendNow(m outgoing, buffer *[]byte, to []core.Peer, now time.Time) {
	for _, name := range to {
		via, needed := core.Peer(""), false
		t.with(name, func(p *peer) {
			if m.invites {
				p.invitedUntil = now.Add(invitedFor)
			}
			p.send(m.lane, m.frames, now)
			via, needed = p.needsDetour(m.detour)
		})
		if needed {
			t.sendByDetour(m.data, name, via, now)
		}
	}
	if !m.lane.Resent() {
		buffers.Put(buffer)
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
	now := time.Now() // an echo proves what was sent before this call, and no more
	probe := func() { t.with(name, func(p *peer) { p.ping(p.route(), forMachine, now) }) }
	if t.queue != nil && t.queue.pending.Load() > 0 {
		t.queue.add(probe)
	} else {
		probe()
	}
}

// Unpaced implements [core.Net].
func (t *Transport) Unpaced() int64 { return int64(t.counts.unpaced.Load()) }

// Written implements [core.Net].
func (t *Transport) Written() int64 {
	return int64(t.counts.bytesSent.Load() + ipOverhead*t.counts.packetsSent.Load())
}

// Admit implements [core.Net].
func (t *Transport) Admit(rosters ...*cosign.Roster) {
	t.keyring.admit(rosters)
	others := 0
	for _, r := range rosters {
		others = max(others, min(len(r.Witnesses), wire.MaxStreamGroup)-1)
	}
	t.others.Store(int64(others))
	t.begin()
	t.withEach(func(p *peer) { p.tendCredential(time.Now()) })
}

// Stats returns the transport's counters.
func (t *Transport) Stats() Stats {
	s := Stats{
		Refused: t.refused.Load(), Malformed: t.malformed.Load(), Unknown: t.unknown.Load(), Dropped: t.dropped.Load(),
		PacketsSent: t.counts.packetsSent.Load(), PacketsResent: t.resent.Load(),
		BytesSent: t.counts.bytesSent.Load(), BytesReceived: t.counts.bytesReceived.Load(),
		Detoured: t.detoured.Load(), Sent: map[string]uint64{},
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
		s.Sent[kind.Name] = n
	}
	return s
}

// Close closes the sockets. No file is written after it has returned.
func (t *Transport) Close() {
	t.files.Lock()
	t.close()
	t.files.Unlock()
	t.withEach((*peer).disconnect)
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

// withKnown is like with, but does nothing if there is no such peer.
func (t *Transport) withKnown(name core.Peer, f func(*peer)) {
	t.mu.Lock()
	p := t.peers[name]
	t.mu.Unlock()
	if p != nil {
		p.use(f)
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
