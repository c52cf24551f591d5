package transport

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"halden.example/halden/internal/protocol/wire"
)

// A message is cut into shards of one size, each of which is a frame:
//
//	kind, the message's serial (4), its length (4), shards, index, the shard
//
// The serial is random, so only one who has seen a shard can make a receipt.
// If the message is sent only once, the shards may be followed by their exclusive or,
// which can stand in for any one that is lost.
type shard struct {
	shape
	index int
	data  []byte
}

// A shape is what all shards of one message say.
type shape struct {
	lane           wire.Lane // as far as the kind of frame tells
	serial         uint32
	length, shards int
}

const (
	shardHead = 1 + 4 + 4 + 1 + 1
	// shardRoom is the size of the largest shard. The longest message has under 256.
	shardRoom = packetSize - overhead - shardHead
)

func (s shape) shardSize() int { return (s.length + s.shards - 1) / s.shards }

// frames returns the number of frames, with the parity.
func (s shape) frames() int { return s.shards + s.lane.Parities(s.shards) }

// kindOf returns the kind of frame that a lane uses.
func kindOf(lane wire.Lane) byte {
	if lane.Resent() {
		return resentFrame
	}
	return onceFrame
}

var laneOf = map[byte]wire.Lane{onceFrame: wire.Paced, resentFrame: wire.Stream}

// shardFrames cuts data up into buffer, which it enlarges if it must.
func shardFrames(buffer *[]byte, serial uint32, data []byte, room int, lane wire.Lane) [][]byte {
	s := shape{lane, serial, len(data), max(1, (len(data)+room-1)/room)}
	size, frames := shardHead+s.shardSize(), make([][]byte, s.frames())
	all := append((*buffer)[:0], make([]byte, len(frames)*size)...)
	*buffer = all
	for i := range frames {
		f := all[i*size:][:size]
		frames[i], f[0] = f, kindOf(lane)
		binary.BigEndian.PutUint32(f[1:], serial)
		binary.BigEndian.PutUint32(f[5:], uint32(s.length))
		if f[9], f[10] = byte(s.shards), byte(i); i < s.shards {
			copy(f[shardHead:], data[i*s.shardSize():])
			continue
		}
		for _, other := range frames[:s.shards] {
			subtle.XORBytes(f[shardHead:], f[shardHead:], other[shardHead:])
		}
	}
	return frames
}

func parseShard(frame []byte) (shard, error) {
	if len(frame) < shardHead {
		return shard{}, errFrame
	}
	lane, known := laneOf[frame[0]]
	length := binary.BigEndian.Uint32(frame[5:])
	if length > wire.MaxSize {
		return shard{}, fmt.Errorf("message of %d bytes: the limit is %d", length, wire.MaxSize)
	}
	s := shard{shape{lane, serialOf(frame), int(length), int(frame[9])}, int(frame[10]), frame[shardHead:]}
	if !known || s.shards == 0 || s.frames() > 256 || s.index >= s.frames() || len(s.data) != s.shardSize() {
		return shard{}, errFrame
	}
	return s, nil
}

func serialOf(frame []byte) uint32 { return binary.BigEndian.Uint32(frame[1:]) }

// A shardSet has a bit for each frame of a message.
type shardSet [32]byte

func (s *shardSet) has(i int) bool { return s[i/8]&(1<<(i%8)) != 0 }
func (s *shardSet) add(i int)      { s[i/8] |= 1 << (i % 8) }
