package main

import (
	"context"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
)

// describeChange says what differs between two rosters, having asked the domain of each
// line that is new. It also returns the names whose domains vouch for another line.
func describeChange(ctx context.Context, old, next *cosign.Roster) (text string, denied []string) {
	findings := vouch.Checker{}.CheckAll(ctx, succession.NewLines(old, next))
	vouched := 0
	for name, f := range findings {
		switch f.Verdict {
		case vouch.Vouched:
			vouched++
		case vouch.Denied:
			denied = append(denied, name)
		}
	}
	slices.Sort(denied)
	text = succession.Describe(old, next, func(name string) string { return findings[name].String() })
	if len(findings) > 0 {
		text += fmt.Sprintf("\n%d of the %d new lines are vouched for by their domains\n", vouched, len(findings))
	}
	return text, denied
}
