package writeapi

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// A sender may leave two things to the authority: the serial, which this file sees to, and the TTL of an add,
// which the gate does. The zone may be signed between two copies of a request, so the replica is given both its forms.

// An outlook is the published zone, as the changes of one request see it. They share the work of finding it.
type outlook struct {
	catchUp func() error // as [Server.catchUp], but only once

	published *snapshot.Snapshot // nil until it is needed
	apex      snapshot.Name
	signed    bool
}

func (s Server) newOutlook(ctx context.Context) *outlook {
	return &outlook{catchUp: sync.OnceValue(func() error { return s.catchUp(ctx) })}
}

func (o *outlook) see(published *snapshot.Snapshot) {
	if published != o.published {
		o.published, o.apex, o.signed = published, zone.FindApex(published), zone.SealsOf(published).Any()
	}
}

// advance makes c advance the serial, unless c sees to that itself. DNS servers notice no other change.
//
// That breaks the SOA's signature in a signed zone, so the gate refuses the change, as it should. Where the gate
// would not, the serial is left alone.
func (s Server) advance(c *change, o *outlook) error {
	if c.keepSerial {
		return nil
	}
	head := s.Replica.Ledger().Head()
	if head.Number == 0 {
		return fmt.Errorf("%w: this replica is catching up, or has nothing published yet", authority.ErrUnavailable)
	}
	if o.see(head.Snapshot); o.apex == "" { // another replica may just have confirmed a zone
		if err := o.catchUp(); err != nil {
			return err
		}
		o.see(s.Replica.Ledger().Head().Snapshot)
	}
	apex, signed := o.apex, o.signed
	c.openSerial = len(c.edits) > 0 && !slices.ContainsFunc(c.edits, func(e snapshot.Edit) bool {
		return e.Name == apex && (isAdvance(e) || e.Op != snapshot.Remove && zone.SOA(apex, e.Records) != nil)
	})
	if !c.openSerial || apex == "" {
		return nil
	}
	// To advance any other name does nothing.
	c.otherwise = append(slices.DeleteFunc(slices.Clone(c.edits), isAdvance), snapshot.Edit{Op: snapshot.Advance, Name: apex})
	if !signed || !c.force && !s.Replica.Policy().Off {
		c.edits, c.otherwise, c.advanced, c.breaksSOA = c.otherwise, c.edits, true, signed
	}
	return nil
}

// spelledOut returns edits with the default for each open TTL, or nil if there is none. Before version 7 the same request was published so.
func spelledOut(edits []snapshot.Edit) []snapshot.Edit {
	if !slices.ContainsFunc(edits, zone.LeavesTTLOpen) {
		return nil
	}
	edits = slices.Clone(edits)
	for i, e := range edits {
		if zone.LeavesTTLOpen(e) {
			edits[i].Type, edits[i].Covers = e.Records[0].Type, e.Records[0].Covers()
		}
	}
	return edits
}

func isAdvance(e snapshot.Edit) bool { return e.Op == snapshot.Advance }
