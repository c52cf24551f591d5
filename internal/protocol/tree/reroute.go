package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

const (
	// A group that has this share of its signers has relays that work.
	workingPercent = 40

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
	case t.waiting:
		return core.Never
	case t.direct == 0 && !t.working():
		// Even if the round is done: every witness should see every statement.
		return o.after(t.patience)
	case o.done || r.restamped(o):
		return core.Never
	case o.owesCopy(t):
		return t.askedAt.Add(copyGap)
	case t.direct == 0:
		return o.after(max(t.patience, o.usual))
	case t.direct < quickVolleys:
		return latest(t.askedAt.Add(t.patience), o.began.Add(o.usual))
	default:
		return latest(t.askedAt.Add(max(t.patience, slowRetry)), r.turnOf(o))
	}
}

// owesCopy reports whether t's last volley is unfinished. A group that has to be
// asked again although many of it have answered is not slow, and gets two at least.
func (o *round) owesCopy(t *tally) bool {
	return t.direct > 0 && t.copies < o.copies || t.direct > 1 && t.copies < 2 && t.working()
}

// after returns a deadline, which moves if the round's own scouts are slow.
func (o *round) after(d time.Duration) time.Time { return o.began.Add(d + o.excuse) }

func (o *round) nearlyDone(threshold int) bool { return !o.done && o.count*10 >= threshold*9 }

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

func (t *tally) working() bool { return t.count*100 >= t.expected*workingPercent }

// askMissing begins or continues a volley to the members whose pieces the leader cannot use yet.
func (r *Root) askMissing(o *round, t *tally, now time.Time) {
	if !o.owesCopy(t) {
		if t.direct == 0 && now.After(o.began) {
			r.counters.Reroutes++
		}
		t.direct, t.copies = t.direct+1, 0
	}
	t.copies, t.waiting = t.copies+1, true
	r.outlet.waiting = append(r.outlet.waiting, volley{o, t})
	r.release()
}

// sendVolley sends the copy that t has waited for. The wait is no fault of the
// members, so they are not judged until they have had time to answer.
func (r *Root) sendVolley(o *round, t *tally, now time.Time) {
	t.waiting, t.askedAt, o.wakeAt = false, now, now
	if t.direct == 1 && t.copies == 1 {
		t.firstAsked = now
	}

	// Those who were given up may be back, and needed. If it was only just now, they
	// may never have been away, and are worth every copy.
	worthAsking := func(w *witness) bool {
		return w.expected(now) || !o.done && (o.dragging || o.alarmed || o.star) && w.contact.Address != "" &&
			(t.copies == 1 || now.Sub(w.heard) < roundLasts)
	}
	missing := those(t.members, func(w *witness) bool {
		return o.pieceOf[w.index] == nil && !covers(t.best, w.index) && worthAsking(w) &&
			(o.scouts[w] == nil || t.direct > quickVolleys) // a third ask would spoil what a scout is for
	})
	switch {
	case t.copies > 1:
		r.ask(o, toRepeat, missing...)
	case t.previewed && t.direct == 1:
		r.ask(o, toAskRest, missing...)
	default:
		r.ask(o, toAsk, missing...)
	}
}

// askLatecomer gives a witness that has just come back the rounds that are
// waiting for it, so that an outage ends the moment that it can.
func (r *Root) askLatecomer(w *witness) {
	for _, o := range r.rounds {
		if !o.done && o.pieceOf[w.index] == nil && !r.restamped(o) {
			r.ask(o, toAsk, w)
		}
	}
}
