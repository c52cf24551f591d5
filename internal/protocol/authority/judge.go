package authority

import (
	"encoding/hex"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// gated is a leader as its gate sees it.
type gated struct{ *Replica }

// Ahead keeps the gate closed while the log may lack statements, or the memory changes. It would
// judge by another zone than the published one, or take a change for the second time.
func (r gated) Ahead() (*snapshot.Snapshot, []*fsm.Change) {
	changes := r.state.Foresee(r.leading.proposed)
	if r.extendChain(); r.top().Number != r.state.Last() || !r.leading.foresees() || r.matched < r.head.Number || r.mayLackOrders() || !r.remembers() {
		return nil, changes
	}
	return r.top().Snapshot, changes
}

func (r gated) Data(c *fsm.Change) []byte { return fsm.Queue{Load: r.blobs.get}.Data(c) }

func (r gated) State() *fsm.State { return r.state }

func (r gated) Decided(c *fsm.Change) bool {
	_, _, known := r.receipt(c.ID)
	return known || r.binds(r.memory.refused[c.Attempt()], c.AsOf) || r.inOutage() && r.leading.withheld[c.Attempt()]
}

func (r gated) Propose(e fsm.Entry) bool {
	if refuse, ok := e.(*fsm.Refuse); ok && r.withhold(refuse) || !r.leading.foresees() {
		return false
	}
	c, isChange := e.(*fsm.Change)
	if isChange {
		c.Admit()
	}
	// Others may have filled the backlog while it waited at the gate.
	if isChange && r.backlogFull(len(c.Data), r.leading.proposedBytes) || !r.log.Propose(fsm.Encode(e), false) {
		return false
	}
	if isChange {
		r.leading.proposed = append(r.leading.proposed, c)
		r.leading.proposedBytes += len(c.Data)
	}
	if isChange && c.IsBatch() {
		r.blobs.name(c.Stored) // the gate has let go of it, and the log lists it only from its next step
	}
	r.again()
	return true
}

// judge lets the gate decide on the changes that wait.
func (r *Replica) judge() {
	if r.leading != nil && r.leading.gate.Wake() {
		r.again()
	}
}

// checkDraft returns an error if no witness would sign tip, which changes make of top.
// Once committed, that statement would stop the log for good. The gate rules this out,
// unless a change that it counted on was lost with the replicas' disks. Then the first
// change that is wrong without it is dropped too.
func (r *Replica) checkDraft(top, tip *ledger.Tip, changes []*fsm.Change) error {
	err, s := tip.Snapshot.Check(), top.Snapshot
	for i := 0; err != nil && s != nil && s.Check() == nil && i < len(changes); i++ {
		c := changes[i]
		if s, _ = r.env.Work.Apply(s, gated{r}.Data(c)); s != nil && s.Check() != nil && r.drop(changes[i:i+1]) {
			r.env.Log.Error("a waiting change is dropped, because it is wrong without one that was lost with the replicas' disks", "id", hex.EncodeToString(c.ID[:]), "reason", s.Check())
		}
	}
	return err
}

// expiry is when the published zone's first signature expires.
type expiry struct {
	first    time.Time     // zero if the zone is not signed
	of       snapshot.Hash // the root of the snapshot that was last read for it
	readAt   time.Time     // no other is read before this
	job      *disk.Job     // nil unless one is being read
	found    *time.Time    // belongs to the job
	warnedAt time.Time     // of the last warning, which comes once an hour at most
}

// watchExpiry reads a signed zone that has changed, at most every 10 s, and warns each hour.
func (r *Replica) watchExpiry() {
	e, s := &r.expiry, r.head.Snapshot
	if e.job == nil && s.Root() != e.of && !r.now.Before(e.readAt) {
		found := new(time.Time)
		e.of, e.readAt, e.found = s.Root(), r.now.Add(10*time.Second), found
		if !zone.SealsOf(s).DNSSEC {
			e.first, e.readAt = time.Time{}, r.now
		} else {
			e.job = r.config.FS.Background(func() { *found = zone.Expiry(s) })
		}
	}
	if e.job != nil && e.job.Done() {
		e.first, e.job = *e.found, nil
	}
	if e.warnedAt.IsZero() || r.now.Sub(e.warnedAt) >= time.Hour {
		if warning := zone.ExpiryWarning(e.first, r.env.Clock.Wall()); warning != "" {
			e.warnedAt = r.now
			r.env.Log.Warn(warning)
		}
	}
}
