package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// This file tells package election where the replica stands, and carries out its decisions.

func (r *Replica) newElector() *election.Elector {
	return election.New(election.Config{
		Env: r.env, Peers: r.peers, Directory: r.directory, Interval: r.config.Interval,
		View:       r.electionView,
		IsAble:     func() bool { return r.inability() == "" },
		MayClaim:   func() bool { return !r.access.IsMeeting() && r.mayBegin() },
		LogProblem: r.logProblem,
	}, r.now, r.head.Number)
}

func (r *Replica) electionView() election.View {
	s := r.standby
	v := election.View{
		Now: r.now, Replicas: r.replicas(), Others: r.others, Unlisted: r.unlisted,
		Head: r.head, Known: r.known, StalledFor: r.stalledFor(),
		Promised: s.Promised, Plan: s.Plan, HasFollowed: s.Followed, Leader: r.leader(), Followed: s.Leader, Beat: &s.Beat, LedUntil: s.LedUntil,
	}
	if r.claim != nil {
		v.Claim = r.claim.Claim
	}
	if g := r.leading; g != nil {
		v.Lead = election.Lead{
			Term: g.term, Answers: &g.followers.Answers, Refused: g.refused, HasStalled: g.followers.HasStalled(r.now), BusyUntil: g.followers.BusyUntil,
			PlanSentAt: g.followers.AwaitedAt, HandingOver: r.handingOver(), SafeOrders: g.orderBook.IsSafe(), OrdersWaited: g.orderBook.Waited(r.now),
		}
	}
	return v
}

// stand begins a claim if it is time for one, and goes on with it.
func (r *Replica) stand() {
	if !r.signer.Has(r.head.Roster) || r.standby.Promised.Generation > r.head.Roster.Generation {
		r.claim = nil
		return
	}
	d, next := r.election.Decide()
	r.due(next)
	r.takeStep(d)
	if r.claim != nil {
		r.tendClaim()
	}
}

// considerResigning is one of the chores.
func (r *Replica) considerResigning() {
	own := election.Condition{
		Inability: r.inabilityBeside, Cramped: r.refusedWrite != nil,
		Signs: signer.Signs(r.signer.Reported(r.head.Roster)), SignsSlowly: r.signsSlowly(), SlowestSigning: r.slowestSigning(),
		Drafted: len(r.pending) > 0, Stamped: len(r.pending) > 0 && !r.pending[0].restampAt.IsZero(),
	}
	if g := r.leading; g != nil {
		own.IsOverdue = r.workIsOverdue()
		own.SignedAt = g.signed
		own.LacksHolders = r.lacksHolders()
		own.Starved = r.pacer.Starved()
	}
	r.takeStep(r.election.Compare(own))
}

func (r *Replica) takeStep(d election.Decision) {
	switch d.Step {
	case election.Claim:
		r.beginClaim()
	case election.HandDown:
		r.beginHandDown()
	case election.StepDown:
		r.stepDown(d.Reason)
	case election.GiveWay:
		r.stepDown(d.Reason)
		r.promise(r.standby.Claimed(r.election.Highest(), wire.Ballot{}))
	case election.Resign:
		r.resign(d)
	}
	if d.Defeat {
		r.election.NoteDefeat(r.now)
	}
}

// resign leaves the lead to an heir. Over a bad link it may not hear of that, but it will notice the silence.
func (r *Replica) resign(d election.Decision) {
	r.env.Log.Warn("this replica transfers its leadership, because "+d.Reason, "to", d.Heir)
	if g := r.leading; g != nil {
		r.sendPlan()
		g.followers.Resign(d.Heir)
	}
	r.stepDown("it has resigned")
	r.standby.WaitFrom(r.now) // its turn counts from now, even if it only claimed
	r.claim = nil
	r.election.NoteResigned(r.now, d)
	r.peers.Hurry()
}

// sawBallot notes one that the authority's key has signed, or that a replica has promised.
func (r *Replica) sawBallot(b wire.Ballot) {
	r.election.SawBallot(r.now, b, b == r.standby.Promised && r.claim != nil)
}

func (r *Replica) onOutbid(from core.Peer, w wire.Warrant) {
	roster := r.head.Roster
	if w.Ballot.Above(r.election.Highest()) {
		if !w.SignedBy(roster) {
			r.budget.Fine(from, budget.StampCheck)
			return
		}
		r.sawBallot(w.Ballot)
	}
	if i, listed := roster.Index(string(from)); listed && r.claim != nil && r.claim.Roster == roster && w.Ballot.Above(r.claim.Ballot) {
		r.claim.Refused.Add(i)
	}
}

func (r *Replica) onKeepalive(from core.Peer, m *wire.Keepalive) {
	if last, _ := r.peers.Last(from); last.Life != m.Life {
		r.blobs.Forget(from)
	}
	r.peers.Receive(from, m)
	r.sawBallot(m.Promised)
	if !r.Current() {
		r.choresAt = time.Time{}
	}
}

// mayBegin reports whether the log is known to have had a ballot, or else every replica is in touch. The first orders must be chosen from all their folders.
func (r *Replica) mayBegin() bool {
	if !r.election.Highest().IsOld() || r.config.Rebuild {
		return true
	}
	missing := slices.DeleteFunc(slices.Clone(r.config.Replicas), func(p core.Peer) bool {
		_, inTouch := r.peers.Last(p)
		return inTouch || p == r.env.Self
	})
	if len(missing) > 0 && r.now.Sub(r.standby.LedUntil) > 3*time.Second {
		r.complain("before any replica can lead, the log waits for every replica in authorities: start or upgrade " + addresses(missing) + ", or take any that is gone for good off that list")
	}
	return len(missing) == 0
}

// loseClaim gives up the claim, because another has outbid it.
func (r *Replica) loseClaim() {
	r.claim = nil
	r.peers.Hurry()
	r.election.NoteDefeat(r.now)
}

func (r *Replica) quorumTrip() time.Duration { return r.peers.QuorumTrip(r.others) }

// keepalive returns what the replica tells the others, and who those are.
func (r *Replica) keepalive() (wire.Keepalive, []core.Peer) {
	var m wire.Keepalive
	if r.leading != nil {
		m = r.ownReport()
	}
	m.Promised, m.Claims, m.Led, m.Fitness = r.standby.Promised, r.claim != nil && r.claim.Ballot == r.standby.Promised, r.led(), r.fitness()
	m.Signing = r.signer.Reported(r.head.Roster)
	audience := peers.Union(r.others, r.peers.Speaking())
	if !m.Led {
		audience = peers.Union(audience, r.config.Replicas)
	}
	return m, slices.DeleteFunc(audience, func(p core.Peer) bool { return p == r.env.Self })
}

func (r *Replica) onPolled(from core.Peer, m *wire.Pending) {
	if !r.election.Poll.Hear(from, m, r.env.Clock) {
		return
	}
	if w := m.Promised; w.Ballot.Above(r.election.Highest()) && w.SignedBy(r.head.Roster) {
		r.sawBallot(w.Ballot)
	}
	if len(m.Certificate) > 0 {
		r.hearCertificate(from, m.Certificate)
	}
}
