// Package testport finds addresses for the programs that tests start.
package testport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"syscall"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/testkit/testnet"
)

// Free returns a loopback address that is free for TCP and UDP. Its port
// lies below those that the system and "halden dev" hand out, so neither takes it first.
func Free() string {
	// A child that is forked meanwhile would hold the trial sockets until its exec.
	if runtime.GOOS == "linux" { // elsewhere, package net may take this lock itself
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	for range 100_000 {
		address := fmt.Sprint("127.0.0.1:", randomPort())
		if !claim(address) {
			continue
		}
		if port, err := dnsserver.Listen(address); err == nil {
			port.Close()
			return address
		}
	}
	panic("the tests that are running have claimed all ports: widen randomPort")
}

// randomPort returns one of 5,300 ports. The gap has Halden's default ports.
func randomPort() int {
	port := 2100 + rand.N(5300)
	if port >= 5000 {
		port += 2600
	}
	return port
}

// claims has each address that has been handed out. On Linux it also holds a socket
// that is named after it, which keeps it from all other tests on the machine.
var claims sync.Map

func claim(address string) bool {
	var socket net.Listener
	if runtime.GOOS == "linux" {
		l, err := net.Listen("unix", "@halden-test-"+address)
		if errors.Is(err, syscall.EADDRINUSE) {
			return false
		}
		socket = testnet.Must(l, err)
	}
	_, taken := claims.LoadOrStore(address, socket)
	return !taken
}
