package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/core"
)

const (
	// A group that has this share of its signers has relays that work.
	workingPercent = 40

	// When this share of the signers that are due is in groups that fail, something
	// large has happened, and the distant groups will have suffered it as well.
	// Waiting for their deadlines to show that would cost a whole round trip.
	alarmPercent = 25

	// A volley is as many direct asks as the loss calls for, this far apart.
	copyGap      = 80 * time.Millisecond
	quickVolleys = 3
	slowRetry    = time.Second
)

// askAt is the rule for going around the relays. The missing members of a group are
// sent a volley when its time is up, if its relays have failed or the round is overdue.
//
// Slowness and loss do not come into it. They have each been measured (strain.go):
// the one is in the group's patience, and the other in the size of a volley.
func (r *Root) askAt(o *round, t *tally) time.Time {
	switch {
	case t.owed > 0:
		return t.askedAt.Add(copyGap)
	case t.direct == 0 && !t.working():
		// Even if the round is done: every witness should see every statement.
		return o.after(t.patience)
	case o.done || r.restamped(o):
		return core.Never
	case t.direct == 0:
		return o.after(max(t.patience, o.usual))
	case t.direct < quickVolleys:
		return latest(t.askedAt.Add(t.patience), o.began.Add(o.usual))
	default:
		return latest(t.askedAt.Add(max(t.patience, slowRetry)), r.turnOf(o))
	}
}

// after returns a deadline, which moves if the round's own scouts are slow.
func (o *round) after(d time.Duration) time.Time { return o.began.Add(d + o.excuse) }

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// restamped reports whether a later round has taken o's place. Answers to o still count.
func (r *Root) restamped(o *round) bool {
	return slices.ContainsFunc(r.rounds, func(later *round) bool { return later.id.Number == o.id.Number && later.began.After(o.began) })
}

// turnOf lets only the lowest number go on asking in an outage, since statements
// are published in order. The others look again a little later.
func (r *Root) turnOf(o *round) time.Time {
	if slices.ContainsFunc(r.rounds, func(lower *round) bool { return !lower.done && lower.id.Number < o.id.Number }) {
		return r.env.Clock.Now().Add(deadlineSlack)
	}
	return o.began
}

// watch does what is due in a round, and returns when to look again.
func (r *Root) watch(o *round, now time.Time) time.Time {
	next := core.Never
	// due reports whether at has come, and else remembers to be back by then.
	due := func(at time.Time) bool {
		if now.Before(at) {
			next = core.Earliest(next, at)
		}
		return !now.Before(at)
	}
	if !o.done && !o.dragging && due(o.after(o.usual)) {
		o.dragging = true
		r.requeue(o)
	}
	for _, t := range o.tallies {
		if !t.overdue && due(o.after(t.patience)) {
			r.sample(o, t)
			o.noteOverdue(t)
		}
	}
	if !o.done && !o.alarmed && !o.strained() && o.short >= r.groupSize() && o.short*100 >= o.overdue*alarmPercent {
		o.alarmed = true
		r.counters.Alarms++
	}
	for _, t := range o.tallies {
		for t.hearBy > 0 && due(o.after(t.hearBy)) {
			r.prompt(o, t, now)
		}
		for o.alarmed && t.direct == 0 || due(r.askAt(o, t)) {
			r.askMissing(o, t, now)
		}
		if !t.judged && due(o.after(o.judgeAfter(t))) {
			r.judge(o, t)
		}
	}
	return next
}

func (o *round) noteOverdue(t *tally) {
	t.overdue = true
	if o.overdue += t.expected; !t.working() {
		o.short += t.expected - t.count
	}
}

// prompt deals with relays that have not said that they have the proposal. One is
// most likely a lost packet. If it is all of them, the group cannot wait to see.
func (r *Root) prompt(o *round, t *tally, now time.Time) {
	t.hearBy = 0
	var silent []*witness
	for _, c := range t.carriers {
		if !c.heard {
			silent = append(silent, c.witness)
		}
	}
	r.ask(o.carried, silent)
	if y := t.spare; y != nil && len(silent) > 0 && o.carrierOf[y.witness] == nil {
		o.addCarrier(t, y)
		t.hearBy = now.Sub(o.after(0)) + y.trip() + o.slack/2
		r.ask(o.carried, []*witness{y.witness})
		return
	}
	if t.direct == 0 && !t.carried() {
		r.askMissing(o, t, now)
	}
}

// carried reports whether a proven relay has the proposal.
func (t *tally) carried() bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.heard && c.proven })
}

func (t *tally) working() bool { return t.count*100 >= t.expected*workingPercent }

// askMissing begins or continues a volley to the members whose pieces the leader cannot use yet.
func (r *Root) askMissing(o *round, t *tally, now time.Time) {
	first := t.owed == 0
	if first {
		t.owed = r.copies(o)
		if t.direct > 0 && t.working() {
			t.owed = max(t.owed, 2) // their neighbours have answered, so it is not slowness
		}
		t.direct++
	}
	t.owed, t.askedAt = t.owed-1, now

	// Those who were given up may be back, and needed.
	anyone := !o.done && (o.dragging || o.alarmed || o.star)
	var missing []*witness
	for _, w := range t.members {
		switch {
		case o.pieceOf[w.index] != nil || covers(t.best, w.index):
		case o.scouts[w] == nil:
			if w.expected(now) || anyone && w.contact.Address != "" {
				missing = append(missing, w)
			}
		case first && now.Sub(o.began) > copyGap:
			missing = append(missing, w, w) // always twice, or its answers would mean nothing
		}
	}
	r.ask(o.proposal, missing)
	if len(missing) > 0 && first && t.direct == 1 && now.After(o.began) {
		r.counters.Reroutes++
	}
	r.counters.AskedDirectly += uint64(len(missing))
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
