// Package search looks for the strategies with which a quarter of the witnesses
// do the most harm. It plays each in the simulator, keeps those that cause the
// longest waits or the most work, and varies them.
//
// [Attack] is what is played (attack.go), and [Search] the loop (search.go).
package search

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/lab/sim"
	"halden.example/halden/lab/strategy"
)

// An Arena is the network that is attacked: that of harder/schemers.json. In a smaller
// one the replicas' links are thinner, down to 100 Mbit/s, so that a quarter can fill them as soon.
type Arena struct {
	Witnesses int
	Duration  scenario.Seconds
	Changes   float64 // a second
	Burst     int     // delegations in one batch, 5 s in; or 0
	// Edge puts every honest witness at the limit of able: 300 ms and 10% each way.
	Edge bool
	// Sole leaves one replica. It restarts halfway, with a draft out, and claims the lead again.
	Sole bool
	Data string // see [sim.Options]
}

// An Attack is a strategy, and the witnesses that play it.
type Attack struct {
	Name     string
	Seed     int64 // of the network
	Seats    Seats
	Strategy strategy.Strategy
}

// Seats say which quarter of the witnesses lies: Percent of the gang is picked in
// one way, and the rest at random.
type Seats struct {
	Pick    scenario.Pick
	Percent int
}

var allSeats = []Seats{{scenario.Nearest, 30}, {scenario.Nearest, 30}, {scenario.Nearest, 100}, {scenario.Relays, 30}, {scenario.Random, 100}}

func drawSeats(random *rand.Rand) Seats { return allSeats[random.IntN(len(allSeats))] }

// Draw returns the attack that a number stands for.
func Draw(number int64) Attack {
	return Attack{fmt.Sprint("strategy-", number), number, drawSeats(rand.New(rand.NewPCG(uint64(number), 0))), strategy.Draw(number)}
}

// Scenario returns the scenario in which the gang lies from 0.5 s to the end.
func (a Arena) Scenario(attack Attack) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: attack.Name, Seed: attack.Seed, Witnesses: a.Witnesses, Threshold: (7*a.Witnesses + 9) / 10, Authorities: 3,
		Duration: a.Duration, Interval: 1000, Changes: scenario.Changes{PerSecond: a.Changes, Zipf: 1.1},
		Network: scenario.Network{
			RTT: "cities", Continents: map[string]float64{"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
			AuthoritySites: []string{"Amsterdam", "London", "Frankfurt"}, LossPercent: 1, Jitter: 10, WitnessMbit: 100,
			AuthorityMbit: min(max(float64(a.Witnesses)/2, 100), 1000),
		},
	}
	if a.Burst > 0 {
		s.Changes.Bursts = []scenario.Burst{{At: 5, Delegations: a.Burst}}
	}
	gang := a.Witnesses / 4
	picked := gang * attack.Seats.Percent / 100
	for _, who := range []scenario.Who{{Pick: attack.Seats.Pick, Count: &picked}, {Pick: scenario.Random, Count: new(gang - picked)}} {
		if *who.Count > 0 {
			s.Faults = append(s.Faults, scenario.Fault{At: 0.5, Do: scenario.Lie, Who: who, How: scenario.Scheme, Tactics: attack.Strategy.String()})
		}
	}
	if a.Edge {
		honest := scenario.Who{Pick: scenario.Random, Count: new(a.Witnesses - gang)}
		s.Faults = append(s.Faults, scenario.Fault{At: 0.5, Do: scenario.Degrade, Who: honest, Delay: 300, LossPercent: 10})
	}
	if a.Sole {
		s.Authorities, s.Network.AuthoritySites = 1, s.Network.AuthoritySites[:1]
		at := scenario.Seconds(int(a.Duration/2)) + 0.05
		s.Faults = append(s.Faults, scenario.Fault{At: at, For: new(scenario.Seconds(1)), Do: scenario.Kill, Who: scenario.Who{Pick: scenario.Leader}})
	}
	return s
}

// A Result is the harm that an attack did.
type Result struct {
	Attack
	Worst, Mean report.Millis // of the waits; the mean counts none as over [longestWait]
	Change      report.Millis // the longest that a change took, or the burst
	Late        int
	Violation   string // the first, if there was one

	report.Busiest

	Took time.Duration // to simulate
}

const longestWait report.Millis = 10_000

// Play plays an attack.
func (a Arena) Play(ctx context.Context, attack Attack) (Result, error) {
	s, began := a.Scenario(attack), time.Now()
	if err := s.Check(); err != nil {
		return Result{}, err
	}
	r, _, err := sim.Play(ctx, s, sim.Options{Data: a.Data})
	if err != nil {
		return Result{}, err
	}
	result := Result{
		Attack: attack, Worst: r.Publish.Max, Late: r.Late, Took: time.Since(began),
		Busiest: *r.Busiest,
	}
	if result.Change = r.Change.Max; r.Batch != nil {
		result.Change = max(result.Change, *r.Batch)
	}
	for _, tick := range r.Ticks {
		result.Mean += min(tick.Wait, longestWait) / report.Millis(len(r.Ticks))
	}
	if len(r.Violations) > 0 {
		result.Violation = r.Violations[0].String()
	} else if r.Covered < r.Due && !a.Sole {
		return result, fmt.Errorf("%s: only %d of %d ticks were covered by the promise", attack.Name, r.Covered, r.Due)
	}
	return result, nil
}

// String returns one line, which begins with the worst wait so that lines can be sorted.
func (r Result) String() string {
	line := fmt.Sprintf("%5.0f ms worst, %4.0f mean, %2d late, change %5.0f | replica %4.0f ms %6.0f KiB | witness %3.0f ms %5.0f KiB | %3.0f s | %s, seed %d, %d%% %s: %s",
		min(r.Worst, 99_999), r.Mean, r.Late, min(r.Change, 99_999), r.ReplicaCPU, r.ReplicaKiB, r.WitnessCPU, r.WitnessKiB, r.Took.Seconds(),
		r.Name, r.Seed, r.Seats.Percent, r.Seats.Pick, r.Strategy)
	if r.Violation != "" {
		line += fmt.Sprintf(" | VIOLATION %.300q", r.Violation)
	}
	return line
}
