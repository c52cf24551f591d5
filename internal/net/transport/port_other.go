//go:build !(linux && (amd64 || arm64))

package transport

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

// A port moves packets through the kernel, one at a time.
type port struct {
	*net.UDPConn
	packet [maxPacket]byte
}

func openPort(udp *net.UDPConn) (*port, error) { return &port{UDPConn: udp}, nil }

func (p *port) read(time.Duration) ([]byte, netip.AddrPort, error) {
	n, from, err := p.ReadFromUDPAddrPort(p.packet[:])
	return p.packet[:max(n, 0)], from, err
}

func (p *port) write(packets []byte, size int, to netip.AddrPort) {
	for packet := range slices.Chunk(packets, size) {
		p.WriteToUDPAddrPort(packet, to)
	}
}
