package race

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"halden.example/halden/lab/report"
)

// A Result is what a race has measured.
type Result struct {
	Options Options        `json:"options"`
	Machine report.Machine `json:"machine"`
	Phases  []Phase        `json:"phases"`
	Records int            `json:"records"` // that both sides last served
}

// A Phase is one part of a race. Its waits are from when the primary was asked until a side answered with the new serial.
type Phase struct {
	Name       string             `json:"name"`
	Versions   int                `json:"versions"`
	Knot       report.Percentiles `json:"knot_ms"`
	Halden     report.Percentiles `json:"halden_ms"`
	Behind     report.Percentiles `json:"behind_ms"`      // Halden after Knot, for each version
	LongestGap report.Millis      `json:"longest_gap_ms"` // between two statements
	Costs      []Cost             `json:"costs"`
}

// A Cost is that of one process in a phase or, in a [Phase], the most that any with its role had.
type Cost struct {
	Role    string        `json:"role"`
	CPU     report.Millis `json:"cpu_ms"`
	MiB     int64         `json:"mib"`          // resident at the end
	Peak    int64         `json:"peak_mib"`     // since the process began
	Own     int64         `json:"own_peak_mib"` // likewise, without the pages of files, which the system can take back
	Written int64         `json:"written_mib"`  // to files
}

// sample follows p's own memory, of which the system keeps no peak.
func (p player) sample(ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		case <-time.After(50 * time.Millisecond):
			p.own.Store(max(p.own.Load(), report.ReadNumber(fmt.Sprintf("/proc/%d/status", p.Pid), `RssAnon:\s*(\d+)`)>>10))
		}
	}
}

func (f *field) costs() (all []Cost) {
	for _, p := range f.players {
		status := fmt.Sprintf("/proc/%d/status", p.Pid)
		all = append(all, Cost{
			Role:    p.role,
			CPU:     report.Of(report.CPU(p.Pid)),
			MiB:     report.ReadNumber(status, `VmRSS:\s*(\d+)`) >> 10,
			Peak:    report.ReadNumber(status, `VmHWM:\s*(\d+)`) >> 10,
			Written: report.ReadNumber(fmt.Sprintf("/proc/%d/io", p.Pid), `\nwrite_bytes:\s*(\d+)`) >> 20,
			Own:     p.own.Load(),
		})
	}
	return all
}

// since gives the costs by role. Processes of one role are next to each other, and new ones are last.
func since(now, before []Cost) (byRole []Cost) {
	for i, c := range now {
		if i < len(before) {
			c.CPU -= before[i].CPU
			c.Written -= before[i].Written
		}
		if last := len(byRole) - 1; last >= 0 && byRole[last].Role == c.Role {
			was := byRole[last]
			byRole[last] = Cost{c.Role, max(c.CPU, was.CPU), max(c.MiB, was.MiB), max(c.Peak, was.Peak), max(c.Own, was.Own), max(c.Written, was.Written)}
		} else {
			byRole = append(byRole, c)
		}
	}
	return byRole
}

// Table writes the result for people.
func (r *Result) Table(to io.Writer) error {
	w := tabwriter.NewWriter(to, 0, 0, 3, ' ', 0)
	seconds := func(p report.Percentiles) string {
		return fmt.Sprintf("%.2f / %.2f", float64(p.P50)/1000, float64(p.P99)/1000)
	}
	fmt.Fprintln(w, "\nseconds, p50 / p99\tKnot secondary\tHalden\tHalden behind\tlongest between statements")
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%.2f\n", p.Name, seconds(p.Knot), seconds(p.Halden), seconds(p.Behind), float64(p.LongestGap)/1000)
	}
	for _, p := range r.Phases {
		fmt.Fprintf(w, "\n%s\tCPU, s\tMiB\tpeak so far\twithout files\twritten\n", p.Name)
		for _, c := range p.Costs {
			fmt.Fprintf(w, "  %s\t%.2f\t%d\t%d\t%d\t%d\n", c.Role, float64(c.CPU)/1000, c.MiB, c.Peak, c.Own, c.Written)
		}
	}
	return w.Flush()
}
