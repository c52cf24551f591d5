package consensus

// This file is what nodes do. A message, its effect and the counting of its answer are one step.
// An answer that is slow is a leader that is slow to act on it.

func (r *run) begin(g leader) (l uint8) {
	r.leaders[r.begun] = g
	r.begun++
	return r.begun - 1
}

// claim begins a claim. One from the next roster carries the handover's certificate.
func (r *run) claim(b, renews ballot) (l uint8) {
	g := leader{plan: plan{ballot: b}, phase: claiming, renews: renews}
	for n := uint8(1); b.roster() == next && !g.found.stamped.has(handover); n++ {
		g.found.stamped = r.certified.upTo(n)
	}
	r.now++
	r.claims++
	return r.begin(g)
}

// stand begins a hand-down, for the sub-ballot after that of leader from.
func (r *run) stand(from uint8) {
	l := r.begin(leader{plan: plan{ballot: r.leaders[from].ballot + 1}, phase: succeeding})
	for i := range r.allReplicas() {
		with := &r.replicas[i].with
		with[l] = standing{inSet: with[from].inSet, restarted: with[from].restarted}
	}
	r.handDowns++
}

func (r *run) promiseTo(p *promise, g *leader) {
	was := *p
	if *p = (promise{promised: g.ballot}); r.spares(was, g.renews) {
		p.spared = g.renews
	}
}

// raise is for whoever keeps something of ballot b.
func (p *promise) raise(b ballot) {
	if b >= p.promised {
		*p = promise{promised: b}
	}
}

func (r *run) witnessAnswers(l uint8, w *witness) {
	g := &r.leaders[l]
	if w.rosters&g.ballot.roster() == 0 || !r.mayAnswer(w) || !r.admits(w.promise, g.ballot) {
		return
	}
	if r.count(l, answered, g.ballot.roster()) == r.liars {
		g.knew = r.lastRecall() // only its last asking is played, since the earlier ones left nothing but promises
	}
	r.promiseTo(&w.promise, g)
	g.found = g.found.plus(r.countsAnswer(w.holding))
	w.said[l] |= answered
}

func (r *run) replicaAnswers(l uint8, p *replica) {
	g, s := &r.leaders[l], &p.with[l]
	switch {
	case g.phase == claiming && !s.inSet && r.admits(p.promise, g.ballot):
		s.inSet = true
	case g.phase == succeeding && r.isOfSet(*s) && r.handsDown(p.promise, g.ballot):
		s.handsDown = true
	default:
		return
	}
	r.promiseTo(&p.promise, g)
	g.newest = r.bestPlan(g.newest, p.plan)
	g.entries |= p.revoked
}

// lead ends a claim or a hand-down. The liars' answers come last, so that they can show the most.
func (r *run) lead(l uint8, lie holding) {
	g := &r.leaders[l]
	if old := r.leaderOf(g.renews); old != nil {
		g.newest = r.bestPlan(g.newest, r.ownPlan(old))
		g.entries |= r.spreads(old.entries)
		old.phase = renewed
	}
	if g.found = g.found.plus(lie); r.changingKey && r.passesOver(r, l) {
		g.found.orders = orders{}
		r.see(passedOver, true)
	}
	found := r.findings(g)
	r.adopt(g, found)
	r.see(revocationFromReplica, g.entries&^found.orders.entries&revocation != 0)
	r.see(ordersCrossHandover, found.orders.entries != 0 && found.orders.ballot.roster() != g.ballot.roster())
	all := r.merges(found.orders.entries, g.entries)
	r.see(voidRevocation, g.entries&^all != 0)
	g.orders, g.entries = found.orders, r.stillStand(all, g.chain)
	r.see(overtakenOrder, g.entries != all)
	r.see(successorHasOrders, g.ballot.sub() > 0 && g.orders.entries != 0)

	g.firm = r.isFirm(r, l)
	g.phase, g.renews, g.found, g.newest, g.knew = leading, 0, holding{}, plan{}, rank{}
	r.stopCounting(l, answered)
	for i := range r.allReplicas() {
		r.replicas[i].with[l].handsDown = false
	}
	r.tell(g)
}

