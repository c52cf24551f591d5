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

	signed := o.callRoll(t, now)
	lenient := o.star || o.strained() || r.troubled(now)
	for _, c := range t.carriers {
		o.judgeRelay(c, signed, lenient)
	}
}

// callRoll notes which of t's members have signed, and returns how many of those
// a relay should have reported.
func (o *round) callRoll(t *tally, now time.Time) (signed int) {
	missed := 1
	if t.direct > 0 && len(t.carriers) > 0 {
		missed = 2 // silence towards both a relay and the leader is not one lost packet
	}
	for _, w := range t.members {
		switch {
		case !t.claimed(w):
			w.misses, w.state = min(w.misses+missed, missesUntilGone), Absent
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
	return signed
}

// judgeRelay decides whether c is proven for the next round, and gives it its strikes.
// It is lenient when all are slow.
func (o *round) judgeRelay(c *carrier, signed int, lenient bool) {
	enough := func(n int) bool { return n*100 >= signed*carriedPercent }
	carried := c.usable() && enough(len(c.report.signers))
	punctual := c.usable() && c.onTime > 0 && enough(c.onTime)
	switch {
	case lenient && (carried || c.proven && c.usable()):
		// Asking around it, or around a new relay, would make things worse.
		c.proven = c.strikes < enoughStrikes
	case punctual && c.strikes < enoughStrikes:
		c.proven, c.strikes = true, 0
	case signed == 0, lenient && c.heard && (c.usable() || !o.done):
		// That nobody there would sign, or that all are slow, is not the relay's fault.
		c.proven = false
	case carried, lenient && c.heard:
		// Once may be a stall of the leader's own, which is no reason for a star.
		c.proven = c.vouched && c.usable() && c.strikes == 0
		c.strikes += lateStrikes
	default:
		c.proven = false
		c.strikes += missedStrikes
	}
}
