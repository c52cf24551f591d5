package snapshot

import (
	"cmp"
	"math"
)

// A Limit is the most bytes that a log's statements allow its snapshot. It is from [MaxSize] to [MaxLimit], or 0 in
// a log that states none. That one has the bounds that the first clients know: [MaxSize], [MaxBatch] and [MaxEdits].
type Limit int64

// MaxLimit is the highest limit that a log can state.
const MaxLimit Limit = 64 << 30

// Valid reports whether a statement can state l.
func (l Limit) Valid() bool { return MaxSize <= l && l <= MaxLimit }

// Size bounds [Snapshot.Size].
func (l Limit) Size() int { return fit(cmp.Or(l, MaxSize)) }

// Batch bounds the bytes of a statement's batch. With a stated limit that holds the [Diff] of any two
// snapshots within it: a removal is shorter than its entry, and a replacement is under a third longer.
func (l Limit) Batch() int { return fit(cmp.Or(l*5/2, MaxBatch)) }

// fit is for 32-bit machines, which can check such a statement and cannot hold its payload.
func fit(l Limit) int { return int(min(l, math.MaxInt-MaxBatch)) }

// ForNext returns the limit within which the change after s is made, in a log that has l. Without a
// zone there is no client to stop, so the first zone may bring a limit with it.
func (l Limit) ForNext(s *Snapshot) Limit {
	if s.Len() == 0 {
		return cmp.Or(l, MaxSize)
	}
	return l
}
