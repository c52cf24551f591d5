package authority

import (
	"cmp"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A leader can do without its own disk for a while. When all stall together, it
// must hear that the others have before it transfers its leadership.
const followerStall, leaderStall = 500 * time.Millisecond, 2 * time.Second

// fitness says how well this replica could lead.
func (r *Replica) fitness() wire.Fitness {
	f := wire.Fitness{
		Able: r.inability() == "", Head: r.safeHead(), Answers: r.election.Poll.Answers(), Reach: r.election.Poll.Reach(), History: r.history(), Greeted: r.directory.Greeted() && !r.needsCouriers(),
		Cramped: r.refusedWrite != nil, Lacking: r.lacksWaiting(), NextKey: r.signer.Next(r.head.Roster) != nil,
	}
	if p := r.orders().Proposal; p != nil && r.succession.Peeked != nil && r.succession.Peeked.ID() == p.Roster {
		f.Proposal = p.Nonce
	}
	return f
}

// lacksWaiting reports whether the leader may have taken changes, before its present plan, of which this replica has no copy.
func (r *Replica) lacksWaiting() bool {
	p := r.standby.Plan
	return r.lacksBlobs || p.Settled == 0 || r.backlog.Position().Ballot != p.Feed
}

// inability says why this replica could not even keep time as the leader, if there is a reason.
func (r *Replica) inability() string { return r.inabilityFor(r.succession.Peeked) }

// inabilityBeside leaves the proposed roster out unless the successor has read it. That replica may lack the next key too, and would only resign as well.
func (r *Replica) inabilityBeside(successor peers.Neighbour) string {
	if successor.Proposal != r.fitness().Proposal {
		return r.inabilityFor(nil)
	}
	return r.inability()
}

// inabilityFor is [Replica.inability], if next is the proposed roster or nil.
func (r *Replica) inabilityFor(next *cosign.Roster) string {
	switch unfit := r.election.Inability(); {
	case r.journal.Failure() != nil || r.unwritten || !r.ledgerRetry.IsZero() || !r.syncRetry.IsZero():
		return election.RefusesWrites
	case r.journal.Slowness(r.now) > followerStall && r.leading == nil, r.journal.Stalled(r.now) > leaderStall:
		return "its disk is slow"
	case unfit != "":
		return unfit
	case !r.signer.Has(r.head.Roster) || next != nil && !r.signer.Has(next):
		if later := core.Awaited(r.config.Later, r.head.Roster); later != nil && r.signer.Has(later) {
			return "it is catching up" // the key that it lacks has been retired
		}
		return "it lacks the authority's new key"
	case r.signer.State(r.head.Roster) == signer.Varies || next != nil && r.signer.State(next) == signer.Varies:
		return "its ssh-agent does not sign deterministically"
	case r.signer.State(r.head.Roster) == signer.Failing || next != nil && r.signer.State(next) == signer.Failing:
		return election.DeadSigner
	case r.standby.Plan.Ballot.Generation == r.head.Roster.Generation && r.standby.Plan.Sample != [16]byte{} && r.seals.Ready(r.head.Roster) && r.standby.Plan.Sample != r.seals.Sample(r.head.Roster):
		return "its ssh-agent signs otherwise than the leader's, so it could not read the orders back from the witnesses"
	case r.head.Number+cosign.Window < r.known || !r.receipts.Remembers():
		return "it is catching up"
	case r.lacksBlobs:
		return "it is fetching a large change"
	}
	return ""
}

// noteRefusedWrites looks at every write beside those of the journal and the ledger. Each is tried
// again for as long as it is needed, and its error stays until then.
func (r *Replica) noteRefusedWrites() {
	err := cmp.Or(r.blobs.Failure(), r.full.Failure(), r.evidence.Failure())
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
		return election.RefusesWrites
	case r.signsSlowly():
		return election.SlowSigner
	case r.fileIsLost:
		return lostFile
	case r.unlisted:
		return `the orders do not list it: run "halden replica add", or if all the listed replicas are gone for good, start it with --rebuild; if a thief has listed those, see "halden roster declare-theft"`
	case r.now.Before(r.complaints.until):
		return r.complaints.problem
	}
	return ""
}
