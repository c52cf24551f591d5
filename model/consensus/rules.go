package consensus

// rules are the rules of journal/one-consensus.md, under its numbers. They only look, and
// change nothing. They are values so that a mutant can replace one.
type rules struct {
	admits       func(p promise, b ballot) bool
	spares       func(p promise, renews ballot) bool
	mayClaim     func(r *run) []ballot
	countsAnswer func(answer holding) holding
	claimIsDone  func(r *run, l uint8) bool
	findings     func(g *leader) holding
	ownPlan      func(renewed *leader) plan
	bestPlan     func(p, q plan) plan
	startsFrom   func(found holding) chain
	hides        func(o orders, d draft) bool
	leavesOut    func(newest plan, d draft) bool
	adopts       func(g *leader, d draft) bool
	stillStand   func(e entries, c chain) entries

	mayDraft func(g *leader, x content) bool
	keepers  func(g *leader, n uint8) rosters
	isLodged func(r *run, l, n uint8) bool
	mayStamp func(r *run, g *leader, n uint8) bool
	syncs    func(certificate chain) chain

	mayWrite    func(r *run, g *leader) bool
	areSafe     func(r *run, l, serial uint8, with rosters) bool
	mayTell     func(g *leader) entries
	mayHandOver func(g *leader) bool
	spreads     func(e entries) entries
	merges      func(own, shown entries) entries
	keepsOut    func(g *leader, e entries) bool
	passesOver  func(r *run, l uint8) bool

	startsTooLate func(g *leader) bool
	isOfSet       func(s standing) bool
	isCopied      func(r *run, l, n uint8) bool
	maySendOrders func(r *run, l, serial uint8) bool
	handsDown     func(p promise, b ballot) bool
	hasSucceeded  func(r *run, l uint8) bool

	mayKeep       func(w *witness) bool
	mayAnswer     func(w *witness) bool
	recallsBehind func(g *leader) uint8
	readmits      func(g *leader, recalled, serial uint8) bool
	askedInTime   func(g *leader) bool

	panelSuffices func(r *run, l, n uint8) bool
	isFirm        func(r *run, l uint8) bool

	tellsOfDelivery func(r *run, l, n uint8) bool
}

var design = rules{
	admits, admits, mayClaim, countsAnswer, claimIsDone, findings, ownPlan, newer, startsFrom, hides, leavesOut, adopts, stillStand,
	mayDraft, keepers, isLodged, mayStamp, syncs,
	mayWrite, areSafe, mayTell, mayHandOver, spreads, merges, keepsOut, passesOver,
	startsTooLate, isOfSet, isCopied, maySendOrders, handsDown, hasSucceeded,
	remembers, remembers, recallsBehind, readmits, askedInTime,
	panelSuffices, isFirm,
	tellsOfDelivery,
}

// Rule 1: nobody answers or keeps anything of a ballot below its promise. A leader that claims
// anew has its present ballot spared, by those who admitted that until then.
func admits(p promise, b ballot) bool { return b >= p.promised || b == p.spared }

// Rule 2: no ballot is too high to be outbid. It is of the next roster only once the handover is
// certified. A replica that has not heard of that may still claim from the first.
func mayClaim(r *run) []ballot {
	b := ballotAt(r.now + 1)
	if r.certified.has(handover) {
		return []ballot{b, b | ofNextRoster}
	}
	return []ballot{b}
}

// Rule 3: an answer counts only with all that it names...
func countsAnswer(answer holding) holding { return answer }

// ...and a claim needs those of a threshold of witnesses.
func claimIsDone(r *run, l uint8) bool {
	return r.count(l, answered, r.leaders[l].ballot.roster()) >= r.threshold
}

// Of the replicas' plans the newest, and no other, is one more answer...
func findings(g *leader) holding { return g.found.plus(g.newest.holding()) }

// ...and a leader that has claimed anew counts its own among them, as it is when the claim ends.
func ownPlan(renewed *leader) plan { return renewed.plan }

// Rule 4: a leader starts from the newest statement that is known to be stamped, or that the orders name...
func startsFrom(found holding) chain { return max(found.stamped, found.orders.head) }

// ...ignores every draft of a lower ballot than the orders'...
func hides(o orders, d draft) bool { return d.ballot < o.ballot }

// ...or than the newest plan's, whose leader has adopted all that may have been stamped before it...
func leavesOut(newest plan, d draft) bool { return d.ballot < newest.ballot }

// ...and adopts the highest draft at each number, whatever it holds, until one is missing or does not follow.
func adopts(g *leader, d draft) bool {
	return d.chain.number() == g.chain.number()+1 && d.chain.extends(g.chain)
}

// Rule 5: the chain outranks the orders. What it holds is not refused or withdrawn, even if adopted orders say so.
func stillStand(e entries, c chain) entries {
	if c.has(change) {
		e &^= refusal
	}
	if c.has(handover) {
		e &^= withdrawal
	}
	return e
}

// Rule 6: a leader drafts nothing that its chain has, or that its orders bar.
func mayDraft(g *leader, x content) bool {
	return !hasEnded(g) && isNew(g.chain, x) && !bars(g.entries, x)
}

func isNew(c chain, x content) bool { return x == empty || !c.has(x) }

func bars(e entries, x content) bool {
	return x == change && e&(revocation|refusal) != 0 || x == handover && e&withdrawal != 0
}

// Rule 7: a draft is lodged with the ballot's roster...
func keepers(g *leader, _ uint8) rosters { return g.ballot.roster() }

