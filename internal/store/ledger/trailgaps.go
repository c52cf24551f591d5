package ledger

import (
	"errors"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"
)

// A replica's trail lacks the time before it joined, and any for which it was away. It takes those
// hashes from other replicas. They are not synced: one that is lost is missed and taken again.
// So is one that its neighbours show to be damaged.

// TrailSpan returns the indexes of the hashes that the trail should hold: those from first up to end,
// and before them those of edge. A ledger that keeps no trail has none.
func (l *Ledger) TrailSpan() (edge []int64, first, end int64) {
	floor := l.Floor()
	size := uint64(l.firstTrailFile(floor)) << trailLevels
	if !l.config.Trail || size >= floor-1 {
		return nil, 0, 0
	}
	for n := size; n > 0; n &= n - 1 {
		level := bits.TrailingZeros64(n)
		edge = append(edge, tlog.StoredHashIndex(level, int64(n>>level)-1))
	}
	return edge, tlog.StoredHashCount(int64(size)), tlog.StoredHashCount(int64(floor - 1))
}

// StoredHash returns the hash at any index, if history or the trail has it. It takes one for
// damaged if its children or its parent contradict it, and neither confirms it.
func (l *Ledger) StoredHash(index int64) (hash tlog.Hash, ok bool) {
	if hash, ok = l.uncheckedHash(index); !ok {
		return hash, false
	}
	level, n := tlog.SplitStoredHashIndex(index)
	byChildren, hasChildren := l.fitsChildren(level, n)
	if byChildren {
		return hash, true
	}
	byParent, hasParent := l.fitsChildren(level+1, n/2)
	return hash, byParent || !hasChildren && !hasParent
}

// fitsChildren reports whether the nth hash of a level is that of the two below it, and whether all three are there.
func (l *Ledger) fitsChildren(level int, n int64) (fits, known bool) {
	if level == 0 {
		return false, false
	}
	own, hasOwn := l.uncheckedHash(tlog.StoredHashIndex(level, n))
	left, hasLeft := l.uncheckedHash(tlog.StoredHashIndex(level-1, 2*n))
	right, hasRight := l.uncheckedHash(tlog.StoredHashIndex(level-1, 2*n+1))
	known = hasOwn && hasLeft && hasRight
	return known && own == tlog.NodeHash(left, right), known
}

func (l *Ledger) uncheckedHash(index int64) (hash tlog.Hash, ok bool) {
	if index < 0 || index >= tlog.StoredHashCount(int64(l.Head().Number)) {
		return hash, false
	}
	hashes, err := l.readTrail([]int64{index})
	if err != nil {
		return hash, false
	}
	return hashes[0], hashes[0] != tlog.Hash{}
}

// AddToTrail stores the hash at an index of the [Ledger.TrailSpan].
func (l *Ledger) AddToTrail(index int64, hash tlog.Hash) error {
	name, offset := trailPlace(tlog.SplitStoredHashIndex(index))
	f, err := l.fsys.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(hash[:], offset)
	return errors.Join(err, f.Close())
}