func (r *run) adopt(g *leader, found holding) {
	g.chain = r.startsFrom(found)
	g.base = g.chain.number()
	for _, d := range found.drafts[g.base:] {
		switch {
		case d.ballot == 0:
		case r.hides(found.orders, d):
			r.see(hiddenDraft, adopts(g, d))
		case r.leavesOut(g.newest, d):
		case r.adopts(g, d):
			r.breach(brokenChain, d.chain.upTo(d.chain.number()-1) != g.chain)
			g.chain = d.chain
		default:
			r.see(strandedDraft, true)
		}
	}
	g.lodged, g.adopted = g.base, g.chain.number()
	r.see(adoptedPipeline, g.adopted > g.base+1)
	r.see(adoptedHandover, g.chain.after(g.base).has(handover))
}

func (r *run) draft(l uint8, x content) {
	if g := &r.leaders[l]; r.mayDraft(g, x) && (x != handover || r.mayHandOver(g)) {
		g.chain = g.chain.with(x)
		r.sent = r.sent || x == change
	}
}

// copyPlan gives a replica the leader's plan and revocations.
func (r *run) copyPlan(l uint8, p *replica) {
	g, s := &r.leaders[l], &p.with[l]
	if !r.admits(p.promise, g.ballot) {
		return
	}
	p.raise(g.ballot)
	p.plan = g.plan
	p.revoked |= r.spreads(g.entries)
	if r.isOfSet(*s) {
		s.drafts, s.writes, s.revoked = g.chain.number(), g.writes, g.entries&revocation
		r.stamp(l)
	}
	// The operator is told "in effect, but not yet safe", which binds only while the replicas are sound.
	if r.soundReplicas && !r.sent && 2*r.countReplicas(l, func(s standing) bool { return s.revoked != 0 }) > r.standbys {
		r.barred |= revocation
	}
}

// keepDraft also has a witness say that it keeps a draft that its certificate includes.
func (r *run) keepDraft(l uint8, w *witness, n uint8) {
	g := &r.leaders[l]
	if w.rosters&r.keepers(g, n) == 0 || !r.admits(w.promise, g.ballot) || !r.mayKeep(w) {
		return
	}
	if n <= w.head && !r.certified.extends(g.chain.upTo(n)) {
		return
	}
	if w.raise(g.ballot); n > w.head {
		w.drafts[n-1] = g.draft(n)
	}
	if g.enough&keptDraft(n) == 0 {
		if w.said[l] |= keptDraft(n); r.isLodged(r, l, n) {
			g.enough |= keptDraft(n)
			r.stopCounting(l, keptDraft(n))
			r.see(lodgedOutOfOrder, n > g.lodged+1)
			r.see(lodgedWhileRenewing, g.ballot == w.spared)
		}
	}
	r.stamp(l)
}

func (r *run) stamp(l uint8) {
	g := &r.leaders[l]
	for n := g.lodged + 1; n <= g.chain.number(); n++ {
		if r.mayStamp(r, g, n) && r.isCopied(r, l, n) {
			g.lodged = n
			r.see(successorStampsAdopted, g.ballot.sub() > 0 && n <= g.adopted)
			r.see(secondSuccessorStamps, g.ballot.sub() > 1)
			r.see(nextRosterStamps, g.ballot.roster() == next)
		}
	}
}

// resume has a successor stamp an adopted draft that a threshold keep under an earlier leader's ballot.
// A successor's log may be ahead of its plan, so it may know the draft before as certified.
func (r *run) resume(l, earlier, n uint8) {
	g, e := &r.leaders[l], &r.leaders[earlier]
	isFirst := n == g.lodged+1 || r.certified.extends(g.chain.upTo(n-1))
	isKept := e.chain.upTo(n) == g.chain.upTo(n) && e.enough&keptDraft(n) != 0
	if isFirst && isKept && r.tellsOfDelivery(r, earlier, n) && r.isCopied(r, l, n) {
		g.lodged = n
		r.see(resumedLodging, true)
		r.stamp(l)
	}
}

// sign takes it from the model of promise 2 that a witness signs no rival, whatever it has forgotten.
func (r *run) sign(w *witness, c chain) {
	if w.rosters&c.signers() == 0 || w.forgetful || !c.extends(w.signed) {
		return
	}
	w.signed, w.stamped = c, max(w.stamped, c)
	pieces := r.liars
	for i := range r.allWitnesses() {
		if v := &r.witnesses[i]; v.rosters&c.signers() != 0 && v.signed.extends(c) {
			pieces++
		}
	}
	if pieces >= r.threshold {
		r.certified = max(r.certified, c)
	}
}

// learn gives a witness the certificate at number n.
func (r *run) learn(w *witness, n uint8) {
	w.head, w.stamped = n, max(w.stamped, r.syncs(r.certified.upTo(n)))
	clear(w.drafts[:n])
}

