package authority

import "halden.example/halden/cosign"

// Shelved returns who has approved each roster that was proposed to the one in office, and no longer is.
func (r *Replica) Shelved() (inOffice *cosign.Roster, sums []cosign.Handover) {
	return r.head.Roster, r.orders().Shelved
}
