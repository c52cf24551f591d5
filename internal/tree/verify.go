package tree

import "slices"

// checksAtOnce bounds the pairings between two wakes, so that a search for liars
// never keeps the leader from its heartbeats.
const checksAtOnce = 64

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
	o.done, o.signers = true, sum.Signers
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
	// An unproven relay's group is covered in another way.
	return o.failures > 0
}

// checkQueue checks the next parts in line, unless the round no longer needs them.
func (r *Root) checkQueue(o *round) {
	if o.done {
		o.queue = nil
	}
	var reports, pieces []*part
	for len(o.queue) > 0 && len(reports)+len(pieces) < checksAtOnce {
		p := o.queue[0]
		switch o.queue = o.queue[1:]; {
		case p.verdict == valid || p.verdict == wrong:
		case p != o.pieceOf[p.from]:
			reports = append(reports, p)
		default:
			pieces = append(pieces, p)
		}
	}
	// Often it is only relays that lie, and one pairing clears all these pieces.
	if len(pieces) > 2 && o.failures <= 1 && r.clear(o, pieces) {
		pieces = nil
	}
	r.check(o, append(reports, pieces...))
}

func (r *Root) clear(o *round, pieces []*part) bool {
	if _, ok := o.sum(pieces); !ok {
		return false
	}
	for _, p := range pieces {
		p.verdict = plausible
		r.witnesses[p.from].doubt.learn(plausible)
		r.recount(o, p.tally)
	}
	return true
}

// sample checks the first report that is due. If the relays have turned
// dishonest together, that shows it long before the total would.
func (r *Root) sample(o *round, t *tally) {
	if o.sampled || o.done || t.best == nil || t.best.verdict != unchecked {
		return
	}
	o.sampled = true
	report := t.best
	if r.check(o, []*part{report}); report.verdict == wrong {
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
