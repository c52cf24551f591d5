package standby

import (
	"cmp"
	"math"
	"slices"

	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/wire"
)

// Earlier releases acknowledged a change before it was published. A standby keeps such changes until a leader of this release has submitted them.

// lastAcknowledging is the version of the last such release.
const lastAcknowledging = 7

// LeftoverFeed returns the only feed that a successor of the plan's leader may replay.
func LeftoverFeed(p *wire.Plan) wire.Ballot {
	if p.Settled == 0 {
		return p.Since
	}
	return p.Feed
}

// GatherLeftovers saves the queue of a leader that still runs such a release.
func (s *Standby) GatherLeftovers() {
	leader, _ := s.config.Peers.Last(s.Leader)
	feed := s.config.Backlog.Feed
	if leader.Release.Version != lastAcknowledging || feed != s.Beat.Feed || feed != LeftoverFeed(s.Plan) {
		return
	}
	own := cmp.Or(s.Leftovers, &wire.Taken{Feed: feed, First: 1})
	more := s.config.Backlog.Portion(own.Last+1, math.MaxInt)
	more.Changes = slices.DeleteFunc(more.Changes, func(c wire.Change) bool { return c.Seq > more.Last }) // those have come after a gap
	if len(more.Changes) == 0 {
		return
	}
	own.Last, own.Changes = more.Last, append(own.Changes, more.Changes...)
	s.Leftovers = own
	s.config.Journal.Append(s.Plan.Rank, journal.Record(journal.TakenRecord, wire.Marshal(more)))
}

// moveLeftovers follows a leader that has dropped one, and has queued the rest in its own feed. They keep their new places.
func (s *Standby) moveLeftovers() {
	old, plan := s.Leftovers, s.Plan
	isMoved := plan.Settled == 0 && plan.Since == plan.Feed && s.config.Backlog.Feed == plan.Feed
	if old == nil || old.Feed == plan.Feed || !isMoved {
		return
	}
	isLeftover := map[[16]byte]bool{}
	for _, c := range old.Changes {
		isLeftover[c.ID] = true
	}
	moved := s.config.Backlog.Portion(1, math.MaxInt)
	moved.Changes = slices.DeleteFunc(moved.Changes, func(c wire.Change) bool { return c.Seq > moved.Last || !isLeftover[c.ID] })
	if len(moved.Changes) == 0 {
		return
	}
	moved.Last = moved.Changes[len(moved.Changes)-1].Seq // a claim takes the copy that goes furthest
	s.Leftovers = moved
	s.config.Journal.Append(plan.Rank, journal.Record(journal.TakenRecord, wire.Marshal(moved)))
}

// forgetLeftovers drops the replica's own once no leader will ask for them.
func (s *Standby) forgetLeftovers() {
	own, plan := s.Leftovers, s.Plan
	if own == nil {
		return
	}
	if own.Feed == plan.Feed {
		own.Changes = slices.DeleteFunc(own.Changes, func(c wire.Change) bool { return c.Seq < plan.Oldest })
	}
	if own.Feed != LeftoverFeed(plan) || len(own.Changes) == 0 {
		s.Leftovers = nil
	}
}
