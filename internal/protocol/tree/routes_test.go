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

func TestLongRoundsSlowABatchWhateverTheScoutsSay(t *testing.T) {
	const ms = time.Millisecond
	root := newTree(t).root
	now := root.env.Clock.Now()
	root.strain = nil
	begun := func(age, took time.Duration) *round {
		return &round{began: now.Add(-age), took: took, done: took > 0, usual: 400 * ms, slack: 100 * ms}
	}
	for name, c := range map[string]struct {
		rounds []*round
		want   time.Duration
	}{
		"on time":          {[]*round{begun(1100*ms, 250*ms), begun(100*ms, 0)}, 0},
		"one late of two":  {[]*round{begun(1400*ms, 900*ms), begun(400*ms, 250*ms)}, 100 * ms},
		"too young to say": {[]*round{begun(1100*ms, 900*ms), begun(100*ms, 0)}, 200 * ms},
		"not over yet":     {[]*round{begun(900*ms, 0)}, 200 * ms},
		"long ago":         {[]*round{begun(2400*ms, 900*ms), begun(400*ms, 250*ms)}, 0},
		"none":             {nil, 0},
	} {
		if root.rounds = c.rounds; root.Routes().Delay != c.want {
			t.Errorf("%s: the delay is %v, want %v", name, root.Routes().Delay, c.want)
		}
	}
}

func TestSlowScoutsSlowABatchWhateverTheRoundsSay(t *testing.T) {
	const slow = 500 * time.Millisecond
	root := newTree(t).root
	root.rounds, root.strain = nil, nil
	answer := func(scouts int, delay time.Duration) time.Duration {
		for range scouts {
			root.strain = append(root.strain, &scout{delay: delay})
		}
		return root.Routes().Delay
	}
	answer(scoutSamples, 0)
	if delay := answer(scoutsEach/2-1, slow); delay != 0 {
		t.Errorf("a minority of one round's scouts made the delay %v", delay)
	}
	if delay := answer(1, slow); delay != slow {
		t.Errorf("half of them made it %v", delay)
	}
	if delay := answer(scoutsEach, 0); delay != 0 {
		t.Errorf("a round later it is still %v", delay)
	}
}
