package consensus

import (
	"math/bits"
	"slices"
)

// A roster gives the numbers of both rosters.
type roster struct {
	size, liars, threshold int
	lodgesWith             int // keepers, liars included. A panel may be any witnesses, so the keepers may be too
}

func (o roster) honest() int { return o.size - o.liars }

// panelFails reports whether all of a draft's keepers can be liars, or missed by a claim.
func (o roster) panelFails() bool { return o.liars+o.size-o.threshold >= o.lodgesWith }

// wide returns how many answers leave too few for a panel, with as many liars as two thresholds allow for.
func (o roster) wide() int { return 2*o.threshold - o.lodgesWith }

// A world is the rules, who there is, and how much may happen.
type world struct {
	rules
	roster
	replaced int // how many honest witnesses the next roster replaces; with 0 there is no handover
	standbys int // replicas that answer; with 0 every leader is a sole replica with an empty disk

	numbers uint8   // of statements
	orders  entries // that may be given

	maxClaims, maxHandDowns, maxWritten, maxLosses, maxRestarts uint8

	renewals      bool // a leader may claim anew while it leads
	deliveries    bool // drafts go by relays, whom a successor may ask for the keepers
	loneRivals    bool // only the first claim reaches the replicas
	certificates  bool // they reach witnesses, which then drop drafts
	unnoticed     bool // a witness does not know of its loss
	soundReplicas bool // every claim hears most replicas, and none of their disks is lost or old
	resumed       bool // a replica comes back from a snapshot of its memory, as the same process
	changingKey   bool // any orders may lack the next key's seal. Every leader is one of the standbys
}

func (w *world) start() *run {
	r := &run{world: w}
	for i := range w.honest() {
		r.witnesses[i].rosters |= first
		if w.replaced > 0 {
			r.witnesses[i+w.replaced].rosters |= next
		}
	}
	return r
}

type kind uint8

const (
	claims kind = iota
	stands
	witnessAnswers
	replicaAnswers
	leads
	drafts
	copiesPlan
	keepsDraft
	signs
	learns
	takes
	writes
	recalls
	keepsOrders
	forgets
	restarts
	kinds

	resumes = kinds // a walk likes it as it does keepsDraft
)

// A move is one step. If the rules forbid it, it changes nothing.
type move struct {
	kind      kind
	leader    uint8
	who, what uint8   // see [run.play]
	lie       holding // what the liars answer
}

func (r *run) play(m move) {
	switch l := m.leader; m.kind {
	case claims:
		r.claim(ballot(m.what), ballot(m.who))
	case stands:
		r.stand(l)
	case witnessAnswers:
		r.witnessAnswers(l, &r.witnesses[m.who])
	case replicaAnswers:
		r.replicaAnswers(l, &r.replicas[m.who])
	case leads:
		r.lead(l, m.lie)
	case drafts:
		r.draft(l, content(m.what))
	case copiesPlan:
		r.copyPlan(l, &r.replicas[m.who])
	case keepsDraft:
		r.keepDraft(l, &r.witnesses[m.who], m.what)
	case resumes:
		r.resume(l, m.who, m.what)
	case signs:
		r.each(m.who, func(w *witness) { r.sign(w, chain(m.what)) })
	case learns:
		r.learn(&r.witnesses[m.who], m.what)
	case takes:
		r.take(l, entries(m.what))
	case writes:
		r.write(l, entries(m.what))
	case recalls:
		r.recall(l, entries(m.what))
	case keepsOrders:
		r.keepOrders(l, &r.witnesses[m.who], m.what)
	case forgets:
		r.forget(&r.witnesses[m.who], loss(m.what))
	case restarts:
		r.restart(&r.replicas[m.who], loss(m.what))
	}
}

// each visits a set of witnesses, which has a bit for each.
func (r *run) each(set uint8, visit func(*witness)) {
	for i := range r.allWitnesses() {
		if set>>i&1 != 0 {
			visit(&r.witnesses[i])
		}
	}
}

// A menu is the moves that can come next.
type menu []move

func (m *menu) add(k kind, l uint8, who int, what uint8) {
	*m = append(*m, move{kind: k, leader: l, who: uint8(who), what: what})
}

func (m *menu) fill(r *run) {
	*m = (*m)[:0]
	m.addClaims(r, 0)
	for l := range r.begun {
		g := &r.leaders[l]
		if g.phase != claiming && r.handDowns < r.maxHandDowns && g.ballot.sub() < lastSub && r.setSize(l) > 0 {
			m.add(stands, l, 0, 0)
		}
		if g.phase < leading {
			m.addAnswers(r, l)
			continue
		}
		if g.phase == leading {
			m.addDecisions(r, l)
		}
		m.addDeliveries(r, l)
		for n := r.certified.number() + 1; n <= g.lodged; n++ {
			m.addRounds(r, g.chain.upTo(n))
		}
	}
	m.addCertificates(r)
	m.addFaults(r)
}

func (m *menu) addClaims(r *run, renews ballot) {
	waits := r.loneRivals && r.claims > 0 && r.handDowns < r.maxHandDowns // which of them begins first changes nothing
	if r.claims < r.maxClaims && !waits {
		for _, b := range r.mayClaim(r) {
			if b > renews {
				m.add(claims, 0, int(renews), uint8(b))
			}
		}
	}
}

func (w *world) reachesReplicas(g *leader) bool { return !w.loneRivals || g.ballot.count() == 1 }

