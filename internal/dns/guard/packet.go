package guard

import (
	"encoding/binary"
	"net/netip"
)

const (
	protocolICMP   = 1
	protocolTCP    = 6
	protocolUDP    = 17
	protocolICMPv6 = 58

	ipv4Header, ipv6Header = 20, 40
	udpHeader, tcpHeader   = 8, 20

	dnsPort = 53
)

var be = binary.BigEndian

// A packet is an IP packet that holds UDP or TCP.
type packet struct {
	protocol byte
	from, to netip.AddrPort
	segment  []byte // with the header of UDP or TCP
}

// parsePacket refuses fragments and IPv6 extension headers, which no resolver sends over the device.
func parsePacket(wire []byte) (p packet, ok bool) {
	var from, to netip.Addr
	switch {
	case len(wire) >= ipv4Header && wire[0]>>4 == 4:
		start := int(wire[0]&15) * 4
		isFragment := be.Uint16(wire[6:])&0x3fff != 0
		if start < ipv4Header || start > len(wire) || isFragment {
			return p, false
		}
		from, to = netip.AddrFrom4([4]byte(wire[12:])), netip.AddrFrom4([4]byte(wire[16:]))
		p.protocol, p.segment = wire[9], wire[start:]
	case len(wire) >= ipv6Header && wire[0]>>4 == 6:
		from, to = netip.AddrFrom16([16]byte(wire[8:])), netip.AddrFrom16([16]byte(wire[24:]))
		p.protocol, p.segment = wire[6], wire[ipv6Header:]
	}
	isUDP := p.protocol == protocolUDP && len(p.segment) >= udpHeader
	isTCP := p.protocol == protocolTCP && len(p.segment) >= tcpHeader
	if !isUDP && !isTCP {
		return p, false
	}
	p.from = netip.AddrPortFrom(from, be.Uint16(p.segment))
	p.to = netip.AddrPortFrom(to, be.Uint16(p.segment[2:]))
	return p, true
}

// opensConnection reports whether a TCP segment has SYN and not ACK.
func (p packet) opensConnection() bool { return p.segment[13]&0x12 == 0x02 }

// datagram returns the packet that carries a payload over UDP.
func datagram(from, to netip.AddrPort, payload []byte) packet {
	segment := make([]byte, udpHeader, udpHeader+len(payload))
	be.PutUint16(segment[4:], uint16(udpHeader+len(payload)))
	return packet{protocolUDP, from, to, append(segment, payload...)}
}

// header returns the packet's IP header, with room for its segment.
func (p packet) header() []byte {
	const hopLimit = 64
	wire := make([]byte, 0, ipv6Header+len(p.segment))
	if p.from.Addr().Is4() {
		wire = append(wire, 0x45, 0, 0, 0, 0, 0, 0x40, 0, hopLimit, p.protocol, 0, 0)
		wire = append(wire, p.addresses()...)
		be.PutUint16(wire[2:], uint16(ipv4Header+len(p.segment)))
		be.PutUint16(wire[10:], checksum(0, wire))
		return wire
	}
	wire = append(wire, 0x60, 0, 0, 0, 0, 0, p.protocol, hopLimit)
	be.PutUint16(wire[4:], uint16(len(p.segment)))
	return append(wire, p.addresses()...)
}

func (p packet) addresses() []byte { return append(p.from.Addr().AsSlice(), p.to.Addr().AsSlice()...) }

// pseudoSum is what the IP header adds to the checksum of the segment.
func (p packet) pseudoSum() uint64 {
	return uint64(^checksum(0, p.addresses())) + uint64(p.protocol) + uint64(len(p.segment))
}

// unreachable returns the ICMP message which says that the packet's port is closed. Unlike "no route", that ends a socket's wait.
func (p packet) unreachable() []byte {
	const maxQuoted = 512
	quoted := p.marshal()
	reply := packet{protocolICMP, p.to, p.from, []byte{3, 3, 0, 0, 0, 0, 0, 0}}
	reply.segment = append(reply.segment, quoted[:min(len(quoted), maxQuoted)]...)
	var sum uint64
	if p.from.Addr().Is6() {
		reply.protocol = protocolICMPv6
		copy(reply.segment, []byte{1, 4})
		sum = reply.pseudoSum()
	}
	be.PutUint16(reply.segment[2:], checksum(sum, reply.segment))
	return append(reply.header(), reply.segment...)
}

// marshal returns the packet with its own addresses and ports, whatever ports the segment has, and with new checksums.
func (p packet) marshal() []byte {
	wire := p.header()
	start := len(wire)
	wire = append(wire, p.segment...)
	segment := wire[start:]
	be.PutUint16(segment, p.from.Port())
	be.PutUint16(segment[2:], p.to.Port())
	field := segment[6:]
	if p.protocol == protocolTCP {
		field = segment[16:]
	}
	be.PutUint16(field, 0)
	sum := checksum(p.pseudoSum(), segment)
	if sum == 0 {
		sum = 0xffff // which is the same in ones' complement, while in UDP 0 means none
	}
	be.PutUint16(field, sum)
	return wire
}

// checksum is that of RFC 1071, of data and a sum so far.
func checksum(sum uint64, data []byte) uint16 {
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(be.Uint32(data))
	}
	var last [4]byte
	copy(last[:], data)
	sum += uint64(be.Uint32(last[:]))
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
