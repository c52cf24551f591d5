package report

import (
	"time"

	"halden.example/halden/lab/phases"
	"halden.example/halden/lab/scenario"
)

// measurePhases adds the table of where the time went, to a report whose ticks are measured.
func (r *Report) measurePhases(run phases.Run, ticks []scenario.Tick) {
	for i, t := range r.Ticks {
		if t.Covered && t.Wait != Infinite {
			wait := time.Duration(t.Wait) * time.Millisecond
			run.Ticks = append(run.Ticks, phases.Tick{At: ticks[i].At, Wait: wait, Floor: ticks[i].Floor, Number: t.Number})
		}
	}
	r.Phases = phases.Measure(run)
}
