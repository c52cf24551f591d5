package consensus

import "cmp"

// canBeRescued reports whether a sole replica with an empty disk can publish a new statement, escrow orders
// and bring back every witness that has forgotten. It must manage with everybody, and without any one
// witness that a threshold can spare. The liars stand for honest witnesses that have been sent nothing.
// It must also confirm those orders, if its claim was wide.
//
// If those who remember are no threshold, the log waits for their operators. That is limit L2 of the threat model.
func (r *run) canBeRescued() bool {
	if r.trial == nil {
		r.trial = &run{world: r.world}
	}
	const everybody = 1<<maxWitnesses - 1
	r.see(tooManyForgot, !r.areThreshold(everybody))
	for absent := range len(r.allWitnesses()) + 1 {
		if present := uint8(everybody &^ (1 << absent)); r.areThreshold(present) {
			if r.trial.state = r.state; !r.trial.rescue(present) {
				return false
			}
		}
	}
	return true
}

// areThreshold reports whether those of a set who remember are a threshold of each roster.
func (r *run) areThreshold(set uint8) bool {
	of := func(roster rosters) bool {
		n := r.liars
		r.each(set, func(w *witness) {
			if !w.forgetful && w.rosters&roster != 0 {
				n++
			}
		})
		return n >= r.threshold
	}
	return of(first) && (r.replaced == 0 || of(next))
}

// rescue plays one ballot with no message lost, and a second if the first ends in a handover.
func (r *run) rescue(present uint8) bool {
	ballots := r.mayClaim(r)
	l := r.claim(ballots[len(ballots)-1], 0)
	g := &r.leaders[l]
	if r.each(present, func(w *witness) { r.witnessAnswers(l, w) }); !r.claimIsDone(r, l) || !r.askedInTime(g) {
		return false
	}
	mustConfirm := r.count(l, answered, g.ballot.roster()) >= r.wide()
	if r.lead(l, holding{}); g.chain.number() < maxNumbers {
		r.draft(l, empty)
	}
	for n := g.base + 1; n <= g.chain.number(); n++ {
		r.each(present, func(w *witness) { r.keepDraft(l, w, n) })
	}
	if r.each(present, func(w *witness) { r.sign(w, g.stamps()) }); r.certified != g.chain {
		return false
	}
	if hasEnded(g) {
		return r.rescue(present)
	}
	order := cmp.Or(g.entries&repeat, revocation) // the one revocation is older than the repeat
	if r.recall(l, order); g.writes == 0 {
		return false
	}
	r.each(present, func(w *witness) { r.keepOrders(l, w, 1) })
	allAnswer := true
	r.each(present, func(w *witness) {
		r.keepOrders(l, w, 1)
		allAnswer = allAnswer && (r.mayAnswer(w) || w.rosters&g.ballot.roster() == 0)
	})
	return allAnswer && g.enough&keptOrders(1) != 0 && (g.confirmed&order != 0 || !mustConfirm)
}
