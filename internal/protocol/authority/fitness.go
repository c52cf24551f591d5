package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// clockTolerance is far inside what witnesses accept: a clock that is behind
	// makes every tick late by as much, and one that is ahead makes it early.
	clockTolerance = 250 * time.Millisecond

	// A leader can do without its own disk for a while. When all stall together, it
	// must hear that the others have before it transfers its leadership.
	followerStall, leaderStall = 500 * time.Millisecond, 2 * time.Second

	// slowFor is one keepalive, in which the others' news can come. A round trip is the least
	// of four, so it has been slow for a second already, and a statement is waiting. News from
	// before that does not count: the others may have turned as slow, and then an election is slower still.
	slowFor = 250 * time.Millisecond
	// Up to a round trip of finishesAt, a slow leader first publishes the statement that it has stamped. A successor would have to stamp it again.
	finishesAt = 1100 * time.Millisecond

	// crampedFor lets the others try the same write, and say how that went.
	crampedFor = time.Second

	// longestCopy, and four round trips, is longer than any plan takes between replicas that are able.
	longestCopy = 1500 * time.Millisecond
	// tooManyLost more of 16 than another replica's is the loss at which a leader's ticks begin to be late.
	tooManyLost = 5
	// tooRemote, beyond twice another replica's round trip to the witnesses, is more than any two continents differ by.
	tooRemote = 250 * time.Millisecond
	// standAsideFor is long enough for the others to find a leader among themselves.
	standAsideFor = 5 * time.Second

	refusesWrites = "its disk refuses writes"
)

// fitness says how well this replica could lead.
func (r *Replica) fitness() wire.Fitness {
	f := wire.Fitness{
		Able: r.inability() == "", Head: r.safeHead(), Answers: r.poll.answers(), Reach: r.poll.reach, History: r.history(), Greeted: r.directory.Greeted(),
		Cramped: r.cramped(), Lacking: r.lacksWaiting(), NextKey: r.hasNextKey(),
	}
	if p := r.orders().Proposal; p != nil && r.peeked != nil && r.peeked.ID() == p.Roster {
		f.Proposal = p.Nonce
	}
	return f
}

// lacksWaiting reports whether the leader may have taken changes, before its present plan, of which this replica has no copy.
func (r *Replica) lacksWaiting() bool {
	p := r.standby.plan
	return r.blobs.lacking || p.Settled == 0 || r.backlog.Position().Ballot != p.Feed || r.backlog.Fed+1 < p.Settled
}

// inability says why this replica could not even keep time as the leader, if there is a reason.
func (r *Replica) inability() string { return r.inabilityFor(r.peeked) }

// inabilityFor is that, if next is the proposed roster or nil.
func (r *Replica) inabilityFor(next *cosign.Roster) string {
	switch {
	case r.journal.failure != nil || r.unwritten || !r.ledgerRetry.IsZero() || !r.syncRetry.IsZero():
		return refusesWrites
	case r.journal.slowness(r.now) > followerStall && r.leading == nil, r.journal.stalled(r.now) > leaderStall:
		return "its disk is slow"
	case r.now.Before(r.resignation.unableUntil):
		return "its plans have not reached the other replicas"
	case r.clockIsWrong():
		return "its clock is wrong"
	case r.keyFor(r.head.Roster) == nil || next != nil && r.keyFor(next) == nil:
		if later := core.Awaited(r.config.Later, r.head.Roster); later != nil && r.keyFor(later) != nil {
			return "it is catching up" // the key that it lacks has been retired
		}
		return "it lacks the authority's new key"
	case r.keyFor(r.head.Roster).seed.varies || next != nil && r.keyFor(next).seed.varies:
		return "its ssh-agent does not sign deterministically"
	case r.keyFor(r.head.Roster).failure != nil || next != nil && r.keyFor(next).failure != nil:
		return "its ssh-agent does not sign"
	case r.standby.plan.Ballot.Generation == r.head.Roster.Generation && r.standby.plan.Sample != [16]byte{} && r.seals.Ready(r.head.Roster) && r.standby.plan.Sample != r.seals.Sample(r.head.Roster):
		return "its ssh-agent signs otherwise than the leader's, so it could not read the orders back from the witnesses"
	case r.head.Number+cosign.Window < r.known || !r.remembers():
		return "it is catching up"
	case r.blobs.lacking:
		return "it is fetching a large change"
	}
	return ""
}

