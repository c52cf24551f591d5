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

func TestScoutsThatAreOverdueCountAsSlow(t *testing.T) {
	const trip, age = 20 * time.Millisecond, 800 * time.Millisecond
	root := newTree(t).root
	now := root.env.Clock.Now()
	for answered, want := range map[int]time.Duration{2: age - trip, 4: time.Millisecond} {
		o := &round{began: now.Add(-age), scouts: map[*witness]*scout{}}
		for i := range scoutsEach {
			s := new(scout)
			if i < answered {
				s.answered, s.delay = now, time.Millisecond
			}
			o.scouts[&witness{roundTrip: trip}] = s
		}
		if root.rounds = []*round{o}; root.Routes().Delay != want {
			t.Errorf("with %d answers the delay is %v, want %v", answered, root.Routes().Delay, want)
		}
	}
}
