package authority

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/standby"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// This file has the replica hear its leader, and bring its chain into line with the plans that package standby keeps.

// parsedOrders are the last that a plan has named.
type parsedOrders struct {
	digest cosign.Digest
	*orders.Orders
}

// led reports whether this replica leads, or hears one that does.
func (r *Replica) led() bool {
	return r.leading != nil || r.standby.IsLed(r.now)
}

// leader returns the replica that leads, or "".
func (r *Replica) leader() core.Peer {
	switch {
	case r.leading != nil:
		return r.env.Self
	case r.led():
		return r.standby.Leader
	}
	return ""
}

// promise raises the promise, and ends the claim and the lead that it then forbids.
func (r *Replica) promise(next ballot.Promise) {
	s := r.standby
	if !s.Raise(r.now, next) {
		return
	}
	r.peers.Hurry()
	r.sawBallot(next.Promised)
	if r.claim != nil && !s.Admits(r.claim.Ballot) {
		r.loseClaim()
	}
	if r.leading != nil && !s.Admits(r.leading.term.Ballot) {
		r.stepDown("another replica has a higher ballot")
	}
}

// follow reports whether the replica admits a leader's ballot, and otherwise tells it so.
func (r *Replica) follow(from core.Peer, b wire.Ballot) bool {
	s := r.standby
	if b.IsOld() || !s.Admits(b) || !ballot.Possible(b, r.env.Clock.Wall()) {
		r.env.Net.Send(&wire.Copied{Ballot: b, Life: r.peers.Life, Refuses: true, Promised: s.Promised}, from)
		return false
	}
	if r.election.Shuns(r.now, from) {
		return false
	}
	r.promise(s.Kept(b))
	if r.leading != nil {
		return false
	}
	putOff := s.Expect(b)
	r.election.HearLeader(r.now, from == s.Leader, s.Beat.PromisesPulse())
	if putOff != nil { // the successor may still need its answer
		r.onSummons(from, putOff)
	}
	if r.claim != nil && r.claim.IsHandDown() && len(r.claim.Set()) <= 1 {
		r.claim, r.dropped = nil, r.claim // the leader lives, and nobody is known to have given it up
	}
	s.Follow(from, r.now.Add(timing.Silence+r.election.Patience()))
	return true
}

func (r *Replica) onBeat(from core.Peer, m *wire.Beat) {
	s := r.standby
	if from == s.Leader && r.election.CountBeat(r.now, from, m.Number) {
		r.giveLeaderUp()
	}
	if m.Resigns && s.HasResigned(m.Ballot) && s.Admits(m.Ballot) {
		s.RepeatReport(from) // it may yet hear that, and go on
		return
	}
	if s.IsOvertaken(m) || !r.follow(from, m.Ballot) {
		return
	}
	s.TakeBeat(r.now, m, timing.Silence+r.election.Patience())
	r.election.ExpectPulses(m.PromisesPulse())
	r.release(m.Head, m.Feed, from)
	r.tellLeader(standby.OnBeat)
}

// giveLeaderUp is for when the replica begins to shun its leader.
func (r *Replica) giveLeaderUp() {
	r.standby.GiveUp(r.now)
	r.again()
}

func (r *Replica) onPlan(from core.Peer, m *wire.Plan) {
	if standby.IsWellFormed(m) && !r.standby.HasResigned(m.Ballot) && r.follow(from, m.Ballot) {
		r.standby.Offer(m)
	}
}

func (r *Replica) onTaken(from core.Peer, m *wire.Taken) {
	if r.leading != nil || from != r.standby.Leader {
		return
	}
	before := r.backlog.Position()
	added := r.backlog.Receive(m, r.receipts.Has)
	for _, c := range added {
		r.noteTaken(c)
	}
	if len(added) == 0 && r.backlog.Position() == before {
		r.tellLeader(standby.OnRepeat) // its answer to the first copy was lost
	}
}

// tendStandby takes the coming plan once it is whole, and tells the leader how far the journal is.
func (r *Replica) tendStandby() {
	s := r.standby
	if p := s.Coming; p != nil && (!s.Admits(p.Ballot) || r.leading != nil) {
		s.DropComing()
	} else if p != nil {
		if o := r.gather(p, s.Leader); o != nil {
			r.takePlan(p, o)
		}
	}
	s.GatherLeftovers()
	r.journal.Advance(r.now)
	r.tellLeader(standby.IfNews)
	if led := r.led(); led != r.wasLed {
		r.wasLed = led
		r.peers.Hurry()
	}
}

