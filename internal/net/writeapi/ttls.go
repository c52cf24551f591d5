package writeapi

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/snapshot"
)

// The gate fills in the TTLs that a small change leaves open. A large one is stored before the gate sees it, so that is done here,
// from the published zone. Two copies of a request may then differ, and are known by the request as it was sent.

// settle fills in the open TTLs of a change that is large, or would be with them.
func (s Server) settle(c *change, o *outlook) error {
	if !slices.ContainsFunc(c.edits, zone.LeavesTTLOpen) {
		return nil
	}
	id := c.by.changeID(c.key)
	sent := snapshot.AppendChange(nil, snapshot.Change{ID: id, Edits: c.edits})
	if len(sent)*intake.TTLGrowth <= intake.Large {
		return nil
	}
	if err := o.catchUp(); err != nil { // another replica may just have confirmed a new TTL
		return err
	}
	settled := slices.Clone(c.edits)
	for i, e := range settled {
		if zone.LeavesTTLOpen(e) {
			settled[i].Records = slices.Clone(e.Records)
		}
	}
	zone.SettleTTLs(s.Replica.Ledger().Head().Snapshot, settled)
	staysSmall := len(sent) <= intake.Large && len(snapshot.AppendChange(nil, snapshot.Change{ID: id, Edits: settled})) <= intake.Large
	c.asSent = []intake.Print{intake.WholePrintOf(sent)}
	if c.otherwise != nil {
		c.asSent = append(c.asSent, intake.WholePrintOf(snapshot.AppendChange(nil, snapshot.Change{ID: id, Edits: c.otherwise})))
	}
	if !c.advanced {
		slices.Reverse(c.asSent)
	}
	c.sentSize = len(sent)
	if !staysSmall {
		c.edits = settled
	}
	return nil
}

var errUnreadKey = fmt.Errorf("%w: a change with this key is published, and this replica cannot read whether it is this one", authority.ErrUnavailable)

// recognise turns a conflict into a receipt, if the change with c's key is another copy of c, with other TTLs filled in.
// The replica's index has too little of a large change to tell.
func (s Server) recognise(c *change, v verdict) verdict {
	if c.asSent == nil || v.number == 0 || !errors.Is(v.err, authority.ErrConflict) {
		return v
	}
	statement, err := s.Replica.Ledger().Parsed(v.number)
	if err != nil {
		return verdict{err: errUnreadKey}
	}
	if size := statement.Batch.Size; size == 0 || size > max(intake.MaxBundle, c.sentSize*intake.TTLGrowth) {
		return v // it cannot be in that batch
	}
	payload, err := s.Replica.Ledger().Payload(v.number)
	if err != nil {
		return verdict{err: errUnreadKey}
	}
	changes, _ := snapshot.SplitChanges(statement.ChangesIn(payload)) // witnesses have checked their form
	for _, data := range changes {
		if [16]byte(data) == c.id && slices.ContainsFunc(c.asSent, intake.WholePrintOf(data).IsOf) {
			return verdict{number: v.number}
		}
	}
	return v
}
