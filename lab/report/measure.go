package report

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/lab/history"
	"halden.example/halden/lab/phases"
	"halden.example/halden/lab/scenario"
)

// Node returns a history's name for a scenario's node.
func Node(s *scenario.Scenario, node int) history.Node {
	if s.IsReplica(node) {
		return history.Replica(node - s.Witnesses)
	}
	return history.Witness(node)
}

// Annotate adds to a history what is known of a run once it is over: when time 0
// was, the strikes, and the ticks.
func Annotate(h *history.History, s *scenario.Scenario, start time.Time, strikes []*scenario.Strike, ticks []scenario.Tick) {
	unix := func(at time.Duration) int64 { return start.Add(at).UnixMilli() }
	h.Run.Start, h.Run.End = unix(0), unix(s.Duration.D())
	if s.ReplicasNeeded == 1 {
		h.Run.OneReplicaFrom = unix(ticks[len(ticks)-1].Regrouped)
	}
	for _, strike := range strikes {
		f := history.Fault{
			Do: string(strike.Fault.Do), How: strike.Fault.How,
			From: unix(strike.From), Offset: strike.Fault.Offset.D().Milliseconds(), Age: strike.Fault.Age.D().Milliseconds(),
		}
		if strike.Until < s.End() {
			f.Until = unix(strike.Until)
		}
		for _, node := range strike.Victims {
			f.Victims = append(f.Victims, Node(s, node))
		}
		if len(f.Victims) > 0 {
			h.Faults = append(h.Faults, f)
		}
	}
	for i, t := range ticks {
		h.Ticks = append(h.Ticks, history.Tick{At: unix(t.At), Covered: t.Covered, Marker: scenario.Marker(i)})
	}
}

// Check ends a run of real processes: it annotates the history, saves it in
// dir/history, checks it and measures it.
func Check(run phases.Run, leader func(time.Time) int, dir string) (*Report, error) {
	s, h := run.Scenario, run.History
	ticks := scenario.Ticks(s, run.World, run.Strikes, func(at time.Duration) int { return leader(run.Start.Add(at)) })
	Annotate(h, s, run.Start, run.Strikes, ticks)
	if err := h.Save(filepath.Join(dir, "history")); err != nil {
		return nil, err
	}
	found, err := history.Check(h)
	if err != nil {
		return nil, err
	}
	r := Measure(s, ticks, h, found)
	r.measurePhases(run, ticks)
	return r, nil
}

// Measure makes the report of an annotated and checked history. What only the
// operating system knows is left to [Report.SetCosts].
func Measure(s *scenario.Scenario, ticks []scenario.Tick, h *history.History, found *history.Findings) *Report {
	r := &Report{
		Scenario: s, Commit: commit(), Machine: ThisMachine(), Start: h.Run.Start, Due: len(ticks),
		Notes: []string{}, Violations: append([]history.Violation{}, found.Violations...),
	}
	r.measureTicks(ticks, h, found)
	r.measureFull(h, found)
	r.measureOutages(h, found)
	r.noteWaitsInTheLab(h)
	r.noteUncoveredEnd(h)

	// The statement of time 0 comes out just after it, and is no more one of the
	// run's than those after the last tick.
	var signers []int
	first, last := r.Ticks[0].Number, r.Ticks[len(ticks)-1].Number
	for _, p := range found.Published {
		if p.At >= h.Ticks[0].At && p.Number >= first && (p.Number <= last || p.At <= h.Run.End) {
			r.Published++
			if p.Signers > 0 {
				signers = append(signers, p.Signers)
			}
		}
	}
	r.Signers = Signers{Min: quantile(signers, 0), P50: quantile(signers, 0.5)}

	var changes []Millis
	for _, wait := range found.Changes {
		changes = append(changes, millis(wait))
	}
	r.Change = PercentilesOf(changes)
	for _, wait := range found.Bursts {
		r.Bursts = append(r.Bursts, millis(wait))
		worsen(&r.Batch, millis(wait))
	}
	for _, f := range h.Faults {
		fault := Fault{Do: f.Do, How: f.How, Victims: len(f.Victims), Replica: f.Victims[0].IsReplica(), From: r.seconds(f.From)}
		if f.Until != 0 {
			fault.Until = new(r.seconds(f.Until))
		}
		r.Faults = append(r.Faults, fault)
	}
	for _, read := range h.Reads {
		switch {
		case read.Kind == history.Lookup && read.Error != "":
			r.Reads.FailedLookups++
		case read.Error != "":
		case read.Kind == history.Lookup:
			r.Reads.Lookups++
		case read.Kind == history.Follow:
			r.Reads.Followed++
		default:
			r.Reads.Fetched++
		}
	}
	return r
}

func (r *Report) noteWaitsInTheLab(h *history.History) {
	held, riders := 0, 0
	for _, s := range h.Submissions {
		if s.Held {
			held++
		}
		if s.Within != "" {
			riders++
		}
	}
	if held > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("Of %d changes, %d waited for those on which they build, and %d went within another. Their waits count from when they were due.", len(h.Submissions), held, riders))
	}
	if h.Run.Queued > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d changes left late, because too many others were unanswered. Their waits count from when they were due.", h.Run.Queued))
	}
}

