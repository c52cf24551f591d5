package ledger

import (
	"errors"

	"golang.org/x/mod/sumdb/tlog"
)

// A replica's trail lacks the time before it joined, and any for which it was away. It takes those
// hashes from other replicas. They are not synced: one that is lost is missed and taken again.
// So is one that its neighbours show to be damaged.

// TrailEnd returns how many hashes the trail should hold: those of the oldest statements, which the ledger has
// pruned or never had. It is 0 for a ledger that keeps no trail, and is for the writing goroutine.
func (l *Ledger) TrailEnd() int64 {
	if !l.config.Trail {
		return 0
	}
	return tlog.StoredHashCount(int64(max(l.Floor()-1, l.emptyTo[Statements])))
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

// AddToTrail stores the hash at an index below [Ledger.TrailEnd].
func (l *Ledger) AddToTrail(index int64, hash tlog.Hash) error {
	name, offset := trailPlace(tlog.SplitStoredHashIndex(index))
	f, err := l.fsys.Create(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(hash[:], offset)
	return errors.Join(err, f.Close())
}
