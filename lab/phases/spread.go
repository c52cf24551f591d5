package phases

import (
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/lab/scenario"
)

// A Phase is a step of a statement, and when the nodes that take it had done so.
type Phase struct {
	Name    string  `json:"name"`
	Typical *Spread `json:"typical"`
	Slowest *Spread `json:"slowest"` // nil if nobody took the step in those ticks
}

// A Spread has times since the tick. Each figure is the median of some ticks.
type Spread struct {
	Count     int      `json:"count"` // of the nodes that took the step by the tick's deadline, or its statement's
	Half      float64  `json:"half_ms"`
	Threshold *float64 `json:"threshold_ms,omitempty"` // nil if fewer took it
	Ninety    float64  `json:"ninety_ms"`
	Last      float64  `json:"last_ms"`
}

func (r *record) phases(ticks, slow []ledTick) (phases []Phase) {
	add := func(name string, times func(ledTick) []time.Time) {
		if typical := r.spread(ticks, times); typical != nil {
			phases = append(phases, Phase{name, typical, r.spread(slow, times)})
		}
	}
	add("draft sent", r.atLeader(timeline.Drafted))
	add("draft received", r.atWitnesses(timeline.GotDraft))
	add("draft kept", r.atWitnesses(timeline.Kept))
	add("kept, and heard", r.heardOf(timeline.HeardKept))
	add("proposal sent", r.atLeader(timeline.Stamped))
	add("proposal received", r.atWitnesses(timeline.GotProposal))
	add("signed and synced", r.atWitnesses(timeline.Signed))
	add("reported", r.heardOf(timeline.HeardSigned))
	add("certificate made", r.atLeader(timeline.Certified))
	add("held, and heard", r.heardOf(timeline.HeardHeld))
	add("served by the leader", r.atLeader(timeline.Served))
	add("verified by the probe", func(t ledTick) []time.Time { return []time.Time{t.time.Add(t.Wait)} })
	add("served by witnesses", r.atWitnesses(timeline.Served))
	add("verified by followers", func(t ledTick) []time.Time { return r.followed[t.Number] })
	return phases
}

// atLeader falls back on the leader before, from which the tick's may have taken the statement over.
func (r *record) atLeader(step timeline.Step) func(ledTick) []time.Time {
	return func(t ledTick) []time.Time {
		if e := r.event(t, t.leader, step); e != nil {
			return []time.Time{e.At}
		}
		times := r.timesOf(t, step, r.Scenario.Witnesses, r.Scenario.Nodes())
		return times[:min(len(times), 1)]
	}
}

func (r *record) atWitnesses(step timeline.Step) func(ledTick) []time.Time {
	return func(t ledTick) []time.Time { return r.timesOf(t, step, 0, r.Scenario.Witnesses) }
}

func (r *record) timesOf(t ledTick, step timeline.Step, from, to int) (times []time.Time) {
	for node := from; node < to; node++ {
		if e := r.event(t, node, step); e != nil {
			times = append(times, r.timeOf(t, node, e))
		}
	}
	return times
}

func (r *record) heardOf(step timeline.Step) func(ledTick) []time.Time {
	return func(t ledTick) []time.Time {
		return slices.Collect(maps.Values(r.heard[place{t.leader, step, t.Number}]))
	}
}

// inTime reports whether something still belongs to a tick, and not to a node's catching up after a fault.
func (t ledTick) inTime(at time.Time) bool { return at.Sub(t.time) <= max(scenario.Deadline, t.Wait) }

// spread returns nil if nobody took the step in any of the ticks.
func (r *record) spread(ticks []ledTick, times func(ledTick) []time.Time) *Spread {
	var all, enough [][]time.Duration // for each tick, sorted
	for _, t := range ticks {
		var since []time.Duration
		for _, at := range times(t) {
			if t.inTime(at) {
				since = append(since, at.Sub(t.time))
			}
		}
		slices.Sort(since)
		if len(since) > 0 {
			all = append(all, since)
		}
		if len(since) >= r.Scenario.Threshold {
			enough = append(enough, since)
		}
	}
	if len(all) == 0 {
		return nil
	}
	by := func(share float64) float64 {
		return median(all, func(since []time.Duration) time.Duration { return rank(since, share) })
	}
	slices.SortFunc(all, func(a, b []time.Duration) int { return len(a) - len(b) })
	s := &Spread{Count: len(rank(all, 0.5)), Half: by(0.5), Ninety: by(0.9), Last: by(1)}
	if s.Count >= r.Scenario.Threshold {
		s.Threshold = new(median(enough, func(since []time.Duration) time.Duration { return since[r.Scenario.Threshold-1] }))
	}
	return s
}
