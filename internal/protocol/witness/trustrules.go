package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// This file is the rules that say whose newest files a folder holds, where [mayBeOld] alone would not. They only look.

// Files of a release that kept no mark are the originals if they are older than what they hold, as no copy is.
func bornBeforeItsContents(files *disk.Log, r *record, certified time.Time) (bool, error) {
	return files.BornBefore(r.lastStamped(certified))
}

// A record speaks only for the key that it was made for, and those that it has seen as the next ones.
func ofAnotherKey(o *owner, key cosign.PublicKey) bool {
	return len(o.Keys) > 0 && !slices.Contains(o.Keys, key)
}

// A copy needs no sit-out if it has a mirror that is no copy, or if it is a first record, as in an image...
func neverUsed(r *record) bool {
	return r.reach() == 0 && r.Barred == 0
}

// ...unless the key may have signed elsewhere meanwhile. That takes a log that has reached the number returned, or with 0 cannot
// be. Another copy of a first record could sign from the first statement on. Any other folder would have had to sit out.
func vouchedUnless(r *record, idle time.Duration) uint64 {
	switch {
	case neverUsed(r):
		return 1
	case idle < sitOutMargin:
		return 0
	}
	return r.reach() + 2*cosign.Window
}

// To believe that nothing is published, it must hear from seven in eight of its circle. Two thirds could all have missed the log's start.
func nearlyAll(circle []sampled) bool {
	silent := 0
	for _, m := range circle {
		if !m.answered {
			silent++
		}
	}
	return 8*silent <= len(circle)
}
