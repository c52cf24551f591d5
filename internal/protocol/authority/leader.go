package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/followers"
	"halden.example/halden/internal/protocol/authority/orderbook"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
)

// A leader is what a replica knows while it leads. A renewal that finds nothing new replaces only its term.
type leader struct {
	term          *paxos.Term
	refused       bool      // replicas have refused the term's ballot, and no leader has come of that
	refusedAt     time.Time // when one first did; or zero
	verdictsAfter uint64    // no refusal, proposal or withdrawal is told before this statement is published

	inherited uint64 // the last statement that an earlier leader drafted
	given     uint64 // the last of which a certificate may have left the authority

	mustEndQueue bool // see [Replica.endQueue]

	serial uint64 // of its last plan; it goes on rising across terms
	dirty  bool   // the next plan is due

	followers *followers.Followers
	issuer
	stampPace
	offerWatch offerWatch
	admission  admission
	orderBook  *orderbook.Book
	verdicts   verdicts
	sender     *stream.Sender // see [Replica.sender]
}

// takeOver begins the term that a claim has won.
func (r *Replica) takeOver(c *claiming, f *paxos.Findings) {
	s, g := r.standby, r.leading
	goesOn := g != nil && f.OwnOrders && f.Newest.Plan.Rank == s.Plan.Rank &&
		slices.EqualFunc(f.Chain, r.pending, func(o *paxos.Report, l *pendingStatement) bool { return o.Tip == l.tip })
	if r.head.Number == 0 && f.Newest.Plan.Rank == (wire.Rank{}) && f.OwnOrders {
		f.Orders = f.Orders.Clone()
		f.Orders.BeginLog()
	}
	rebuilds := r.rebuilds()
	if len(f.Orders.Replicas) == 0 || rebuilds {
		f.Orders, f.Firm = f.Orders.Clone(), f.Firm || rebuilds
		f.Orders.Replicas = r.configured(f.Orders)
	}
	if own := r.afterTheft(f.Orders); own != f.Orders {
		f.Orders, f.OwnOrders = own, false
	}
	lastTook := r.answerTime.ifSlow()
	if g != nil {
		lastTook = g.term.Takes()
	}
	if !goesOn {
		r.stepDown("its claim has found another leader's work")
		if !slices.Contains(f.Orders.Replicas, r.env.Self) {
			r.unlisted = true
			return
		}
	}
	f.Lodged = max(f.Lodged, r.underway.Stamped(c.Ballot, r.head.Number+uint64(len(f.Chain))))
	term := paxos.NewTerm(r.env, r.pacer, c.Claim, f, r.head.Number, lastTook)
	term.Quickest, term.Shorten = r.root.Quickest, r.shortenDraft
	term.Delivering = func(number, nonce uint64) { r.tellUnderway(&wire.Underway{Number: number, Nonce: nonce}) }
	term.ByCouriers = c.ByCouriers()
	if !goesOn {
		g = r.beginLeading(term, f, c.leftovers)
	}
	g.term = term
	g.refused = false
	g.refusedAt = time.Time{}
	r.promise(s.Kept(c.Ballot))
	if f.Straggled {
		g.verdictsAfter = term.Adopted + cosign.Window // those bury any stamp that lost disks and liars have hidden
	}
	g.orderBook.BeginTerm(term)
	for _, standing := range f.Standings {
		g.orderBook.Strike(standing.Struck)
	}
	for _, l := range r.pending {
		if l.Number > term.Lodged {
			r.lodge(l)
		}
	}
	r.underway.ResumeLodging(term, func(number uint64) []byte { return r.pendingAt(number).Bytes })
	r.env.Log.Info("this replica leads", "ballot", term.Ballot, "published", r.head.Number, "pending", len(r.pending), "replicas", len(term.Set), "unheard", f.Unanswered)
	g.followers.BeginTerm()
	g.dirty = true
	r.choresAt = time.Time{}
	r.peers.Hurry()
	r.again()
}

// beginLeading takes the chain and the orders from the findings.
func (r *Replica) beginLeading(term *paxos.Term, f *paxos.Findings, leftovers *wire.Taken) *leader {
	var chain []*pendingStatement
	for _, o := range f.Chain {
		l := r.pendingAt(o.Tip.Number)
		if l == nil || l.tip != o.Tip {
			l = &pendingStatement{Planned: wire.Planned{Bytes: o.Bytes}, Number: o.Tip.Number, tip: o.Tip, since: r.now}
		}
		if o.Planned != nil {
			l.Planned = *o.Planned
		} else {
			l.Certificate = nil
			r.counters.Adopted++
		}
		l.unlodgedAt = time.Time{}
		l.Batch = nil
		l.Inline = nil
		l.attempt = (attempt{certificate: l.certificate})
		if l.Certificate != nil {
			l.certificate = nil
		}
		r.standby.Keep(r.now, o.Statement.Changes, o.Tip.Changes)
		chain = append(chain, l)
	}
	r.pending = chain
	if r.shown != nil {
		r.keep(r.shown)
	}
	g := &leader{term: term, inherited: term.Adopted, given: term.Adopted}
	g.tick = r.lastTick(f)
	g.opensAt = r.firstDraftAt()
	g.followers = r.newFollowers(g)
	if last := r.pendingAt(r.top().Number); last != nil && last.Tick == 0 {
		last.Tick = g.tick
	}
	if term.Ballot.Sub == 0 {
		g.claimedAt = r.now
	}
	g.orderBook = r.newOrderBook(g, f)
	r.leading = g
	r.standby.BeginLead()
	r.openAdmission(f, leftovers)
	r.noteOrders()
	r.directory.Lead(true)
	r.root.Lead(true)
	r.underway.InheritTree(term, r.head.Roster)
	r.counters.TermsLed++
	return g
}

