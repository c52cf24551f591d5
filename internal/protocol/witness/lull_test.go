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

func TestALatePieceGivesUpALull(t *testing.T) {
	var r rhythm
	var number uint64
	// held reports whether the lull is lost after a piece that took so many milliseconds.
	held := func(took int64) bool {
		number++
		s := &cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: number}, Time: 1e12 + 1000*int64(number)}
		r.note(s)
		r.noteSigned(s, time.UnixMilli(s.Time+took))
		return r.busyFor(time.UnixMilli(s.Time+750)) > 0
	}
	if held(100) || held(250) {
		t.Error("a prompt piece has lost its lull")
	}
	if !held(700) || held(100) {
		t.Error("a late piece should lose its own lull, and not the next")
	}
	lost := 0
	for lost < 100 && held(700) {
		lost++
	}
	if lost == 0 || lost > 10 {
		t.Errorf("on a path that stays slow, %d lulls were lost", lost)
	}
	if held(100); !held(700) || r.busyFor(time.UnixMilli(0)) > 0 {
		t.Error("a clock that is set back holds the batch")
	}
}
