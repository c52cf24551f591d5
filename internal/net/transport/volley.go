package transport

import (
	"net/netip"
	"slices"
	"sync"
)

// writeBatch is the most packets that one system call sends.
const writeBatch = 64

// leastVolley is the fewest peers for which a volley is worth its copy.
const leastVolley = 5

// A volley gathers the packets of a message for many peers, so that sealing and the
// kernel each work on many in a row (journal/the-ninth-results.md).
type volley struct {
	bytes   []byte     // of all its packets, end to end
	packets []outgoing // fewer than writeBatch
}

type outgoing struct {
	size int
	to   netip.AddrPort
}

var volleys = sync.Pool{New: func() any { return new(volley) }}

// queue is like [socket.write], but some packets may stay in v until [socket.flush].
func (s *socket) queue(v *volley, packets []byte, size int, to netip.AddrPort) {
	for packet := range slices.Chunk(packets, size) {
		v.bytes, v.packets = append(v.bytes, packet...), append(v.packets, outgoing{size, to})
		if len(v.packets) == writeBatch {
			s.flush(v)
		}
	}
}

func (s *socket) flush(v *volley) {
	s.port.writeEach(v.bytes, v.packets)
	s.counts.packetsSent.Add(uint64(len(v.packets)))
	s.counts.bytesSent.Add(uint64(len(v.bytes)))
	v.bytes, v.packets = v.bytes[:0], v.packets[:0]
}
