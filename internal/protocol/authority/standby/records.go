package standby

import (
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
)

// Restore takes a payload that the journal has.
func (s *Standby) Restore(now time.Time, data []byte) {
	s.payloads[cosign.DigestOf(data)] = &payload{data: data, saved: true, named: now}
}

// Resume ends the replay of the journal. o are the orders of its last plan: with nil that plan is dropped. feeds are its leftovers.
func (s *Standby) Resume(o *orders.Orders, feeds map[wire.Ballot]*intake.Backlog) {
	if o != nil {
		s.Orders = o
	} else {
		s.Plan = new(wire.Plan)
	}
	if old := feeds[LeftoverFeed(s.Plan)]; old != nil {
		if old.Feed == s.Plan.Feed {
			old.Skip(s.Plan.Oldest)
		}
		if whole := old.Portion(1, math.MaxInt); len(whole.Changes) > 0 {
			s.Leftovers = whole
		}
	}
	s.Promised = s.Plan.Ballot
}

// Save appends the plan to the journal, behind the given records.
func (s *Standby) Save(before [][]byte) {
	s.config.Journal.Append(s.Plan.Rank, append(before, s.planRecords(false)...)...)
}

// Rewrite writes the journal anew.
func (s *Standby) Rewrite() { s.config.Journal.Rewrite(s.Plan.Rank, s.allRecords()) }

// planRecords returns those of the plan, and of its payloads: of all, or of those that the journal lacks.
// A plan is of no use without its orders, so those are among them until their own file is saved.
func (s *Standby) planRecords(all bool) (records [][]byte) {
	for _, statement := range statementsOf(s.Plan) {
		if p := s.payloads[statement.Changes]; p != nil && (all || !p.saved) {
			records, p.saved = append(records, journal.Record(journal.PayloadRecord, p.data)), true
		}
	}
	if it := s.config.Blobs.Find(s.Plan.Orders); it == nil || it.Durable() {
		s.journaled = cosign.Digest{}
	} else if all || s.journaled != s.Plan.Orders {
		records = append(records, journal.Record(journal.PayloadRecord, it.Data()))
		s.journaled = s.Plan.Orders
	}
	plan := *s.Plan
	plan.Struck = s.struck
	return append(records, journal.Record(journal.PlanRecord, wire.Marshal(&plan)))
}

// allRecords returns all that a journal must have.
func (s *Standby) allRecords() [][]byte {
	if s.Plan.Orders.Size == 0 {
		return nil // it has no plan yet
	}
	if leftovers := s.Leftovers; leftovers != nil {
		return append([][]byte{journal.Record(journal.TakenRecord, wire.Marshal(leftovers))}, s.planRecords(true)...)
	}
	return s.planRecords(true)
}
