package authority

import (
	"encoding/hex"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/authority/gate"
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

func (r gated) Watch() *gate.Watch { return &r.dnssec.watch }

// emptyRecordsVersion is the first version of the protocol whose witnesses sign a record without data.
const emptyRecordsVersion = 7

func (r gated) SignsEmptyRecords() bool { return r.version.InUse() >= emptyRecordsVersion }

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

// dnssec is what a replica knows of the signatures in the published zone.
type dnssec struct {
	watch    gate.Watch // verifies them
	warnedAt time.Time  // of the last warning of their expiry, which comes once an hour at most
}

// watchDNSSEC keeps the replica ready to judge a signed zone, and warns each hour of its expiry.
func (r *Replica) watchDNSSEC() {
	s := &r.dnssec
	s.watch.Tend(r.config.FS, r.config.Policy, r.head.Snapshot, r.now)
	s.watch.Past.Tend(r.config.FS, r.state, r.head.Number, r.head.Snapshot, r.config.Interval, r.env.Clock.Wall())
	if s.warnedAt.IsZero() || r.now.Sub(s.warnedAt) >= time.Hour {
		if warning := zone.ExpiryWarning(s.watch.Expiry(), r.env.Clock.Wall()); warning != "" {
			s.warnedAt = r.now
			r.env.Log.Warn(warning)
		}
	}
}
