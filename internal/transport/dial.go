package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"

	"halden.example/halden/internal/wire"
)

// A dialler is the part of a [peer] that gets it a working connection.
//
// The first attempt is a dial. If that fails, or a connection goes mute, the peer
// is only probed until it answers: a probe is 17 bytes and no arithmetic, so the
// dead can be asked often.
//
// A peer that is merely slow must never cost a second handshake, or a busy
// network would get busier until it stopped. Slow peers answer every probe, late.
// So a dial or a connection is given up only after probes have been lost.
type dialler struct {
	address  string         // as located; it may be a host name
	addr     netip.AddrPort // where packets go
	resolved time.Time

	abandon   context.CancelFunc // ends the dial in progress; nil if there is none
	dialled   time.Time
	silent    time.Time // when the first probe since the last echo was sent
	failures  int       // since a connection last worked
	probed    time.Time
	probeAt   time.Time // the next probe, if no message is waiting
	dialAt    time.Time // no dial before this, after a refusal
	verdictAt time.Time // until then, a mute connection has its second chance
	warned    time.Time
}

func (p *peer) locate(address string) {
	if address == p.address {
		return
	}
	moved := p.address != ""
	p.address, p.resolved, p.failures = address, time.Time{}, 0
	now := time.Now()
	if addr, err := netip.ParseAddrPort(address); err == nil {
		p.addr = unmap(addr)
	} else {
		p.resolve(now)
	}
	if c := p.current(); moved && p.abandon != nil {
		p.abandon()
	} else if moved && c != nil && c.remote != p.addr {
		p.dial(now)
	}
	p.flush(now)
}

// resolve looks up the peer's host name, if it has one and has not done so lately.
func (p *peer) resolve(now time.Time) {
	address := p.address
	if _, err := netip.ParseAddrPort(address); err == nil || address == "" || now.Sub(p.resolved) < 10*time.Second {
		return
	}
	p.resolved = now
	go func() {
		addr, err := net.ResolveUDPAddr("udp", address)
		p.mu.Lock()
		defer p.mu.Unlock()
		if err != nil {
			p.warn(err, time.Now())
		} else if p.address == address {
			p.addr = unmap(addr.AddrPort())
			p.flush(time.Now())
		}
	}()
}

