package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/witness/sample"
)

// This file is the rules that say whose newest files a folder holds, where [mayBeOld] alone would not. They only look.

// A record speaks only for the key that it was made for, and those that it has seen as the next ones.
func ofAnotherKey(o *owner, key cosign.PublicKey) bool {
	return len(o.Keys) > 0 && !slices.Contains(o.Keys, key)
}

// A copy needs no sit-out if it has a mirror that is no copy, or if it is a first record, as in an image...
func neverUsed(r *record) bool {
	return r.reach() == 0 && r.Barred == 0
}

// ...unless the key may have signed elsewhere meanwhile, which is so once the log has reached the number returned.
// A mirror that has been idle for under 15 s gets 0, and needs no such word. A record that was seated meanwhile has left its notice with the peers.
func vouchedUnless(r *record, idle time.Duration) uint64 {
	if !neverUsed(r) && idle < sitOutMargin {
		return 0
	}
	return r.reach() + 1
}

// To believe that the log has not gone on, the witness must hear from seven in eight of its circle. Two thirds could all be behind.
// A mild doubt must not keep a log that has a threshold waiting for more.
func heardEnough(o *owner, circle []sample.Member) bool {
	silent := 0
	for _, m := range circle {
		if !m.Answered {
			silent++
		}
	}
	return o.Mild || 8*silent <= len(circle)
}
