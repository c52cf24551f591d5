package cosign

import (
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A bridge takes the frontier of a log from one size to a later one. It is the roots of the largest
// complete subtrees that hold the leaves between, from left to right. Over 30 leaves that is about 5 hashes, however long the log.

// bridgeLevel returns the height of the first subtree of a bridge.
func bridgeLevel(from, to uint64) int { return min(bits.TrailingZeros64(from), bits.Len64(to-from)-1) }

// BridgeIndexes returns where a [tlog.HashReader] has the hashes of the bridge between two sizes.
func BridgeIndexes(from, to uint64) (indexes []int64) {
	for from < to {
		level := bridgeLevel(from, to)
		indexes, from = append(indexes, tlog.StoredHashIndex(level, int64(from>>level))), from+1<<level
	}
	return indexes
}

// Cross returns the frontier at a later size, given the hashes of the bridge, joined. Whatever they are, that log extends f.
func (f Frontier) Cross(to uint64, bridge []byte) (Frontier, error) {
	for f.size < to && to <= maxNumber && len(bridge) >= tlog.HashSize {
		level, root := bridgeLevel(f.size, to), Hash(bridge)
		kept := len(f.hashes) - bits.TrailingZeros64(^(f.size >> level))
		for _, left := range slices.Backward(f.hashes[kept:]) {
			root = tlog.NodeHash(left, root)
		}
		f, bridge = Frontier{f.size + 1<<level, append(f.hashes[:kept:kept], root)}, bridge[tlog.HashSize:]
	}
	if f.size != to || len(bridge) > 0 {
		return Frontier{}, errors.New("those hashes are no bridge to that size")
	}
	return f, nil
}