// noteUncoveredEnd gives the waits that no other figure has, because so many disks were lost that no tick is covered again.
func (r *Report) noteUncoveredEnd(h *history.History) {
	var back int64
	for _, f := range h.Faults {
		if f.Do == string(scenario.Wipe) || f.Do == string(scenario.Rollback) && f.Victims[0].IsReplica() {
			back = max(back, f.Until)
		}
	}
	var waits []Millis
	i := len(r.Ticks)
	for ; back != 0 && i > 0 && !r.Ticks[i-1].Covered; i-- {
		if h.Ticks[i-1].At >= back+history.CalmMS {
			waits = append(waits, r.Ticks[i-1].Wait)
		}
	}
	if p := PercentilesOf(waits); len(waits) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("No tick is covered from %g s on, and lost disks count again only after covered time. The %d ticks from %g s on waited: p50 %v, max %v.",
			r.Ticks[i].At, len(waits), r.Ticks[len(r.Ticks)-len(waits)].At, p.P50, p.Max))
	}
}

func (r *Report) measureTicks(ticks []scenario.Tick, h *history.History, found *history.Findings) {
	var waits, floors []Millis
	for i, t := range ticks {
		row := Tick{At: t.At.Seconds(), Covered: t.Covered, Able: t.Able, Floor: Of(t.Floor), Wait: millis(found.Waits[i])}
		if row.Number = found.Numbers[i]; row.Number > 0 {
			row.Signers = found.Published[row.Number-1].Signers
		}
		r.Ticks = append(r.Ticks, row)
		if t.Covered {
			waits, floors = append(waits, row.Wait), append(floors, row.Floor)
			if row.Wait > Of(scenario.Deadline) {
				r.Late++
			}
		}
	}
	r.Covered, r.Floor = len(waits), quantile(floors, 0.5)
	r.Publish = PercentilesOf(waits)
}

// measureFull measures the full certificates of the statements that served covered ticks.
func (r *Report) measureFull(h *history.History, found *history.Findings) {
	var waits []Millis
	var signers []int
	for i := range r.Ticks {
		row, wait := &r.Ticks[i], Infinite
		if row.Number > 0 && found.Published[row.Number-1].FullAt != 0 {
			p := found.Published[row.Number-1]
			row.FullSigners, wait = p.FullSigners, Millis(p.FullAt-h.Ticks[i].At)
			if row.Covered {
				r.FullLeftOut = max(r.FullLeftOut, p.LeftOut)
			}
		}
		if row.Covered {
			if waits, signers = append(waits, wait), append(signers, row.FullSigners); wait == Infinite {
				r.FullMissing++
			}
		}
	}
	r.Full, r.FullSigners = PercentilesOf(waits), Signers{Min: quantile(signers, 0), P50: quantile(signers, 0.5)}
}

// PercentilesOf sums up some waits.
func PercentilesOf(waits []Millis) Percentiles {
	return Percentiles{quantile(waits, 0.5), quantile(waits, 0.99), quantile(waits, 1)}
}

// measureOutages times the first statement after each outage. An outage ends at
// a covered tick, seconds after the fault was undone, and by then a good network
// is publishing again. So the time from the undoing is measured too.
func (r *Report) measureOutages(h *history.History, found *history.Findings) {
	untilNext := func(from int64) Millis {
		for _, p := range found.Published {
			if p.At >= from {
				return Millis(p.At - from)
			}
		}
		return Infinite
	}
	began := h.Run.Start
	for i, t := range h.Ticks {
		if !t.Covered {
			continue
		}
		if i > 0 && !h.Ticks[i-1].Covered {
			worsen(&r.Resume, untilNext(t.At))
			undone := began
			for _, f := range h.Faults {
				if f.Until <= t.At-history.DeadlineMS {
					undone = max(undone, f.Until)
				}
			}
			worsen(&r.Recover, untilNext(undone))
		}
		began = t.At
	}
}

// A Cost is what one node used during a run.
type Cost struct {
	CPU  time.Duration
	Sent int64 // bytes
	PSS  int64 // bytes at the end, or 0 if it was not running
}

// SetCosts takes the costs of the witnesses and of the replicas.
func (r *Report) SetCosts(witnesses, replicas []Cost) {
	statements := float64(max(r.Published, 1))
	var sum, most Cost
	running := 0
	for _, c := range witnesses {
		sum = Cost{sum.CPU + c.CPU, sum.Sent + c.Sent, sum.PSS + c.PSS}
		if c.PSS > 0 {
			running++
		}
	}
	for _, c := range replicas {
		most = Cost{max(most.CPU, c.CPU), max(most.Sent, c.Sent), max(most.PSS, c.PSS)}
	}
	each := float64(max(len(witnesses), 1)) * statements
	r.WitnessCPU, r.AuthorityCPU = round(float64(Of(sum.CPU))/each), round(float64(Of(most.CPU))/statements)
	r.WitnessKiB, r.AuthorityKiB = round(float64(sum.Sent)/1024/each), round(float64(most.Sent)/1024/statements)
	r.WitnessPSS, r.AuthorityPSS = round(float64(sum.PSS)/(1<<20)/float64(max(running, 1))), round(float64(most.PSS)/(1<<20))
}

// Of converts a duration.
func Of(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

func (r *Report) seconds(unix int64) float64 { return float64(unix-r.Start) / 1000 }

func millis(wait int64) Millis {
	if wait == history.Never {
		return Infinite
	}
	return Millis(wait)
}

func worsen(worst **Millis, m Millis) {
	if *worst == nil || m > **worst {
		*worst = &m
	}
}

func quantile[T cmp.Ordered](values []T, q float64) (v T) {
	if len(values) > 0 {
		v = slices.Sorted(slices.Values(values))[max(int(math.Ceil(q*float64(len(values))-1e-9)), 1)-1]
	}
	return v
}
