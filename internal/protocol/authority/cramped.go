package authority

import "cmp"

// A replica is cramped if its disk takes the journal and the ledger, and refuses something else: a
// large change, or any new file. It can keep time, so it counts as able, for one change that is too large
// cramps them all. But a cramped leader gives way to a replica that is not.
// So it is with a signer that works, but too slowly for every tick: late statements are better than none.

func (r *Replica) cramped() bool { return r.refusedWrite != nil || r.signsSlowly() }

func (r *Replica) signsSlowly() bool {
	s := r.keyFor(r.head.Roster)
	return s != nil && s.slow
}

// cramp says why a cramped replica is.
func (r *Replica) cramp() string {
	if r.refusedWrite != nil {
		return refusesWrites
	}
	return "its signer is too slow for the ticks"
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
	case r.cramped():
		return r.cramp()
	case r.fileIsLost:
		return lostFile
	case r.candidacy.unlisted:
		return `the orders do not list it: run "halden replica add", or if all the listed replicas are gone for good, start it with --rebuild; if a thief has listed those, change the key`
	case r.now.Before(r.complaints.until):
		return r.complaints.problem
	}
	return ""
}
