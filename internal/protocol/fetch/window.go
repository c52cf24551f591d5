package fetch

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A replica has only one source for a new change, and its submitter is waiting. So it asks for as many chunks at a
// time as it can without making them queue for longer than queueFor. Plans and beats wait in that queue too.
const (
	// The window is over all blobs. The rest of what the transport can put together at a time is left to plans.
	narrowest, widest = wire.MaxInTransit * 3 / 4, wire.MaxFromReplica * 3 / 4

	queueFor = 20 * time.Millisecond
	// lossCosts lets the stray losses of a long path leave the window open, and a full queue close it.
	lossCosts = 4
)

// A replicaWindow is how many chunks one replica asks of another at a time. Its zero value is the narrowest.
type replicaWindow struct {
	extra    float64       // beyond narrowest
	quickest time.Duration // of the chunks, from the question to the answer; 0 before the first
}

func (w replicaWindow) size() int { return narrowest + int(w.extra) }

// after returns the window after a chunk that took so long. Without a queue it grows by two thirds in a round trip,
// and less as the queue nears queueFor. Beyond that it shrinks.
func (w replicaWindow) after(trip time.Duration) replicaWindow {
	if w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	spare := 1 - float64(trip-w.quickest)/float64(queueFor)
	return w.changedBy(max(spare*2/3, -0.5))
}

func (w replicaWindow) changedBy(chunks float64) replicaWindow {
	w.extra = max(0, min(w.extra+chunks, widest-narrowest))
	return w
}
