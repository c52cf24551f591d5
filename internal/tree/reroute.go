package tree

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/core"
)

const (
	// A group that is this complete by its deadline is left alone. The rest of
	// it is asked only if the round drags on.
	completePercent = 85

	// When the groups that are due lack this share of their signers, something
	// large has happened, and the distant groups will have suffered it as well.
	// Waiting for their deadlines to show that would cost a whole round trip.
	alarmPercent = 15

	stuckAfter   = 700 * time.Millisecond // then even the witnesses thought dead are asked
	longestRetry = time.Second
)

// watch asks around the relays of overdue groups and judges finished ones. It
// returns when to look again.
func (r *Root) watch(o *round, now time.Time) time.Time {
	for _, t := range o.tallies {
		if !now.Before(t.hearAt) {
			if t.hearAt = core.Never; t.direct == 0 {
				r.askMissing(o, t, now)
			}
		}
		if !now.Before(t.askAt) {
			r.chase(o, t, now)
		}
	}
	if !o.done && !o.alarmed && o.slack < longestSlack && o.short >= r.groupSize() && o.short*100 >= o.overdue*alarmPercent {
		o.alarmed = true
		r.counters.Alarms++
		for _, t := range o.tallies {
			if t.direct == 0 {
				r.askMissing(o, t, now)
			}
		}
		// Those who were given up may be back, and may be needed now.
		r.ask(o.proposal, those(r.witnesses, func(w *witness) bool { return !w.expected(now) && w.contact.Address != "" }))
	}
	next := core.Never
	for _, t := range o.tallies {
		if !now.Before(t.judgeAt) {
			t.judgeAt = core.Never
			r.judge(o, t, now)
		}
		next = core.Earliest(next, t.hearAt, t.askAt, t.judgeAt)
	}
	return next
}

// chase deals with a group whose time is up.
func (r *Root) chase(o *round, t *tally, now time.Time) {
	if !t.chased {
		t.chased = true
		r.sample(o, t)
		o.overdue += t.expected
		o.short += max(0, t.expected-t.count)
	}
	switch age := now.Sub(o.began); {
	case r.restamped(o):
		t.askAt = core.Never
	case t.direct > 0 && slices.ContainsFunc(r.rounds, func(lower *round) bool { return !lower.done && lower.id.Number < o.id.Number && age > stuckAfter }):
		// Statements are published in order, so this one can wait its turn.
		t.askAt = now.Add(t.patience / 2)
	case o.done:
		// Every witness should see every statement, so a group that nobody has
		// reached is still asked, once, and without hurry.
		if t.askAt = core.Never; t.direct > 0 || 2*t.count >= t.expected {
			return
		}
		if age < t.patience*3/2 {
			t.askAt = o.began.Add(t.patience * 3 / 2)
			return
		}
		r.askMissing(o, t, now)
	case t.count*100 >= t.expected*completePercent && age < r.usual(o):
		t.askAt = o.began.Add(r.usual(o))
	default:
		r.askMissing(o, t, now)
	}
}

// restamped reports whether a later round has taken o's place. Answers to o still count.
func (r *Root) restamped(o *round) bool {
	return slices.ContainsFunc(r.rounds, func(later *round) bool { return later.id.Number == o.id.Number && later.began.After(o.began) })
}

// usual is the time by which a round in which nothing has failed is over.
func (r *Root) usual(o *round) time.Duration {
	if o.usual == 0 {
		tallies := slices.SortedStableFunc(slices.Values(o.tallies), func(a, b *tally) int { return cmp.Compare(a.patience, b.patience) })
		signers := 0
		for _, t := range tallies {
			if signers < r.roster.Threshold {
				signers, o.usual = signers+t.expected, t.patience
			}
		}
	}
	return o.usual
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

// askLatecomer gives a witness that has just come back the rounds that are
// waiting for it, so that an outage ends the moment that it can.
func (r *Root) askLatecomer(w *witness) {
	for _, o := range r.rounds {
		if !o.done && o.pieceOf[w.index] == nil && !r.restamped(o) {
			r.env.Net.Send(o.proposal, w.peer)
		}
	}
}
