package writeapi

import (
	"slices"
	"strings"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// noteUnmatched tells in a receipt of the removals that found nothing. It looks at the zone before
// the change's statement, so a repeat of a removal that did find something is not blamed.
func (s Server) noteUnmatched(receipt *Receipt, edits []snapshot.Edit) {
	if strings.HasPrefix(receipt.Key, ZoneKey) || !slices.ContainsFunc(edits, func(e snapshot.Edit) bool { return e.Op == snapshot.Remove }) {
		return
	}
	before := s.Replica.Ledger().Head().Snapshot // for a change that still waits
	if receipt.Number != 0 {
		before = s.Replica.Ledger().SnapshotAt(receipt.Number - 1)
	}
	warning := "this replica no longer has the zone from before the change, so it cannot tell whether each removal found something: check their spelling"
	if before != nil {
		receipt.Unmatched = zone.Unmatched(before, edits)
		warning = zone.UnmatchedWarning(receipt.Unmatched)
	}
	receipt.Warning = strings.Trim(receipt.Warning+"; "+warning, "; ")
}
