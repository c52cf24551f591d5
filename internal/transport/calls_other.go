//go:build !(linux && (amd64 || arm64))

package transport

import (
	"net"
	"net/netip"
)

// socketCalls reads and writes packets.
type socketCalls struct{ udp *net.UDPConn }

func newSocketCalls(udp *net.UDPConn) *socketCalls { return &socketCalls{udp} }

func (s *socketCalls) read(packet []byte) (int, netip.AddrPort, error) {
	return s.udp.ReadFromUDPAddrPort(packet)
}

func (s *socketCalls) write(packet []byte, to netip.AddrPort) { s.udp.WriteToUDPAddrPort(packet, to) }
