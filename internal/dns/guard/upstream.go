package guard

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/miekg/dns"
)

const (
	// serverTimeout is longer than any resolver waits for one try at a server that works.
	serverTimeout = 10 * time.Second
	// maxSockets leaves half of the ports free, so that a new one stays hard to guess.
	maxSockets = 1 << 15
	firstPort  = 1024
)

// An upstream asks the servers out there. Each question has a new socket, a random port of some 64,000 and a random ID, so a
// spoofer has as much to guess as at any of the resolvers. The resolver's own ID stays secret. Its letter case and cookie pass
// both ways untouched, for it to check. The source of math/rand/v2 is ChaCha8, which cannot be predicted.
type upstream struct {
	reserved []uint16 // the ports of local programs, which must find them free when they restart
	open     crowd
	idle     idleStreams
}

// A crowd holds open connections. When it is full the oldest goes, so that dead servers cannot use up the room of live ones.
type crowd struct {
	limit int
	mu    sync.Mutex
	conns list.List // of io.Closer, the oldest first
}

// add returns the function that closes the connection, and frees its place.
func (c *crowd) add(conn io.Closer) (done func()) {
	c.mu.Lock()
	place := c.conns.PushBack(conn)
	var oldest io.Closer
	if c.conns.Len() > c.limit {
		oldest = c.conns.Remove(c.conns.Front()).(io.Closer)
	}
	c.mu.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		conn.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.conns.Remove(place)
	}
}

// isSilence reports whether an error means that no reply came, so that the resolver should get none either.
func isSilence(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) || os.IsTimeout(err)
}

// isUndelivered reports whether an error means that the question has reached no server.
func isUndelivered(err error) bool {
	causes := []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.EADDRNOTAVAIL, syscall.ECONNREFUSED, syscall.EACCES, syscall.EPERM}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// sourceFor returns the address that the resolver has chosen to send from, or the zero address if it leaves that to the kernel.
func (r *request) sourceFor(server netip.Addr) netip.Addr {
	if r.from == deviceIPv4 || r.from == deviceIPv6 || r.from.Is4() != server.Is4() {
		return netip.Addr{}
	}
	return r.from
}

// exchange puts the request to a server, as it is but for its ID. The reply's records are not yet read, and begin at the offset.
func (u *upstream) exchange(r *request, server netip.Addr) (*message, int, error) {
	if r.overTCP {
		return u.exchangeTCP(r, server)
	}
	conn, err := u.dialUDP(r.sourceFor(server), server)
	if err != nil {
		return nil, 0, err
	}
	defer u.open.add(conn)()
	conn.SetDeadline(time.Now().Add(serverTimeout))
	wire, id := r.withNewID()
	if _, err := conn.Write(wire); err != nil {
		return nil, 0, err
	}
	wire, err = readDatagram(conn)
	if err != nil {
		return nil, 0, err
	}
	reply, at, err := r.match(wire, id)
	if err != nil {
		// Someone has found the port, and is guessing the rest. They get no second guess, since the resolver turns to TCP.
		return nil, 0, errSpoofed
	}
	return reply, at, nil
}

var errSpoofed = errors.New("a reply does not match its question")

func (r *request) withNewID() (wire []byte, id uint16) {
	wire, id = bytes.Clone(r.wire), uint16(rand.Uint32())
	be.PutUint16(wire, id)
	return wire, id
}

// match reads the head of a reply to the request. A server may leave out the question from a failure.
func (r *request) match(wire []byte, id uint16) (*message, int, error) {
	m, at, err := parseHead(wire)
	if err != nil || m.Id != id || !m.Response || m.Opcode != r.Opcode {
		return nil, 0, errMalformed
	}
	isBareFailure := len(m.Question) == 0 && (m.isFailure() || m.Truncated)
	if !isBareFailure && !m.answers(r.Question[0]) {
		return nil, 0, errMalformed
	}
	return m, at, nil
}

// dialerFrom returns a dialer for a source address, which may be the zero address.
func dialerFrom(source netip.Addr) *net.Dialer {
	dialer := &net.Dialer{}
	if source.IsValid() {
		dialer.Control = fromAnyAddress
	}
	return dialer
}

func (u *upstream) dialUDP(source, server netip.Addr) (*net.UDPConn, error) {
	for try := 1; ; try++ {
		port := uint16(firstPort + rand.IntN(1<<16-firstPort))
		if slices.Contains(u.reserved, port) {
			continue
		}
		conn, err := dialerFrom(source).DialUDP(context.Background(), "udp", netip.AddrPortFrom(source, port), netip.AddrPortFrom(server, dnsPort))
		if !errors.Is(err, syscall.EADDRINUSE) || try >= 50 {
			return conn, err
		}
	}
}

var datagramBuffers = sync.Pool{New: func() any { return new([dns.MaxMsgSize]byte) }}

// readDatagram holds no buffer while it waits.
func readDatagram(conn *net.UDPConn) ([]byte, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var wire []byte
	var readErr error
	err = raw.Read(func(fd uintptr) bool {
		buffer := datagramBuffers.Get().(*[dns.MaxMsgSize]byte)
		defer datagramBuffers.Put(buffer)
		var n int
		n, readErr = syscall.Read(int(fd), buffer[:])
		wire = bytes.Clone(buffer[:max(n, 0)])
		return readErr != syscall.EAGAIN
	})
	if err != nil {
		return nil, err
	}
	return wire, readErr
}

// dialTCP returns a connection to a server, and the function that ends it.
func (u *upstream) dialTCP(r *request, server netip.Addr) (net.Conn, func(), error) {
	source := r.sourceFor(server)
	dialer := dialerFrom(source)
	dialer.Timeout = serverTimeout
	if source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(server, dnsPort).String())
	if err != nil {
		return nil, nil, err
	}
	conn.SetDeadline(time.Now().Add(serverTimeout))
	return conn, u.open.add(conn), nil
}

// exchangeTCP uses an idle connection if it can. Each that is closed holds a port for a minute.
func (u *upstream) exchangeTCP(r *request, server netip.Addr) (*message, int, error) {
	ends := streamEnds{r.sourceFor(server), server}
	s := u.idle.take(ends)
	for {
		isNew := s == nil
		if isNew {
			conn, done, err := u.dialTCP(r, server)
			if err != nil {
				return nil, 0, err
			}
			s = &stream{Conn: conn, done: done}
		}
		reply, at, err := r.exchangeOn(s)
		if err == nil {
			u.idle.put(ends, s)
			return reply, at, nil
		}
		s.done()
		// The server may have closed an idle one.
		if isNew || os.IsTimeout(err) {
			return nil, 0, err
		}
		s = nil
	}
}

func (r *request) exchangeOn(conn net.Conn) (*message, int, error) {
	conn.SetDeadline(time.Now().Add(serverTimeout))
	wire, id := r.withNewID()
	if err := writeFrame(conn, wire); err != nil {
		return nil, 0, err
	}
	wire, err := readFrame(conn)
	if err != nil {
		return nil, 0, err
	}
	return r.match(wire, id)
}

// readFrame reads one message of a TCP connection.
func readFrame(conn io.Reader) ([]byte, error) {
	var length [2]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil {
		return nil, err
	}
	wire := make([]byte, be.Uint16(length[:]))
	_, err := io.ReadFull(conn, wire)
	return wire, err
}

// writeFrame makes one write, so several goroutines may share a connection.
func writeFrame(conn io.Writer, wire []byte) error {
	_, err := conn.Write(append(be.AppendUint16(nil, uint16(len(wire))), wire...))
	return err
}
