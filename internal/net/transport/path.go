package transport

import (
	"bytes"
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
	// The pings that may await a pong. A replica's pacer sends up to 1,200 a second to each other replica.
	maxPings, maxReplicaPings = 16, 1024
)

// A path is the part of a [peer] that knows where it is, and how far.
//
// Packets go to the address that the peer has announced. If it is heard from
// another, as it is from behind a router, they go there once it has answered there.
// A pong takes the way of all other packets, not the way that its ping came, so
// whoever passes a ping on cannot answer it from the address that was asked.
type path struct {
	announced string
	named     bool      // announced has a host name
	resolved  time.Time // when that was last looked up
	addr      netip.AddrPort
	followed  bool           // addr is where the peer has answered, and not what it announced
	heardFrom netip.AddrPort // the source of its last packet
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
	to      netip.AddrPort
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

func (p *peer) moveTo(addr netip.AddrPort, now time.Time) {
	if addr == p.addr {
		return
	}
	// Only the authority could lie about where a replica is.
	p.addr, p.proven = addr, p.name.IsReplica()
	p.connect()
	p.flush(now)
}

// cameFrom notes the source of a new packet.
func (p *peer) cameFrom(from netip.AddrPort, now time.Time) {
	if p.heardFrom = from; p.announced == "" && !p.proven || !p.addr.IsValid() {
		p.moveTo(from, now)
	} else if from != p.addr {
		p.ping(from, forPath, now)
	}
}

// afford reports whether frames, which are of one length, may go to the peer's address.
func (p *peer) afford(frames [][]byte, now time.Time) bool {
	if p.proven {
		return true
	}
	allowed := p.credit.AllowN(now, len(frames)*(len(frames[0])+overhead))
	if !allowed || p.credit.TokensAt(now) < unprovenBurst-pingAfter {
		p.ping(p.addr, forPath, now)
	}
	return allowed
}

func (p *peer) ping(to netip.AddrPort, why purpose, now time.Time) {
	if p.resolve(now); why == forPath {
		last := &p.pingedElsewhere
		if to == p.addr {
			last = &p.pingedHere
		}
		if now.Sub(*last) < pingEvery || !p.mayReply(pingSize, now) {
			return
		}
		*last = now
	}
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

func (p *peer) receivePong(nonce []byte, from netip.AddrPort, now time.Time) {
	i := p.findPing(nonce)
	if i < 0 {
		return
	}
	sent := p.pings[i]
	if sent.purpose == forPath && sent.to != p.addr && sent.to != from {
		return
	}
	// A late answer to an earlier ping must not bring an old address back.
	p.pings = slices.DeleteFunc(p.pings, func(other ping) bool {
		return other.purpose == sent.purpose && !other.at.After(sent.at)
	})
	p.measured(now.Sub(sent.at))
	if sent.purpose == forMachine {
		p.hand(&wire.Echo{Left: sent.at, RoundTrip: now.Sub(sent.at)}, 0)
	} else if sent.to != p.addr {
		p.followed = true
		p.moveTo(sent.to, now)
	}
	p.proven = p.proven || sent.to == p.addr
	p.pump(now)
}

func (p *path) measured(sample time.Duration) {
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip += (sample - p.roundTrip) / 4
}
