package snapshot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
)

// A key is the path of a name through the trie, from the highest bit down.
type key [sha256.Size]byte

const keyBits = 8 * sha256.Size

func keyOf(name []byte) key { return sha256.Sum256(name) }

func (k *key) bit(depth int) int { return int(k[depth/8] >> (7 - depth%8) & 1) }

func (k *key) set(depth int) { k[depth/8] |= 0x80 >> (depth % 8) }

// startBits of a key tell nearly any two names apart, so only those are kept. Where
// they do not, the names are hashed again.
const startBits = 32

func startOf(name []byte) uint32 {
	k := keyOf(name)
	return binary.BigEndian.Uint32(k[:])
}

// A keyed is some bytes that begin with a checked name, and the start of its key.
type keyed struct {
	start uint32
	data  []byte
}

func (k keyed) name() []byte { return nextName(k.data) }

// has reports whether that is k's name. No name is the beginning of another.
func (k keyed) has(name []byte) bool { return bytes.HasPrefix(k.data, name) }

func (k keyed) bit(depth int) int {
	if depth >= startBits {
		return laterBit(k.data, depth)
	}
	return int(k.start << depth >> (startBits - 1))
}

func laterBit(data []byte, depth int) int {
	whole := keyOf(nextName(data))
	return whole.bit(depth)
}

// compare orders by key.
func (k keyed) compare(other keyed) int {
	if k.start != other.start {
		return cmp.Compare(k.start, other.start)
	}
	name := k.name()
	if other.has(name) {
		return 0
	}
	a, b := keyOf(name), keyOf(other.name())
	return bytes.Compare(a[:], b[:])
}
