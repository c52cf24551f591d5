package sim

import (
	"bytes"
	"hash/maphash"
	"slices"
	"time"
)

// forgetAfter is how long, or up to twice that, bytes and results are remembered
// after their last use. Forgetting costs the simulator time and memory, and changes
// nothing in a run.
const forgetAfter = 10 * time.Second

// shared holds one copy of the bytes that many nodes keep, and the results that
// many nodes compute.
type shared struct {
	copies   generations[uint64, [][]byte] // by fingerprint
	results  generations[any, any]
	founding []byte // the first zone, if the world has it for good
}

// generations is a map that forgets what has not been used between two calls of age.
type generations[K comparable, V any] struct{ young, old map[K]V }

func (g *generations[K, V]) get(key K) (V, bool) {
	v, ok := g.young[key]
	if !ok {
		if v, ok = g.old[key]; ok {
			g.put(key, v)
		}
	}
	return v, ok
}

func (g *generations[K, V]) put(key K, v V) {
	if g.young == nil {
		g.young = map[K]V{}
	}
	g.young[key] = v
}

func (g *generations[K, V]) age() { g.young, g.old = nil, g.young }

func (s *shared) age() bool {
	s.copies.age()
	s.results.age()
	return true
}

var fingerprints = maphash.MakeSeed()

// bytes returns the one copy of data. It is found by its size and its two ends,
// since comparing is ten times quicker than hashing.
func (s *shared) bytes(data []byte) []byte {
	const end, maxAlike = 128, 4
	if len(data) > 0 && bytes.Equal(data, s.founding) {
		return s.founding
	}
	n := min(len(data), end)
	key := maphash.Bytes(fingerprints, data[:n]) + 3*maphash.Bytes(fingerprints, data[len(data)-n:]) + uint64(len(data))
	alike, _ := s.copies.get(key)
	for _, known := range alike {
		if bytes.Equal(known, data) {
			return known
		}
	}
	data = slices.Clip(slices.Clone(data))
	s.copies.put(key, append(alike[max(0, len(alike)+1-maxAlike):], data))
	return data
}

// firstPiece returns where to cut what a node writes. The places depend on the bytes
// around them, so that the same payload mostly gives the same pieces, whatever each
// node has put before it.
func firstPiece(data []byte) int {
	const least, most, mark = 4 << 10, 128 << 10, 0xa7
	data = data[:min(len(data), most)]
	for at := least; at < len(data); at++ {
		i := bytes.IndexByte(data[at:], mark)
		if i < 0 {
			break
		}
		if at += i; data[at-1]%32 == 7 {
			return at
		}
	}
	return len(data)
}

// Share implements [core.Meter].
func (n *node) Share(data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	if n.job != nil {
		n.job.shared = data
	}
	return n.world.shared.bytes(data)
}

// Once implements [core.Meter].
func (n *node) Once(key any, compute func() any) any { return n.world.shared.once(key, compute) }

func (s *shared) once(key any, compute func() any) any {
	result, ok := s.results.get(key)
	if !ok {
		result = compute()
		s.results.put(key, result)
	}
	return result
}
