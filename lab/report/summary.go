package report

import (
	"fmt"
	"io"
)

// A line is a label and its figures, for the terminal and the page alike.
type line struct{ Label, Text string }

func (r *Report) lines() []line {
	var all []line
	add := func(label, format string, args ...any) { all = append(all, line{label, fmt.Sprintf(format, args...)}) }
	add("ticks", "%d due, %d covered, %d late; %d statements published", r.Due, r.Covered, r.Late, r.Published)
	add("wait", "p50 %v, p99 %v, max %v; floor %v", r.Publish.P50, r.Publish.P99, r.Publish.Max, r.Floor)
	add("changes", "published after p50 %v, p99 %v, max %v", r.Change.P50, r.Change.P99, r.Change.Max)
	if r.Batch != nil {
		add("bursts", "published after %v", r.Bursts)
	}
	if r.Resume != nil {
		add("outages", "resumed at worst %v after one ended, and %v after its fault was undone", *r.Resume, *r.Recover)
	}
	add("signers", "at least %d, p50 %d; threshold %d of %d", r.Signers.Min, r.Signers.P50, r.Scenario.Threshold, r.Scenario.Witnesses)
	add("full", "at least %d signers, p50 %d; after p50 %v, p99 %v; %d missing; no sound witness left out of over %d in a row",
		r.FullSigners.Min, r.FullSigners.P50, r.Full.P50, r.Full.P99, r.FullMissing, r.FullLeftOut)
	if r.WitnessCPU+r.WitnessKiB > 0 {
		add("mean witness", "%.2f ms of CPU and %.1f KiB sent a statement; %.1f MiB", r.WitnessCPU, r.WitnessKiB, r.WitnessPSS)
		add("busiest replica", "%.1f ms of CPU and %.0f KiB sent a statement; %.0f MiB", r.AuthorityCPU, r.AuthorityKiB, r.AuthorityPSS)
	}
	if m := r.LeaderMessages; m != nil {
		add("its messages", "%d sent and %d received a statement", m.Sent, m.Received)
	}
	add("clients", "%d statements followed, %d lookups accepted and %d failed, %d fetches at the end",
		r.Reads.Followed, r.Reads.Lookups, r.Reads.FailedLookups, r.Reads.Fetched)
	if e := r.Emulator; e != nil {
		add("emulator", "%d packets, late by p50 %.2f, p99 %.2f, max %.1f ms; dropped %d by chance, %d at caps, %d overrun",
			e.Packets, float64(e.Lateness.P50), float64(e.Lateness.P99), float64(e.Lateness.Max), e.Lost, e.OverCap, e.Overrun)
		add("machine", "%d cores, %.0f%% busy (%.0f%% stolen), %.1f of them with the lab; %d packets met full sockets; set-up took %.0f s",
			r.Machine.Cores, 100*e.Busy, 100*e.Stolen, e.LabCores, e.Unread, r.Setup)
	}
	for _, note := range r.Notes {
		add("note", "%s", note)
	}
	for _, v := range r.Violations {
		add("VIOLATION", "%v", v)
	}
	return all
}

// Verdict says in a few words how the run went.
func (r *Report) Verdict() string {
	if r.Failed() {
		return fmt.Sprintf("FAILED with %d violations and %d late ticks", len(r.Violations), r.Late)
	}
	return "every promise held"
}

// Summarize writes the figures for a person at a terminal.
func (r *Report) Summarize(w io.Writer) {
	if r.Phases != nil {
		fmt.Fprintf(w, "\n%v", r.Phases)
	}
	fmt.Fprintf(w, "\n%s: %s\n", r.Scenario.Name, r.Verdict())
	for _, l := range r.lines() {
		fmt.Fprintf(w, "  %-16s %s\n", l.Label, l.Text)
	}
}
