package primary

import (
	"context"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A sighting is what a replica knows of the log up to one statement, and keeps when that is pruned:
// no version above serial has been published, unless it is among the zones that were sent by hand.
//
// It comes from the log alone. The primary's serial shows nothing, for the primary may have gone back.
type sighting struct {
	published *snapshot.Snapshot
	number    uint64
	serial    uint32
	sent      []sentZone // since the last tag, in the order of the log
}

// A sentZone is what a change has left that wrote out a serial, and had no tag.
type sentZone struct {
	serial uint32
	root   snapshot.Hash
}

// is reports whether the zone is that version, under its own serial or a higher one.
func (z sentZone) is(version *snapshot.Snapshot, apex snapshot.Name) bool {
	return !zone.Newer(zone.SOA(apex, version.Lookup(apex)).Serial, z.serial) && withSerial(version, apex, z.serial).Root() == z.root
}

// sight brings f.last up to statement number, whose zone is published.
func (f *Follower) sight(ctx context.Context, published *snapshot.Snapshot, number uint64) {
	apex := f.config.Zone
	// If the log shows no more, at least no version above the published serial has been published.
	next := &sighting{published: published, number: number, serial: zone.SOA(apex, published.Lookup(apex)).Serial}
	if f.tag.last && f.tagRead == number { // that spares a replay, however long
		next.serial = f.tag.serial
	} else if last := f.last; last != nil && last.number <= number {
		serial, sent := last.serial, last.sent
		err := f.replay(ctx, last.published, last.number, number, func(edits []snapshot.Edit, s *snapshot.Snapshot) {
			if own, written, tagged := writtenSerial(edits, apex); tagged {
				serial, sent = own, nil
			} else if soa := zone.SOA(apex, s.Lookup(apex)); written && soa != nil {
				sent = append(sent, sentZone{soa.Serial, s.Root()})
			}
		})
		if err == nil {
			next.serial, next.sent = serial, sent
		}
	}
	f.last = next
}

// replay applies the changes after statement from, whose zone is s, up to statement to. It shows each, and the zone that it left.
func (f *Follower) replay(ctx context.Context, s *snapshot.Snapshot, from, to uint64, show func([]snapshot.Edit, *snapshot.Snapshot)) error {
	for n := from + 1; n <= to; n++ {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return err
		}
		for _, change := range changes {
			if s, err = zone.Apply(s, change.Edits); err != nil {
				return err
			}
			show(change.Edits, s)
		}
	}
	return nil
}
