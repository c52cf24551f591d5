package transport

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A peer is all that the transport knows of another node. Its methods need its
// lock, unless they say otherwise.
type peer struct {
	t    *Transport
	name core.Peer
	id   id

	mu           sync.Mutex
	forgotten    bool // it is no longer among the transport's peers
	kept         bool
	heard, spoke time.Time

	socket  *socket // nil unless it has one of its own (connect.go)
	lastKey keyPair // that the peer used
	life    life    // this node's
	counter uint64  // of the next packet
	guard   guard

	asker
	path
	searcher
	detour
	outbox
	assemblies
	intake

	timer *time.Timer // for receipts and resending
	dueAt time.Time   // zero unless it is set
}

func newPeer(t *Transport, name core.Peer) *peer {
	now := time.Now()
	p := &peer{t: t, name: name, id: idOf(name), life: newLife(now), spoke: now, path: newPath(), outbox: newOutbox()}
	p.intake = newIntake(name.IsReplica())
	if name.IsReplica() {
		p.locate(strings.TrimPrefix(string(name), "@"), now)
	}
	return p
}

func (p *peer) bothReplicas() bool { return p.name.IsReplica() && p.t.self.IsReplica() }

// use takes the lock and calls f, unless p has been forgotten.
func (p *peer) use(f func(*peer)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.forgotten {
		return false
	}
	f(p)
	return true
}

// send sends the frames of one message. It may keep them only if the lane resends.
func (p *peer) send(lane wire.Lane, frames [][]byte, now time.Time) {
	p.search(now)
	if lane.Resent() {
		p.enqueue(lane, frames, now)
	} else if !p.reachable(now) {
		own := slices.Collect(slices.Chunk(slices.Concat(frames...), len(frames[0])))
		p.unsent = append(p.unsent[max(0, len(p.unsent)-3):], own)
	} else if p.afford(frames, now) {
		if p.emit(p.route(), now, frames...); p.name.IsReplica() && len(frames) == 1 {
			p.lastFrame = append(p.lastFrame[:0], frames[0]...)
		}
	}
}

// reachable reports whether the peer's address is known, and if it is a replica, its key.
func (p *peer) reachable(now time.Time) bool {
	p.tendCredential(now)
	return p.addr.IsValid() && (!p.name.IsReplica() || len(p.sharedKeys()) > 0)
}

// flush sends what has been waiting for the peer to be reachable.
func (p *peer) flush(now time.Time) {
	unsent := p.unsent
	p.unsent = nil
	for _, frames := range unsent {
		p.send(wire.Datagram, frames, now)
	}
	p.pump(now)
}

var errFrame = errors.New("a malformed frame")

// receive takes the frame of a genuine packet, and reports whether it was new. It must not keep it.
func (p *peer) receive(s sealed, frame []byte, key keyPair, from route, now time.Time) bool {
	kind, body := frame[0], frame[1:]
	before := p.guard.life
	if kind == pongFrame && s.life() != before && p.awaits(body) {
		p.guard.follow(s.life(), s.counter())
	}
	fresh, doubt := p.guard.admit(s.life(), s.counter(), !p.bothReplicas())
	if p.guard.life != before { // it has restarted, perhaps elsewhere
		p.forgetAssemblies()
		p.outdatePings()
		p.proven = p.proven && (from.remote == p.addr || p.announced != "")
	}
	if fresh {
		p.heard, p.lastKey, p.detour = now, key, detour{}
		p.t.lastHeard.Store(now.UnixNano())
		p.cameFrom(from, now)
		p.earn(frame)
	}
	if kind == pingFrame && len(frame) <= pingSize && (fresh || doubt) && p.mayPong(len(frame), doubt, now) {
		// Even in doubt, or two replicas would each wait for the other.
		frame[0] = pongFrame
		p.pong(frame, from, now)
	}
	if doubt {
		p.ping(cmp.Or(p.route(), from), forPath, now)
		p.ping(from, forPath, now)
	}
	if !fresh {
		return false
	}

	var err error
	switch kind {
	case keepFrame, pingFrame, detourFrame:
	case pongFrame:
		p.receivePong(body, from, now)
	case onceFrame, resentFrame:
		err = p.receiveShard(frame, now)
	case receiptFrame:
		if p.receipts.AllowN(now, 1) {
			err = p.receiveReceipt(body, now)
		}
	default: // a later release may know it
		p.t.unknown.Add(1)
	}
	if err != nil {
		p.shutOut(err, now)
	}
	return true
}

// remind has the peer's timer go off by that time.
func (p *peer) remind(at, now time.Time) {
	if !p.dueAt.IsZero() && !at.Before(p.dueAt) {
		return
	}
	if p.dueAt = at; p.timer != nil {
		p.timer.Reset(at.Sub(now))
		return
	}
	p.timer = time.AfterFunc(at.Sub(now), func() {
		p.use(func(p *peer) {
			now := time.Now()
			p.dueAt = time.Time{}
			p.sendReceipts(now)
			p.pump(now)
		})
	})
}

// rest stops the timer if nothing is under way. Waking up is most of what a
// witness's small messages cost.
func (p *peer) rest() {
	if !p.dueAt.IsZero() && p.outbox.empty() && !p.owesReceipts() {
		p.timer.Stop()
		p.dueAt = time.Time{}
	}
}
