package dnsserver

import (
	"context"
	"fmt"
	"net"
	"runtime"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"
)

// maxReaders of the UDP socket are enough for several hundred thousand questions a second.
const maxReaders = 4

// Handlers take the requests of [Port.ServeQueries].
type Handlers struct {
	// Query must respond or call [Query.Defer], and must not wait: other queries are behind it.
	Query func(*Query)
	// Other takes every other request. Over UDP it must not wait either. It may
	// use only RemoteAddr, WriteMsg and Close of its writer.
	Other dns.HandlerFunc
}

// ServeQueries is [Port.Serve] for a resolver's load. It has no TSIG. It returns once every deferred query of a connection has its reply.
func (p *Port) ServeQueries(ctx context.Context, handlers Handlers) error {
	group, running := errgroup.WithContext(ctx)
	context.AfterFunc(running, p.Close)
	_ = p.udp.SetReadBuffer(udpBuffer) // the system may allow less
	for range min(runtime.GOMAXPROCS(0), maxReaders) {
		group.Go(func() error { return serveUDP(p.udp, handlers) })
	}
	group.Go(func() error { return serveTCP(running, p.tcp, handlers) })
	if p.Beside != nil {
		group.Go(func() error { return serveTCP(running, p.Beside, handlers) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("serving DNS: %w", err)
	}
	return nil
}

// A peer is an asker that can also take the reply to another request.
type peer interface {
	asker
	RemoteAddr() net.Addr
	write(message []byte) error
	Close() error
}

// serve handles one request. q is memory for it.
func (h Handlers) serve(q *Query, wire []byte, from peer, overTCP bool) {
	if q.parse(wire, overTCP) {
		q.asker = from
		h.Query(q)
		return
	}
	if len(wire) < headerSize || be.Uint16(wire[2:])&flagResponse != 0 {
		return
	}
	w, request := writer{peer: from}, new(dns.Msg)
	if request.Unpack(wire) != nil {
		w.WriteMsg(new(dns.Msg).SetRcodeFormatError(request))
		return
	}
	h.Other(w, request)
}

// A writer has the three methods that [Handlers.Other] may use.
type writer struct {
	dns.ResponseWriter
	peer peer
}

func (w writer) RemoteAddr() net.Addr { return w.peer.RemoteAddr() }
func (w writer) Close() error         { return w.peer.Close() }

func (w writer) WriteMsg(m *dns.Msg) error {
	wire, err := m.Pack()
	if err != nil {
		return err
	}
	return w.peer.write(wire)
}
