package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// relayGrace is how long a relay may fail before it is replaced. One bad round may be
// a lost packet. There is no hurry, since meanwhile the leader asks that group itself.
const relayGrace = 1500 * time.Millisecond

// judge notes, at [sweepFrom], whom the relays have reported on time, and which relays have
// failed. One fails if it has reported under half of those whom the leader has heard from
// by any way. So nobody is blamed for a group that is dead, or that is slow for everyone.
// A relay that is merely slow keeps its post, and costs no time: its members are asked directly.
// A report counts for a member only if the verified sum has it, and after a round whose
// inspection was not clean, nobody is left to the relays. A round of an older plan earns no trust.
func (r *Root) judge(o *round, now time.Time) {
	o.judged = true
	slow := r.pacer.Slow()
	for _, t := range o.tallies {
		answered := 0
		for _, w := range t.members {
			if o.has(t, w.Index) && !w.distrust.holds(now) {
				answered++
			}
			w.reported = o.inspection.clean && t.reported(w.Index)
			w.bypassed = !w.reported && (o.inspection.clean || w.bypassed)
			switch onTime := o.inspection.clean && o.inspection.signers.Has(w.Index) && t.reportedOnTime(w.Index); {
			case !onTime && o.relayed.Has(w.Index):
				w.probation = trustAfter
			case !onTime:
				w.probation = max(w.probation, 1)
			case !o.began.Before(r.planned):
				w.probation = max(w.probation-1, 0)
			}
		}
		for _, c := range t.carriers {
			switch {
			case answered == 0:
			case 2*c.report.size() >= answered:
				c.failingSince, c.proven = time.Time{}, true
			case slow: // a successor would do no better, and would have to meet its group
				c.failingSince, c.proven = time.Time{}, false
			case c.failingSince.IsZero():
				c.failingSince, c.proven = now, false
			case now.Sub(c.failingSince) >= relayGrace:
				c.ended = true
			}
		}
	}
}

func (t *tally) reportedOnTime(i int) bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.onTime.lists(i) })
}

// close ends a round, and notes who took part in it. total is nil unless the round is done.
func (r *Root) close(o *round, total *sum) {
	r.rounds = slices.DeleteFunc(r.rounds, func(other *round) bool { return other == o })
	r.lossy = o.lossy()
	var first cosign.Set
	if total != nil {
		first = o.result.Signers
		full := *o.result
		if total.count > first.Count() {
			full = total.aggregate()
		}
		// The replica fetches these at every step, so only a few can be waiting.
		r.full = append(r.full[max(0, len(r.full)-cosign.Window):], Result{o.proposal.Stamp, full})
	}
	now := r.env.Clock.Now()
	for i, w := range o.witnesses {
		switch {
		case first.Has(i), total == nil && o.has(o.tallyOf[i], i):
			w.state = Signed
			w.Answered(now)
		case o.has(o.tallyOf[i], i):
			w.state = Late
			w.Answered(now)
		default:
			w.state = Absent
			w.Missed++
		}
	}
}

// lossy reports whether over an eighth of the direct asks went unanswered, of those to witnesses
// that did answer. That takes a loss of 7% each way. One that is only slow answers every ask in
// the end. Fewer lost asks than there are groups say nothing.
func (o *round) lossy() bool {
	asked, lost := 0, 0
	for i, p := range o.pieces {
		if p != nil {
			asked, lost = asked+o.asks[i].sent, lost+max(0, o.asks[i].sent-o.asks[i].answered)
		}
	}
	return lost > len(o.tallies) && 8*lost > asked
}
