package orders

import (
	"slices"

	"halden.example/halden/cosign"
)

// MaxShelved bounds [Orders.Shelved]. With 2,000 witnesses each takes 330 bytes.
const MaxShelved = 16

// Shelve keeps the approvals of a roster that is no longer proposed. If the shelf is full, the sum with the fewest goes.
func (o *Orders) Shelve(sum cosign.Handover) {
	if sum.Approvals.Signers.Count() == 0 {
		return
	}
	shelved := append(slices.Clip(o.Shelved), sum)
	if len(shelved) > MaxShelved {
		fewest := slices.MinFunc(shelved, func(a, b cosign.Handover) int { return a.Approvals.Signers.Count() - b.Approvals.Signers.Count() })
		shelved = without(shelved, fewest.Roster)
	}
	o.Shelved = shelved
}

// unshelve gives the proposal, which has no approvals yet, those that it had before.
func (o *Orders) unshelve() {
	for _, sum := range o.Shelved {
		if sum.Roster == o.Proposal.Roster {
			o.Summed, o.Shelved = sum, without(o.Shelved, sum.Roster)
			return
		}
	}
}

func without(sums []cosign.Handover, roster cosign.Hash) []cosign.Handover {
	return slices.DeleteFunc(slices.Clone(sums), func(sum cosign.Handover) bool { return sum.Roster == roster })
}
