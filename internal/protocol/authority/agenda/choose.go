package agenda

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

const (
	// Large is the size above which a change is stored beside the log, and goes
	// to the witnesses as a batch.
	Large = 16 << 10

	// What one proposal carries of the newest changes, and of older ones. Having two
	// budgets keeps a backlog from delaying what comes after it. The second is small,
	// since there is a backlog just when the witnesses have most to do.
	newBudget = 24 << 10
	oldBudget = 6 << 10

	// A smaller backlog is left to the proposals. A batch costs every witness a file
	// and its syncs, just after the outage that the backlog comes from.
	bundleFrom = 16 * oldBudget

	bundleChanges = 2048
	bundleBytes   = 16 << 20
)

// A Queue is the changes that no statement has taken, in order of acknowledgement.
//
// A change may overtake others, but never one that touches a name that it touches
// too. Edits of different names commute, so the result is always the same as if
// the changes had been made in order.
type Queue struct {
	Changes []*Change
	// Old is the Seq up to which changes have waited for several seconds.
	Old uint64
	// Load returns a stored change, or nil if this replica does not have it yet.
	// Nothing overtakes such a change, since its names are not known.
	Load func(cosign.Digest) []byte
}

// Data returns the encoding of c, or nil.
func (q Queue) Data(c *Change) []byte {
	if c.Stored.Size > 0 {
		return q.Load(c.Stored)
	}
	return c.Data
}

// Join returns the encodings of changes, one after another, if all are at hand.
func (q Queue) Join(changes []*Change) (data []byte, ok bool) {
	for _, c := range changes {
		part := q.Data(c)
		if part == nil || len(changes) == 1 {
			return part, part != nil
		}
		data = append(data, part...)
	}
	return data, true
}

// choose returns the changes that want accepts and that overtake none they must not.
func (q Queue) choose(want func(*Change) bool) (chosen []*Change) {
	passed := map[snapshot.Name]bool{}
	for i, c := range q.Changes {
		blocked := false
		if len(passed) > 0 {
			names, known := q.names(c)
			blocked = !known || slices.ContainsFunc(names, func(n snapshot.Name) bool { return passed[n] })
		}
		if !blocked && q.Data(c) != nil && want(c) {
			chosen = append(chosen, c)
		} else if i < len(q.Changes)-1 {
			names, known := q.names(c)
			if !known {
				break
			}
			for _, n := range names {
				passed[n] = true
			}
		}
	}
	return chosen
}

func (q Queue) names(c *Change) ([]snapshot.Name, bool) {
	if c.names == nil {
		data := q.Data(c)
		if data == nil {
			return nil, false
		}
		changes, _ := snapshot.ParseChanges(data) // checked before it was proposed
		c.names = []snapshot.Name{}
		for _, change := range changes {
			for _, e := range change.Edits {
				c.names = append(c.names, e.Name)
			}
		}
		c.names = slices.Compact(c.names)
	}
	return c.names, true
}

// Inline chooses the changes that ride in the next proposal. batch is the one that
// is being spread, if any. Those that wait for it do not ride even in the statement that
// names it, whose round has enough to do.
func (q Queue) Inline(batch []*Change) []*Change {
	inBatch := setOf(batch)
	newest, newSize := uint64(0), 0 // the changes after newest fit in one budget
	for _, c := range slices.Backward(q.Changes) {
		if newSize+len(c.Data) > newBudget || c.Seq <= q.Old {
			newest = c.Seq
			break
		}
		newSize += len(c.Data)
	}
	within := func(budget int, free func(*Change) bool) []*Change {
		return q.choose(func(c *Change) bool {
			if c.Stored.Size > 0 || inBatch[c] || !free(c) && len(c.Data) > budget {
				return false
			}
			if !free(c) {
				budget -= len(c.Data)
			}
			return true
		})
	}
	chosen := within(max(oldBudget, q.firstSize()), func(c *Change) bool { return c.Seq > newest })

	// New changes that wait behind old ones leave them their room. Or on a busy zone, more
	// would join the backlog of a popular name than leave it.
	riding, room := setOf(chosen), newSize
	for _, c := range chosen {
		room -= len(c.Data)
	}
	if room <= 0 {
		return chosen
	}
	return within(room, func(c *Change) bool { return riding[c] })
}

// Continue is [Queue.Inline] for a proposal that should begin with the changes whose Seqs
// are in first, chosen when seen was the newest. It fails if too many have come since.
func (q Queue) Continue(batch []*Change, first []uint64, seen uint64) ([]*Change, bool) {
	inBatch, room := setOf(batch), oldBudget
	chosen := q.choose(func(c *Change) bool {
		if c.Stored.Size > 0 || inBatch[c] {
			return false
		}
		if c.Seq > seen {
			room -= len(c.Data)
			return true
		}
		_, found := slices.BinarySearch(first, c.Seq)
		return found
	})
	return chosen, room >= 0
}

func setOf(changes []*Change) map[*Change]bool {
	set := make(map[*Change]bool, len(changes))
	for _, c := range changes {
		set[c] = true
	}
	return set
}

// firstSize is the size of the oldest small change, which must fit however large it is.
func (q Queue) firstSize() int {
	for _, c := range q.Changes {
		if c.Stored.Size == 0 {
			return len(c.Data)
		}
	}
	return 0
}

// Batch chooses the changes to spread ahead of a statement: the large ones, and
// those that the last statement left over, if there are many.
// Changes up to the Seq seen were there at the last statement.
func (q Queue) Batch(seen uint64) []*Change {
	leftOver := 0
	for _, c := range q.Changes {
		if c.Seq <= seen {
			leftOver += len(c.Data)
		}
	}
	count, size := 0, 0
	return q.choose(func(c *Change) bool {
		own := len(c.Data) + c.Stored.Size
		if c.Stored.Size == 0 && (c.Seq > seen || leftOver <= bundleFrom) || count >= bundleChanges || count > 0 && size+own > bundleBytes {
			return false
		}
		count, size = count+1, size+own
		return true
	})
}

// Seqs returns how an [Issue] names changes.
func Seqs(changes []*Change) []uint64 {
	all := make([]uint64, len(changes))
	for i, c := range changes {
		all[i] = c.Seq
	}
	return all
}
