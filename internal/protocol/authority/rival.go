package authority

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/consensus"
	"halden.example/halden/internal/protocol/core"
)

// A disk from before the group changed elects a leader among too few, and the rest may have one of their own.
// Only the witnesses can tell it so: by the list of replicas in their escrow or, where the change
// was not yet safe, by a log that goes on. Only the operator can say that a replica is gone.

// leadsAMinority reports whether a leader in doubt may have its list of replicas from the escrow, and is followed by
// no majority of them. The rest may then have a leader. Those who follow this one have given up any other log.
// A log that is being restored has no marker, which tells the next leader too.
func (r *Replica) leadsAMinority() bool {
	if !r.log.Doubt() || r.state.Revision == 0 {
		return false
	}
	if generation, _ := r.state.Marker(); generation != 0 {
		return false
	}
	absent := len(r.notFollowing())
	return absent > 0 && 2*absent >= len(r.config.withoutGone(r.replicas()))
}

func (r *Replica) notFollowing() []core.Peer {
	return slices.DeleteFunc(r.config.withoutGone(r.replicas()), r.log.HasJoinedTerm)
}

// awaitsMajority reports whether the leader leads a minority. What the witnesses have told it then grows
// old, so it forgets that. It asks them nothing more, and so takes no ballot from the other leader.
func (r *Replica) awaitsMajority() bool {
	g := r.leading
	if !r.leadsAMinority() {
		g.minoritySince = time.Time{}
		return false
	}
	g.inquiry, g.orders, g.standstill = nil, escrowing{}, standstill{}
	if g.minoritySince = cmp.Or(g.minoritySince, r.now); r.now.Sub(g.minoritySince) > stillFor {
		r.complain("half or more of the replicas do not follow this one, whose data folder may be old, and may have gone on without it: " + consensus.StartOrName(r.notFollowing()))
	}
	return true
}

// stillFor is longer than any fail-over among replicas that are able.
const stillFor = 5 * time.Second

// A standstill is a sole voter's watch for another leader.
type standstill struct {
	at    uint64    // the newest statement that it knows to be certified
	since time.Time // when it learned of that; zero while it does not watch
	sure  bool      // the inquiry that is under way began 5 s after that
}

// mayHaveRival is asked when an inquiry has ended. A sole voter that finds the log further on than its
// disk knows may be one of a group that has grown since, and be cut off from the rest. If they run, the log
// goes on without it. So it asks the witnesses again and again, until the log has stood still for 5 s.
func (r *Replica) mayHaveRival() bool {
	s := &r.leading.standstill
	if !r.log.Alone() || r.state.Last() == 0 || r.known <= r.state.Last() && s.since.IsZero() {
		return false
	}
	if r.known > s.at {
		if !s.since.IsZero() {
			r.complain("the log goes on without this replica, whose data folder is old: list the other replicas in authorities, and let it reach them")
		}
		*s = standstill{at: r.known, since: r.now}
	}
	if s.sure {
		return false
	}
	// One that all have answered at once is not repeated before its next ask. Any other has lasted longer than that.
	if q := r.leading.inquiry; q.count < len(q.roster.Witnesses) || !r.now.Before(q.askAt) {
		s.sure, r.leading.inquiry = r.now.Sub(s.since) > stillFor, nil
		r.again()
	} else {
		r.due(q.askAt)
	}
	return true
}
