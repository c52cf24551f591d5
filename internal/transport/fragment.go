package transport

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// A message is cut into shards of one size, each of which goes in a fragment:
//
//	index, shards, the message's length (2), shard
//
// Their packets have consecutive counters. Three or more shards are followed by
// their exclusive or, which can stand in for any one that is lost.
const (
	fragmentHead = 4
	maxShard     = packetSize - expressHead - fragmentHead - tagSize
	maxShards    = 40
)

// fragments cuts up a message of at most maxShards*maxShard bytes.
func fragments(data []byte) [][]byte {
	shards := max(1, (len(data)+maxShard-1)/maxShard)
	size, all := shardSize(len(data), shards), make([][]byte, shards, shards+1)
	if shards >= 3 {
		all = all[:shards+1]
	}
	for i := range all {
		all[i] = make([]byte, fragmentHead+size)
		all[i][0], all[i][1] = byte(i), byte(shards)
		binary.BigEndian.PutUint16(all[i][2:], uint16(len(data)))
		if shard := all[i][fragmentHead:]; i < shards {
			copy(shard, data[i*size:])
		} else {
			for _, other := range all[:shards] {
				subtle.XORBytes(shard, shard, other[fragmentHead:])
			}
		}
	}
	return all
}

func shardSize(length, shards int) int { return (length + shards - 1) / shards }

// An assembler holds the few messages of which fragments are missing.
type assembler []*assembly

type assembly struct {
	first  uint64 // the counter of fragment 0
	began  time.Time
	length int
	shards [][]byte // with the parity last; nil once the message is whole
}

const maxAssemblies = 8

var errFragment = errors.New("a fragment that does not fit its message")

// add keeps fragment, and returns its message if that is now whole.
func (as *assembler) add(counter uint64, fragment []byte, now time.Time) ([]byte, error) {
	if len(fragment) <= fragmentHead {
		return nil, errFragment
	}
	index, shards, length := int(fragment[0]), int(fragment[1]), int(binary.BigEndian.Uint16(fragment[2:]))
	shard := fragment[fragmentHead:]
	if shards < 1 || shards > maxShards || index > shards || len(shard) != shardSize(length, shards) {
		return nil, errFragment
	}
	if shards == 1 {
		return shard, nil
	}
	first := counter - uint64(index)
	i := slices.IndexFunc(*as, func(a *assembly) bool { return a.first == first })
	if i < 0 {
		if len(*as) == maxAssemblies {
			*as = slices.Delete(*as, 0, 1)
		}
		i, *as = len(*as), append(*as, &assembly{first, now, length, make([][]byte, shards+1)})
	}
	a := (*as)[i]
	if a.shards == nil {
		return nil, nil
	}
	if a.length != length || len(a.shards) != shards+1 {
		return nil, errFragment
	}
	a.shards[index] = shard
	return a.whole(len(shard)), nil
}

func (a *assembly) whole(size int) []byte {
	absent := func(shard []byte) bool { return shard == nil }
	missing, parity := slices.IndexFunc(a.shards, absent), len(a.shards)-1
	if slices.ContainsFunc(a.shards[missing+1:], absent) {
		return nil
	}
	if missing != parity {
		rebuilt := make([]byte, size)
		for _, shard := range a.shards {
			subtle.XORBytes(rebuilt, rebuilt, shard)
		}
		a.shards[missing] = rebuilt
	}
	data := slices.Concat(a.shards[:parity]...)[:a.length]
	a.shards = nil
	return data
}

func (as *assembler) expire(now time.Time) {
	*as = slices.DeleteFunc(*as, func(a *assembly) bool { return now.Sub(a.began) > 2*time.Second })
}
