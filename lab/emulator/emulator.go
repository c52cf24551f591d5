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
//
// Begin at [Start]. shard.go decides the fate of each packet.
package emulator

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxQueue is how long a packet may wait for a link before it is dropped.
	maxQueue = 100 * time.Millisecond
	// headers is the size of the IP and UDP headers, which count against a cap.
	headers = 28

	advertiseNet = 2 // the second byte of an address in 127/8
	listenPorts  = 22_000
	maxNodes     = 1<<16 - 2
)

// Config describes a network.
type Config struct {
	Nodes  []Node
	Delays [][]time.Duration // one way, by the sites of sender and receiver
	Jitter time.Duration     // a uniform extra, of up to this much
	Loss   float64           // from 0 to 1
	Shards int               // threads that carry packets; 0 for one to every eight nodes, on at most a third of the cores
}

// A Node is attached to the switch.
type Node struct {
	Site int
	Mbit float64 // its cap, each way; 0 for none
	NAT  bool    // it is behind a router of package nat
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
	port uint16

	mu      sync.Mutex
	process *process
	err     error
}

// Start starts a switch.
func Start(c Config) (*Switch, error) {
	if len(c.Nodes) > maxNodes {
		return nil, errors.New("emulator: too many nodes")
	}
	p, err := startProcess()
	if err != nil {
		return nil, fmt.Errorf("emulator: %w", err)
	}
	var started greeting
	if err = p.ask(c, &started); err == nil && started.Error != "" {
		err = errors.New(started.Error)
	}
	if err != nil {
		p.stop()
		return nil, fmt.Errorf("emulator: %w", err)
	}
	return &Switch{port: started.Port, process: p}, nil
}

// Close stops the switch, and drops what is on its way.
func (s *Switch) Close() { s.process.stop() }

// Listen returns the address at which a node must listen, and from which it must
// send. It lies below the ephemeral ports, so nothing takes it while the node is
// dead, and follows from the switch's port, so that two switches can run at once.
func (s *Switch) Listen(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(address(listenNet(s.port), node)), listenPort(s.port))
}

func listenPort(port uint16) uint16 { return 10_000 + port%listenPorts }

// listenNet keeps two switches apart whose ports give the same [listenPort].
func listenNet(port uint16) byte { return [2]byte{1, 4}[port/listenPorts%2] }

// Advertise returns the address at which other nodes reach a node.
func (s *Switch) Advertise(node int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(address(advertiseNet, node)), s.port)
}

func address(net byte, node int) [4]byte {
	return [4]byte{127, net, byte((node + 1) >> 8), byte(node + 1)}
}

// Set replaces the condition of nodes.
func (s *Switch) Set(c Condition, nodes ...int) { s.give(order{c, nodes}) }

// Stats returns the counts so far.
func (s *Switch) Stats() Stats { return s.give(order{}) }

// Err reports whether the switch has failed. Since then, Set has done nothing and
// Stats has been empty.
func (s *Switch) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

func (s *Switch) give(o order) (stats Stats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.process.ask(o, &stats); err != nil && s.err == nil {
		s.err = fmt.Errorf("the emulator's process has ended (was it killed for want of memory?): %w", err)
	}
	return stats
}
