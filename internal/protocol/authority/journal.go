package authority

import (
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	journalName, journalFormat = "journal", "halden-journal/v1"
	usualLogSize               = 4 << 20 // see [Config.LogSize]
	// repairEvery is how often a journal that the disk has refused is written anew.
	repairEvery = 500 * time.Millisecond
)

// Each record of the journal begins with its kind.
const (
	headerRecord  = iota // the format
	planRecord           // a [wire.Plan], after the payloads that it names
	payloadRecord        // what a plan needs: the small changes of a statement, orders that have no file yet, or a certificate
	takenRecord          // a [wire.Taken] with leftovers
)

// A journal keeps a replica's plan on disk, in the background. What comes during a sync shares the next.
//
// No promise needs it while up to a quarter of the witnesses lie. So a replica whose disk refuses it goes on, and says so.
type journal struct {
	fs  disk.FS
	log *disk.Log // belongs to the write that is under way, if there is one

	writing, next *write        // what is under way, and what has been queued since; or nil
	tried, saved  wire.Rank     // of the plan in the last write that has ended, and of the last that worked
	orders        cosign.Digest // of the last plan, if they are among the records
	full          bool          // it is time to write it anew
	failure       error         // of the last write. Nothing is appended until it has been written anew
	failedAt      time.Time
	took          time.Duration // by the last write
	endedAt       time.Time
}

type write struct {
	records [][]byte
	anew    bool      // they replace all others
	plan    wire.Rank // the newest among them
	began   time.Time
	job     *disk.Job // fills in err
	err     error
}

// openJournal returns the records after the header. Of a damaged journal those are the ones before the damage.
func openJournal(fs disk.FS, size int) (*journal, [][]byte, error) {
	log, records, err := disk.OpenLog(fs, journalName, size)
	if log == nil {
		return nil, nil, err
	}
	j := &journal{fs: fs, log: log, failure: err, full: len(records) == 0 || err != nil}
	if len(records) == 0 {
		return j, nil, nil
	}
	if _, err := disk.Unseal(journalFormat, records[0][1:]); err != nil {
		return nil, nil, fmt.Errorf("the journal: %w", err)
	}
	return j, records[1:], nil
}

func record(kind byte, data []byte) []byte { return append([]byte{kind}, data...) }

func journalHeader() []byte { return record(headerRecord, disk.Seal(journalFormat, nil)) }

// append queues records, which end with the plan of that rank.
func (j *journal) append(at wire.Rank, records ...[]byte) {
	if j.next == nil {
		j.next = new(write)
	}
	j.next.records, j.next.plan = append(j.next.records, records...), at
}

// rewrite queues records in place of all others.
func (j *journal) rewrite(at wire.Rank, records [][]byte) {
	j.next, j.full = &write{records: append([][]byte{journalHeader()}, records...), anew: true, plan: at}, false
}

// advance notes the write that has ended, and starts the next.
func (j *journal) advance(now time.Time) {
	for j.writing != nil || j.next != nil {
		if j.writing == nil {
			w := j.next
			if j.next, w.began = nil, now; j.failure != nil && !w.anew {
				j.tried = w.plan
				return
			}
			j.writing, w.job = w, j.fs.Background(func() {
				if w.anew {
					w.err = j.log.Rewrite(w.records...)
				} else {
					w.err = j.log.Append(w.records...)
				}
			})
		}
		w := j.writing
		if !w.job.Done() {
			return
		}
		j.took, j.endedAt = now.Sub(w.began), now
		if j.writing, j.tried, j.failure = nil, w.plan, w.err; w.err != nil {
			j.failedAt = now
		} else {
			j.saved, j.full = w.plan, j.log.Full() && (j.next == nil || !j.next.anew)
		}
	}
}

// stalled returns how long the write that is under way has taken.
func (j *journal) stalled(now time.Time) time.Duration {
	if j.writing == nil || j.writing.job.Done() {
		return 0
	}
	return now.Sub(j.writing.began)
}

// slowness is like stalled, but the last write counts for as long again. A slow disk does not seem quick at the start of each.
func (j *journal) slowness(now time.Time) time.Duration {
	if now.Sub(j.endedAt) < j.took {
		return max(j.took, j.stalled(now))
	}
	return j.stalled(now)
}

