package tree

import (
	"slices"
	"time"
)

const (
	// lotSize pieces share a pairing, and those of a lot that fails get one each. It is
	// about √1,400, at which one liar costs as many pairings as the lots themselves.
	// Searching deeper would not help: with a quarter wrong, no search saves over a fifth.
	lotSize = 32

	// sliceOpen is the pairings between two looks at the replica's messages: 70 ms on
	// one core, well under the time for which standbys wait. A round that is done gets an eighth of that.
	sliceOpen, sliceDone = 64, 8

	// An inspection of over longInspection pieces can take over 100 ms on four cores. There, one pairing
	// on the first half of the count is worth its price, for the inspection may begin half a round sooner.
	longInspection = 300

	// repairTakes is how long after a wrong piece the next is presumed wrong as well, and is
	// left until [sweepFrom]. So one who keeps lying costs a pairing in every fifth round.
	repairTakes = 4500 * time.Millisecond
)

// An inspection counts a round the careful way: its sum holds only what has been verified. A clean one
// begins with the valid total of a round that is done, and any other with the reports that are valid
// singly. Neither has a use for the relays' later reports, since the leader has by then asked everyone itself.
// At worst it takes a pairing for every witness, and one for every lot, relay and [courier].
type inspection struct {
	*sum
	fresh   []*part // unmarked pieces that wait for a lot to fill
	suspect []*part // the pieces of lots that failed
	busy    bool    // the last slice did work, so there may be more
	clean   bool    // it began with a total that was valid and reached the threshold
}

func (a *inspection) offer(p *part) {
	if !a.signers.Has(p.from) {
		a.fresh = append(a.fresh, p)
	}
}

// beginInspection verifies a report of each group, and has everyone else asked at once.
func (r *Root) beginInspection(o *round, now time.Time) {
	a := &inspection{sum: newSum(r.env.Crypto, o.roster, &o.proposal.Stamp)}
	o.inspection = a
	for open := slices.Clone(o.tallies); len(open) > 0; {
		var reports []*part
		for _, t := range open {
			if t.best != nil {
				reports = append(reports, t.best)
			}
		}
		open = open[:0]
		for _, p := range a.addSingly(reports) {
			t := o.tallyOf[p.signers[0]]
			r.blame(o, p, now)
			t.discard(p)
			t.step = whenDue // those whom it listed have not been asked
			open = append(open, t)
		}
	}
	if o.done() {
		o.keepResult()
	}
	for _, p := range o.pieces {
		if p != nil && !p.distrusted {
			a.offer(p)
		}
	}
	o.askAll(now)
}

// keepResult makes the inspection of a round that is done go on from its result, or relays that spoil
// a report which has been counted could keep a signer of the first certificate out of the full one.
// A report that shares a signer with the result cannot be added to it, so its other members are asked.
func (o *round) keepResult() {
	o.inspection.reset(*o.result)
	var beside []*part
	for _, t := range o.tallies {
		switch {
		case t.best == nil:
		case slices.ContainsFunc(t.best.signers, o.result.Signers.Has):
			t.step = whenDue
		default:
			beside = append(beside, t.best)
		}
	}
	o.inspection.addSingly(beside)
}

// discard forgets what the sender of a wrong report has said, and falls back on the next best.
func (t *tally) discard(wrong *part) {
	t.best = nil
	for _, c := range t.carriers {
		if c.relay.Index == wrong.from {
			c.report, c.onTime = nil, nil
		} else if c.report.size() > t.best.size() {
			t.best = c.report
		}
	}
}

// continueInspection spends one slice of pairings, on what is most likely to be valid.
func (r *Root) continueInspection(o *round, now time.Time, closing bool) {
	a, slice := o.inspection, sliceOpen
	if o.done() {
		slice = sliceDone
	}
	if wanted := o.roster.Threshold - a.count - len(a.fresh); !o.done() && wanted > 0 {
		r.inspectCouriers(o, wanted, now)
	}
	repairable := o.repairable(now)
	hoped := a.count + len(a.fresh) + len(a.suspect)
	n := len(a.fresh) / lotSize * lotSize
	if closing || !o.done() && hoped+repairable >= o.roster.Threshold {
		n = len(a.fresh) // no lot needs to be full any more
	}
	lots := slices.Collect(slices.Chunk(shift(&a.fresh, min(n, slice*lotSize)), lotSize))
	a.suspect = append(a.suspect, slices.Concat(a.add(lots...)...)...)

	singles := shift(&a.suspect, slice-len(lots))
	if len(singles) == 0 && !o.done() && a.count < o.roster.Threshold && a.count+repairable >= o.roster.Threshold {
		slices.SortStableFunc(o.distrusted, func(p, q *part) int {
			return o.witnesses[p.from].distrust.earned.Compare(o.witnesses[q.from].distrust.earned)
		})
		singles = shift(&o.distrusted, min(slice-len(lots), repairable))
	}
	a.busy = len(lots)+len(singles) > 0
	for _, p := range a.addSingly(slices.DeleteFunc(singles, func(p *part) bool { return a.signers.Has(p.from) })) {
		r.blame(o, p, now)
	}
}

// repairable counts the pieces of distrusted witnesses that are worth a pairing by now.
func (o *round) repairable(now time.Time) (n int) {
	if !now.Before(o.sweepAt) {
		return len(o.distrusted)
	}
	for _, p := range o.distrusted {
		if now.Sub(o.witnesses[p.from].distrust.earned) >= repairTakes {
			n++
		}
	}
	return n
}

func (r *Root) blame(o *round, p *part, now time.Time) {
	w := o.witnesses[p.from]
	w.distrust.impose(now, distrustFor)
	r.counters.Lies++
	if w.post != nil {
		w.post.ended = true
	}
}

// shift takes up to n from the front of a queue.
func shift(queue *[]*part, n int) []*part {
	n = min(n, len(*queue))
	front := (*queue)[:n:n]
	*queue = (*queue)[n:]
	return front
}
