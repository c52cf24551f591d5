package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Orders and batches take no courier. So a leader that needs them pauses now and then, if a replica is out of touch which may not:
// that one claims only while the log stands still.
const pauseFor, pauseEvery = 4 * time.Second, time.Minute

// needsCouriers reports whether this replica leads by their help.
func (r *Replica) needsCouriers() bool { return r.leading != nil && r.leading.term.ByCouriers }

// tendPause is one of a leader's chores.
func (r *Replica) tendPause() {
	g := r.leading
	waits := slices.ContainsFunc(r.backlog.Waiting(), (*intake.Change).IsBatch) ||
		!g.orderBook.IsSafe() && slices.ContainsFunc(g.verdicts.owedVerdicts, func(d *owedVerdict) bool { return d.version > g.orderBook.Safe() })
	switch {
	case !waits || !r.election.MayBeOutdone() || r.stalledFor() > timing.Restamp:
		g.wantingSince = time.Time{}
	case g.wantingSince.IsZero():
		g.wantingSince = r.now
	case r.now.Sub(g.wantingSince) > EscrowTimeout && r.now.Sub(g.pausedAt) > pauseEvery:
		r.env.Log.Warn("this replica pauses the log, because it hears too few witnesses for an order or a large change, and one that is out of touch may do better")
		g.pausedAt = r.now
	}
}

// pauses reports whether the leader drafts nothing just now.
func (r *Replica) pauses() bool {
	return r.now.Sub(r.leading.pausedAt) < pauseFor && r.election.MayBeOutdone()
}

// onPledged takes a witness's answer to the claim from its courier.
func (r *Replica) onPledged(courier core.Peer, m *wire.Pledged) {
	if r.claim == nil || !r.claim.AdmitPledge(courier, m) {
		return
	}
	maker := core.Witness(r.claim.Roster, m.Witness)
	if m.Outbid.Ballot.IsOld() {
		r.onPromise(maker, &m.Promise)
	} else {
		r.onOutbid(maker, m.Outbid)
	}
}
