package tree

import (
	"math"
	"slices"
)

// These bound the pairings, and the pieces added, between two wakes, so that a
// search for liars never keeps the leader from its heartbeats.
const (
	checksAtOnce = 64
	piecesAtOnce = 512
)

// finish adds up a round that has enough signers, and verifies the sum. In a
// round without liars, this and [Root.sample] are the leader's only pairings.
func (r *Root) finish(o *round) {
	if o.done || o.count < r.roster.Threshold {
		return
	}
	// A sender may have been caught in another round since its part was counted.
	r.requeue(o)
	if o.count < r.roster.Threshold {
		return
	}
	var parts []*part
	for _, t := range o.tallies {
		parts = t.parts(parts, r.counts(o))
	}
	sum, ok := o.sum(parts)
	if !ok {
		o.failures++
		r.counters.Searches++
		r.requeue(o)
		return
	}
	o.done, o.signers, o.took = true, sum.Signers, r.env.Clock.Now().Sub(o.began)
	r.finished = append(r.finished, Result{o.proposal.Stamp, sum})
}

// requeue recounts a round, and lines up all that cannot count unchecked:
// reports first, since one pairing settles a whole group.
func (r *Root) requeue(o *round) {
	var reports, pieces []*part
	for _, t := range o.tallies {
		r.recount(o, t)
		for _, c := range t.carriers {
			if c.report != nil {
				reports = append(reports, c.report)
			}
		}
		pieces = append(pieces, t.pieces...)
	}
	o.queue = slices.DeleteFunc(append(reports, pieces...), func(p *part) bool { return !r.needsCheck(o, p) })
}

// needsCheck reports whether p cannot count as it is, and is worth a pairing now.
// What is unlikely to be good waits until the round cannot do without it.
func (r *Root) needsCheck(o *round, p *part) bool {
	switch {
	case p.verdict == wrong || r.counts(o)(p):
		return false
	case o.dragging:
		return true
	case p == o.pieceOf[p.from]:
		return r.witnesses[p.from].doubt.hasTurn(o.id.Number, p.from)
	}
	// An unproven relay's group is covered in another way, unless its volley has yet to leave.
	return o.failures > 0 || o.frugal() && p.tally.waiting
}

// checkQueue checks the next parts in line, unless the round no longer needs them.
func (r *Root) checkQueue(o *round) {
	if o.done {
		o.queue = nil
	}
	var singly, together []*part
	size := o.lotSize()
	for len(o.queue) > 0 && len(singly)+len(together)/min(size, piecesAtOnce/checksAtOnce) < checksAtOnce {
		p := o.queue[0]
		o.queue = o.queue[1:]
		switch {
		case p.verdict == valid || p.verdict == wrong:
		case p != o.pieceOf[p.from] || p.verdict == suspect || o.failures > 1 || r.witnesses[p.from].doubt == fullDoubt:
			singly = append(singly, p)
		default:
			together = append(together, p)
		}
	}
	r.clear(o, slices.Collect(slices.Chunk(together, size)))
	r.check(o, singly)
}

// lotSize is how many pieces to check with one pairing. If one in n is wrong, lots of
// √n take the fewest pairings, counting those for going through the lots that fail.
func (o *round) lotSize() int {
	return int(math.Ceil(math.Sqrt(float64(o.inLots+16) / float64(o.spoiltLots+1))))
}

// clear checks pieces by the lot. Those of a lot that fails go to the back of the
// line, where the round may never need them.
func (r *Root) clear(o *round, lots [][]*part) {
	for i, ok := range o.verify(lots) {
		o.inLots += len(lots[i])
		if !ok {
			o.spoiltLots++
			o.queue = append(o.queue, lots[i]...)
		}
		for _, p := range lots[i] {
			p.verdict = suspect
			if ok {
				p.verdict = plausible
				r.witnesses[p.from].doubt.learn(plausible)
			}
			r.recount(o, p.tally)
		}
	}
}

// sample checks the first report that is due. If the relays have turned
// dishonest together, that shows it long before the total would.
func (r *Root) sample(o *round, t *tally) {
	if o.sampled || o.done || t.best == nil || t.best.verdict != unchecked {
		return
	}
	o.sampled = true
	report := t.best
	r.check(o, []*part{report})
	if report.verdict == wrong {
		o.failures = max(o.failures, 1)
		r.requeue(o)
	}
}

// check verifies parts singly, which is the only way in which anyone is blamed.
func (r *Root) check(o *round, parts []*part) {
	o.check(parts)
	now := r.env.Clock.Now()
	for _, p := range parts {
		w, t := r.witnesses[p.from], p.tally
		w.doubt.learn(p.verdict)
		r.recount(o, t)
		if p.verdict != wrong {
			continue
		}
		w.caught = now
		r.counters.Lies++
		if y := w.relay; y != nil {
			y.proven, y.strikes = false, enoughStrikes
		}
		// The relay that lied had seemed to cover its group, so nobody is asking.
		if t.direct == 0 && p != o.pieceOf[p.from] && !t.group.trusted() {
			r.askMissing(o, t, now)
			o.wakeAt = now
		}
	}
}
