package authority

import (
	"time"

	"halden.example/halden/cosign"
)

// firstPatience is where the patience of a [holdBack] begins. No handover depends on its value.
const firstPatience = 4 * time.Second

// The next roster may be slower than the present one, and so never hold all that is confirmed while orders keep coming.
// So once a handover waits for that alone, an order is confirmed only when both rosters hold it.
//
// That must not let the next roster hold up a revocation. When it falls behind by more than the patience, orders go on without
// it until it has got what it lacked then. That shows that it works, and is slower: the patience doubles, and orders wait again.
// So one that works gets its handover however slow it is, and one that has stopped holds orders up once.
type holdBack struct {
	next     *cosign.Roster // the roster whose handover waits; or nil
	patience time.Duration

	owed      uint64    // an index that the present roster held and the next did not; or 0
	owedSince time.Time // when that was
}

// begin is called whenever the handover to next waits for the escrow alone.
func (h *holdBack) begin(next *cosign.Roster) {
	if h.next != next {
		*h = holdBack{next: next, patience: firstPatience}
	}
}

// confirmable returns the index up to which orders may be confirmed, given those that the two rosters hold.
func (h *holdBack) confirmable(now time.Time, present, next uint64) uint64 {
	late := h.owed > 0 && now.Sub(h.owedSince) > h.patience
	if next >= h.owed {
		if late {
			h.patience *= 2
		}
		if h.owed, late = 0, false; present > next {
			h.owed, h.owedSince = present, now
		}
	}
	if late {
		return present
	}
	return min(present, next)
}
