package paxos

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/tree"
)

// resumed is an earlier leader's delivery of the first draft that is not lodged: see [Term.MayResume].
// It goes on beside this leader's own, and their keepers are never added together.
type resumed struct {
	delivery *tree.Delivery // nil if there is none
	keepers  cosign.Set     // who have kept the draft under the earlier ballot
}

// Resume takes that delivery, which may be nil.
func (t *Term) Resume(d *tree.Delivery) {
	t.lodgings[0].resumed = resumed{d, cosign.NewSet(len(t.Roster.Witnesses))}
}

// wasLodged reports whether a threshold have kept o under the earlier ballot.
func (t *Term) wasLodged(o *lodging) bool {
	return o.resumed.delivery != nil && o.resumed.keepers.Count() >= keepersNeeded(t.Roster)
}
