package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// When this share of the signers that are due is in groups that fail, something
// large has happened, and the distant groups will have suffered it as well.
// Waiting for their deadlines to show that would cost a whole round trip.
const alarmPercent = 25

// A look is one pass over a round's deadlines.
type look struct {
	now  time.Time
	next time.Time // the earliest of them that is still to come
}

// due reports whether at has come, and else remembers to be back by then.
func (l *look) due(at time.Time) bool {
	if l.now.Before(at) {
		l.next = core.Earliest(l.next, at)
		return false
	}
	return true
}

// watch does what is due in a round, and sets when to look again. That is at once if
// what it does may have moved a deadline that it has passed over.
func (r *Root) watch(o *round, now time.Time) {
	l := &look{now: now, next: core.Never}
	o.wakeAt = core.Never
	o.copies = r.copies(o)
	if !o.done {
		r.watchProgress(o, l)
	}
	// The distant groups first, since the round will be waiting for them.
	for _, t := range slices.Backward(o.tallies) {
		r.watchGroup(o, t, l)
	}
	o.wakeAt = core.Earliest(o.wakeAt, l.next)
}

// watchProgress notices that a round which is short of its threshold is falling behind.
func (r *Root) watchProgress(o *round, l *look) {
	if o.slow {
		l.next = l.now.Add(copyGap) // the scouts of earlier rounds may yet show a loss
	}
	if o.frugal() && !o.resounded && l.due(o.began.Add(o.usual)) {
		o.resounded = true // the paths may have changed since it began
		r.sound(l.now)
	}
	if o.excuse > 0 && o.nearlyDone(r.roster.Threshold) && l.due(latest(o.grewAt.Add(deadlineSlack), o.began.Add(o.usual))) {
		o.excuse = min(o.excuse, l.now.Sub(o.began)-o.usual) // those who were only slow have answered
	}
	if !o.dragging && l.due(o.after(o.usual)) {
		o.dragging = true
		r.requeue(o)
	}
	for _, t := range o.tallies {
		// The deadline of a group that works is only counted, which is not worth a wake.
		at := o.after(t.patience)
		if t.overdue || o.sampled && t.working() && l.now.Before(at) {
			continue
		}
		if l.due(at) {
			r.sample(o, t)
			o.noteOverdue(t)
		}
	}
	if !o.alarmed && r.alarming(o) {
		o.alarmed = true
		r.counters.Alarms++
	}
}

// watchGroup prompts a group's relays, then goes around them, and at last judges them.
func (r *Root) watchGroup(o *round, t *tally, l *look) {
	for l.due(o.hearAt(t)) {
		r.prompt(o, t, l.now)
	}
	for !r.keepToRelays(o, t, l) && (o.alarmed && t.direct == 0 || l.due(r.askAt(o, t))) {
		r.askMissing(o, t, l.now)
	}
	if !t.judged && !t.waiting && l.due(latest(o.after(o.judgeAfter(t)), t.firstAsked.Add(t.patience))) {
		r.judge(o, t)
	}
}

// alarming reports whether the round should not wait for any more of its relays:
// many have failed, or its own scouts are so slow that it should have been a star.
func (r *Root) alarming(o *round) bool {
	if o.strained() {
		return !o.star && o.strain.delay() > directDelay && !o.large()
	}
	return o.short >= r.groupSize() && o.short*100 >= o.overdue*alarmPercent
}

func (o *round) noteOverdue(t *tally) {
	t.overdue = true
	o.overdue += t.expected
	if !t.working() {
		o.short += t.expected - t.count
	}
}
