package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/consensus"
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

	// crampedFor lets the others try the same write, and say how that went.
	crampedFor = time.Second

	transferEvery = 1500 * time.Millisecond

	refusesWrites = "its disk refuses writes"
)

// fitness says how well this replica could lead.
func (r *Replica) fitness() wire.Fitness {
	given, sure := r.given()
	return wire.Fitness{
		Able: r.inability() == "", Head: r.safeHead(), Answers: r.poll.answers(),
		History: r.history(), Lacking: !r.blobs.complete || r.hasUnreadProposal() && !r.blobs.nowhere, Given: given, Unsure: !sure, Greeted: r.directory.Greeted(),
		Cramped: r.refusedWrite != nil,
	}
}

// inability says why this replica could not even keep time as the leader, if there is a reason.
func (r *Replica) inability() string {
	switch {
	case !r.log.Sound() || r.unwritten || !r.ledgerRetry.IsZero() || !r.syncRetry.IsZero() || r.now.Before(r.markRetry):
		return refusesWrites
	case r.log.Stalled() > followerStall && r.leading == nil, r.log.Stalled() > leaderStall:
		return "its disk is slow"
	case r.now.Before(r.commits.unableUntil):
		return "its entries have not reached the other replicas"
	case r.clockIsWrong():
		return "its clock is wrong"
	case r.keyFor(r.head.Roster) == nil || r.peeked != nil && r.keyFor(r.peeked) == nil:
		if later := core.Awaited(r.config.Later, r.head.Roster); later != nil && r.keyFor(later) != nil {
			return "it is catching up" // the key that it lacks has been retired
		}
		return "it lacks the authority's new key"
	case r.keyFor(r.head.Roster).seed.varies || r.peeked != nil && r.keyFor(r.peeked).seed.varies:
		return "its ssh-agent does not sign deterministically"
	case r.keyFor(r.head.Roster).failure != nil || r.peeked != nil && r.keyFor(r.peeked).failure != nil:
		return "its ssh-agent does not sign"
	case !r.log.CaughtUp() || r.head.Number+cosign.Window < r.known || !r.remembers():
		return "it is catching up"
	case r.blobs.nowhere:
		return "no replica in touch has the file of the proposed roster, and no witness has given it: propose it again, or withdraw it"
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
	others := r.log.Neighbours()
	return len(others) == 0 || slices.ContainsFunc(others, func(n consensus.Neighbour) bool {
		return n.Offset.Abs() > clockTolerance/2+n.Trip/2 && n.Offset < 0 == (r.poll.offset > 0)
	})
}

// transferTimers is a leader's state for deciding to transfer its leadership.
type transferTimers struct {
	slowSince, farSince, deafSince              time.Time // since when each reason has held without a break
	ungreetedSince, crampedSince, unlistedSince time.Time // likewise
	transferAt                                  time.Time // no other attempt before this
}

// considerTransfer passes the leadership to the best other replica that is able. It does so at
// once if this one is unable or being removed. It does after 1.2 s in which only the other
// reaches the witnesses, or after 3 s if liars who answer only that one could explain it. And it does if its own round trip to a majority is 1.5 times the
// other's slowest of late and 150 ms more for 250 ms, or 40 ms more for 3 s. A link that only loses packets
// is for the followers to judge: see consensus/lossy.go.
//
// Relays and couriers can hide a cut from all that, but batches and orders need a threshold of direct answers.
// So it also does if for 3 s only the other has the hellos of that many, or for 1 s only the other has room: see cramped.go.
func (r *Replica) considerTransfer() {
	able := slices.DeleteFunc(r.log.Neighbours(), func(n consensus.Neighbour) bool {
		return !n.Voter || !n.Able || !slices.Contains(r.replicas(), n.Peer)
	})
	g := r.leading
	if len(able) == 0 {
		g.transferTimers = transferTimers{}
		return
	}
	enough := r.poll.enough
	slices.SortStableFunc(able, func(a, b consensus.Neighbour) int {
		return cmp.Or(cmp.Compare(min(b.Answers, enough), min(a.Answers, enough)), cmp.Compare(a.Quorum, b.Quorum))
	})
	best := able[0]
	if slow := r.log.QuorumTrip() > best.Slowest*3/2+150*time.Millisecond; !slow || g.slowSince.IsZero() {
		g.slowSince = r.now
	}
	if far := r.log.QuorumTrip() > best.Slowest*3/2+40*time.Millisecond; !far || g.farSince.IsZero() {
		g.farSince = r.now
	}
	// In an outage no replica does better, and a transfer would only make work.
	own := r.poll.answers()
	if deaf := r.stuck() && (r.now.Sub(g.signed) > time.Second || r.lacksHolders()) && own < enough && best.Answers >= max(enough, own+2); !deaf || g.deafSince.IsZero() {
		g.deafSince = r.now
	}
	greeted := slices.IndexFunc(able, func(n consensus.Neighbour) bool { return n.Greeted })
	if greeted < 0 || r.directory.Greeted() || g.ungreetedSince.IsZero() {
		g.ungreetedSince = r.now
	}
	roomy := slices.IndexFunc(able, func(n consensus.Neighbour) bool { return !n.Cramped && r.couldKeepTheLead(n) })
	if roomy < 0 || r.refusedWrite == nil || g.crampedSince.IsZero() {
		g.crampedSince = r.now
	}
	if slices.Contains(r.replicas(), r.env.Self) || g.unlistedSince.IsZero() {
		g.unlistedSince = r.now
	}
	reason, slow := r.inability(), false
	switch {
	case reason != "":
	case !slices.Contains(r.replicas(), r.env.Self) && (!r.confirming() || r.now.Sub(g.unlistedSince) > EscrowTimeout):
		reason = "it is being removed"
	case r.now.Sub(g.deafSince) > pollEvery+2*choresEvery && own < enough/2, r.now.Sub(g.deafSince) > 3*time.Second:
		reason = "it cannot reach the witnesses"
	case r.now.Sub(g.ungreetedSince) > 3*time.Second:
		reason, best = "it does not hear enough of the witnesses", able[greeted]
	case r.now.Sub(g.crampedSince) > crampedFor:
		reason, best = refusesWrites, able[roomy]
	case r.now.Sub(g.slowSince) > slowFor && best.Answers >= own && best.AsOf.After(g.slowSince) && r.couldKeepTheLead(best):
		reason, slow = "its disk or its network is slow", true
	case r.now.Sub(g.farSince) > 3*time.Second && r.matched == r.state.Last() && len(g.drafts) == 0 && r.couldKeepTheLead(best):
		reason = "another replica is nearer to the rest"
	}
	if reason != "" && !r.now.Before(g.transferAt) {
		g.transferAt = r.now.Add(transferEvery)
		r.env.Log.Warn("this replica transfers its leadership, because "+reason, "to", best.Peer)
		if r.log.Transfer(best.Peer); slow {
			r.log.Resign() // over such a link the transfer may fail, and silence cannot
		}
	}
}

// couldKeepTheLead reports whether another replica would not have to pass the lead straight back.
func (r *Replica) couldKeepTheLead(n consensus.Neighbour) bool {
	return (!n.Cramped || r.refusedWrite != nil) && (n.Greeted || !r.directory.Greeted())
}
