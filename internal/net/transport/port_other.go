//go:build !(linux && (amd64 || arm64))

package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"halden.example/halden/internal/protocol/wire"
)

// A port moves packets through the kernel, one at a time.
type port struct {
	*net.UDPConn
	packet  [maxPacket]byte
	control [128]byte // says at which address that has arrived
}

func openPort(udp *net.UDPConn, _ socketUse) (*port, error) {
	if udp.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// A system that has neither option picks the source of every packet itself.
		ipv4.NewPacketConn(udp).SetControlMessage(ipv4.FlagDst, true)
		ipv6.NewPacketConn(udp).SetControlMessage(ipv6.FlagDst, true)
	}
	return &port{UDPConn: udp}, nil
}

func (p *port) read() ([]byte, route, error) {
	for {
		n, controls, _, from, err := p.ReadMsgUDPAddrPort(p.packet[:], p.control[:])
		if err == nil {
			return p.packet[:n], route{from, destinationIn(p.control[:controls])}, nil
		}
		// A connected socket also reports that a packet of its own was refused.
		if errors.Is(err, net.ErrClosed) {
			return nil, route{}, err
		}
	}
}

// destinationIn returns the address that a packet's control messages name, if any.
func destinationIn(control []byte) netip.Addr {
	var four ipv4.ControlMessage
	var six ipv6.ControlMessage
	four.Parse(control)
	six.Parse(control)
	if four.Dst != nil {
		six.Dst = four.Dst
	}
	local, _ := netip.AddrFromSlice(six.Dst)
	return local
}

// note does nothing, for this port never pauses.
func (p *port) note(wire.Message, time.Time) {}

// noteSent does nothing, likewise.
func (p *port) noteSent(wire.Message) {}

// write sends packets, which lie end to end and each have that size. If the machine
// has lost the route's local address, the kernel picks another.
func (p *port) write(packets []byte, size int, to route) {
	for packet := range slices.Chunk(packets, size) {
		if p.RemoteAddr() != nil {
			p.Write(packet)
		} else if !to.local.IsValid() || !p.sendFrom(to.local, packet, to.remote) {
			p.WriteToUDPAddrPort(packet, to.remote)
		}
	}
}

// sendFrom reports false if the kernel will not send the packet from that address.
func (p *port) sendFrom(local netip.Addr, packet []byte, to netip.AddrPort) bool {
	control := (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
	if local.Is4() {
		control = (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	}
	_, _, err := p.WriteMsgUDPAddrPort(packet, control, to)
	return err == nil
}
