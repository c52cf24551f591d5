package runner

import (
	"context"
	"math"
	"time"

	"halden.example/halden/lab/emulator"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/report"
)

// A meter is every counter at one moment.
type meter struct {
	costs   []report.Cost // by node
	packets emulator.Stats
	machine usage
}

// meterRun reads the meter twice, each time just before a tick, when all is quiet.
func (r *run) meterRun(ctx context.Context) {
	const early = 50 * time.Millisecond
	load.SleepUntil(ctx, r.start.Add(-early))
	r.before = r.readMeter()
	load.SleepUntil(ctx, r.start.Add(r.Duration.D()-early))
	r.after = r.readMeter()
}

func (r *run) readMeter() meter {
	m := meter{costs: make([]report.Cost, r.Nodes()), packets: r.network.Stats(), machine: readUsage()}
	for node, p := range r.fleet.processes {
		p.mu.Lock()
		m.costs[node] = report.Cost{CPU: p.spent + report.CPU(p.pid), Sent: m.packets.Sent[node]}
		p.mu.Unlock()
	}
	return m
}

// account adds to a report what the history does not hold.
func (r *run) account(result *report.Report) {
	costs := r.after.costs
	for node, before := range r.before.costs {
		costs[node].CPU -= before.CPU
		costs[node].Sent -= before.Sent
	}
	result.SetCosts(costs[:r.Witnesses], costs[r.Witnesses:])
	result.Processes = r.Witnesses

	packets, before, after := r.after.packets.Since(r.before.packets), r.before.machine, r.after.machine
	late := func(q float64) report.Millis { return report.Of(packets.Lateness(q)) }
	share := func(time int64) float64 {
		return math.Round(100*float64(time)/float64(max(after.total-before.total, 1))) / 100
	}
	result.Emulator = &report.Emulator{
		Packets: packets.Packets, Lost: packets.Lost, OverCap: packets.OverCap, Blocked: packets.Blocked,
		Overrun: packets.Overrun, Unread: after.unread - before.unread,
		Lateness: report.Percentiles{P50: late(0.5), P99: late(0.99), Max: late(1)},
		LabCores: math.Round(100*(after.lab-before.lab+packets.CPU).Seconds()/float64(r.Duration)) / 100,
		Busy:     share(after.total - before.total - (after.idle - before.idle)), Stolen: share(after.stolen - before.stolen),
	}

	if late(0.99) > 20 || packets.Overrun > 0 {
		r.note("the emulator could not keep up, so the network was worse than the scenario's: the times overstate")
	}

	crashes := r.fleet.crashed()
	result.Crashes = len(crashes)
	for _, crash := range crashes[:min(len(crashes), 5)] {
		r.note("%s", crash)
	}
	result.Notes = append(result.Notes, r.notes...)
}
