package guard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// checkEvery is how long a lost lock goes unnoticed.
	checkEvery = time.Second
	// maxQuestions bounds memory. It is above maxSockets, so that questions to dead servers cannot fill it.
	maxQuestions = maxSockets + 2*maxPending
	// maxStreams is how many TCP connections the resolver may have.
	maxStreams = 4096
)

// A Server runs a [Guard] on the device.
type Server struct {
	guard    *Guard
	routing  *routing
	upstream upstream

	device     *os.File
	streamPort uint16 // of the guard's ends of the resolver's TCP connections
	streams    crowd
	questions  chan struct{} // holds one value for each that is being answered
	closers    []io.Closer
}

// Open attaches to what [Install] has made. It needs no privilege but to be the device's owner.
func Open(ctx context.Context, c *Config, log *slog.Logger) (*Server, error) {
	s := &Server{questions: make(chan struct{}, maxQuestions)}
	if err := s.open(ctx, c, log); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *Server) open(ctx context.Context, c *Config, log *slog.Logger) (err error) {
	s.routing, err = routingOf(c)
	if err != nil {
		return err
	}
	if int(s.routing.uid) == os.Geteuid() {
		return errors.New("the guard must not run as the DNS resolver's user")
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	s.streams.limit = int(min(maxStreams, files.Cur/8))
	s.upstream.open.limit = int(min(maxSockets, files.Cur/2))

	resolver, err := s.dial(c.Resolver, true)
	if err != nil {
		return err
	}
	var zones []*zone
	for _, z := range c.Zones {
		server, err := s.dial(z.Server, false)
		if err != nil {
			return err
		}
		zones = append(zones, &zone{apex: nameOf(z.Name), island: z.Island, log: server})
	}
	s.guard = newGuard(zones, resolver, log)
	s.guard.client = plainClient(c.Resolver)
	s.guard.exchange = s.upstream.exchange

	var port io.Closer
	s.streamPort, port, err = reservePort()
	if err != nil {
		return err
	}
	s.closers = append(s.closers, port)
	if err := s.routing.check(ctx); err != nil {
		return err
	}
	s.device, err = openDevice()
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.device)
	return awaitCarrier(ctx)
}

func (s *Server) dial(text string, recursive bool) (*localServer, error) {
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return nil, err
	}
	local, err := dialLocal(address, recursive)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, local.conn)
	s.upstream.reserved = append(s.upstream.reserved, address.Port())
	return local, nil
}

func (s *Server) close() {
	for _, closer := range s.closers {
		closer.Close()
	}
}

// Run serves until ctx ends, or until the routing is no longer as it was installed. To repair that takes root.
func (s *Server) Run(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	context.AfterFunc(running, s.close)
	group.Go(s.readDevice)
	group.Go(func() error { return s.watch(running) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) watch(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(checkEvery):
		}
		err := s.routing.check(ctx)
		if errors.Is(err, errNotInstalled) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			s.guard.log.Warn("the routing could not be checked", "reason", err)
		}
	}
}

func (s *Server) readDevice() error {
	buffer := make([]byte, 1<<16)
	for {
		n, err := s.device.Read(buffer)
		if err != nil {
			return fmt.Errorf("reading %s: %w", deviceName, err)
		}
		p, ok := parsePacket(buffer[:n])
		switch {
		case ok && p.protocol == protocolTCP:
			s.reflect(p)
		case ok && p.to.Port() == dnsPort:
			payload := bytes.Clone(p.segment[udpHeader:])
			s.begin(func() { s.serveDatagram(p.from, p.to, payload) })
		}
	}
}

// begin works on a question, unless there are too many.
func (s *Server) begin(work func()) {
	select {
	case s.questions <- struct{}{}:
	default:
		return
	}
	go func() {
		defer s.guard.containPanic()
		defer func() { <-s.questions }()
		work()
	}()
}

// containPanic is to be deferred. One reply must not end all of the resolver's questions, and the resolver gets nothing of that one.
func (g *Guard) containPanic() {
	cause := recover()
	if cause != nil && g.lines.Allow() {
		g.log.Error("a question was dropped by a bug: please report it", "panic", cause, "stack", string(debug.Stack()))
	}
}

func (s *Server) serveDatagram(from, to netip.AddrPort, wire []byte) {
	r, err := parseRequest(wire, from.Addr(), to.Addr(), false)
	if err != nil {
		return
	}
	send := func(reply []byte) { s.device.Write(datagram(to, from, reply).marshal()) }
	bounce := func([]byte) { s.device.Write(datagram(from, to, wire).unreachable()) }
	s.serve(r, send, bounce)
}

// serve sends the reply to a request, if there is one. If the question could not be delivered, it calls bounce instead.
// A resolver would take a quick SERVFAIL for the word of a near server, and Knot Resolver gives up after a few.
func (s *Server) serve(r *request, send, bounce func([]byte)) {
	decide := s.guard.answer
	if s.routing.observe {
		decide = s.guard.relay
	}
	reply := decide(r)
	switch {
	case reply == nil:
	case reply.bounced:
		bounce(r.pack(reply))
	case s.routing.observe:
		s.guard.observe(r, r.pack(reply), send)
	default:
		send(r.pack(reply))
	}
}