// take has a leader judge by an order or a refusal from now on.
func (r *run) take(l uint8, e entries) {
	if g := &r.leaders[l]; !r.keepsOut(g, e) {
		g.entries |= stillStand(e, g.chain)
	}
}

// write makes the next orders, with e added. They name the lowest head that they may.
func (r *run) write(l uint8, e entries) {
	if g := &r.leaders[l]; r.mayWrite(r, g) {
		r.take(l, e)
		g.orders = orders{rank{g.ballot, g.writes + 1}, g.chain.upTo(min(g.adopted, r.certified.number())), g.orders.recall, g.entries}
		g.written[g.writes] = g.orders
		g.writes++
		r.written++
	}
}

// recall is a write for all the witnesses that have forgotten.
func (r *run) recall(l uint8, e entries) {
	g := &r.leaders[l]
	before := *g
	g.adopted, g.orders.recall = max(g.adopted, r.recallsBehind(g)), rank{g.ballot, g.writes + 1}
	if r.write(l, e); g.writes == before.writes {
		*g = before
		return
	}
	for i := range r.allWitnesses() {
		if w := &r.witnesses[i]; w.forgetful {
			w.recalled[l] = g.writes
		}
	}
}

// keepOrders is for witnesses of the ballot's roster, and of the next.
func (r *run) keepOrders(l uint8, w *witness, serial uint8) {
	g := &r.leaders[l]
	o := g.written[serial-1]
	if w.rosters&(g.ballot.roster()|next) == 0 || !r.admits(w.promise, g.ballot) || o.compare(w.orders.rank) < 0 {
		return
	}
	if w.forgetful && r.readmits(g, w.recalled[l], serial) {
		w.forgetful, w.recalled = false, [maxLeaders]uint8{}
		r.see(readmission, true)
	}
	if !r.mayKeep(w) {
		return
	}
	w.raise(g.ballot)
	w.orders = o
	if w.said[l] |= keptOrders(serial); r.areSafe(r, l, serial, g.ballot.roster()) {
		g.enough |= keptOrders(serial)
	}
	bequeaths := r.replaced > 0 && g.ballot.roster() == first
	if bequeaths && r.areSafe(r, l, serial, next) {
		g.inherited = max(g.inherited, serial)
	}
	if g.enough&keptOrders(serial) != 0 && (!bequeaths || g.inherited >= serial) {
		r.stopCounting(l, keptOrders(serial))
	}
	r.tell(g)
}

// tell confirms orders and tells refusals. A revocation bars the change only if that is yet to be sent.
func (r *run) tell(g *leader) {
	if !g.firm {
		return
	}
	g.confirmed |= r.mayTell(g)
	if r.barred |= g.confirmed &^ revocation; !r.sent {
		r.barred |= g.confirmed
	}
	r.see(refusalOfDrafted, r.sent && g.confirmed&refusal != 0)
}

// A loss is a set of the things that a disk comes back without. What an old disk has
// in their place was once sent by a leader, so the liars can show it anyway.
type loss uint8

const (
	ofPromise loss = 1 << iota
	ofStatements
	ofOrders
	ofAll = ofPromise | ofStatements | ofOrders
)

func (r *run) forget(w *witness, lost loss) {
	if lost&ofPromise != 0 {
		w.promise = promise{}
	}
	if lost&ofStatements != 0 {
		w.holding, w.head = holding{orders: w.orders}, 0
	}
	if lost&ofOrders != 0 {
		w.orders = orders{}
	}
	if r.losses++; !r.unnoticed {
		w.forgetful, w.recalled = true, [maxLeaders]uint8{}
		for i := range r.allLeaders() {
			r.leaders[i].atLoss = r.leaders[i].chain.number()
		}
	}
}

// restart never tells a replica what its disk has lost.
func (r *run) restart(p *replica, lost loss) {
	if lost&ofPromise != 0 || !r.resumed { // a replica has its promise only in memory
		p.promise = promise{}
	}
	if lost&ofOrders != 0 {
		p.plan, p.revoked = plan{}, 0
	}
	if g := r.leaderOf(p.plan.ballot); g != nil && lost&ofStatements != 0 {
		p.plan.chain, p.plan.lodged = g.chain.upTo(g.adopted), g.base
	}
	for l := range p.with {
		p.with[l].restarted = !r.resumed && (p.with[l].inSet || r.startsTooLate(&r.leaders[l]))
	}
	r.restarts++
}
