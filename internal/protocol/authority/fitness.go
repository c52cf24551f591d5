package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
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

	refusesWrites = "its disk refuses writes"
	deadSigner    = "its ssh-agent does not sign"
	cutOff        = "it cannot reach the witnesses"
	slowSigner    = "its signer is too slow for the ticks"
)

// fitness says how well this replica could lead.
func (r *Replica) fitness() wire.Fitness {
	f := wire.Fitness{
		Able: r.inability() == "", Head: r.safeHead(), Answers: r.poll.answers(), Reach: r.poll.reach, History: r.history(), Greeted: r.directory.Greeted() && !r.needsCouriers(),
		Cramped: r.refusedWrite != nil, Lacking: r.lacksWaiting(), NextKey: r.hasNextKey(),
	}
	if p := r.orders().Proposal; p != nil && r.peeked != nil && r.peeked.ID() == p.Roster {
		f.Proposal = p.Nonce
	}
	return f
}

// lacksWaiting reports whether the leader may have taken changes, before its present plan, of which this replica has no copy.
func (r *Replica) lacksWaiting() bool {
	p := r.standby.plan
	return r.blobs.lacking || p.Settled == 0 || r.backlog.Position().Ballot != p.Feed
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
	case r.resignation.cutOff:
		return cutOff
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
		return deadSigner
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

// noteRefusedWrites looks at every write beside those of the journal and the ledger. Each is tried
// again for as long as it is needed, and its error stays until then.
func (r *Replica) noteRefusedWrites() {
	err := cmp.Or(r.blobs.failure(), r.full.Failure(), r.evidence.failure)
	if err != nil && r.refusedWrite == nil {
		r.env.Log.Error("the disk refuses some writes: free some space, or replace it", "error", err)
	} else if err == nil && r.refusedWrite != nil {
		r.env.Log.Info("no write waits for the disk any more")
	}
	r.refusedWrite = err
}

// problem says why this replica should not lead, or what stops it as the leader, if there is a reason.
func (r *Replica) problem() string {
	switch reason := r.inability(); {
	case r.claim != nil && r.now.Before(r.complaints.until):
		return r.complaints.problem // it names the way out
	case reason != "":
		return reason
	case r.refusedWrite != nil:
		return refusesWrites
	case r.signsSlowly():
		return slowSigner
	case r.fileIsLost:
		return lostFile
	case r.candidacy.unlisted:
		return `the orders do not list it: run "halden replica add", or if all the listed replicas are gone for good, start it with --rebuild; if a thief has listed those, see "halden roster declare-theft"`
	case r.now.Before(r.complaints.until):
		return r.complaints.problem
	}
	return ""
}
