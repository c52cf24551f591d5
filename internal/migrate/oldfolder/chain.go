package oldfolder

import (
	"bytes"
	"cmp"
	"slices"

	"halden.example/halden/internal/protocol/wire"
)

// retention is how many published changes were remembered.
const retention = 1 << 16

// A Statement was issued, and is not known to be published.
type Statement struct {
	Bytes []byte
	// Batch and Inline are the changes of its payload, in order. If it was adopted, they only list some of those.
	Batch, Inline []wire.Change
}

// A chain is the statements and the waiting changes. Entries name a change by its place among those that were
// taken, and an order by the count of those before it, so each step must be exactly that of the earlier release.
type chain struct {
	waiting  []wire.Change // in the order in which they were taken
	taken    uint64
	released uint64      // statements up to this one are published
	open     []Statement // those that follow

	known     map[[16]byte]bool // the IDs of the changes in waiting, open and published
	published [][16]byte        // oldest first
}

func (c *chain) last() uint64 { return c.released + uint64(len(c.open)) }

// add takes a change, unless it is a repeat.
func (c *chain) add(e wire.Change) {
	if !c.known[e.ID] {
		c.taken++
		e.Seq, c.known[e.ID] = c.taken, true
		c.waiting = append(c.waiting, e)
	}
}

// take removes some of the waiting changes, and returns them.
func (c *chain) take(chosen func(wire.Change) bool) (taken []wire.Change) {
	c.waiting = slices.DeleteFunc(c.waiting, func(e wire.Change) bool {
		if chosen(e) {
			taken = append(taken, e)
		}
		return chosen(e)
	})
	return taken
}

func (c *chain) takeInOrder(seqs []uint64) []wire.Change {
	place := map[uint64]int{}
	for i, seq := range seqs {
		place[seq] = i + 1
	}
	taken := c.take(func(e wire.Change) bool { return place[e.Seq] > 0 })
	slices.SortFunc(taken, func(a, b wire.Change) int { return place[a.Seq] - place[b.Seq] })
	return taken
}

func (c *chain) abandon(seq uint64) {
	for _, e := range c.takeInOrder([]uint64{seq}) {
		delete(c.known, e.ID)
	}
}

// release returns the statements that are published if number n is.
func (c *chain) release(n uint64) (released []Statement) {
	if n = min(n, c.last()); n <= c.released {
		return nil
	}
	released, c.open, c.released = c.open[:n-c.released], c.open[n-c.released:], n
	for _, e := range changesOf(released) {
		c.published = append(c.published, e.ID)
	}
	for ; len(c.published) > retention; c.published = c.published[1:] {
		delete(c.known, c.published[0])
	}
	return released
}

// adopt puts a statement with those changes in place of any from its number on, and returns those that are thereby published.
func (c *chain) adopt(n uint64, statement []byte, prints []wire.Fingerprint, published bool) []Statement {
	var released []Statement
	if n <= c.released || n > c.last()+1 && !published {
		return nil
	} else if n > c.last()+1 {
		released = c.release(c.last())
		c.released = n - 1
	}
	if i := n - c.released - 1; n > c.last() || !bytes.Equal(c.open[i].Bytes, statement) {
		c.retract(i)
		listed := map[[16]byte]bool{}
		for _, f := range prints {
			listed[f.ID] = true
		}
		s := Statement{Bytes: statement, Inline: c.take(func(e wire.Change) bool { return listed[e.ID] })}
		for _, f := range prints {
			if !c.known[f.ID] {
				s.Inline, c.known[f.ID] = append(s.Inline, wire.Change{Fingerprint: f}), true
			}
		}
		c.open = append(c.open, s)
	}
	if published {
		released = slices.Concat(released, c.release(n))
	}
	return released
}

// retract keeps only so many open statements. The changes of the others wait again.
func (c *chain) retract(kept uint64) {
	for _, e := range changesOf(c.open[kept:]) {
		if e.Seq == 0 {
			delete(c.known, e.ID)
		} else {
			c.waiting = append(c.waiting, e)
		}
	}
	c.open = slices.Clip(c.open[:kept])
	slices.SortFunc(c.waiting, bySeq)
}

// unpublished returns the changes that were taken and may not be published, in order.
func (c *chain) unpublished() []wire.Change {
	all := slices.DeleteFunc(append(changesOf(c.open), c.waiting...), func(e wire.Change) bool { return e.Seq == 0 })
	slices.SortFunc(all, bySeq)
	return all
}

func bySeq(a, b wire.Change) int { return cmp.Compare(a.Seq, b.Seq) }

func changesOf(statements []Statement) (all []wire.Change) {
	for _, s := range statements {
		all = append(append(all, s.Batch...), s.Inline...)
	}
	return all
}
