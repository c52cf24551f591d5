package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"halden.example/halden/internal/core"
)

// A gate bounds the work of meeting peers, and so what callers can cost before
// they have proved who they are.
type gate struct {
	maxHandshakes  int64
	maxConnections int64 // from peers that this node does not keep
	rate           *rate.Limiter
	dials          *rate.Limiter // to witnesses that are not kept
	letters        *rate.Limiter
	handshakes     atomic.Int64
	refused        atomic.Uint64
}

func newGate(self core.Peer) *gate {
	if self.IsReplica() {
		// After a restart, every witness calls within a second.
		return &gate{maxHandshakes: 8192, maxConnections: 32768, rate: rate.NewLimiter(4096, 8192), dials: rate.NewLimiter(2048, 2048)}
	}
	return &gate{
		maxHandshakes: 256, maxConnections: 1024, rate: rate.NewLimiter(200, 400),
		dials: rate.NewLimiter(32, 64), letters: rate.NewLimiter(2000, 2000),
	}
}

// crowded reports whether callers must first show that their address is their
// own. That costs them a round trip, and keeps forged addresses to half the room.
func (g *gate) crowded(net.Addr) bool {
	return g.handshakes.Load() >= g.maxHandshakes/2 || g.rate.Tokens() < float64(g.rate.Burst()/2)
}

type leaveKey struct{}

// enter counts a handshake until it fails, or until leave is called.
func (g *gate) enter(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	if g.handshakes.Load() >= g.maxHandshakes || !g.rate.Allow() {
		g.refused.Add(1)
		return nil, errors.New("too many handshakes")
	}
	g.handshakes.Add(1)
	return context.WithValue(ctx, leaveKey{}, context.AfterFunc(ctx, func() { g.handshakes.Add(-1) })), nil
}

func (g *gate) leave(q *quic.Conn) {
	if stop := q.Context().Value(leaveKey{}).(func() bool); stop() {
		g.handshakes.Add(-1)
	}
}

func (t *Transport) accept(listener *quic.Listener) {
	for {
		q, err := listener.Accept(t.ctx)
		if err != nil {
			return
		}
		// QUIC refuses callers once 32 of them are waiting here, so never wait.
		go t.welcome(q)
	}
}

func (t *Transport) welcome(q *quic.Conn) {
	t.gate.leave(q)
	c := newConn(q, true)
	t.with(c.name, func(p *peer) {
		switch {
		case time.Now().Before(p.shutOutUntil):
			t.gate.refused.Add(1)
			c.close(codeRefused, "shut out for a malformed message")
		case t.connections.Load() >= t.gate.maxConnections && !p.kept:
			t.gate.refused.Add(1)
			c.close(codeRefused, "too many connections")
		default:
			p.adopt(c)
		}
	})
}
