package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
)

// askDomains returns what the domains say of some lines of next. If there are replicas, a name that old
// lacks may be vouched for through its operator's key in another log. old may be nil.
func askDomains(ctx context.Context, replicas *writeapi.Client, old, next *cosign.Roster, lines []cosign.Listing) map[string]vouch.Finding {
	endorsements := sync.OnceValue(func() application.Endorsements {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		all, _ := application.FetchEndorsements(ctx, replicas) // without them, the domain's word stands
		return all
	})
	return vouch.Checker{Endorsers: func(l cosign.Listing) []cosign.Listing {
		if replicas == nil || old != nil && slices.ContainsFunc(old.Witnesses, func(w cosign.Witness) bool { return w.Name == l.Name }) {
			return nil
		}
		return endorsements().Endorsers(next.Origin, l)
	}}.CheckAll(ctx, lines)
}

// describeChange says what differs between two rosters, having asked the domain of each
// line that is new. It also returns the names whose domains vouch for another line. replicas may be nil.
func describeChange(ctx context.Context, replicas *writeapi.Client, old, next *cosign.Roster) (text string, denied []string) {
	findings := askDomains(ctx, replicas, old, next, succession.NewLines(old, next))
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

// listWitnesses writes a whole roster as a table, with the findings if there are any.
func listWitnesses(out io.Writer, r *cosign.Roster, findings map[string]vouch.Finding) error {
	describeRoster(out, r)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nindex\tcountry\tname")
	for i, w := range r.Witnesses {
		fmt.Fprintf(table, "%d\t%s\t%s", i, w.Country, w.Name)
		if findings != nil {
			fmt.Fprint(table, "\t", findings[w.Name])
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
