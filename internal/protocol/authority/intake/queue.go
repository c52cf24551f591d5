package intake

import (
	"cmp"
	"slices"

	"halden.example/halden/cosign"
)

const (
	// Large is the size above which a change is stored as a file of its own, and goes to the witnesses as a batch.
	Large = 16 << 10

	// maxBundle bounds several changes that go as one batch, so that they have fewer
	// edits than a statement may.
	maxBundle = 16 << 20
)

// A Queue is the changes that no statement has taken, in the order in which they were taken.
//
// A change may overtake others, but never one that touches a name that it touches
// too, unless both only advance its serial. Those edits commute, as do edits of
// different names, so the result is always the same as if the changes had been made in order.
// Each zone on the way must be one that the gate would pass, so neither may it overtake one within its [Reach], or one that has a base.
type Queue struct {
	Changes []*Change // in rising order of Seq
	// Load returns a stored change, or nil if this replica does not have it yet.
	// Nothing overtakes such a change, since its names are not known.
	Load func(cosign.Digest) []byte
	// InOrder is for a signed zone, in which a signature can rest on records at any name. Only a change that is [Change.Aloof] may
	// then overtake, and none that is forced, adds a digest of the zone, or may move a cut above its names.
	InOrder bool
}

// Signs reports whether a change that is at hand adds keys, signatures or a digest of the zone.
func (q Queue) Signs() bool {
	return slices.ContainsFunc(q.Changes, func(c *Change) bool {
		if c.Survey != nil { // as a batch has
			return c.Survey.signs
		}
		if data := q.Data(c); c.signs == nil && data != nil {
			c.signs = new(signs(data))
		}
		return c.signs != nil && *c.signs
	})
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

// Without returns q less some changes, which go ahead of all that are left.
func (q Queue) Without(gone ...[]*Change) Queue {
	if set := setOf(gone...); len(set) > 0 {
		q.Changes = slices.DeleteFunc(slices.Clone(q.Changes), func(c *Change) bool { return set[c.Seq] })
	}
	return q
}

// Small chooses up to count small changes of so many bytes in all, to go ahead of the rest.
//
// If not all fit, the smallest get up to a quarter of the room and the oldest the rest. So
// a backlog drains in order, and yet does not hold up a short change to another name.
func (q Queue) Small(bytes, count int) []*Change {
	if chosen, all := q.oldest(bytes, count); all {
		return chosen
	}
	short := q.Smallest(bytes/4, count/4)
	for _, c := range short {
		bytes -= c.Size()
	}
	old, _ := q.Without(short).oldest(bytes, count-len(short))
	return append(short, old...)
}

// oldest chooses small changes in order while they fit, and reports whether all did. The
// first is taken whatever its size.
func (q Queue) oldest(bytes, count int) (chosen []*Change, all bool) {
	all = true
	chosen = q.choose(isSmall, func(c *Change, taken int) bool {
		bytes -= c.Size()
		all = all && (taken == 0 || taken < count && bytes >= 0)
		return all
	})
	return chosen, all
}

// Smallest chooses as many changes as fit in so many bytes, up to count. It takes
// none of those held, which are on their way by other means.
func (q Queue) Smallest(bytes, count int, held ...[]*Change) []*Change {
	isHeld := setOf(held...)
	bySize := q.choose(func(c *Change) bool { return c.Size() <= bytes && isSmall(c) && !isHeld[c.Seq] }, nil)
	slices.SortStableFunc(bySize, func(a, b *Change) int { return cmp.Compare(a.Size(), b.Size()) })
	n := 0
	for ; n < min(len(bySize), count) && bySize[n].Size() <= bytes; n++ {
		bytes -= bySize[n].Size()
	}
	// One of these may have to wait for a larger one that did not fit.
	wanted := setOf(bySize[:n])
	return q.choose(func(c *Change) bool { return wanted[c.Seq] }, nil)
}

// Batch chooses the next batch: the oldest change that is large, and
// the later ones that can go with it. Small changes may still have to go before it.
func (q Queue) Batch() []*Change {
	first := slices.IndexFunc(q.Changes, (*Change).IsBatch)
	if first < 0 {
		return nil
	}
	size := 0
	q.Changes = q.Changes[first:]
	return q.choose(func(c *Change) bool { return c.IsBatch() && (size == 0 || size+c.Size() <= maxBundle) }, func(c *Change, _ int) bool {
		size += c.Size()
		return true
	})
}

// MayGoFirst reports whether these changes may overtake all the others.
func (q Queue) MayGoFirst(changes []*Change) bool {
	set := setOf(changes)
	return len(q.choose(func(c *Change) bool { return set[c.Seq] }, nil)) == len(changes)
}

func isSmall(c *Change) bool { return !c.IsBatch() }

// choose returns the changes that suit, overtake none they must not, and that want, unless it is nil, then accepts.
// want is told how many have been chosen so far. To hold a batch against others takes tens of milliseconds,
// so that is done only if it suits.
func (q Queue) choose(suits func(*Change) bool, want func(c *Change, taken int) bool) (chosen []*Change) {
	var over passed
	blocked := func(c *Change) bool {
		return c.Reach == AllNames || q.InOrder && !c.Aloof || over.holdsBack(q.survey(c), q.InOrder || c.Reach == NamesAbove)
	}
	last := len(q.Changes) - 1 // that may overtake another
	for q.InOrder && last > 0 && !q.Changes[last].Aloof {
		last--
	}
	for i, c := range q.Changes {
		switch {
		case q.Data(c) == nil:
			return chosen
		case suits(c) && (len(chosen) == i || !blocked(c)) && (want == nil || want(c, len(chosen))):
			chosen = append(chosen, c)
		case i >= last: // nothing can overtake it, and it may be a whole zone
			return chosen
		case c.Base != cosign.Hash{}, q.InOrder && (c.Force || q.survey(c).digests):
			return chosen
		default:
			over.add(q.survey(c), c.IsBatch())
		}
	}
	return chosen
}

func setOf(lists ...[]*Change) map[uint64]bool {
	set := map[uint64]bool{}
	for _, list := range lists {
		for _, c := range list {
			set[c.Seq] = true
		}
	}
	return set
}

// Seqs returns how a plan names changes.
func Seqs(changes []*Change) []uint64 {
	all := make([]uint64, len(changes))
	for i, c := range changes {
		all[i] = c.Seq
	}
	return all
}
