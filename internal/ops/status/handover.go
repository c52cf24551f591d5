package status

import (
	"strings"

	"halden.example/halden/internal/protocol/authority"
)

func (s *Summary) handover(o authority.Obstacles) {
	for _, what := range o.WaitsFor {
		s.line("handover", "waits for %s", what)
	}
	s.troubleIf(o.Advice != "", "%s", o.Advice)
}

// Obstacles says what a handover waits for, and how to go on, in whole lines that are safe for a terminal.
func Obstacles(o authority.Obstacles) string {
	var text strings.Builder
	for _, what := range o.WaitsFor {
		text.WriteString("it waits for " + strings.Map(printable, what) + "\n")
	}
	if o.Advice != "" {
		text.WriteString(strings.Map(printable, o.Advice) + "\n")
	}
	return text.String()
}
