package dev

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"

	"halden.example/halden/internal/ops/config"
)

// DefaultListen is where the first replica serves, if that port is free.
const DefaultListen = "127.0.0.1:7480"

// Ports come from below the range that systems give to outgoing connections, so
// that a node which is killed finds its ports free when it is started again.
const (
	firstPort, endPort = 10000, 32768
	maxWitnesses       = 10000
)

// A portPicker holds the ports that it has picked until it is released.
type portPicker struct {
	next int
	held []io.Closer
}

// place gives every site of the plan a UDP and a TCP port, keeping those that it
// already has if it can. A replica must keep its UDP port, which is its name.
func (pp *portPicker) place(plan *config.Plan, listen string) error {
	pp.next = rand.N(endPort - firstPort)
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
	keep := func(network string, address *string) bool {
		if *address != "" {
			if _, err := pp.hold(network, *address); err == nil {
				return true
			}
		}
		needs = append(needs, need{network, address})
		return *address == ""
	}
	for i := range plan.Replicas {
		site := &plan.Replicas[i]
		if !keep("udp", &site.Listen) {
			return fmt.Errorf("authority %d needs %s, which is taken: stop it if it is still running", i, site.Listen)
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
	for range endPort - firstPort {
		pp.next = (pp.next + 1) % (endPort - firstPort)
		if address, err = pp.hold(network, fmt.Sprintf("127.0.0.1:%d", firstPort+pp.next)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return address, err
}

// hold binds an address, and returns it with the port that it was given.
func (pp *portPicker) hold(network, address string) (string, error) {
	if network == "udp" {
		c, err := net.ListenPacket(network, address)
		if err != nil {
			return "", err
		}
		pp.held = append(pp.held, c)
		return c.LocalAddr().String(), nil
	}
	l, err := net.Listen(network, address)
	if err != nil {
		return "", err
	}
	pp.held = append(pp.held, l)
	return l.Addr().String(), nil
}

func (pp *portPicker) release() {
	for _, c := range pp.held {
		c.Close()
	}
}
