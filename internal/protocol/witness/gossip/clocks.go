package gossip

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
)

const clockReadings = 15

type clockReading struct {
	peer  core.Peer     // whose clock was read
	ahead time.Duration // of this witness's clock over the peer's
}

func (g *Gossiper) noteClock(from core.Peer, wall int64) {
	offsets := slices.DeleteFunc(g.offsets, func(r clockReading) bool { return r.peer == from })
	if len(offsets) == clockReadings {
		offsets = slices.Delete(offsets, 0, 1)
	}
	g.offsets = append(offsets, clockReading{from, g.env.Clock.Wall().Sub(time.UnixMilli(wall))})
}

// ClockOffset returns how far the witness's clock is ahead of the median of its
// peers', counting the way here. It is for the operator, and decides nothing.
func (g *Gossiper) ClockOffset() time.Duration {
	var offsets []time.Duration
	for _, r := range g.offsets {
		offsets = append(offsets, r.ahead)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
