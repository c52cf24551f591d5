package tree

import (
	"testing"
	"time"
)

func TestARoundKeepsOffersBackOnlyWhereThereIsABetterTime(t *testing.T) {
	const ms = time.Millisecond
	root := newTree(t).root
	now := root.env.Clock.Now()
	open := func(age time.Duration) *round { return &round{began: now.Add(-age)} }
	done := func(age time.Duration) *round { return &round{began: now.Add(-age), done: true} }
	for name, c := range map[string]struct {
		rounds []*round
		want   time.Duration
	}{
		"under way":            {[]*round{done(1100 * ms), open(100 * ms)}, roundComesFirst - 100*ms},
		"done":                 {[]*round{done(1100 * ms), done(100 * ms)}, 0},
		"waiting for a batch":  {[]*round{done(1400 * ms), open(400 * ms)}, 0},
		"just enough of a gap": {[]*round{done(2 * roundComesFirst), open(0)}, roundComesFirst},
		"too little of a gap":  {[]*round{done(2*roundComesFirst - ms), open(0)}, 0},
		"the first":            {[]*round{open(100 * ms)}, 0},
		"none":                 {nil, 0},
	} {
		root.rounds = c.rounds
		if got := root.BusyFor(); got != c.want {
			t.Errorf("%s: busy for %v, want %v", name, got, c.want)
		}
	}
}
