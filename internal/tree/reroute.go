package tree

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/core"
)

const (
	// A group that has this share of its signers by its own deadline has relays that
	// work. The rest of it is asked only once the whole round is overdue.
	workingPercent = 40

	// When this share of the signers that are due is in groups that fail, something
	// large has happened, and the distant groups will have suffered it as well.
	// Waiting for their deadlines to show that would cost a whole round trip.
	alarmPercent = 25

	stuckAfter   = 700 * time.Millisecond // then even the witnesses thought dead are asked
	longestRetry = time.Second
	// While all witnesses are slow, a relay that is there is left alone for this
	// long, unless it falls far behind the others.
	leeway = 2 * time.Second
)

// watch asks around the relays of overdue groups and judges finished ones. It
// returns when to look again.
func (r *Root) watch(o *round, now time.Time) time.Time {
	// Deadlines run on a clock that is behind by however slow this round's scouts are.
	excuse := o.excuse()
	return r.keepDeadlines(o, now.Add(-excuse)).Add(excuse)
}

func (r *Root) keepDeadlines(o *round, now time.Time) time.Time {
	if !o.done && !o.dragging && now.Sub(o.began) >= o.usual {
		o.dragging = true
		r.requeue(o)
		if !o.alarmed {
			r.askGivenUp(o, now)
		}
	}
	for _, t := range o.tallies {
		if !now.Before(t.hearAt) {
			t.hearAt = core.Never
			r.prompt(o, t, now)
		}
		if !now.Before(t.askAt) {
			r.chase(o, t, now)
		}
	}
	if !o.done && !o.alarmed && !o.strained() && o.short >= r.groupSize() && o.short*100 >= o.overdue*alarmPercent {
		o.alarmed = true
		r.counters.Alarms++
		for _, t := range o.tallies {
			if t.direct == 0 {
				r.askMissing(o, t, now)
			}
		}
		r.askGivenUp(o, now)
	}
	next := core.Never
	for _, t := range o.tallies {
		if !now.Before(t.judgeAt) {
			t.judgeAt = core.Never
			r.judge(o, t)
		}
		next = core.Earliest(next, t.hearAt, t.askAt, t.judgeAt)
	}
	if !o.done && !o.dragging {
		next = core.Earliest(next, o.began.Add(o.usual))
	}
	return next
}

// prompt deals with relays that have not said that they have the proposal. One is
// most likely a lost packet. If it is all of them, the group cannot wait to see.
func (r *Root) prompt(o *round, t *tally, now time.Time) {
	var silent []*witness
	for _, c := range t.carriers {
		if !c.heard {
			silent = append(silent, c.witness)
		}
	}
	r.ask(o.carried, silent)
	if y := t.spare; y != nil && len(silent) > 0 && o.carrierOf[y.witness] == nil {
		o.addCarrier(t, y)
		t.hearAt = now.Add(y.trip() + o.slack/2)
		r.ask(o.carried, []*witness{y.witness})
		return
	}
	if t.direct == 0 && !t.carried() {
		r.askMissing(o, t, now)
	}
}

// chase deals with a group whose time is up.
func (r *Root) chase(o *round, t *tally, now time.Time) {
	if !t.chased {
		t.chased = true
		r.sample(o, t)
		o.overdue += t.expected
		if !t.working() {
			o.short += t.expected - t.count
		}
	}
	switch age := now.Sub(o.began); {
	case r.restamped(o):
		t.askAt = core.Never
	case t.direct > 0 && age > stuckAfter && r.waitsForLower(o):
		// Statements are published in order, so this one can wait its turn.
		t.askAt = now.Add(t.patience / 2)
	case o.done:
		// Every witness should see every statement, so a group that nobody has
		// reached is still asked, once, and without hurry.
		if t.askAt = core.Never; t.direct > 0 || t.working() {
			return
		}
		if age < t.patience*3/2 {
			t.askAt = o.began.Add(t.patience * 3 / 2)
			return
		}
		r.askMissing(o, t, now)
	case t.working() && age < o.usual:
		t.askAt = o.began.Add(o.usual)
	case o.strained() && t.direct == 0 && age < leeway && (t.working() || 2*o.count < r.roster.Threshold) && t.carried():
		t.askAt = now.Add(deadlineSlack)
	default:
		r.askMissing(o, t, now)
	}
}

// restamped reports whether a later round has taken o's place. Answers to o still count.
func (r *Root) restamped(o *round) bool {
	return slices.ContainsFunc(r.rounds, func(later *round) bool { return later.id.Number == o.id.Number && later.began.After(o.began) })
}

func (r *Root) waitsForLower(o *round) bool {
	return slices.ContainsFunc(r.rounds, func(lower *round) bool { return !lower.done && lower.id.Number < o.id.Number })
}

// carried reports whether a proven relay has the proposal.
func (t *tally) carried() bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.heard && c.proven })
}

func (t *tally) working() bool { return t.count*100 >= t.expected*workingPercent }

// usualLength is the time by which a round in which nothing fails is over.
func usualLength(tallies []*tally, threshold int) (usual time.Duration) {
	for _, t := range slices.SortedFunc(slices.Values(tallies), func(a, b *tally) int { return cmp.Compare(a.patience, b.patience) }) {
		if threshold > 0 {
			threshold, usual = threshold-t.expected, t.patience
		}
	}
	return usual
}

// askMissing asks the members whose pieces the leader cannot use yet.
func (r *Root) askMissing(o *round, t *tally, now time.Time) {
	stuck := !o.done && now.Sub(o.began) > stuckAfter
	missing := those(t.members, func(w *witness) bool {
		return o.pieceOf[w.index] == nil && !covers(t.best, w.index) && (w.expected(now) || stuck && w.contact.Address != "")
	})
	r.ask(o.proposal, missing)
	if len(missing) > 0 && t.direct == 0 {
		r.counters.Reroutes++
	}
	r.counters.AskedDirectly += uint64(len(missing))
	t.direct++
	t.askAt = now.Add(min(t.patience*time.Duration(t.direct), max(t.patience, longestRetry)))
}

// askGivenUp asks those who were not expected to sign. They may be back, and needed.
func (r *Root) askGivenUp(o *round, now time.Time) {
	r.ask(o.proposal, those(r.witnesses, func(w *witness) bool { return !w.expected(now) && w.contact.Address != "" }))
}

// askLatecomer gives a witness that has just come back the rounds that are
// waiting for it, so that an outage ends the moment that it can.
func (r *Root) askLatecomer(w *witness) {
	for _, o := range r.rounds {
		if !o.done && o.pieceOf[w.index] == nil && !r.restamped(o) {
			r.ask(o.proposal, []*witness{w})
		}
	}
}
