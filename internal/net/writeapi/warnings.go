package writeapi

import (
	"slices"
	"strings"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// noteUnmatched tells in a receipt of the removals that found nothing. It looks at the zone before
// the change, so a repeat of a removal that did find something is not blamed.
func (s Server) noteUnmatched(receipt *Receipt, id [16]byte, edits []snapshot.Edit) {
	if strings.HasPrefix(receipt.Key, ZoneKey) || !slices.ContainsFunc(edits, func(e snapshot.Edit) bool { return e.Op == snapshot.Remove }) {
		return
	}
	before := s.Replica.Ledger().Head().Snapshot // for a change that still waits
	if receipt.Number != 0 {
		before = s.Replica.Ledger().SnapshotAt(receipt.Number - 1)
	}
	warning := "this replica no longer has the zone from before the change, so it cannot tell whether each removal found something: check their spelling"
	if before != nil {
		if receipt.Unmatched = zone.Unmatched(before, edits); receipt.Unmatched != nil && receipt.Number != 0 {
			receipt.Unmatched = zone.Unmatched(s.withEarlierEdits(before, receipt.Number, id, edits), edits)
		}
		warning = zone.UnmatchedWarning(receipt.Unmatched)
	}
	receipt.Warning = strings.Trim(receipt.Warning+"; "+warning, "; ")
}

// withEarlierEdits applies to the zone before a statement what that does to the names of a change, ahead of the change.
func (s Server) withEarlierEdits(before *snapshot.Snapshot, number uint64, id [16]byte, edits []snapshot.Edit) *snapshot.Snapshot {
	names := map[snapshot.Name]bool{}
	for _, e := range edits {
		names[e.Name] = names[e.Name] || e.Op == snapshot.Remove
	}
	payload, _ := s.Replica.Ledger().Payload(number)
	if after, err := zone.Apply(before, snapshot.EditsBefore(payload, id, names)); err == nil {
		return after
	}
	return before
}
