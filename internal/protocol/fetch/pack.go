package fetch

import (
	"github.com/klauspost/compress/s2"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// leastSaving is what packing must save: more than it takes to say that the bytes are packed.
const leastSaving = 8

// Pack returns bytes as they are sent to a peer that accepts that packing, and the one that they have.
// A zone's parts shrink to between 0.45 and 0.8, and its changes to between 0.55 and 0.75.
func Pack(work core.Work, data []byte, accepted wire.Packing) ([]byte, wire.Packing) {
	if accepted < wire.S2 {
		return data, wire.Plain
	}
	work.Charge(core.Hashing, 4*len(data)) // packing takes four times as long
	if packed := s2.Encode(nil, data); len(packed)+leastSaving <= len(data) {
		return packed, wire.S2
	}
	return data, wire.Plain
}

// Unpack undoes [Pack]. It returns nil for packed bytes that are malformed, or stand for more than most.
func Unpack(work core.Work, data []byte, packing wire.Packing, most int) []byte {
	if packing == wire.Plain {
		return data
	}
	if size, err := s2.DecodedLen(data); packing != wire.S2 || err != nil || size > most {
		return nil
	}
	work.Charge(core.Hashing, len(data))
	data, _ = s2.Decode(nil, data)
	return data
}

// Accepted returns the packing that a node asks for. Between replicas the link is quicker than packing is.
func Accepted(self core.Peer) wire.Packing {
	if self.IsReplica() {
		return wire.Plain
	}
	return wire.S2
}
