package witness

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
)

func TestLulls(t *testing.T) {
	for _, c := range []struct{ interval, since, want int64 }{ // in milliseconds
		{1000, 100, 180},
		{1000, 500, 0},
		{1000, 850, 430},
		{1000, 1200, 80}, // the proposal is still on its way
		{1000, 2100, 0},  // the log stands still
		{1000, -120_000, 0},
		{100, 50, 0},
		{60_000, 59_000, 0},
	} {
		var r rhythm
		r.note(&cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: 7}, Time: 1e12 - c.interval})
		r.note(&cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: 8}, Time: 1e12})
		if got := r.busyFor(time.UnixMilli(1e12 + c.since)).Milliseconds(); got != c.want {
			t.Errorf("%+v: busy for %d ms", c, got)
		}
	}
}
