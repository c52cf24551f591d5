package guard

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A source answers the guard's own questions. It is a zone's "halden resolver", or the DNS resolver.
type source interface {
	ask(name snapshot.Name, rrtype uint16, dnssec bool, timeout time.Duration) (*message, error)
}

// maxPending keeps most IDs free.
const maxPending = 1 << 14

var (
	errBusy     = errors.New("too many questions wait for it")
	errNoAnswer = errors.New("it does not answer")
)

// A localServer is a source on this machine. All questions share one socket, since no packet from outside can reach that.
type localServer struct {
	conn      *net.UDPConn
	recursive bool

	mu      sync.Mutex
	pending map[uint16]chan []byte // by ID; each gets nil if the server is not running
}

func dialLocal(address netip.AddrPort, recursive bool) (*localServer, error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	conn.SetReadBuffer(4 << 20)
	s := &localServer{conn: conn, recursive: recursive, pending: map[uint16]chan []byte{}}
	go s.receive()
	return s, nil
}

func (s *localServer) receive() {
	buffer := make([]byte, dns.MaxMsgSize)
	for {
		n, err := s.conn.Read(buffer)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.failAll()
		case n >= headerSize:
			s.mu.Lock()
			offer(s.pending[be.Uint16(buffer)], bytes.Clone(buffer[:n]))
			s.mu.Unlock()
		}
	}
}

// failAll follows an error of the socket, which says that the port is closed and not for which question.
func (s *localServer) failAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, replies := range s.pending {
		offer(replies, nil)
	}
}

// offer sends a value if the channel has room for it.
func offer[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// enlist returns a free ID, whose replies go to the channel until it is released.
func (s *localServer) enlist(replies chan []byte) (uint16, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.pending) < maxPending {
		id := uint16(rand.Uint32())
		if s.pending[id] == nil {
			s.pending[id] = replies
			return id, nil
		}
	}
	return 0, errBusy
}

func (s *localServer) release(id uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.pending, id)
}

func (s *localServer) ask(name snapshot.Name, rrtype uint16, dnssec bool, timeout time.Duration) (*message, error) {
	replies := make(chan []byte, 1)
	id, err := s.enlist(replies)
	if err != nil {
		return nil, err
	}
	defer s.release(id)
	query := queryFor(id, name, rrtype, s.recursive, dnssec)
	if _, err := s.conn.Write(query); err != nil {
		s.failAll()
		return nil, errNoAnswer
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			return nil, errNoAnswer
		case wire := <-replies:
			if wire == nil {
				return nil, errNoAnswer
			}
			m, at, err := parseHead(wire)
			if err != nil || len(m.Question) == 0 || m.Question[0].Qtype != rrtype || nameOf(m.Question[0].Name) != name {
				continue // it is late, and the ID has been given out again
			}
			if m.Truncated {
				return s.askOverTCP(query, timeout)
			}
			return m, m.parseRecords(at)
		}
	}
}

func (s *localServer) askOverTCP(query []byte, timeout time.Duration) (*message, error) {
	conn, err := net.DialTimeout("tcp", s.conn.RemoteAddr().String(), timeout)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	if err := writeFrame(conn, query); err != nil {
		return nil, err
	}
	wire, err := readFrame(conn)
	if err != nil {
		return nil, err
	}
	m, at, err := parseHead(wire)
	if err != nil {
		return nil, err
	}
	return m, m.parseRecords(at)
}

// queryFor returns a query that takes replies of 4,096 bytes.
func queryFor(id uint16, name snapshot.Name, rrtype uint16, recursive, dnssec bool) []byte {
	var rd, cd, do byte
	if recursive {
		// A resolver does not validate the addresses of servers for its own use either.
		rd, cd = 0x01, 0x10
	}
	if dnssec {
		do = 0x80
	}
	query := be.AppendUint16(make([]byte, 0, 32+len(name)), id)
	query = append(query, rd, cd, 0, 1, 0, 0, 0, 0, 0, 1)
	query = append(query, name...)
	query = be.AppendUint16(query, rrtype)
	query = be.AppendUint16(query, dns.ClassINET)
	return append(query, 0, 0, byte(dns.TypeOPT), dns.DefaultMsgSize>>8, 0, 0, 0, do, 0, 0, 0)
}
