package search

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// A Harm is one thing that an attack can be good at.
type Harm struct {
	Name    string
	Measure func(Result) float64
	weight  int // how often its attacks are varied
}

func (h Harm) String() string { return h.Name }

// Harms are what the search tries to increase. The mean wait shows a way up where
// the worst is one lucky tick, and work shows one before any tick is later.
var Harms = []Harm{
	{"worst-wait", func(r Result) float64 { return float64(min(r.Worst, longestWait) + r.Mean/10) }, 4},
	{"mean-wait", func(r Result) float64 { return float64(r.Mean) }, 4},
	{"change-wait", func(r Result) float64 { return float64(r.Change) }, 1},
	{"replica-cpu", func(r Result) float64 { return r.ReplicaCPU }, 1},
	{"replica-bytes", func(r Result) float64 { return r.ReplicaKiB }, 1},
	{"witness-cpu", func(r Result) float64 { return r.WitnessCPU }, 1},
	{"witness-bytes", func(r Result) float64 { return r.WitnessKiB }, 1},
}

// kept is how many attacks are kept for each harm.
const kept = 4

// A Search plays attacks: first those that it is given, then so many that are
// drawn from consecutive numbers, and then variations of the worst.
type Search struct {
	Arena
	Given        []Attack
	First, Count int64
	// More reports whether another variation should be begun. With nil, none is.
	More func() bool
	// Played is told of each result, one at a time.
	Played func(Result)

	mu     sync.Mutex
	random *rand.Rand
	begun  int64
	worst  map[string][]Result // by harm, the worst first
	err    error
}

// Run plays on that many goroutines, and returns the worst attack for each harm.
// Each attack replays exactly. Which are tried does so only on one goroutine.
func (s *Search) Run(ctx context.Context, parallel int) (map[string]Result, error) {
	s.random, s.worst = rand.New(rand.NewPCG(uint64(s.First), 1)), map[string][]Result{}
	var players sync.WaitGroup
	for range parallel {
		players.Go(func() {
			for attack, ok := s.next(); ok; attack, ok = s.next() {
				s.record(s.Play(ctx, attack))
			}
		})
	}
	players.Wait()
	worst := map[string]Result{}
	for harm, results := range s.worst {
		worst[harm] = results[0]
	}
	return worst, s.err
}

func (s *Search) next() (Attack, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, given := s.begun, int64(len(s.Given))
	s.begun++
	switch {
	case s.err != nil:
		return Attack{}, false
	case i < given:
		return s.Given[i], true
	case i-given >= s.Count && (s.More == nil || !s.More()):
		return Attack{}, false
	case i-given < s.Count || len(s.worst) == 0 || s.random.IntN(5) == 0: // a fifth go on being new
		return Draw(s.First + i - given), true
	}
	attack := s.parent()
	attack.Name = fmt.Sprintf("variation-%d-%d", s.First, i)
	attack.Strategy = attack.Strategy.Vary(s.random, s.parent().Strategy)
	if s.random.IntN(8) == 0 {
		attack.Seats = drawSeats(s.random)
	}
	return attack, true
}

func (s *Search) parent() Attack {
	var pool []Result
	for _, harm := range Harms {
		pool = append(pool, slices.Repeat(s.worst[harm.Name], harm.weight)...)
	}
	return pool[s.random.IntN(len(pool))].Attack
}

func (s *Search) record(r Result, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.err = cmp.Or(s.err, err)
		return
	}
	s.Played(r)
	for _, harm := range Harms {
		// Of two that do the same harm, the shorter says more about why, and the other is dropped.
		results := append(s.worst[harm.Name], r)
		slices.SortStableFunc(results, func(a, b Result) int {
			return cmp.Or(cmp.Compare(harm.Measure(b), harm.Measure(a)), len(a.Strategy)-len(b.Strategy))
		})
		results = slices.CompactFunc(results, func(a, b Result) bool { return harm.Measure(a) == harm.Measure(b) })
		s.worst[harm.Name] = results[:min(len(results), kept)]
	}
}

// Shrink leaves out each tactic and each edit of an attack in turn, and keeps the
// change if nine tenths of the harm remain. What is left says how the attack works.
func (a Arena) Shrink(ctx context.Context, r Result, harm Harm, played func(Result)) (Result, error) {
	enough := 0.9 * harm.Measure(r)
	var err error
	try := func(attack Attack) bool {
		var shrunk Result
		if err != nil {
			return false
		} else if shrunk, err = a.Play(ctx, attack); err != nil || harm.Measure(shrunk) < enough {
			return false
		}
		r = shrunk
		played(r)
		return true
	}
	for i := len(r.Strategy) - 1; i >= 0; i-- {
		attack := r.Attack
		if attack.Strategy = slices.Delete(slices.Clone(r.Strategy), i, i+1); len(attack.Strategy) > 0 && try(attack) {
			continue
		}
		for j := len(r.Strategy[i].Edits) - 1; j >= 0; j-- {
			attack.Strategy = slices.Clone(r.Strategy)
			attack.Strategy[i].Edits = slices.Delete(slices.Clone(r.Strategy[i].Edits), j, j+1)
			try(attack)
		}
	}
	return r, err
}
