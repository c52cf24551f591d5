package writeapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// A sender may leave two things to the authority: the serial, which this file sees to, and the TTL of an add,
// which the gate does. So what is published under a key can differ from a repeat of the request that made it.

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
	base, hasBase := c.base()
	if o.see(head.Snapshot); o.apex == "" || hasBase && base != o.published.Root() { // another replica may just have confirmed that zone
		if err := o.catchUp(); err != nil {
			return err
		}
		o.see(s.Replica.Ledger().Head().Snapshot)
	}
	published, apex, signed := o.published, o.apex, o.signed
	c.openSerial = len(c.edits) > 0 && !slices.ContainsFunc(c.edits, func(e snapshot.Edit) bool {
		return e.Name == apex && (isAdvance(e) || e.Op != snapshot.Remove && zone.SOA(apex, e.Records) != nil)
	})
	if hasBase && base == published.Root() && !c.force && !s.Replica.Policy().Off && keepsSerial(published, c.edits) {
		// The gate spares a difference that rule. Every copy has the same base, and so gets this refusal.
		return &Refusal{http.StatusUnprocessableEntity, "DNS servers would not fetch this change, since it does not raise the serial: raise that, or say ?serial=keep"}
	}
	if c.openSerial && apex != "" && !(signed && (c.force || s.Replica.Policy().Off)) {
		// To advance any other name does nothing.
		c.edits = append(slices.DeleteFunc(c.edits, isAdvance), snapshot.Edit{Op: snapshot.Advance, Name: apex})
		c.breaksSOA = signed
	}
	return nil
}

// keepsSerial reports whether edits set the SOA record of s, and leave it with no higher serial.
func keepsSerial(s *snapshot.Snapshot, edits []snapshot.Edit) bool {
	apex := zone.FindApex(s)
	was := zone.SOA(apex, s.Lookup(apex))
	var is *dns.SOA
	for _, e := range edits {
		if e.Name == apex && isAdvance(e) && is != nil {
			is.Serial++
		} else if e.Name == apex && e.Op != snapshot.Remove {
			is = cmp.Or(zone.SOA(apex, e.Records), is)
		}
	}
	return was != nil && is != nil && !zone.Newer(is.Serial, was.Serial)
}

func isAdvance(e snapshot.Edit) bool { return e.Op == snapshot.Advance }

// findRepeated returns the statement that has published c under its key, or else the error conflict.
func (s Server) findRepeated(ctx context.Context, c *change, conflict error) (uint64, error) {
	receipt, _, err := s.receipt(ctx, c.by, Receipt{Key: c.key}, false)
	if err != nil {
		return 0, err
	}
	payload, _ := s.Replica.Ledger().Payload(receipt.Number)
	switch published, found := snapshot.FindChange(payload, c.id); {
	case !found:
		return 0, fmt.Errorf("%w: this replica cannot read the change that has the key", authority.ErrUnavailable)
	case !c.mayBecome(published):
		return 0, conflict
	}
	return receipt.Number, nil
}

// mayBecome reports whether the published edits are c's, but for what c leaves open.
func (c *change) mayBecome(published []snapshot.Edit) bool {
	sent := c.edits
	if c.openSerial {
		sent, published = slices.DeleteFunc(slices.Clone(sent), isAdvance), slices.DeleteFunc(published, isAdvance)
	}
	return slices.EqualFunc(sent, published, func(a, b snapshot.Edit) bool {
		open := zone.LeavesTTLOpen(a)
		return a.Op == b.Op && a.Name == b.Name && (open || a.Type == b.Type && a.Covers == b.Covers) &&
			slices.EqualFunc(a.Records, b.Records, func(x, y snapshot.Record) bool {
				if open {
					x.TTL = y.TTL
				}
				return x.Equal(y)
			})
	})
}