// clockIsWrong reports whether the witnesses find this clock wrong, and no witness could have made that
// up: another replica must disagree with it too, the same way. With none in touch there is nobody to give way to.
func (r *Replica) clockIsWrong() bool {
	if r.poll.offset.Abs() <= clockTolerance {
		return false
	}
	others := r.inTouch()
	return len(others) == 0 || slices.ContainsFunc(others, func(n peers.Neighbour) bool {
		return n.Offset.Abs() > clockTolerance/2+n.Trip/2 && n.Offset < 0 == (r.poll.offset > 0)
	})
}

// resignation is a replica's state for deciding to give up its lead, or its claim.
type resignation struct {
	resignTimers
	unableUntil time.Time // it has resigned because its plans did not arrive
}

type resignTimers struct {
	slowHead                                    uint64    // the head at slowSince
	slowSince, farSince, deafSince              time.Time // since when each reason has held without a break
	ungreetedSince, crampedSince, unlistedSince time.Time // likewise
	lossySince, remoteSince                     time.Time // likewise
}

// considerResigning passes the lead to the best other replica that is able. It does so at
// once if this one is unable or being removed. It does after 1.2 s in which only the other
// reaches the witnesses, or after 3 s if liars who answer only that one could explain it. And it does if its own round trip to a majority is 1.5 times the
// other's slowest of late and 150 ms more for 250 ms, or 40 ms more for 3 s. It does too if its links lose
// far more than the other's, or let its beats through and not its plans.
//
// Relays and couriers can hide a cut from all that, but batches and orders need a threshold of direct answers.
// So it also does if for 3 s only the other has the hellos of that many, or for 1 s only the other has room: see cramped.go.
func (r *Replica) considerResigning() {
	others := r.others
	if r.leading == nil && r.claim != nil {
		others = union(others, r.claim.Ahead(r.standby.plan.Rank)) // an old disk may not list them
	}
	able := slices.DeleteFunc(r.peers.InTouch(others), func(n peers.Neighbour) bool { return !n.Able })
	g := &r.resignation
	if len(able) == 0 || r.leading == nil && (r.claim == nil || r.now.Sub(r.claim.Began) < pollEvery) {
		g.resignTimers = resignTimers{}
		return
	}
	enough := r.poll.enough
	slices.SortStableFunc(able, func(a, b peers.Neighbour) int {
		return cmp.Or(cmp.Compare(min(b.Answers, enough), min(a.Answers, enough)), cmp.Compare(a.Quorum, b.Quorum))
	})
	best := able[0]
	if slow := r.quorumTrip() > best.Slowest*3/2+150*time.Millisecond; !slow || g.slowSince.IsZero() {
		g.slowSince, g.slowHead = r.now, r.head.Number
	}
	if far := r.quorumTrip() > best.Slowest*3/2+40*time.Millisecond; !far || g.farSince.IsZero() {
		g.farSince = r.now
	}
	// In an outage no replica does better, and a transfer would only make work.
	own := r.poll.answers()
	if deaf := r.stuck() && (r.leading == nil || r.now.Sub(r.leading.signed) > time.Second || r.lacksHolders()) && own < enough && best.Answers >= max(enough, own+2); !deaf || g.deafSince.IsZero() {
		g.deafSince = r.now
	}
	greeted := slices.IndexFunc(able, func(n peers.Neighbour) bool { return n.Greeted })
	if greeted < 0 || r.directory.Greeted() || g.ungreetedSince.IsZero() {
		g.ungreetedSince = r.now
	}
	roomy := slices.IndexFunc(able, func(n peers.Neighbour) bool { return !n.Cramped && r.couldKeepTheLead(n) })
	if roomy < 0 || !r.cramped() || g.crampedSince.IsZero() {
		g.crampedSince = r.now
	}
	if slices.Contains(r.replicas(), r.env.Self) || g.unlistedSince.IsZero() {
		g.unlistedSince = r.now
	}
	if max(r.peers.Loss(r.others), r.lostAnswers()-tooManyLost/2) < best.Loss+tooManyLost+tooManyLost*rank(best.Quorum > silenceFor) || g.lossySince.IsZero() {
		g.lossySince = r.now
	}
	// Two replicas are as far from each other both ways. Only the witnesses can tell whose link is slow.
	// Among more, the round trips to a majority tell that sooner, and the polls would only pass the lead round.
	if remote := best.Reach > 0 && r.poll.reach > 2*best.Reach+tooRemote; !remote || g.remoteSince.IsZero() {
		g.remoteSince = r.now
	}
	reason := r.inability()
	if best.Proposal != r.fitness().Proposal { // it may lack the next key too, and would take the proposal only to resign as well
		reason = r.inabilityFor(nil)
	}
	switch {
	case reason != "":
	case !slices.Contains(r.replicas(), r.env.Self) && r.leading != nil && (r.leading.book.isSafe() && r.now.Sub(g.unlistedSince) > time.Second || r.now.Sub(g.unlistedSince) > EscrowTimeout):
		reason = "it is being removed"
	case r.leading != nil && r.now.Sub(r.leading.awaitedAt) > longestCopy+4*r.quorumTrip() && paxos.IsMost(len(able), len(r.replicas())):
		reason, g.unableUntil = "its plans do not reach the other replicas", r.now.Add(standAsideFor)
	case r.now.Sub(g.lossySince) > slowFor && r.couldKeepTheLead(best):
		reason = "its links lose too many packets"
	case r.now.Sub(g.deafSince) > pollEvery+2*choresEvery && own < enough/2, r.now.Sub(g.deafSince) > 3*time.Second:
		reason = "it cannot reach the witnesses"
	case r.now.Sub(g.ungreetedSince) > 3*time.Second:
		reason, best = "it does not hear enough of the witnesses", able[greeted]
	case r.now.Sub(g.crampedSince) > crampedFor:
		reason, best = r.cramp(), able[roomy]
	case r.now.Sub(g.slowSince) > slowFor && best.Answers >= own && best.AsOf.After(g.slowSince) && !r.finishes() && r.couldKeepTheLead(best):
		reason = "its disk or its network is slow"
	case r.now.Sub(g.remoteSince) > slowFor+2*pollEvery*time.Duration(rank(len(able) > 1)) && best.AsOf.After(g.remoteSince) && r.couldKeepTheLead(best):
		reason = "another replica is much nearer to the witnesses"
	case r.now.Sub(g.farSince) > 3*time.Second && len(r.pending) == 0 && r.couldKeepTheLead(best):
		reason = "another replica is nearer to the rest"
	}
	if reason != "" {
		r.resign(reason, best.Peer)
	}
}

