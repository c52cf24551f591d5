package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// NodeAt returns the name that the node at address gives itself. It asks from a new
// socket, so it does not get through a firewall that only lets answers in.
func NodeAt(ctx context.Context, address string) (core.Peer, error) {
	addr, err := find(ctx, address)
	if err != nil {
		return "", err
	}
	// Every release names itself in refusing a packet of an unknown version, as far as that packet is long.
	foreign := make([]byte, refusalNameAt+wire.MaxName)
	foreign[0] = noVersionByte
	refusal, err := exchange(ctx, addr, foreign, func(answer []byte) bool {
		return len(answer) > refusalNameAt && answer[0] == refusalByte
	})
	if err != nil {
		return "", err
	}
	return core.Peer(refusal[refusalNameAt:]), nil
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
	addr, err := find(ctx, address)
	if err != nil {
		return 0, err
	}
	ethernet := 1500 - 40 - 8
	if addr.Addr().Is4() {
		ethernet = 1500 - 20 - 8
	}
	if probe(ctx, addr, ethernet) == nil {
		return Wide, nil
	}
	if probe(ctx, addr, packetSize) == nil {
		return Narrow, nil
	}
	return TooNarrow, ctx.Err()
}

// find returns the first of a node's addresses at which it answers.
func find(ctx context.Context, address string) (addr netip.AddrPort, err error) {
	all, err := routable(ctx, address, nil)
	for _, addr = range all {
		err = probe(ctx, addr, probeSize)
		if err == nil {
			break
		}
	}
	return addr, err
}

// probe returns nil if a packet of that size is echoed.
func probe(ctx context.Context, addr netip.AddrPort, size int) error {
	sent := make([]byte, size)
	rand.Read(sent)
	sent[0] = probeByte
	_, err := exchange(ctx, addr, sent, func(answer []byte) bool {
		return len(answer) == size && answer[0] == echoByte && bytes.Equal(answer[1:], sent[1:])
	})
	return err
}

// exchange sends a packet until an answer fits. One that is larger than the
// transport's own may not be cut into fragments.
func exchange(ctx context.Context, addr netip.AddrPort, sent []byte, fits func(answer []byte) bool) ([]byte, error) {
	const tries, timeout = 4, 500 * time.Millisecond
	c, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if len(sent) > packetSize {
		forbidFragments(c)
	}
	got := make([]byte, len(sent)+1)
	for range tries {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		c.SetDeadline(time.Now().Add(timeout))
		c.Write(sent) // a failure is a lost packet
		n, _ := c.Read(got)
		if fits(got[:n]) {
			return got[:n], nil
		}
	}
	return nil, errors.New("no answer")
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
