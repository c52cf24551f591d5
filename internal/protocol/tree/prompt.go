package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// A relay answers a proposal at once, with an empty report. This file is about
// those that do not.

// silent returns the relays of t that have not said that they have the proposal.
func (t *tally) silent() []*witness {
	var silent []*witness
	for _, c := range t.carriers {
		if !c.heard {
			silent = append(silent, c.witness)
		}
	}
	return silent
}

// hearAt is when a relay of t must have said that it has the proposal. Relays that have
// done their part are not prompted when a later round finds them dead, and distrusts them.
func (o *round) hearAt(t *tally) time.Time {
	switch {
	case t.hearFrom == core.Never, len(t.silent()) == 0 && (t.carried() || t.working() || o.done):
		return core.Never
	case t.prompted || o.hearWithin == 0:
		return t.hearFrom.Add(o.silence + o.excuse)
	}
	return t.hearFrom.Add(min(o.hearWithin, o.silence))
}

// noteHeard learns how long relays take to answer from the first third that do.
// They are asked before any witness has work, so that is much less than the slack
// that a large proposal needs.
func (r *Root) noteHeard(o *round, c *carrier) {
	if c.heard {
		return
	}
	c.heard = true
	o.heard++
	if o.large() && o.hearWithin == 0 && 3*o.heard >= len(o.carrierOf) {
		o.wakeAt = r.env.Clock.Now()
		o.hearWithin = max(3*(o.wakeAt.Sub(o.began)-c.trip()), deadlineSlack/2)
	}
}

// prompt deals with a group's silent relays. One is most likely a lost packet. If it
// is all of them, the group cannot wait to see: it gets another, or is asked directly.
func (r *Root) prompt(o *round, t *tally, now time.Time) {
	first := !t.prompted
	t.hearFrom, t.prompted = core.Never, true
	stranded := t.direct == 0 && !t.carried()
	queued := t.waiting && len(t.silent()) == len(t.carriers) // on a thin link, its volley may be long in coming
	if (stranded || queued) && o.large() && !t.previewed && r.replace(o, t, first, now) {
		return
	}
	t.vacant = false
	if r.askRelays(o, t.silent()...); stranded {
		r.askMissing(o, t, now)
	}
}

// carried reports whether a relay that is trusted has the proposal.
func (t *tally) carried() bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.heard && c.proven })
}
