package tree

import "time"

// A relay has carried its group well if it reported this share of those who signed.
const carriedPercent = 75

// judgeAfter is long enough for the answers to a second ask.
func (o *round) judgeAfter(t *tally) time.Duration {
	// Rounded, so that one wake serves many groups.
	return min((max(2*t.patience, o.usual) + deadlineSlack).Round(deadlineSlack), roundLasts*3/4-o.excuse)
}

// judge learns from a group's share of a round, well after its deadline: who is
// alive, and which relays can be trusted with the next.
func (r *Root) judge(o *round, t *tally) {
	now := r.env.Clock.Now()
	t.judged = true
	// Trust is earned with a report that is known to be good. After that the
	// round's one sum vouches for a relay, or finds it out.
	var unproven []*part
	for _, c := range t.carriers {
		if !c.proven && c.report != nil && c.report.verdict == unchecked {
			unproven = append(unproven, c.report)
		}
	}
	r.check(o, unproven)

	signed := 0
	for _, w := range t.members {
		switch {
		case !t.claimed(w):
			// Silence towards both a relay and the leader is not one lost packet.
			w.misses, w.state = min(w.misses+1+min(t.direct, len(t.carriers), 1), missesUntilGone), Absent
			continue
		case o.signers == nil || o.signers.Has(w.index):
			w.state = Signed
		default:
			w.state = Late
		}
		w.misses, w.able, w.heard = 0, true, now
		// An honest relay leaves out a liar's piece, which the leader may not have checked.
		if w.doubt == 0 {
			signed++
		}
	}
	lenient := o.star || o.strained() || r.troubled(now)
	for _, c := range t.carriers {
		enough := func(n int) bool { return c.usable() && n*100 >= signed*carriedPercent }
		if c.usable() && lenient && (c.proven || enough(len(c.report.signers))) {
			// Asking around it, or around a new relay, would make things worse.
			c.proven = c.strikes < enoughStrikes
			continue
		}
		switch c.proven = enough(c.onTime) && c.onTime > 0 && c.strikes < enoughStrikes; {
		case c.proven:
			c.strikes = 0
		case signed == 0, c.heard && lenient && (c.usable() || !o.done):
			// That nobody there would sign, or that all are slow, is not the relay's fault.
		case c.heard && lenient, c.usable() && enough(len(c.report.signers)):
			// Once may be a stall of the leader's own, which is no reason for a star.
			c.proven = c.vouched && c.usable() && c.strikes == 0
			c.strikes += lateStrikes
		default:
			c.strikes += missedStrikes
		}
	}
}