func (m *menu) addAnswers(r *run, l uint8) {
	g := &r.leaders[l]
	for i := range r.allReplicas() {
		if r.reachesReplicas(g) {
			m.add(replicaAnswers, l, i, 0)
		}
	}
	if g.phase == succeeding {
		if r.hasSucceeded(r, l) {
			m.add(leads, l, 0, 0)
		}
		return
	}
	for i := range r.allWitnesses() {
		if r.witnesses[i].said[l]&answered == 0 {
			m.add(witnessAnswers, l, i, 0)
		}
	}
	givenUp := g.renews != 0 && r.leaderOf(g.renews) == nil // its process has finished another claim
	stranger := r.changingKey && r.setSize(l) == 0
	if r.claimIsDone(r, l) && r.askedInTime(g) && !givenUp && !stranger && (!r.soundReplicas || 2*r.setSize(l) > r.standbys) {
		for _, lie := range r.lies(g) {
			*m = append(*m, move{kind: leads, leader: l, lie: lie})
		}
	}
}

// lies returns all that the liars can make of g's answers, by adding any stamps, drafts
// and orders that have been sent. An answer that shows a higher ballot is a refusal.
func (r *run) lies(g *leader) []holding {
	all := []holding{g.found}
	show := func(h holding) {
		for _, before := range all {
			if sum := before.plus(h); !slices.Contains(all, sum) {
				all = append(all, sum)
			}
		}
	}
	for l := range r.begun {
		o := &r.leaders[l]
		for n := range o.lodged {
			show(holding{stamped: o.chain.upTo(n + 1)})
		}
		if o.ballot < g.ballot {
			r.eachSent(l, func(n uint8) {
				var h holding
				h.drafts[n-1] = o.draft(n)
				show(h)
			}, func(serial uint8) { show(holding{orders: o.written[serial-1]}) })
		}
	}
	return all
}

// eachSent visits the drafts and the orders that leader l may have sent to witnesses.
func (r *run) eachSent(l uint8, draft, orders func(uint8)) {
	g := &r.leaders[l]
	for n := g.base + 1; n <= g.chain.number(); n++ {
		draft(n)
	}
	for serial := uint8(1); serial <= g.writes && r.maySendOrders(r, l, serial); serial++ {
		orders(serial)
	}
}

func (m *menu) addDecisions(r *run, l uint8) {
	g := &r.leaders[l]
	if r.renewals {
		m.addClaims(r, g.ballot)
	}
	if r.deliveries {
		m.addResumptions(r, l)
	}
	for x := empty; x <= handover && g.chain.number() < r.numbers; x++ {
		m.add(drafts, l, 0, uint8(x))
	}
	for i := range r.allReplicas() {
		if r.reachesReplicas(g) {
			m.add(copiesPlan, l, i, 0)
		}
	}
	for _, e := range []entries{0, revocation, refusal, withdrawal, repeat} {
		if e&r.orders&^g.entries != e || e == repeat && g.entries&revocation != 0 { // that would be another token
			continue
		}
		if r.written < r.maxWritten && g.writes < maxWrites {
			m.add(writes, l, 0, uint8(e))
			if slices.ContainsFunc(r.allWitnesses(), func(w witness) bool { return w.forgetful }) {
				m.add(recalls, l, 0, uint8(e))
			}
		}
		if r.standbys > 0 && spreads(e) != 0 {
			m.add(takes, l, 0, uint8(e))
		}
	}
}

func (m *menu) addResumptions(r *run, l uint8) {
	g := &r.leaders[l]
	for i, earlier := range r.allLeaders() {
		if earlier.ballot.claim() != g.ballot.claim() || earlier.ballot >= g.ballot {
			continue
		}
		for n := g.lodged + 1; n <= g.adopted; n++ {
			m.add(resumes, l, i, n)
		}
	}
}

func (m *menu) addDeliveries(r *run, l uint8) {
	toAll := func(k kind, what uint8) {
		for i := range r.allWitnesses() {
			m.add(k, l, i, what)
		}
	}
	r.eachSent(l, func(n uint8) { toAll(keepsDraft, n) }, func(serial uint8) { toAll(keepsOrders, serial) })
}

// addRounds has witnesses sign one by one where they can forget, or be split between two stamps. Elsewhere just
// enough sign at once, since an earlier vote shows a claim only a stamp, which the liars can show or not.
func (m *menu) addRounds(r *run, c chain) {
	atOnce := r.threshold - r.liars
	if r.maxLosses > 0 || r.panelFails() {
		atOnce = 1
	}
	for set := range 1 << len(r.allWitnesses()) {
		if bits.OnesCount(uint(set)) == atOnce {
			m.add(signs, 0, set, uint8(c))
		}
	}
}

func (m *menu) addCertificates(r *run) {
	for i := range r.allWitnesses() {
		w := &r.witnesses[i]
		for n := w.head + 1; n <= r.certified.number() && r.certificates; n++ {
			m.add(learns, 0, i, n)
		}
	}
}

func (m *menu) addFaults(r *run) {
	if r.losses < r.maxLosses {
		for i := range r.allWitnesses() {
			for _, lost := range []loss{ofAll, ofPromise, ofStatements, ofOrders} {
				m.add(forgets, 0, i, uint8(lost))
			}
		}
	}
	if r.restarts < r.maxRestarts {
		for i := range r.allReplicas() {
			for _, lost := range []loss{0, ofAll, ofPromise | ofStatements} {
				if lost == 0 || !r.soundReplicas {
					m.add(restarts, 0, i, uint8(lost))
				}
			}
		}
	}
}
