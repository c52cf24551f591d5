// Package emulator is a wide-area network on the loopback device: a UDP switch
// that delays, drops and meters every packet on its own. It needs Linux, and no
// privileges.
//
// Each node has two addresses. It listens at one, and advertises the other, which
// belongs to the switch. A packet for node B's advertised address therefore comes
// to the switch, which later sends it to where B listens, from A's advertised
// address. Neither node can tell that the switch is there.
//
// A packet waits for its sender's link, may be lost, travels, waits for its
// receiver's link, and is delivered. The switch shares the processors with the
// nodes, so it also measures how late it was itself: see [Stats].
package emulator

import (
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueue is how long a packet may wait for a link before it is dropped.
	maxQueue = 100 * time.Millisecond
	// headers is the size of the IP and UDP headers, which count against a cap.
	headers = 28

	listenNet, advertiseNet = 1, 2 // the second byte of an address in 127/8
	maxNodes                = 1<<16 - 2
)

// Config describes a network.
type Config struct {
	Nodes  []Node
	Delays [][]time.Duration // one way, by the sites of sender and receiver
	Jitter time.Duration     // a uniform extra, of up to this much
	Loss   float64           // from 0 to 1
}

// A Node is attached to the switch.
type Node struct {
	Site int
	Mbit float64 // its cap, each way; 0 for none
}

// A Condition is what is wrong with one node's connection. The zero value is health.
type Condition struct {
	Down  bool          // nothing is delivered to it
	Side  int           // it reaches only nodes on the same side
	Hears bool          // and yet hears side 0
	Delay time.Duration // added each way
	Loss  float64       // added each way
}

func (c *Condition) reaches(to *Condition) bool {
	return c.Side == to.Side || c.Side == 0 && to.Hears
}

// A Switch carries packets until it is closed. Its methods are safe for
// concurrent use.
type Switch struct {
	config Config
	port   uint16
	epoch  time.Time
	ports  []port // by node
	shards []*shard
	closed atomic.Bool
	done   sync.WaitGroup
}

// A port is the state of one node. Any shard may carry any node's packets.
type port struct {
	condition atomic.Pointer[Condition]
	out, in   link
	sent      atomic.Int64 // bytes
}

// A link sends one packet at a time.
type link struct {
	perByte float64 // nanoseconds

	mu     sync.Mutex
	latest time.Duration // when the latest packet came
	queued time.Duration // how long the link was then busy for
}

// pass queues a packet that comes at the given time, and returns when it will
// have passed, or false if the queue is full.
//
// A shard that runs late brings packets from the link's past. They wait for the
// queue as it is now, but not for the time in between, or the switch's own lateness
// would look like a full queue.
func (l *link) pass(at time.Duration, size int) (time.Duration, bool) {
	if l.perByte == 0 {
		return at, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if at > l.latest {
		l.latest, l.queued = at, max(l.queued-(at-l.latest), 0)
	}
	if l.queued > maxQueue {
		return 0, false
	}
	l.queued += time.Duration(l.perByte * float64(size+headers))
	return at + l.queued, true
}

// Start starts a switch.
func Start(c Config) (*Switch, error) {
	if len(c.Nodes) > maxNodes {
		return nil, errors.New("emulator: too many nodes")
	}
	s := &Switch{config: c, epoch: time.Now(), ports: make([]port, len(c.Nodes))}
	for i, node := range c.Nodes {
		s.Set(i, Condition{})
		if node.Mbit > 0 {
			s.ports[i].out.perByte = 8000 / node.Mbit
			s.ports[i].in.perByte = 8000 / node.Mbit
		}
	}
	// The kernel spreads the flows over sockets that share a port.
	for range max(1, min(runtime.GOMAXPROCS(0)/3, len(c.Nodes)/50)) {
		sock, err := openSocket(s.port)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.port = sock.port
		s.shards = append(s.shards, newShard(s, sock))
	}
	for _, shard := range s.shards {
		s.done.Go(shard.run)
	}
	return s, nil
}

// Close stops the switch, and drops what is on its way.
func (s *Switch) Close() {
	if s.closed.Swap(true) {
		return
	}
	s.done.Wait()
	for _, shard := range s.shards {
		shard.socket.close()
	}
}

// Listen returns the address at which a node must listen, and from which it must
// send. It lies below the ephemeral ports, so nothing takes it while the node is
// dead, and follows from the switch's port, so that two switches can run at once.
func (s *Switch) Listen(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(address(listenNet, node)), s.listenPort())
}

func (s *Switch) listenPort() uint16 { return 10_000 + s.port%22_000 }

// Advertise returns the address at which other nodes reach a node.
func (s *Switch) Advertise(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(address(advertiseNet, node)), s.port)
}

// Set replaces a node's condition.
func (s *Switch) Set(node int, c Condition) { s.ports[node].condition.Store(&c) }

// Sent returns how many bytes a node has sent, with their IP and UDP headers.
func (s *Switch) Sent(node int) int64 { return s.ports[node].sent.Load() }

func address(net byte, node int) [4]byte {
	return [4]byte{127, net, byte((node + 1) >> 8), byte(node + 1)}
}

func (s *Switch) nodeAt(net byte, ip [4]byte) (int, bool) {
	node := int(ip[2])<<8 + int(ip[3]) - 1
	return node, ip[0] == 127 && ip[1] == net && 0 <= node && node < len(s.ports)
}
