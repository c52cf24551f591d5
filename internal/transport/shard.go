package transport

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// A message is cut into shards of one size, each of which is a frame:
//
//	kind, the message's serial (4), its length (4), shards, index, the shard
//
// If it is sent only once, three or more shards are followed by their exclusive or,
// which can stand in for any one that is lost.
type shard struct {
	shape
	index int
	data  []byte
}

// A shape is what all shards of one message say.
type shape struct {
	resent         bool
	serial         uint32
	length, shards int
}

const shardHead = 1 + 4 + 4 + 1 + 1

// shardRoom returns the size of the largest shard that fits in sender's packets.
// Even with the longest name, the longest message has under 256 of them.
func shardRoom(sender core.Peer) int { return packetSize - overhead(sender) - shardHead }

func (s shape) shardSize() int { return (s.length + s.shards - 1) / s.shards }

// frames returns the number of frames, with the parity.
func (s shape) frames() int {
	if !s.resent && s.shards >= 3 {
		return s.shards + 1
	}
	return s.shards
}

// shardFrames cuts data up into buffer, which it enlarges if it must.
func shardFrames(buffer *[]byte, serial uint32, data []byte, room int, resent bool) [][]byte {
	s := shape{resent, serial, len(data), max(1, (len(data)+room-1)/room)}
	size, frames := shardHead+s.shardSize(), make([][]byte, s.frames())
	all := append((*buffer)[:0], make([]byte, len(frames)*size)...)
	*buffer = all
	for i := range frames {
		f := all[i*size:][:size]
		if frames[i], f[0] = f, onceFrame; resent {
			f[0] = resentFrame
		}
		binary.BigEndian.PutUint32(f[1:], serial)
		binary.BigEndian.PutUint32(f[5:], uint32(s.length))
		if f[9], f[10] = byte(s.shards), byte(i); i < s.shards {
			copy(f[shardHead:], data[i*s.shardSize():])
			continue
		}
		for _, other := range frames[:i] {
			subtle.XORBytes(f[shardHead:], f[shardHead:], other[shardHead:])
		}
	}
	return frames
}

func parseShard(frame []byte) (shard, error) {
	if len(frame) < shardHead || frame[0] != onceFrame && frame[0] != resentFrame {
		return shard{}, errFrame
	}
	length := binary.BigEndian.Uint32(frame[5:])
	if length > wire.MaxSize {
		return shard{}, fmt.Errorf("message of %d bytes: the limit is %d", length, wire.MaxSize)
	}
	s := shard{shape{frame[0] == resentFrame, serialOf(frame), int(length), int(frame[9])}, int(frame[10]), frame[shardHead:]}
	if s.index >= s.frames() || len(s.data) != s.shardSize() {
		return shard{}, errFrame
	}
	return s, nil
}

func serialOf(frame []byte) uint32 { return binary.BigEndian.Uint32(frame[1:]) }

// A shardSet has a bit for each frame of a message.
type shardSet [32]byte

func (s *shardSet) has(i int) bool { return s[i/8]&(1<<(i%8)) != 0 }
func (s *shardSet) add(i int)      { s[i/8] |= 1 << (i % 8) }
