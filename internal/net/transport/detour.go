package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Two witnesses may have no path between them: one has only IPv4 and the other only
// IPv6, or the one that is called is behind a NAT. Both reach the replicas, so the few
// kinds of message that no replica can answer in a witness's place go by way of one:
//
//	detourFrame, the id of the witness that it is for, a packet sealed for that witness
//
// The replica can drop that packet, and cannot read or forge it.
const (
	// detourRoom is the size of the largest shard that fits in the inner packet.
	detourRoom = shardRoom - 1 - len(id{}) - overhead
	maxDetour  = wire.MaxDetourPackets * detourRoom
)

// A detour is the part of a [peer] that knows whether a witness can be reached directly.
type detour struct {
	via      core.Peer // the replica through which its last packet came, or "" if it came directly
	unheeded bool      // it has been sent a [wire.Seek] message, and has said nothing since
}

// needsDetour reports whether a message should also go by way of a replica, and which.
func (p *peer) needsDetour(d wire.Detour) (via core.Peer, needed bool) {
	if d == wire.Direct || p.name.IsReplica() || p.t.self.IsReplica() {
		return "", false
	}
	if d == wire.Seek {
		if p.unheeded {
			return "", true // any replica, for the last one may be down
		}
		p.unheeded = true
	}
	return p.via, p.via != ""
}

// sendByDetour takes the peers' locks itself, one after the other.
func (t *Transport) sendByDetour(data []byte, to, via core.Peer, now time.Time) {
	if via == "" {
		via = t.anyReplica(now)
	}
	if via == "" || len(data) > maxDetour {
		return
	}
	var frames [][]byte
	t.with(to, func(p *peer) {
		p.seal(shardFrames(new([]byte), rand.Uint32(), data, detourRoom, wire.Paced), now, func(packets []byte, size int) {
			for packet := range slices.Chunk(packets, size) {
				frames = append(frames, slices.Concat([]byte{detourFrame}, p.id[:], packet))
			}
		})
	})
	t.with(via, func(p *peer) { p.emit(p.route(), now, frames...) })
}

// anyReplica picks one at random of those that have spoken lately, or returns "".
func (t *Transport) anyReplica(now time.Time) core.Peer {
	var alive []core.Peer
	for _, c := range t.keyring.allCredentials() {
		t.withKnown(c.peer(), func(p *peer) {
			if now.Sub(p.heard) < forgetAfter {
				alive = append(alive, p.name)
			}
		})
	}
	if len(alive) == 0 {
		return ""
	}
	return alive[rand.IntN(len(alive))]
}

// receiveDetour takes a detour frame from a peer whose lock is not held.
func (t *Transport) receiveDetour(from core.Peer, frame []byte, now time.Time) {
	if len(frame) <= 1+len(id{}) || from.IsReplica() == t.self.IsReplica() {
		return
	}
	if t.self.IsReplica() {
		t.passOn(from, frame, now)
		return
	}
	s, ok := parseSealed(frame[1+len(id{}):])
	if !ok || s.sender.isReplica() {
		return
	}
	name, keys := t.keyring.lookUp(s.sender)
	if inner, key := s.open(nil, keys); inner != nil && inner[0] == onceFrame {
		t.with(name, func(p *peer) {
			if fresh, _ := p.guard.admit(s.life(), s.counter(), true); !fresh || now.Before(p.shutOutUntil) {
				return
			}
			// A copy may come this way just after one that came directly.
			if p.unheeded, p.lastKey = false, key; now.Sub(p.heard) > time.Second {
				p.via = from
			}
			if err := p.receiveShard(inner, now); err != nil {
				p.shutOut(err, now)
			}
		})
	}
}

// passOn charges the sender for the frame's bytes.
func (t *Transport) passOn(from core.Peer, frame []byte, now time.Time) {
	t.sharing.Lock()
	paid := t.detours.Pass(from, costOf(len(frame)), now)
	t.sharing.Unlock()
	if !paid {
		return
	}
	to, _ := t.keyring.lookUp(id(frame[1:]))
	t.withKnown(to, func(p *peer) {
		if frames := [][]byte{frame}; !to.IsReplica() && p.afford(frames, now) {
			p.emit(p.route(), now, frames...)
			t.detoured.Add(1)
		}
	})
}