// openStandby reads the journal, and makes good whatever the ledger had not synced.
func (r *Replica) openStandby() (err error) {
	s := &r.standby
	*s = standby{plan: new(wire.Plan), orders: new(orders.Orders), payloads: map[cosign.Digest]*payloadBytes{}, ledUntil: r.now.Add(startFor)}
	var records [][]byte
	if r.journal, records, err = openJournal(r.config.FS, r.config.LogSize); err != nil {
		return err
	}
	if r.journal.failure != nil {
		r.env.Log.Warn("the journal is damaged; going on from the part that could be read", "error", r.journal.failure)
	}
	feeds := map[wire.Ballot]*intake.Backlog{}
	for _, data := range records {
		if err := r.readRecord(data[0], data[1:], feeds); err != nil {
			return fmt.Errorf("the journal: %w", err)
		}
	}
	if p := s.payloads[s.plan.Orders]; p != nil {
		r.blobs.put(s.plan.Orders, p.data)
	}
	if o := r.ordersOf(s.plan, ""); o != nil {
		s.orders = o
	} else { // its file is lost
		s.plan, r.pending = new(wire.Plan), nil
	}
	if old := feeds[leftoverFeed(s.plan)]; old != nil {
		if old.Feed == s.plan.Feed {
			old.Skip(s.plan.Oldest)
		}
		if whole := old.Piece(1, math.MaxInt); len(whole.Changes) > 0 {
			s.leftovers = whole
		}
	}
	s.Promised = s.plan.Ballot
	r.sawBallot(s.Promised)
	r.noteOrders()
	if r.journal.full || r.TheftIsDeclared() { // a thief's plans must be gone before the declaration is
		r.journal.rewrite(r.standby.plan.Rank, r.journalRecords())
	}
	return nil
}

// readRecord takes one record of the journal. Leftovers go into feeds.
func (r *Replica) readRecord(kind byte, data []byte, feeds map[wire.Ballot]*intake.Backlog) (err error) {
	switch kind {
	case planRecord:
		p := new(wire.Plan)
		if err = wire.Unmarshal(data, p); err == nil && isWellFormed(p) {
			r.turnTo(r.believed(p))
		}
	case payloadRecord:
		r.standby.payloads[cosign.DigestOf(data)] = &payloadBytes{data: data, saved: true, named: r.now}
		if c, err := cosign.ParseCertificate(r.head.Roster, data); err == nil && len(r.pending) > 0 && r.pendingFor(c.Checkpoint) == r.pending[0] {
			r.serve(c)
		}
	case takenRecord:
		m := new(wire.Taken)
		if err = wire.Unmarshal(data, m); err == nil {
			if feeds[m.Feed] == nil {
				feeds[m.Feed] = new(intake.Backlog)
			}
			feeds[m.Feed].Receive(m, r.receipts.has)
		}
	default:
		err = disk.ErrVersion
	}
	return err
}

// planRecords returns those of the plan, and of its payloads: of all, or of those that the journal lacks.
// A plan is of no use without its orders, so those are among them until their own file is saved.
func (r *Replica) planRecords(all bool) (records [][]byte) {
	s := &r.standby
	for _, statement := range statementsOf(s.plan) {
		if p := s.payloads[statement.Changes]; p != nil && (all || !p.saved) {
			records, p.saved = append(records, record(payloadRecord, p.data)), true
		}
	}
	if it, j := r.blobs.find(s.plan.Orders), r.journal; it == nil || it.durable {
		j.orders = cosign.Digest{}
	} else if all || j.orders != it.digest {
		records, j.orders = append(records, record(payloadRecord, it.data)), it.digest
	}
	plan := *s.plan
	plan.Struck = s.struck
	return append(records, record(planRecord, wire.Marshal(&plan)))
}

// servedRecords returns the certificates of what has been published of the last plan, if a replay could not take them
// from that: see [Replica.release]. The ledger may not have synced them, and no claim ends short of a plan's head.
func (r *Replica) servedRecords(last *wire.Plan) (records [][]byte) {
	p := r.standby.plan
	served := last.Pending[:max(min(p.Head, r.head.Number, last.Top()), last.Head)-last.Head]
	if p.Feed == last.Feed && !slices.ContainsFunc(served, func(l wire.Planned) bool { return l.Certificate == nil }) {
		return nil
	}
	for i := range served {
		if certificate, err := r.ledger.CertificateAt(last.Head + 1 + uint64(i)); err == nil {
			records = append(records, record(payloadRecord, certificate))
		}
	}
	return records
}

// journalRecords returns all that a journal must have.
func (r *Replica) journalRecords() [][]byte {
	if r.standby.plan.Orders.Size == 0 {
		return nil // it has no plan yet
	}
	if leftovers := r.standby.leftovers; leftovers != nil {
		return append([][]byte{record(takenRecord, wire.Marshal(leftovers))}, r.planRecords(true)...)
	}
	return r.planRecords(true)
}

// compactJournal writes the journal anew if it is full or has failed. The ledger must have the statements that it then forgets.
func (r *Replica) compactJournal() {
	j := r.journal
	if j.full || j.failure != nil && j.writing == nil && r.now.Sub(j.failedAt) >= repairEvery {
		// Just after a statement is published, the next is furthest away.
		idle := r.now.Sub(r.movedAt)
		if (idle < 2*choresEvery || idle > 2*time.Second || j.failure != nil) && r.ledger.Presync() && r.syncLedger() == nil {
			j.rewrite(r.standby.plan.Rank, r.journalRecords())
		}
	}
}
