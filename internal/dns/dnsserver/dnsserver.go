// Package dnsserver serves DNS on one port over UDP and TCP, with limits.
package dnsserver

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
)

const (
	maxConnections = 64
	writeTimeout   = 30 * time.Second
)

// A Port is a pair of open sockets.
type Port struct {
	tcp net.Listener
	udp *net.UDPConn

	// Beside, unless it is nil, brings more connections to [Port.ServeQueries]. It is closed with the port.
	Beside net.Listener
}

// Listen opens a port. If the address has port 0, it picks one that is free.
func Listen(address string) (*Port, error) {
	for try := 1; ; try++ {
		tcp, err := net.Listen("tcp", address)
		if err != nil {
			return nil, fmt.Errorf("serving DNS: %w", err)
		}
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err == nil {
			return &Port{tcp: tcp, udp: udp.(*net.UDPConn)}, nil
		}
		// A port picked for TCP may be taken for UDP.
		if tcp.Close(); try == 20 {
			return nil, fmt.Errorf("serving DNS: %w", err)
		}
	}
}

// Addr returns the address of the port.
func (p *Port) Addr() *net.TCPAddr { return p.tcp.Addr().(*net.TCPAddr) }

// Close closes the port.
func (p *Port) Close() {
	p.tcp.Close()
	p.udp.Close()
	if p.Beside != nil {
		p.Beside.Close()
	}
}

// Serve answers requests until ctx ends, and closes the port. Signed requests
// are checked against secrets, which maps the names of TSIG keys to base64.
func (p *Port) Serve(ctx context.Context, handler dns.Handler, secrets map[string]string) error {
	group, running := errgroup.WithContext(ctx)
	context.AfterFunc(running, p.Close)
	for _, server := range []*dns.Server{
		{Listener: netutil.LimitListener(deadlineListener{p.tcp}, maxConnections)},
		{PacketConn: p.udp, UDPSize: dns.DefaultMsgSize},
	} {
		server.Handler, server.TsigSecret = handler, secrets
		group.Go(server.ActivateAndServe)
	}
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("serving DNS: %w", err)
	}
	return nil
}

// A deadlineListener's connections give up on a peer that stops reading,
// which the library would wait for without end.
type deadlineListener struct{ net.Listener }

type deadlineConn struct{ net.Conn }

func (l deadlineListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return deadlineConn{conn}, err
}

// Write also fails if the peer is known to have hung up without the data. The first write after
// that succeeds, and draws a reset. On loopback that is back at once, and an empty write finds it.
func (c deadlineConn) Write(data []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(writeTimeout))
	n, err := c.Conn.Write(data)
	if err == nil {
		_, err = c.Conn.Write(nil)
	}
	return n, err
}