// ...once more keep it than can lie or be missed by a claim.
func isLodged(r *run, l, n uint8) bool {
	kept := r.count(l, keptDraft(n), r.keepers(&r.leaders[l], n))
	return kept >= r.threshold || kept >= r.lodgesWith && r.panelSuffices(r, l, n)
}

// It is stamped once it and all earlier drafts are lodged under this very ballot. A certificate does not stand in for that.
func mayStamp(_ *run, g *leader, n uint8) bool {
	return n == g.lodged+1 && g.enough&keptDraft(n) != 0
}

// A witness lets go of a draft only for a certificate that is on its own disk.
func syncs(certificate chain) chain { return certificate }

// Rule 8: a leader writes orders only once all that it adopted is certified. A successor writes none.
func mayWrite(r *run, g *leader) bool {
	return r.certified.extends(g.chain.upTo(g.adopted)) && !hasEnded(g) && g.ballot.sub() == 0
}

// They are safe once a threshold keep them...
func areSafe(r *run, l, serial uint8, with rosters) bool {
	return r.count(l, keptOrders(serial), with) >= r.threshold
}

// ...and an order is confirmed, or a refusal told, only from safe orders of the leader's own ballot.
func mayTell(g *leader) (e entries) {
	for _, o := range g.written[:g.writes] {
		if g.enough&keptOrders(o.serial) != 0 {
			e |= o.entries
		}
	}
	return e
}

// Rule 9: a leader drafts a handover only once a threshold of the next roster keep its newest orders...
func mayHandOver(g *leader) bool { return g.writes > 0 && g.inherited == g.writes }

// ...and behind a handover, its ballot drafts nothing and writes nothing.
func hasEnded(g *leader) bool { return g.ballot.roster() == first && g.chain.has(handover) }

// Rule 10: revocations and withdrawals go to the replicas at once, and are merged by union...
func spreads(e entries) entries { return e & (revocation | withdrawal) }

// ...but none hits what an order has affirmed since.
func merges(own, shown entries) entries {
	if own&repeat != 0 {
		shown &^= revocation
	}
	return own | shown
}

// Like any order, a repeat keeps out those that were sent before it.
func keepsOut(g *leader, e entries) bool { return e == revocation && g.entries&repeat != 0 }

// During a change of the key, a claim takes orders that no plan has for a thief's. That needs the
// answers of all the replicas, from the very processes of the newest plan's set.
func passesOver(r *run, l uint8) bool {
	for i := range r.begun {
		if r.leaders[i].ballot == r.leaders[l].newest.ballot {
			return r.setSize(l) == r.standbys && r.countReplicas(i, isOfSet) == r.standbys
		}
	}
	return false
}

// Rule 11: a claim's set is the processes that ran when it began...
func startsTooLate(g *leader) bool { return g.phase == claiming }

// ...and answered it. One that restarts is another process.
func isOfSet(s standing) bool { return s.inSet && !s.restarted }

// A draft is not stamped before half of the set have a plan with it...
func isCopied(r *run, l, n uint8) bool {
	return r.halfOfSet(l, func(s standing) bool { return s.drafts >= n })
}

// ...and orders go to no witness before then.
func maySendOrders(r *run, l, serial uint8) bool {
	return r.halfOfSet(l, func(s standing) bool { return s.writes >= serial })
}

// Rule 12: a process promises each sub-ballot to one successor...
func handsDown(p promise, b ballot) bool { return b > p.promised }

// ...who leads once most of the set have, if one of them had a plan of that claim.
func hasSucceeded(r *run, l uint8) bool { return mostHandDown(r, l) && hasPlan(&r.leaders[l]) }

func mostHandDown(r *run, l uint8) bool {
	return r.mostOfSet(l, func(s standing) bool { return s.handsDown })
}

func hasPlan(g *leader) bool { return g.newest.ballot.claim() == g.ballot.claim() }

// Rule 13: a witness that has forgotten keeps nothing, and answers no claim.
func remembers(w *witness) bool { return !w.forgetful }

// The leader writes a recall: orders whose head includes all that it had drafted when it heard of the loss.
func recallsBehind(g *leader) uint8 { return g.atLoss }

// Those readmit the witness, once a threshold of others keep them.
func readmits(g *leader, recalled, serial uint8) bool {
	return serial == recalled && g.enough&keptOrders(serial) != 0
}

// A claim that finds a recall of which it did not know when it asked must ask everybody again.
func askedInTime(g *leader) bool { return g.found.orders.recall.compare(g.knew) <= 0 }

// Rule 14: a panel is enough only for a draft that most of the listed replicas have. A world without them allows it always.
// That is the rule of earlier releases, beside which a leader must be right. This one always waits for a threshold.
func panelSuffices(r *run, l, n uint8) bool {
	return r.standbys == 0 || 2*r.countReplicas(l, func(s standing) bool { return s.drafts >= n }) > r.standbys
}

// A leader confirms nothing unless its claim heard most of those, or so many witnesses that no panel can do without them.
func isFirm(r *run, l uint8) bool {
	return 2*r.setSize(l) > r.standbys || r.count(l, answered, r.leaders[l].ballot.roster()) >= r.wide()
}

// Rule 16: a successor may count the keepers of a draft under an earlier ballot of its claim, if that leader has told it
// of the delivery. A leader does so only when it lacks nothing else to stamp the draft.
func tellsOfDelivery(r *run, l, n uint8) bool {
	return r.leaders[l].lodged+1 >= n && r.isCopied(r, l, n)
}