// gather returns the orders of a plan once they and its payloads are at hand. Until then it asks holder, and the other replicas.
func (r *Replica) gather(p *wire.Plan, holder core.Peer) *orders.Orders {
	o := r.ordersOf(p, holder)
	if !r.standby.Gather(r.now, p, r.head.Number, func() []core.Peer { return r.sourcesFrom(holder) }) {
		return nil
	}
	return o
}

// sourcesFrom lists holder, and then the other replicas that are in touch.
func (r *Replica) sourcesFrom(holder core.Peer) []core.Peer {
	if holder == "" || holder == r.env.Self {
		return r.sources()
	}
	return append([]core.Peer{holder}, slices.DeleteFunc(r.neighbours(), func(p core.Peer) bool { return p == holder })...)
}

// ordersOf returns the orders that a plan names, or nil while they are fetched.
func (r *Replica) ordersOf(p *wire.Plan, holder core.Peer) *orders.Orders {
	if p.Orders.Size == 0 {
		return new(orders.Orders)
	}
	data := r.blobs.Fetch(p.Orders, 0, func() []core.Peer { return r.sourcesFrom(holder) }).Data()
	if data != nil && r.parsed.digest != p.Orders {
		o, err := orders.Parse(data)
		if err != nil {
			r.complain("another replica has orders that a newer release of halden has written: run that", "error", err)
			return nil
		}
		r.parsed = parsedOrders{p.Orders, o}
	}
	if data == nil {
		return nil
	}
	if r.isOfUndeclaredTheft(r.parsed.Orders) {
		r.complain(`other replicas go by a theft of the key that is not declared here: see "halden roster declare-theft"`)
		return nil
	}
	return r.parsed.Orders
}

// takePlan takes a plan that is whole, in place of the last.
func (r *Replica) takePlan(p *wire.Plan, o *orders.Orders) {
	last := r.standby.Plan
	r.switchToPlan(p)
	r.standby.Take(r.now, o)
	r.unlisted = false
	r.noteOrders()
	r.standby.Save(r.servedRecords(last))
}

// switchToPlan brings the chain and the backlog into line with a plan.
func (r *Replica) switchToPlan(p *wire.Plan) {
	if r.leading != nil {
		r.standby.Switch(p)
		return
	}
	r.extendChain()
	r.release(p.Head, p.Feed, r.standby.Leader)
	r.standby.Switch(p)
	if p.Feed != r.backlog.Feed { // a renewal keeps its feed, which may be below that of a rival that it has outbid
		r.backlog.Begin(p.Feed)
	}
	r.backlog.Skip(p.Oldest)
	r.matchChain()
	r.timeLodgings()
}

// tellLeader says how far the replica follows.
func (r *Replica) tellLeader(why standby.Occasion) {
	if r.leading != nil {
		r.due(r.standby.ReportToOwn(r.now, r.leading.term))
	} else if r.led() {
		r.due(r.standby.Report(r.now, why))
	}
}

// planIsWritten is [standby.Config.Written].
func (r *Replica) planIsWritten() bool {
	isUnwritten := func(d cosign.Digest) bool {
		it := r.blobs.Find(d)
		return it != nil && !it.Tried()
	}
	lacksBatch := func(l *pendingStatement) bool { return isUnwritten(l.tip.Statement.Batch) }
	return !isUnwritten(r.standby.Plan.Orders) && !slices.ContainsFunc(r.pending, lacksBatch)
}

// onSummons promises a claimant's ballot, and shows it the plan. A hand-down is only for a leader that this replica has given up too.
func (r *Replica) onSummons(from core.Peer, m *wire.Summons) {
	s := r.standby
	if m.Ballot.Sub > 0 {
		if r.election.NoteSuccessor(from) {
			r.giveLeaderUp()
		}
		if r.election.LosesPlans(r.now) {
			return // the successor would wait for a plan that cannot reach it
		}
	}
	if m.Ballot.IsOld() || r.election.Shuns(r.now, from) || !ballot.Possible(m.Ballot, r.env.Clock.Wall()) {
		return
	}
	if m.Ballot.Sub > 0 && m.Ballot != s.Promised && !r.election.Suspects() {
		s.PutOff(m)
		return
	}
	if s.Promised.Above(m.Ballot) {
		r.env.Net.Send(&wire.Standing{Ballot: m.Ballot, Promised: s.Promised}, from)
		return
	}
	if m.Ballot != s.Promised {
		r.election.NotePromise(r.now)
	}
	r.promise(s.Claimed(m.Ballot, m.Renews))
	answer := r.standby.Standing(m.Ballot)
	for range r.peers.Copies(from) {
		r.env.Net.Send(answer, from)
	}
}
