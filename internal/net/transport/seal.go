package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A sealed packet is
//
//	version, life (16), counter (8), length of the sender's name, that name, a sealed frame
//
// The seal is XChaCha20-Poly1305, with the life and the counter as its nonce
// (replay.go). The version and the name choose the key, so the seal covers them too.
const (
	// packetSize still fits in 1,500 bytes with IPv6 and a WireGuard tunnel around it.
	packetSize = 1350

	firstVersionByte = 0x20 // those below are for the packets in plain.go
	versionByte      = firstVersionByte + wire.Version

	nonceEnd = 1 + chacha20poly1305.NonceSizeX
)

// A frame's first byte says what it is.
const (
	keepFrame    = iota // empty: it only keeps routers from forgetting the path
	pingFrame           // path.go
	pongFrame           //
	onceFrame           // a shard of a message that is sent once (shard.go)
	resentFrame         // a shard of one that is sent until it has arrived
	receiptFrame        // resend.go
	paddedFrame         // like onceFrame, with more parities
)

// overhead returns how much longer than its frame a packet of that sender is.
func overhead(sender core.Peer) int { return nonceEnd + 1 + len(sender) + chacha20poly1305.Overhead }

// buffers spares the collector three copies of every chunk that is served.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// emit sends frames, which must be of one length.
//
// While a peer has two keys, or this node has, there is no telling which the peer
// holds or knows of. So unless it has lately used one, each gets a copy. The first
// always does, or two nodes would stay with an old key until one of them retired it.
func (p *peer) emit(to netip.AddrPort, now time.Time, frames ...[]byte) {
	if !to.IsValid() || len(frames) == 0 {
		return
	}
	keys, self := p.sharedKeys(), p.t.self
	trusted := now.Sub(p.heard) < trustKeyFor && slices.ContainsFunc(keys, func(k sharedKey) bool { return k.keyPair == p.lastKey })
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for rank, key := range keys {
		if wanted := rank == 0 || trusted && key.keyPair == p.lastKey || !trusted && key.offered; !wanted {
			continue
		}
		packets := (*buffer)[:0]
		for i, frame := range frames {
			start := len(packets)
			packets = append(append(packets, versionByte), p.life[:]...)
			packets = binary.BigEndian.AppendUint64(packets, p.counter+uint64(i))
			packets = append(append(packets, byte(len(self))), self...)
			packets = key.seals.Seal(packets, packets[start+1:start+nonceEnd], frame, nil)
		}
		p.t.socket.write(packets, len(packets)/len(frames), to)
		*buffer = packets
	}
	p.counter, p.spoke = p.counter+uint64(len(frames)), now
}

// trustKeyFor is longer than the time between a witness's hellos.
const trustKeyFor = 30 * time.Second

func (p *peer) sharedKeys() []sharedKey {
	if p.keys == nil {
		p.keys = p.t.keyring.sharedWith(p.name)
	}
	return p.keys
}

func (p *peer) rekey()         { p.keys = nil }
func (p *peer) rekeying() bool { return len(p.sharedKeys()) > len(p.t.keyring.own) }

// A sealed is a packet that has been taken apart, but not yet opened.
type sealed struct {
	nonce, sender, box []byte
}

func parseSealed(packet []byte) (s sealed, ok bool) {
	if len(packet) <= nonceEnd || len(packet) > packetSize {
		return s, false
	}
	rest, n := packet[nonceEnd+1:], int(packet[nonceEnd])
	if len(rest) <= n+chacha20poly1305.Overhead {
		return s, false
	}
	return sealed{packet[1:nonceEnd], rest[:n], rest[n:]}, true
}

func (s sealed) life() life      { return life(s.nonce) }
func (s sealed) counter() uint64 { return binary.BigEndian.Uint64(s.nonce[len(life{}):]) }

// open returns the frame, in buffer, or nil.
func (s sealed) open(buffer []byte, keys []sharedKey) ([]byte, keyPair) {
	for _, key := range keys {
		if frame, err := key.opens.Open(buffer[:0], s.nonce, s.box, nil); err == nil {
			return frame, key.keyPair
		}
	}
	return nil, keyPair{}
}

// receiveSealed reports whether the packet was of a node that is admitted, and
// whether the rest of its message is still on the way.
func (t *Transport) receiveSealed(s sealed, from netip.AddrPort) (genuine, moreComing bool) {
	var frame []byte
	var key keyPair
	take := func(p *peer) {
		now := time.Now()
		if genuine = true; now.Before(p.shutOutUntil) {
			return
		}
		if frame == nil {
			frame, key = s.open(t.scratch[:], p.sharedKeys())
		}
		if genuine = frame != nil; genuine {
			p.receive(s, frame, key, from, now)
			moreComing = p.awaitsShards(frame)
		}
	}
	t.mu.Lock()
	p := t.peers[core.Peer(s.sender)]
	t.mu.Unlock()
	if p != nil && p.use(take) {
		return genuine, moreComing
	}
	// A forgery must leave nothing behind.
	name := core.Peer(s.sender)
	if frame, key = s.open(t.scratch[:], t.keyring.sharedWith(name)); frame != nil {
		t.with(name, take)
	}
	return genuine, moreComing
}
