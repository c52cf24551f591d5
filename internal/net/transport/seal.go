package transport

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// A sealed packet is
//
//	version, life (16), counter (8), the sender's id (16), a sealed frame
//
// The seal is XChaCha20-Poly1305, with the life and the counter as its nonce
// (replay.go). The version and the id choose the key, so the seal covers them too.
const (
	// packetSize fits in the smallest MTU that IPv6 allows, after its header and UDP's.
	packetSize = 1280 - 40 - 8

	firstVersionByte = 0x20 // those below are for the packets in plain.go
	// These two name the form of packets. They stay when wire.Version is raised, so
	// that nodes of any two releases can open each other's.
	versionByte  = firstVersionByte + 5
	packetFormat = "halden/5"

	nonceEnd = 1 + chacha20poly1305.NonceSizeX
	// overhead is how much longer a packet is than its frame.
	overhead = nonceEnd + len(id{}) + chacha20poly1305.Overhead
)

// A frame's first byte says what it is.
const (
	keepFrame    = iota // empty: it only keeps routers from forgetting the path
	pingFrame           // path.go
	pongFrame           //
	onceFrame           // a shard of a message that is sent once (shard.go)
	resentFrame         // a shard of one that is sent until it has arrived
	receiptFrame        // resend.go
	detourFrame         // detour.go
)

// buffers spares the collector three copies of every chunk that is served.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// emit sends frames, which must be of one length.
func (p *peer) emit(to route, now time.Time, frames ...[]byte) {
	if p.tendCredential(now); to.remote.IsValid() && len(frames) > 0 {
		p.seal(frames, now, func(packets []byte, size int) { p.write(packets, size, to) })
		p.spoke = now
	}
}

// seal calls use with the packets of frames, end to end, and the size of each.
//
// While a peer has two keys, or this node has, there is no telling which the peer
// holds or knows of. So unless it has lately used one, each gets a copy. The first
// always does, or two nodes would stay with an old key until one of them retired it.
func (p *peer) seal(frames [][]byte, now time.Time, use func(packets []byte, size int)) {
	keys := p.sharedKeys()
	trusted := now.Sub(p.heard) < trustKeyFor && slices.ContainsFunc(keys, func(k sharedKey) bool { return k.keyPair == p.lastKey })
	// A node that nobody answers may have missed the handover that lists its next key.
	lost := now.Sub(time.Unix(0, p.t.lastHeard.Load())) >= trustKeyFor
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	for rank, key := range keys {
		if wanted := rank == 0 || trusted && key.keyPair == p.lastKey || !trusted && (key.offered || lost); !wanted {
			continue
		}
		packets := (*buffer)[:0]
		for i, frame := range frames {
			start := len(packets)
			packets = append(append(packets, versionByte), p.life[:]...)
			packets = binary.BigEndian.AppendUint64(packets, p.counter+uint64(i))
			packets = append(packets, p.t.id[:]...)
			packets = key.seals.Seal(packets, packets[start+1:start+nonceEnd], frame, nil)
		}
		use(packets, len(packets)/len(frames))
		*buffer = packets
	}
	p.counter += uint64(len(frames))
}

// trustKeyFor is longer than the time between a witness's hellos.
const trustKeyFor = 30 * time.Second

func (p *peer) sharedKeys() []sharedKey {
	_, keys := p.t.keyring.lookUp(p.id)
	return keys
}

func (p *peer) rekeying() bool { return len(p.sharedKeys()) > len(p.t.keyring.own) }

// A sealed is a packet that has been taken apart, but not yet opened.
type sealed struct {
	nonce  []byte
	sender id
	box    []byte
}

func parseSealed(packet []byte) (s sealed, ok bool) {
	if len(packet) <= overhead || len(packet) > packetSize {
		return s, false
	}
	return sealed{packet[1:nonceEnd], id(packet[nonceEnd:]), packet[nonceEnd+len(id{}):]}, true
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

// receiveSealed opens a packet and hands its frame to its peer.
//
// A forgery costs a lookup and, if it claims an admitted name, the check of its seal. It
// leaves nothing behind but that name's keys.
func (t *Transport) receiveSealed(in *socket, packet []byte, from route) {
	s, ok := parseSealed(packet)
	name, keys := t.keyring.lookUp(s.sender)
	frame, key := s.open(in.scratch[:], keys)
	switch {
	case frame != nil:
	case !ok || !s.sender.isReplica() || name == t.self:
		if t.self.IsReplica() {
			t.noteStranger(from)
		}
		t.refuse(in, len(packet), from)
		return
	case name == "":
		if t.refused.Add(1); in.replies.Allow() {
			in.writeUnpaced(askPacket(askNonce{}), from)
		}
		return
	default:
		t.refuse(in, len(packet), from)
		t.doubtKey(name)
		return
	}
	now, taken := time.Now(), false
	t.with(name, func(p *peer) {
		if !now.Before(p.shutOutUntil) {
			taken = p.receive(s, frame, key, from, now)
		}
	})
	if taken && frame[0] == detourFrame {
		t.receiveDetour(name, frame, now)
	}
}
