// Package growth sets side by side the reports of one scenario at several sizes,
// as a table and a plot.
//
// Begin at [Load].
package growth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halden.example/halden/lab/report"
)

// A Run is what is needed of one report.
type Run struct {
	Scenario struct {
		Name      string `json:"name"`
		Witnesses int    `json:"witnesses"`
	} `json:"scenario"`
	Processes    int                `json:"processes"`
	Covered      int                `json:"covered"`
	Publish      report.Percentiles `json:"publish_ms"`
	Floor        float64            `json:"floor_ms"`
	WitnessCPU   float64            `json:"witness_cpu_ms"`
	AuthorityCPU float64            `json:"authority_cpu_ms"`
	AuthorityKiB float64            `json:"authority_kib"`
	Messages     *report.Messages   `json:"leader_messages"` // nil unless it was simulated
}

func (r Run) kind() string {
	if r.Processes == 0 {
		return "simulated"
	}
	return "processes"
}

// Load reads reports, or the report.json in folders, and sorts them by kind and size.
func Load(paths ...string) ([]Run, error) {
	runs := make([]Run, len(paths))
	for i, path := range paths {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			path = filepath.Join(path, "report.json")
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r := &runs[i]
		switch err := json.Unmarshal(data, r); {
		case err != nil:
			return nil, fmt.Errorf("%s is not a report: %w", path, err)
		case r.Scenario.Witnesses < 1 || r.Floor <= 0 || r.Publish.P99 > 1e9:
			return nil, fmt.Errorf("%s has no floor, or ticks that were never served: leave it out", path)
		case r.Scenario.Name != runs[0].Scenario.Name:
			return nil, fmt.Errorf("%s is of %q and %s of %q: give runs of one scenario", paths[0], runs[0].Scenario.Name, path, r.Scenario.Name)
		}
	}
	slices.SortStableFunc(runs, func(a, b Run) int {
		return cmp.Or(strings.Compare(a.kind(), b.kind()), a.Scenario.Witnesses-b.Scenario.Witnesses)
	})
	return runs, nil
}

// Table writes the runs in Markdown. Costs are for one statement.
func Table(w io.Writer, runs []Run) {
	fmt.Fprintln(w, "| run | witnesses | ticks | p50 / p99 / floor, ms | p99 in floors | leader's messages, sent + received | leader, KiB | leader, ms | witness, ms |")
	fmt.Fprintln(w, strings.Repeat("| --- ", 9)+"|")
	for _, r := range runs {
		messages := ""
		if m := r.Messages; m != nil {
			messages = fmt.Sprintf("%d + %d", m.Sent, m.Received)
		}
		fmt.Fprintf(w, "| %s | %d | %d | %.0f / %.0f / %.0f | %.2f | %s | %.0f | %.0f | %.1f |\n", r.kind(), r.Scenario.Witnesses, r.Covered,
			float64(r.Publish.P50), float64(r.Publish.P99), r.Floor, float64(r.Publish.P99)/r.Floor, messages, r.AuthorityKiB, r.AuthorityCPU, r.WitnessCPU)
	}
}
