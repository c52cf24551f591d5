package dev

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"halden.example/halden/internal/ops/config"
)

// DefaultListen is where the first replica serves, if that port is free.
const DefaultListen = "127.0.0.1:7480"

// Ports come from below the range that systems give to outgoing connections, so
// that a node which is killed finds its ports free when it is started again.
const (
	firstPort, endPort = 10000, 32768
	blockSize          = 32
	blocks             = (endPort - firstPort) / blockSize
	maxWitnesses       = 10000
)

// A portPicker finds a network's ports. It must let go of them before the nodes can bind them, and
// a killed node binds none. So it takes them only from blocks that it has claimed, by listening
// on a block's first port until the network stops, and other networks leave those blocks alone.
type portPicker struct {
	next   int                  // the last port that was tried, counted from firstPort
	held   []io.Closer          // the ports that were picked, until they are released
	claims map[string]io.Closer // by the address that is bound
}

// place gives every site of the plan a UDP and a TCP port, keeping those that it
// already has if it can. A replica must keep its UDP port, which is its name.
func (pp *portPicker) place(plan *config.Plan, listen string) error {
	pp.next, pp.claims = blockSize*rand.N(blocks), map[string]io.Closer{}
	first := &plan.Replicas[0]
	if listen != "" {
		bound, err := pp.hold("tcp", listen)
		if err != nil {
			return fmt.Errorf("%w: choose another --listen", err)
		}
		first.HTTP = bound
	} else if first.HTTP == "" {
		first.HTTP = DefaultListen
	}

	type need struct {
		network string
		address *string
	}
	var needs []need
	keep := func(network string, address *string) {
		if *address == "" || pp.take(network, *address) != nil {
			needs = append(needs, need{network, address})
		}
	}
	for i := range plan.Replicas {
		site := &plan.Replicas[i]
		if site.Listen == "" {
			keep("udp", &site.Listen)
		} else if pp.take("udp", site.Listen) != nil {
			// It has no other choice, so it may use a port in another network's block.
			if _, err := pp.hold("udp", site.Listen); err != nil {
				return fmt.Errorf("authority %d needs %s, which is taken: stop it if it is still running", i, site.Listen)
			}
		}
		if i > 0 || listen == "" {
			keep("tcp", &site.HTTP)
		}
	}
	for i := range plan.Witnesses {
		keep("udp", &plan.Witnesses[i].Listen)
		keep("tcp", &plan.Witnesses[i].HTTP)
	}
	for _, n := range needs {
		var err error
		if *n.address, err = pp.pick(n.network); err != nil {
			return err
		}
	}
	return nil
}

func (pp *portPicker) pick(network string) (address string, err error) {
	for range blocks * blockSize {
		pp.next = (pp.next + 1) % (blocks * blockSize)
		if pp.next%blockSize == 0 {
			continue
		}
		address = loopback(firstPort + pp.next)
		if err = pp.take(network, address); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return address, err
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// BlockOf returns where to listen, by TCP, to keep other networks from the block of an address.
func BlockOf(address string) (block string, ok bool) {
	parsed, _ := netip.ParseAddrPort(address)
	port := int(parsed.Port())
	return loopback(port - (port-firstPort)%blockSize), port >= firstPort && port < endPort
}

// take claims an address, and only then holds it: even a trial could keep another network's node from it.
func (pp *portPicker) take(network, address string) error {
	var err error
	if address == DefaultListen {
		err = pp.claim("udp", address) // it is in no block
	} else if block, ok := BlockOf(address); ok {
		err = pp.claim("tcp", block)
	}
	if err == nil {
		_, err = pp.hold(network, address)
	}
	return err
}

func (pp *portPicker) claim(network, address string) error {
	if pp.claims[address] != nil {
		return nil
	}
	socket, _, err := bind(network, address)
	if err == nil {
		pp.claims[address] = socket
	}
	return err
}

// hold binds an address, and returns it with the port that it was given.
func (pp *portPicker) hold(network, address string) (string, error) {
	socket, bound, err := bind(network, address)
	if err == nil {
		pp.held = append(pp.held, socket)
	}
	return bound, err
}

func bind(network, address string) (_ io.Closer, bound string, err error) {
	if network == "udp" {
		c, err := net.ListenPacket(network, address)
		if err != nil {
			return nil, "", err
		}
		return c, c.LocalAddr().String(), nil
	}
	l, err := net.Listen(network, address)
	if err != nil {
		return nil, "", err
	}
	return l, l.Addr().String(), nil
}

// release lets the nodes have their ports.
func (pp *portPicker) release() {
	for _, c := range pp.held {
		c.Close()
	}
}

// unclaim lets other networks have them.
func (pp *portPicker) unclaim() {
	for _, c := range pp.claims {
		c.Close()
	}
}
