package authority

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
)

// shelveApprovals keeps in next the approvals of a proposal that an order has just replaced or withdrawn.
func (r *Replica) shelveApprovals(before, next *orders.Orders) {
	was, is := before.Proposal, next.Proposal
	hasEnded := was != nil && (is == nil || is.Roster != was.Roster)
	if hasEnded && was.From == r.head.Roster.ID() && r.version.InUse() >= orders.FirstShelf {
		next.Shelve(r.succession.Sum(before).Summed)
	}
}

// Shelved returns who has approved each roster that was proposed to the one in office, and no longer is.
func (r *Replica) Shelved() (inOffice *cosign.Roster, sums []cosign.Handover) {
	return r.head.Roster, r.orders().Shelved
}
