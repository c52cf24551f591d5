package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"time"
)

// Ping returns the round trip to whichever node is at address. It asks from a new
// socket, so it does not get through a firewall that only lets answers in.
func Ping(ctx context.Context, address string) (time.Duration, error) {
	_, trip, err := find(ctx, address)
	return trip, err
}

// A Width says which sizes of packet a path carries, there and back.
type Width int

// The widths.
const (
	TooNarrow Width = iota // not even the transport's
	Narrow                 // those, but not Ethernet's 1,500 bytes in one piece
	Wide
)

// Measure returns the width of the path to whichever node is at address.
func Measure(ctx context.Context, address string) (Width, error) {
	addr, _, err := find(ctx, address)
	if err != nil {
		return 0, err
	}
	ethernet := 1500 - 40 - 8
	if addr.Addr().Is4() {
		ethernet = 1500 - 20 - 8
	}
	if _, err := probe(ctx, addr, ethernet); err == nil {
		return Wide, nil
	}
	if _, err := probe(ctx, addr, packetSize); err == nil {
		return Narrow, nil
	}
	return TooNarrow, ctx.Err()
}

// find returns the first of a node's addresses at which it answers.
func find(ctx context.Context, address string) (addr netip.AddrPort, trip time.Duration, err error) {
	all, err := routable(ctx, address, nil)
	for _, addr = range all {
		if trip, err = probe(ctx, addr, probeSize); err == nil {
			break
		}
	}
	return addr, trip, err
}

// probe returns the round trip of a packet of that size. One that is larger than the
// transport's own may not be cut into fragments.
func probe(ctx context.Context, addr netip.AddrPort, size int) (time.Duration, error) {
	const tries, timeout = 4, 500 * time.Millisecond
	c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return 0, err
	}
	defer c.Close()
	if size > packetSize {
		forbidFragments(c)
	}
	sent, got, first := make([]byte, size), make([]byte, size+1), time.Now()
	rand.Read(sent)
	sent[0] = probeByte
	for range tries {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		c.SetDeadline(time.Now().Add(timeout))
		c.Write(sent) // a failure is a lost packet
		if n, _ := c.Read(got); n == size && got[0] == echoByte && bytes.Equal(got[1:n], sent[1:]) {
			return time.Since(first), nil
		}
	}
	return 0, errors.New("no answer")
}

// Families reports with which versions of IP a node that listens at that address can
// reach the Internet, by this machine's routes.
func Families(ctx context.Context, listen string) (ipv4, ipv6 bool) {
	var local *net.UDPAddr
	if bound, err := net.ResolveUDPAddr("udp", listen); err == nil && bound.IP != nil && !bound.IP.IsUnspecified() {
		local = &net.UDPAddr{IP: bound.IP, Zone: bound.Zone}
	}
	// These are set aside for documentation, so only a default route leads to them.
	_, err4 := routable(ctx, "203.0.113.1:9", local)
	_, err6 := routable(ctx, "[2001:db8:ffff::1]:9", local)
	return err4 == nil, err6 == nil
}
