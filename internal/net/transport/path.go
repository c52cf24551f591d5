package transport

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// A dishonest witness can announce, or forge, a victim's address, and ask for
	// something large. So until the peer has answered a ping there, an address gets
	// only so many bytes at once, and so many a second.
	unprovenBurst = 128 << 10
	unprovenRate  = 4 << 10
	pingAfter     = 8 << 10 // of that burst; less is not worth two more packets

	pingEvery = 200 * time.Millisecond
	// settleFor is how long one of two replicas keeps to a new route: see [peer.mayFollow].
	settleFor = 2 * time.Second
	// The pings that may await a pong. A replica's pacer sends up to 1,200 a second to each other replica.
	maxPings, maxReplicaPings = 16, 1024
)

// A path is the part of a [peer] that knows where it is, and how far.
//
// Packets go to the address that the peer has announced. If it is heard from
// another, as it is from behind a router, they go there once it has answered there.
// A pong takes the way of all other packets, not the way that its ping came, so
// whoever passes a ping on cannot answer it from the address that was asked.
// Packets leave from the address at which the peer's own arrive.
type path struct {
	announced string
	named     bool             // announced has a host name
	resolved  time.Time        // when that was last looked up
	addresses []netip.AddrPort // that announced stands for, as far as is known
	addr      netip.AddrPort
	source    netip.Addr // this machine's end of the route to addr
	movedAt   time.Time  // when the peer was last followed
	followed  bool       // addr is where the peer has answered, and not what it announced
	heardFrom route      // the source of its last packet
	proven    bool
	credit    *rate.Limiter // bytes, while addr is not proven

	unsent [][][]byte // the last few messages, while the peer is not reachable

	pings     []ping
	roundTrip time.Duration // smoothed; 0 until measured
	// For the path's own sake. Anyone with a recording can use up the second ration.
	pingedHere, pingedElsewhere time.Time
}

// A ping's body is a nonce, which its pong repeats. It cannot be guessed, so a pong
// shows that the peer is alive, is at that address, and is no nearer than it seems.
type ping struct {
	nonce   [16]byte
	to      route
	at      time.Time
	purpose purpose
	// outdated says that the peer's life has changed since. The pong may then be of an
	// earlier life, which it must not bring back.
	outdated bool
}

// pingSize is that of a ping's frame, and a pong's. A longer ping is not answered.
const pingSize = 1 + len(ping{}.nonce)

type purpose int

const (
	forPath purpose = iota
	forMachine
)

func newPath() path { return path{credit: rate.NewLimiter(unprovenRate, unprovenBurst)} }

var forever = time.Unix(1<<33, 0)

// route returns the way that the peer's packets take.
func (p *path) route() route { return route{p.addr, p.source} }

func (p *peer) moveTo(to route, now time.Time) {
	if to.remote == p.addr {
		return
	}
	p.addr, p.source = to.remote, to.local
	p.proven = p.name.IsReplica() // only the authority could lie about where a replica is
	p.searcher = searcher{}
	p.connect()
	p.flush(now)
}

// cameFrom notes the source of a new packet.
func (p *peer) cameFrom(from route, now time.Time) {
	p.heardFrom = from
	switch {
	case from.remote == p.addr:
		p.searcher = searcher{}
		if from.local != p.source {
			p.source = from.local
			p.connect()
		}
	case p.announced == "" && !p.proven || !p.addr.IsValid():
		p.moveTo(from, now)
	case p.mayFollow(now):
		p.ping(from, forPath, now)
	}
}

// mayFollow keeps two replicas that each use another route from swapping them for ever.
// After a move, the one with the higher name waits for the other to come to it.
func (p *peer) mayFollow(now time.Time) bool {
	return !p.bothReplicas() || p.t.self < p.name || now.Sub(p.movedAt) >= settleFor
}

// afford reports whether frames, which are of one length, may go to the peer's address.
func (p *peer) afford(frames [][]byte, now time.Time) bool {
	if p.proven {
		return true
	}
	allowed := p.credit.AllowN(now, len(frames)*(len(frames[0])+overhead))
	if !allowed || p.credit.TokensAt(now) < unprovenBurst-pingAfter {
		p.ping(p.route(), forPath, now)
	}
	return allowed
}

func (p *peer) ping(to route, why purpose, now time.Time) {
	p.search(now)
	if why == forPath {
		last := &p.pingedElsewhere
		if to.remote == p.addr {
			last = &p.pingedHere
		}
		if now.Sub(*last) < pingEvery || !p.mayReply(pingSize, now) {
			return
		}
		*last = now
	}
	p.sendPing(to, why, now)
}

func (p *peer) sendPing(to route, why purpose, now time.Time) {
	sent := ping{to: to, at: now, purpose: why}
	rand.Read(sent.nonce[:])
	most := maxPings
	if p.bothReplicas() {
		most = maxReplicaPings
	}
	p.pings = append(p.pings[max(0, len(p.pings)+1-most):], sent)
	frame := append([]byte{pingFrame}, sent.nonce[:]...)
	if why == forMachine && p.socket != nil {
		// The pacer learns from it that what was sent to witnesses has left, so it must queue behind that.
		p.seal([][]byte{frame}, now, func(packets []byte, size int) { p.t.socket.write(packets, size, to) })
		return
	}
	p.emit(to, now, frame)
}

// pong answers a ping. If that came from another address of the peer's own, the usual way may
// have failed, and a copy goes back there. That shows nothing to whoever has passed the ping on.
func (p *peer) pong(frame []byte, from route, now time.Time) {
	p.emit(cmp.Or(p.route(), from), now, frame)
	if from.remote != p.addr && slices.Contains(p.addresses, from.remote) && p.mayReply(len(frame), now) {
		p.emit(from, now, frame)
	}
}

func (p *peer) findPing(nonce []byte) int {
	return slices.IndexFunc(p.pings, func(sent ping) bool { return bytes.Equal(sent.nonce[:], nonce) })
}

// awaits reports whether a pong with that nonce proves that its life is the peer's present one.
func (p *peer) awaits(nonce []byte) bool {
	i := p.findPing(nonce)
	return i >= 0 && !p.pings[i].outdated
}

func (p *peer) outdatePings() {
	for i := range p.pings {
		p.pings[i].outdated = true
	}
}

func (p *peer) receivePong(nonce []byte, from route, now time.Time) {
	i := p.findPing(nonce)
	if i < 0 {
		return
	}
	sent := p.pings[i]
	if sent.purpose == forPath && sent.to.remote != p.addr && sent.to.remote != from.remote {
		return
	}
	// A late answer to an earlier ping must not bring an old address back.
	p.pings = slices.DeleteFunc(p.pings, func(other ping) bool {
		return other.purpose == sent.purpose && !other.at.After(sent.at)
	})
	p.measured(now.Sub(sent.at))
	if sent.purpose == forMachine {
		p.hand(&wire.Echo{Left: sent.at, RoundTrip: now.Sub(sent.at)}, 0)
	} else if sent.to.remote != p.addr {
		p.followed, p.movedAt = true, now
		p.moveTo(from, now)
	}
	p.proven = p.proven || sent.to.remote == p.addr
	p.pump(now)
}

func (p *path) measured(sample time.Duration) {
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip += (sample - p.roundTrip) / 4
}