// finishes reports whether the leader is about to publish the statement that was waiting when it turned slow. Over lossy links it is not.
func (r *Replica) finishes() bool {
	return r.leading != nil && r.head.Number == r.resignation.slowHead && len(r.pending) > 0 && !r.pending[0].restampAt.IsZero() &&
		r.quorumTrip() < finishesAt && r.stalledFor() < restampEvery && r.lostAnswers() < tooManyMissed
}

// resign leaves the lead to heir. Over a bad link it may not hear of that, but it will notice the silence.
func (r *Replica) resign(reason string, heir core.Peer) {
	r.env.Log.Warn("this replica transfers its leadership, because "+reason, "to", heir)
	if g := r.leading; g != nil {
		r.sendPlan()
		g.heir = heir
		r.beat(true)
	}
	r.stepDown("it has resigned")
	r.standby.ledUntil = r.now // its turn counts from now, even if it only claimed
	r.claim, r.candidacy.asideUntil, r.resignation.resignTimers = nil, r.now.Add(standAsideFor), resignTimers{}
	r.peers.Hurry()
}

// couldKeepTheLead reports whether another replica would not have to pass the lead straight back.
func (r *Replica) couldKeepTheLead(n peers.Neighbour) bool {
	return (!n.Cramped || r.cramped()) && (n.Greeted || !r.directory.Greeted())
}
