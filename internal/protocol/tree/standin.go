package tree

import (
	"slices"
	"time"
)

// A large proposal costs as much to send to one group directly as to all by their relays.
// So a group whose relays are silent gets another within the round. What has struck them
// may have struck their neighbours too, so the leader does not guess who is alive: it probes
// witnesses near and far, and appoints those that answer first.

const (
	mostCalls = 2 // for one group in one round; then it is asked directly
	// A call probes so many witnesses for each group, from the nearer half.
	calledPerGroup = 4
)

// replace looks for another relay for t, and reports whether that is worth waiting for.
func (r *Root) replace(o *round, t *tally, first bool, now time.Time) bool {
	// If hardly any relay has answered while all are slow, a new one would do no better.
	tooSoon := first && o.hearWithin == 0 && r.troubled(now)
	switch {
	case first && t.spare != nil && (tooSoon || !t.spare.echoed.Before(o.began)):
		r.handOver(o, t, t.spare, now)
	case tooSoon || t.vacant || t.calls == mostCalls || !r.inOffice(t.group):
		return false
	default:
		r.call(o, now)
		t.vacant, t.calls, t.hearFrom = true, t.calls+1, latest(now, o.answeredAt)
		r.fillVacancies(o, now)
	}
	return true
}

// keepToRelays reports whether t must not be asked directly just now. A thin link cannot
// carry a large proposal to many, so there a relay that acknowledged it and then failed is
// replaced as a silent one is.
func (r *Root) keepToRelays(o *round, t *tally, l *look) bool {
	if !o.frugal() || o.done || t.direct > 0 || t.working() || !r.outlet.thin(l.now) {
		return false
	}
	if t.vacant || !l.due(r.askAt(o, t)) && (!o.alarmed || t.calls > 0) {
		return true
	}
	for _, c := range t.carriers {
		c.proven = false
	}
	t.prompted, o.wakeAt = true, l.now
	return r.replace(o, t, false, l.now)
}

func (r *Root) inOffice(g *group) bool { return slices.Contains(r.groups, g) && len(g.relays) > 0 }

// call probes for stand-ins. Groups whose relays fall silent at about the same time share a call.
func (r *Root) call(o *round, now time.Time) {
	if now.Sub(o.calledAt) <= deadlineSlack {
		return
	}
	free := r.standIns(now)
	free, o.calledAt, o.answeredAt, o.volunteers = free[:(len(free)+1)/2], now, now, nil
	for called := range slices.Chunk(free, max(1, len(free)/(calledPerGroup*len(r.groups)))) {
		r.env.Net.Probe(called[0].peer)
		o.answeredAt = latest(o.answeredAt, now.Add(called[0].trip()))
	}
}

// onAlive takes any witness that has answered a probe as a volunteer, for the rounds that have called.
func (r *Root) onAlive(w *witness, now time.Time) {
	for _, o := range r.rounds {
		// Its deadline will follow the round trip that it claims, so that must be like those of the called.
		near := !o.calledAt.IsZero() && !o.calledAt.Add(w.trip()).After(o.answeredAt)
		if near && w.expected(now) && !w.shunned(now) && len(o.volunteers) < len(o.tallies) {
			o.volunteers = append(o.volunteers, w)
			r.fillVacancies(o, now)
		}
	}
}

// fillVacancies gives the first volunteers to the distant groups, for which the round will be waiting.
func (r *Root) fillVacancies(o *round, now time.Time) {
	for _, t := range slices.Backward(o.tallies) {
		if !t.vacant || t.carried() || !r.inOffice(t.group) {
			continue
		}
		o.volunteers = slices.DeleteFunc(o.volunteers, func(w *witness) bool { return w.relay != nil || o.carrierOf[w] != nil })
		if len(o.volunteers) == 0 {
			return
		}
		r.handOver(o, t, r.standIn(o.volunteers[0], t, now), now)
	}
}

// standIn puts w in the place of a relay of t. It is trusted in advance: the round's
// sum will vouch for it, or find it out.
func (r *Root) standIn(w *witness, t *tally, now time.Time) *relay {
	g := t.group
	for _, y := range g.relays {
		y.proven = false
	}
	if slices.Contains(g.relays, t.spare) {
		r.dismiss(t.spare, now)
	} else {
		r.dismiss(g.relays[0], now)
	}
	y := r.appoint(w, g)
	y.proven = true
	r.brief(y, now)
	return y
}

// handOver gives y the round for t, whose time begins anew.
func (r *Root) handOver(o *round, t *tally, y *relay, now time.Time) {
	o.addCarrier(t, y)
	t.vacant, t.hearFrom = false, now.Add(2*y.trip())
	t.patience += t.hearFrom.Sub(o.began) - t.lost
	t.lost, o.wakeAt = t.hearFrom.Sub(o.began), now
	r.askRelays(o, y.witness)
}
