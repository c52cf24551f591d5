package phases

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String returns the table for a terminal.
func (t *Table) String() string {
	var text strings.Builder
	l := t.Limit
	fmt.Fprintf(&text, "The typical wait is %.0f ms, or %.2f times the limit of %.0f: %.0f to a threshold of witnesses and back, %.0f to a majority of replicas, and %.0f of work.\n",
		t.Wait, t.Wait/l.Total, l.Total, l.Witnesses, l.Replicas, l.Work)
	for _, write := range []func(io.Writer){t.writePhases, t.writeShares} {
		text.WriteString("\n")
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
		write(columns)
		columns.Flush()
	}
	text.WriteString("\n")
	t.writeCauses(&text)
	t.writeStories(&text)
	return text.String()
}

// row writes a label, which it aligns to the left, and its cells.
func row(w io.Writer, label string, cells ...string) {
	fmt.Fprintf(w, "%-27s\t%s\t\n", label, strings.Join(cells, "\t"))
}

func (t *Table) writePhases(w io.Writer) {
	heads := []string{"half", "threshold", "90%", "last"}
	row(w, "ms after the tick", slices.Concat([]string{"nodes"}, heads, []string{fmt.Sprintf("slowest %d of %d:", t.Slow, t.Ticks)}, heads)...)
	for _, p := range t.Phases {
		row(w, p.Name, slices.Concat([]string{fmt.Sprint(p.Typical.Count)}, p.Typical.cells(), []string{""}, p.Slowest.cells())...)
	}
}

func (s *Spread) cells() []string {
	whole := func(ms float64) string { return fmt.Sprintf("%.0f", ms) }
	switch {
	case s == nil:
		return make([]string, 4)
	case s.Count == 1:
		return []string{whole(s.Half), "", "", ""}
	case s.Threshold == nil:
		return []string{whole(s.Half), "", whole(s.Ninety), whole(s.Last)}
	}
	return []string{whole(s.Half), whole(*s.Threshold), whole(s.Ninety), whole(s.Last)}
}

func (t *Table) writeShares(w io.Writer) {
	heads := []string{"in all"}
	for _, u := range uses {
		heads = append(heads, string(u))
	}
	row(w, "mean ms, question to answer", heads...)
	for _, a := range t.Answers {
		row(w, a.Exchange+", "+a.Group, a.cells(uses[:], "%.1f", 1)...)
		if a.Group == First && a.Total > 0 {
			row(w, "  as shares", a.cells(uses[:], "%.0f%%", 100/a.Total)...)
		}
	}
	for _, s := range t.Leader {
		label := "leader, until " + string(s.Until)
		if s.Slow {
			label = "  in the slow ticks"
		}
		row(w, label, s.cells(uses[:slices.Index(uses[:], Distance)], "%.1f", 1)...)
	}
}

func (s Shares) cells(some []Use, format string, scale float64) []string {
	cells := []string{fmt.Sprintf(format, scale*s.Total)}
	for _, u := range some {
		cells = append(cells, fmt.Sprintf(format, scale*s.Uses[u]))
	}
	return cells
}

func (t *Table) writeCauses(w io.Writer) {
	for _, a := range t.Answers {
		var causes []string
		commonestFirst := func(x, y Use) int { return cmp.Or(a.Causes[y]-a.Causes[x], cmp.Compare(x, y)) }
		for _, cause := range slices.SortedFunc(maps.Keys(a.Causes), commonestFirst) {
			if a.Causes[cause] > 0 {
				causes = append(causes, fmt.Sprintf("%s %d%%", cause, a.Causes[cause]))
			}
		}
		if len(causes) > 0 {
			fmt.Fprintf(w, "Why the last 10%% were last in the %s: %s.\n", a.Exchange, strings.Join(causes, ", "))
		}
	}
}

func (t *Table) writeStories(w io.Writer) {
	for _, s := range t.Slowest {
		var moments []string
		for _, m := range s.Moments {
			moments = append(moments, fmt.Sprintf("%.0f %s", m.At, m.What))
		}
		fmt.Fprintf(w, "The tick at %g s took %.0f ms: %s.\n", s.At, s.Wait, strings.Join(moments, ", "))
	}
}
