package monitor

import (
	"fmt"
	"strings"
)

// StampLayout is how people are shown the time of a statement.
const StampLayout = "2006-01-02T15:04:05.000Z"

// String returns a line that sums the event up, and then its records.
func (e Event) String() string {
	departures := Indented("unexpected: ", e.Unexpected) + Indented("missing: ", e.Missing)
	switch e.Kind {
	case Evidence:
		return strings.TrimSpace(fmt.Sprintf("EVIDENCE: %s\n%s", e.Text, e.File))
	case Server:
		return fmt.Sprintf("server %s: %s", e.Server, e.Text)
	case Checked:
		return fmt.Sprintf("checked up to statement %d", e.Number)
	case Unexpected:
		if e.Text != "" {
			return fmt.Sprintf("%s does not validate in statement %d%s\n%s", e.Name, e.Number, e.resting(), e.Text)
		}
		return fmt.Sprintf("%s is not as expected in statement %d%s", e.Name, e.Number, departures)
	case Served:
		return fmt.Sprintf("%s is served otherwise than statement %d has it, by %s%s%s\n%s", e.Name, e.Number, e.Server,
			Indented("only in the DNS: ", e.Unexpected), Indented("only in the log: ", e.Missing), e.Text)
	case Uncovered:
		return e.Text
	case Records:
		return e.watching() + Indented("  ", e.Added)
	}
	head := fmt.Sprintf("%s changed in statement %d, by %s", e.Name, e.Number, e.Time.Format(StampLayout))
	text := head + e.resting() + Indented("- ", e.Removed) + Indented("+ ", e.Added) + Indented("  ", e.Edits) + departures
	if e.Text != "" {
		text += "\n" + e.Text
	}
	return text
}

func (e Event) resting() string {
	if e.For == "" {
		return ""
	}
	return fmt.Sprintf(", and %s rests on it", e.For)
}

func (e Event) watching() string {
	switch {
	case e.For != "":
		return fmt.Sprintf("watching %s, on which %s rests", e.Name, e.For)
	case e.Below != "":
		return fmt.Sprintf("%s is not covered: its records are on the name servers of %s, and not in the log. Only that delegation is watched", e.Name, e.Below)
	}
	return fmt.Sprintf("watching %s, which has %d records in statement %d", e.Name, len(e.Added), e.Number)
}

// Indented returns each line after a newline and a prefix.
func Indented(prefix string, lines []string) string {
	return strings.Join(append([]string{""}, lines...), "\n"+prefix)
}
