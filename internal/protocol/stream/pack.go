package stream

import (
	"github.com/klauspost/compress/s2"

	"halden.example/halden/internal/protocol/packing"
	"halden.example/halden/internal/protocol/wire"
)

// inColumns is the first byte of a block that package packing has packed. One in S2's format begins with its length, which is never 0.
const inColumns = 0

// To pack a byte, and to unpack a packed one, take so many times as long as to hash it.
const packingCost, unpackingCost = 8, 3

// packBatch is the same in every version of the protocol. The version can fall while a batch is on its way, and
// a witness that could not unpack a block would keep it for as long as the batch is offered.
var packBatch = s2.Encode

// packerOf returns the best compressor for small changes that a version of the protocol has.
func packerOf(version int) func(dst, src []byte) []byte {
	if version < wire.FirstColumns {
		return s2.Encode
	}
	return packInColumns
}

func packInColumns(dst, block []byte) []byte { return packing.Pack(append(dst, inColumns), block) }

// unpack returns nil unless packed, which is not empty, stands for a block of that size.
func unpack(packed []byte, size int) []byte {
	if packed[0] == inColumns {
		return packing.Unpack(packed[1:], size)
	}
	length, err := s2.DecodedLen(packed)
	if err != nil || length != size {
		return nil
	}
	block, _ := s2.Decode(nil, packed) // nil if it is corrupt
	return block
}