func (p *peer) dial(now time.Time) {
	t := p.t
	if p.abandon != nil || !p.addr.IsValid() || now.Before(p.dialAt) || now.Before(p.shutOutUntil) || p.name == t.self || t.ctx.Err() != nil {
		return
	}
	if !p.kept && !p.name.IsReplica() && !t.gate.dials.AllowN(now, 1) {
		return // until the next sweep
	}
	ctx, abandon := context.WithCancel(t.ctx)
	p.abandon, p.dialled = abandon, now
	t.dials.Add(1)
	addr := net.UDPAddrFromAddrPort(p.addr)
	go func() {
		defer abandon()
		q, err := t.quic.Dial(ctx, addr, t.identity.config(p.name), quicConfig)
		var c *conn
		if err == nil {
			c = newConn(q, false)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.abandon = nil
		switch now := time.Now(); {
		case err == nil:
			p.adopt(c)
		case ctx.Err() != nil:
			p.dial(now)
		default:
			p.fail(err, now)
			p.seek(now)
		}
	}()
}

// renew replaces a connection on which this node showed a key that has retired.
// Left alone, all of those would be closed in the same second, by their far ends.
// This way each stays in use until the next is there. It takes the lock itself.
func (p *peer) renew(c *conn) {
	p.use(func(p *peer) {
		if p.current() == c {
			p.dial(time.Now())
		}
	})
}

// ended decides how soon to dial again after the last connection has ended.
func (p *peer) ended(c *conn, cause error, now time.Time) {
	// A caller's side of the handshake ends before it hears that it is refused.
	if refusal(cause) != nil || now.Sub(c.born) < time.Second {
		p.fail(cause, now)
	}
}

func (p *peer) fail(cause error, now time.Time) {
	p.failures++
	// A peer that is silent will be dialled when it answers a probe. One that
	// answers, and then says no, must not be asked in a tight loop.
	if timeout, ok := errors.AsType[net.Error](cause); !ok || !timeout.Timeout() {
		p.dialAt = now.Add(p.backoff())
	}
	if err := refusal(cause); err != nil {
		p.warn(err, now)
	}
}

// backoff returns a jittered pause that grows with the failures. It stays short
// for a replica, because a witness is of no use until it has found them.
func (p *peer) backoff() time.Duration {
	limit := 4 * time.Second
	if p.name.IsReplica() {
		limit = time.Second - sweepEvery/2
	}
	pause := min(125*time.Millisecond<<min(p.failures, 8), limit)
	return pause/2 + rand.N(pause/2)
}

// seek probes a peer that is wanted and has no working connection.
func (p *peer) seek(now time.Time) {
	if p.abandon != nil && now.Sub(p.dialled) < time.Second {
		return
	}
	if p.waiting() && now.Sub(p.probed) > sweepEvery/2 || p.kept && !now.Before(p.probeAt) {
		p.probed, p.probeAt = now, now.Add(p.backoff())
		p.failures++
		p.resolve(now)
		p.probe(p.addr, forDialler)
	}
}

// echoed is called when a probe that was sent at that time has been answered.
func (p *peer) echoed(sent, now time.Time) {
	wasDown := !p.silent.IsZero() && sent.After(p.silent)
	p.silent = time.Time{}
	switch c := p.current(); {
	case p.abandon != nil:
		// Its next retransmission may be seconds away.
		if wasDown && now.Sub(p.dialled) > time.Second {
			p.abandon()
		}
	case c == nil:
		if p.kept || p.waiting() {
			p.dial(now)
		}
	case !c.mute:
	case c.acknowledged():
		p.flush(now)
	case wasDown || now.Sub(c.waitingSince) > probeTimeout:
		p.revive(c, now.Sub(sent), now)
	}
}

// revive gives a mute connection one chance, now that the path is back. A single
// acknowledgement would save a handshake; failing that, a new connection is
// quicker than QUIC's next retransmission.
func (p *peer) revive(c *conn, roundTrip time.Duration, now time.Time) {
	if c.stuck() {
		p.dial(now)
		return
	}
	c.mute = false
	p.ping(now)
	wait := 3*max(roundTrip, c.before.SmoothedRTT)/2 + 200*time.Millisecond
	p.verdictAt = now.Add(wait)
	time.AfterFunc(wait, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if now := time.Now(); p.current() == c && c.overdue(now) {
			c.mute = true
			p.dial(now)
		}
	})
}

// heard is called for each message from the peer. After a cut it often comes
// before any echo, and the machine is about to answer it.
func (p *peer) heard(now time.Time) {
	c := p.current()
	if c == nil || !c.mute || c.acknowledged() {
		return
	}
	// No peer is that slow, and until then the probes will do.
	if now.Sub(c.waitingSince) > 5*time.Second {
		p.revive(c, 0, now)
	}
}

// refusal explains err if it is one that an operator must act on, else it is nil.
func refusal(err error) error {
	// TLS alerts travel as QUIC errors from 0x100.
	const badCertificate, noProtocol = 0x100 + 42, 0x100 + 120
	if e, ok := errors.AsType[*quic.TransportError](err); ok && e.ErrorCode.IsCryptoError() {
		switch {
		case e.ErrorCode == noProtocol:
			return fmt.Errorf("it does not speak %s: run the same version of halden on both nodes", wire.Protocol)
		case e.ErrorCode == badCertificate && e.Remote:
			return errors.New("it takes this node for a stranger: check that this node's key is in its roster")
		}
		return err
	}
	if e, ok := errors.AsType[*quic.ApplicationError](err); ok && e.Remote && e.ErrorCode == codeRefused {
		return fmt.Errorf("it refused this node: %.200q", e.ErrorMessage)
	}
	return nil
}

func (p *peer) warn(err error, now time.Time) {
	if now.Sub(p.warned) > time.Minute {
		p.warned = now
		p.t.log.Warn("cannot connect", "peer", p.name, "address", p.addr, "error", err)
	}
}