// lastTick returns that of the last statement. If no plan has it, that is the latest which it can be.
// Nodes without news deny what lies beyond one statement a tick, so no tick may be served twice.
func (r *Replica) lastTick(f *paxos.Findings) int64 {
	if plan := &f.Newest.Plan; plan.Top() == r.top().Number && plan.Tick != 0 && (len(f.Chain) == 0 || f.Chain[len(f.Chain)-1].Planned != nil) {
		return plan.Tick
	}
	age, known := r.ageOf(r.head.Number)
	if !known {
		return 0
	}
	wall, interval := r.env.Clock.Wall(), r.config.Interval
	latest := wall.Add(min(time.Duration(len(r.pending))*interval-age, lead, interval/2)).UnixNano()
	return latest - latest%int64(interval)
}

// stepDown ends the lead, if the replica has it. Safety never needs that.
func (r *Replica) stepDown(because string) {
	if r.leading == nil {
		return
	}
	r.env.Log.Info("this replica no longer leads, because " + because)
	if r.claim != nil && !r.claim.Renews.IsOld() {
		r.claim = nil // witnesses have left out the drafts of the ballot that it renews
	}
	r.leading = nil
	r.standby.EndLead(r.now)
	r.directory.Lead(false)
	r.root.Lead(false)
	for _, l := range r.pending {
		l.attempt = attempt{}
	}
	r.matchChain()
	r.noteOrders()
	r.peers.Hurry()
}

// lead is a leader's part of a step.
func (r *Replica) lead() {
	g := r.leading
	g.term.Relays = r.relays()
	r.underway.TendSecret(g.term, r.replicas())
	r.tendAdmission()
	g.orderBook.Writer.LeastGap = r.answerTime.leastGap()
	g.orderBook.Tend()
	r.keepTime()
	g.followers.SendFeed(g.dirty)
	r.sendPlan()
	g.followers.Tend()
	r.due(g.term.Tend(func(message []byte) []byte { return r.sign(g.term.Roster, message) }, r.noteLodged))
	r.collect()
	r.tendVerdicts()
	r.sender().SetVersion(r.version.InUse())
	r.sender().Waiting(r.waitingSince())
	r.due(r.sender().Wake())
	if g.dirty && !r.headIsUnheldCertificate() {
		r.again()
	}
}

// lodge has the witnesses keep l, and the set have it in the next plan.
func (r *Replica) lodge(l *pendingStatement) {
	g := r.leading
	g.dirty = true
	g.term.Lodge(wire.Draft{Statement: l.Bytes, Parts: l.Parts, Changes: l.riders()}, l.Number, g.serial+1)
}

// noteLodged tells the standbys, so that a successor need not lodge the statement again.
func (r *Replica) noteLodged(number uint64, took time.Duration) {
	if l := r.pendingAt(number); l != nil {
		l.lodgingTook = took
	}
	r.answerTime = answerTime(took)
	r.leading.dirty = r.leading.dirty || len(r.others) > 0
}

// rollCall is [tree.Root.RollCall]. No round runs while a draft waits for its keepers, so only that shows who is there.
func (r *Replica) rollCall(witness int) (called, answered bool) {
	if r.leading == nil || r.leading.term.Roster != r.head.Roster {
		return false, false
	}
	return r.leading.term.RollCall(witness)
}

// checked returns a time before which no later leader had begun.
func (r *Replica) checked() time.Time { return r.leading.term.Checked(r.leading.orderBook.MayLead) }

// complaintLasts spans several looks, since some problems are met only now and then.
const complaintLasts = 3 * time.Second

type complaints struct {
	problem string    // what last stopped the replica
	until   time.Time // that has passed, unless it is met again before this
	logAt   time.Time // no problem is logged before this
}

// complain reports what stops a replica: in the log, and as its problem for as long as it is repeated.
func (r *Replica) complain(problem string, args ...any) {
	r.complaints.problem, r.complaints.until = problem, r.now.Add(complaintLasts)
	r.logProblem(problem, args...)
}

// logProblem logs at most every 30 s.
func (r *Replica) logProblem(problem string, args ...any) {
	if !r.now.Before(r.complaints.logAt) {
		r.complaints.logAt = r.now.Add(30 * time.Second)
		r.env.Log.Error(problem, args...)
	}
}
