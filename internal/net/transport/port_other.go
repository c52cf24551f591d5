//go:build !(linux && (amd64 || arm64))

package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A port moves packets through the kernel, one at a time.
type port struct {
	*net.UDPConn
	packet [maxPacket]byte
}

func openPort(udp *net.UDPConn, _ bool) (*port, error) { return &port{UDPConn: udp}, nil }

func (p *port) read() ([]byte, netip.AddrPort, error) {
	for {
		// A connected socket also reports that a packet of its own was refused.
		if n, from, err := p.ReadFromUDPAddrPort(p.packet[:]); err == nil || errors.Is(err, net.ErrClosed) {
			return p.packet[:max(n, 0)], from, err
		}
	}
}

// note does nothing, for this port never pauses.
func (p *port) note(wire.Message, time.Time) {}

func (p *port) write(packets []byte, size int, to netip.AddrPort) {
	for packet := range slices.Chunk(packets, size) {
		if p.RemoteAddr() != nil {
			p.Write(packet)
		} else {
			p.WriteToUDPAddrPort(packet, to)
		}
	}
}

func (p *port) writeEach(bytes []byte, packets []outgoing) {
	for _, o := range packets {
		p.write(bytes[:o.size], o.size, o.to)
		bytes = bytes[o.size:]
	}
}
