package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/standby"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// This file reads the journal back at the start, and says when it is written anew.

// openStandby reads the journal, and makes good whatever the ledger had not synced.
func (r *Replica) openStandby() (err error) {
	var records [][]byte
	r.journal, records, err = journal.Open(r.config.FS, r.config.LogSize)
	if err != nil {
		return err
	}
	if r.journal.Failure() != nil {
		r.env.Log.Warn("the journal is damaged; going on from the part that could be read", "error", r.journal.Failure())
	}
	s := standby.New(standby.Config{
		Env: r.env, Peers: r.peers, Journal: r.journal, Blobs: r.blobs, Fetcher: r.fetcher, Backlog: &r.backlog, Written: r.planIsWritten,
	}, r.now)
	r.standby = s
	feeds := map[wire.Ballot]*intake.Backlog{}
	for _, data := range records {
		if err := r.readRecord(data[0], data[1:], feeds); err != nil {
			return fmt.Errorf("the journal: %w", err)
		}
	}
	if data := s.Find(s.Plan.Orders); data != nil {
		r.blobs.Put(s.Plan.Orders, data)
	}
	o := r.ordersOf(s.Plan, "")
	if o == nil { // their file is lost
		r.pending = nil
	}
	s.Resume(o, feeds)
	r.sawBallot(s.Promised)
	r.noteOrders()
	if r.journal.Full() || r.TheftIsDeclared() { // a thief's plans must be gone before the declaration is
		s.Rewrite()
	}
	return nil
}

// readRecord takes one record of the journal. Leftovers go into feeds.
func (r *Replica) readRecord(kind byte, data []byte, feeds map[wire.Ballot]*intake.Backlog) (err error) {
	switch kind {
	case journal.PlanRecord:
		p := new(wire.Plan)
		if err = wire.Unmarshal(data, p); err == nil && standby.IsWellFormed(p) {
			r.switchToPlan(r.believed(p))
		}
	case journal.PayloadRecord:
		r.standby.Restore(r.now, data)
		if c, err := cosign.ParseCertificate(r.head.Roster, data); err == nil && len(r.pending) > 0 && r.pendingFor(c.Checkpoint) == r.pending[0] {
			r.serve(c)
		}
	case journal.TakenRecord:
		m := new(wire.Taken)
		if err = wire.Unmarshal(data, m); err == nil {
			if feeds[m.Feed] == nil {
				feeds[m.Feed] = new(intake.Backlog)
			}
			feeds[m.Feed].Receive(m, r.receipts.Has)
		}
	default:
		err = disk.ErrVersion
	}
	return err
}

// servedRecords returns the certificates of what has been published of the last plan, if a replay could not take them
// from that: see [Replica.release]. The ledger may not have synced them, and no claim ends short of a plan's head.
func (r *Replica) servedRecords(last *wire.Plan) (records [][]byte) {
	p := r.standby.Plan
	served := last.Pending[:max(min(p.Head, r.head.Number, last.Top()), last.Head)-last.Head]
	if p.Feed == last.Feed && !slices.ContainsFunc(served, func(l wire.Planned) bool { return l.Certificate == nil }) {
		return nil
	}
	for i := range served {
		if certificate, err := r.ledger.CertificateAt(last.Head + 1 + uint64(i)); err == nil {
			records = append(records, journal.Record(journal.PayloadRecord, certificate))
		}
	}
	return records
}

// compactJournal writes the journal anew if it is full or has failed. The ledger must have the statements that it then forgets.
func (r *Replica) compactJournal() {
	j := r.journal
	if j.Full() || j.RepairIsDue(r.now) {
		// Just after a statement is published, the next is furthest away.
		idle := r.now.Sub(r.movedAt)
		if (idle < 2*timing.Chores || idle > 2*time.Second || j.Failure() != nil) && r.ledger.Presync() && r.syncLedger() == nil {
			r.standby.Rewrite()
		}
	}
}
