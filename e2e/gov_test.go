package e2e

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// TestAYearOfGov replays 365 real versions of .gov. After each, Unbound must hold exactly
// that day's records, and a monitor must have reported exactly those that bear on its
// names. Both are worked out here from the text of the files, without a snapshot.
func TestAYearOfGov(t *testing.T) {
	first, err := os.ReadFile("../../shared/data/gov-zone/gov-2025-05-16.zone")
	if err != nil {
		prereq.Missing(t, "../shared/data/gov-zone is absent")
	}
	need(t, "unbound")
	t.Parallel()
	days := strings.Split(string(must(os.ReadFile("../../shared/data/gov-zone/days.diff"))), "@ ")[1:]
	text, log := textZone{}, testlog.New(testnet.New(4, 3))
	for line := range strings.Lines(string(first)) {
		text.edit("+" + line)
	}
	log.PublishBatch(zone.FirstChanges(must(zone.Load(strings.NewReader(string(first)), "gov"))), nil)
	server := log.Serve(t)
	h := newHop(t, log, server, "unbound", "gov.")

	watched, reported := namesToWatch(text, days), []string{}
	m := monitor.Monitor{
		Client: must(client.New(client.Config{Roster: log.Network.Roster, Servers: []string{server}, MaxAge: time.Hour})),
		Report: func(e monitor.Event) {
			for sign, lines := range map[string][]string{"-": e.Removed, "+": e.Added} {
				for _, line := range lines {
					reported = append(reported, sign+line)
				}
			}
		},
	}
	for _, name := range watched {
		m.Names = append(m.Names, must(zone.ParseName(name)))
	}
	must(0, m.Pass(t.Context()))

	if testing.Short() {
		days = days[:10]
	}
	var all, direct, indirect int
	for _, day := range days {
		date, rest, _ := strings.Cut(day, "\n")
		before := text.restedOn(watched)
		var lines, edits []string
		for line := range strings.Lines(rest) {
			line = text.edit(line)
			lines, edits = append(lines, line), append(edits, map[byte]string{'-': "remove ", '+': "add "}[line[0]]+line[1:])
		}
		log.Publish(edits...)

		var want []string
		after := text.restedOn(watched)
		for _, line := range lines {
			fields := strings.Fields(line[1:])
			if set := fields[0] + " " + fields[3]; slices.ContainsFunc(watched, func(name string) bool { return strings.HasSuffix("."+fields[0], "."+name) }) {
				want, direct = append(want, line), direct+1
			} else if before[set] || after[set] {
				want, indirect = append(want, line), indirect+1
			}
		}
		reported, all = nil, all+len(lines)
		must(0, m.Pass(t.Context()))
		if slices.Sort(want); !slices.Equal(slices.Sorted(slices.Values(reported)), want) {
			t.Fatalf("%s: the monitor reported %q, want %q", date, reported, want)
		}

		soa := text["gov. SOA"][0]
		var held []string
		eventually(t, func() (err error) {
			if held, err = h.dump(); err == nil && spaced(held[0]) != soa {
				err = fmt.Errorf("%s: Unbound stays at %s", date, held[0])
			}
			return err
		})
		if err := text.compare(held); err != nil {
			t.Fatalf("%s: %v", date, err)
		}
	}
	if awaitText(t, "serving", h.ready); direct == 0 || indirect == 0 {
		t.Error("one kind of report was never due")
	}
	t.Logf("%d days changed %d records: %d of the %d watched names, and %d that those rest on", len(days), all, direct, len(watched), indirect)
}

// A textZone holds the lines of each "owner TYPE".
type textZone map[string][]string

func spaced(line string) string { return strings.Join(strings.Fields(line), " ") }

// edit takes a line of days.diff, and returns it with single spaces and no comment.
func (z textZone) edit(line string) string {
	line, _, _ = strings.Cut(line, " ; ")
	line, fields := spaced(line), strings.Fields(line[1:])
	if set := fields[0] + " " + fields[3]; line[0] == '+' {
		z[set] = append(z[set], line[1:])
	} else {
		z[set] = slices.DeleteFunc(z[set], func(old string) bool { return old == line[1:] })
	}
	return line
}

func (z textZone) compare(held []string) error {
	count := 0
	for _, lines := range z {
		count += len(lines)
	}
	for _, line := range held {
		if fields := strings.Fields(line); !slices.Contains(z[fields[0]+" "+fields[3]], strings.Join(fields, " ")) {
			return fmt.Errorf("the copy has %q", line)
		}
	}
	if len(held) != count {
		return fmt.Errorf("the copy has %d records of %d", len(held), count)
	}
	return nil
}

// restedOn returns the sets that a resolver reads on its way to some names.
func (z textZone) restedOn(names []string) map[string]bool {
	sets := map[string]bool{}
	for todo := slices.Clone(names); len(todo) > 0; todo = todo[1:] {
		name := todo[0]
		if sets[name+" A"] || !strings.HasSuffix(name, ".gov.") {
			continue
		}
		sets[name+" A"], sets[name+" AAAA"] = true, true
		for ; name != "gov."; _, name, _ = strings.Cut(name, ".") {
			sets[name+" NS"], sets[name+" DS"] = true, true
			for _, line := range z[name+" NS"] {
				todo = append(todo, strings.Fields(line)[4])
			}
		}
	}
	return sets
}

// namesToWatch returns every 40th of the domains that change in the year, every other
// one by a name below it, and every 10th of those with a server in another domain of .gov.
func namesToWatch(z textZone, days []string) (names []string) {
	changed, hosted := map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(strings.Join(days, "")) {
		if fields := strings.Fields(line[1:]); len(fields) > 3 && fields[3] == "NS" && fields[0] != "gov." {
			changed[fields[0]] = true
		}
	}
	for _, lines := range z {
		for _, line := range lines {
			if f := strings.Fields(line); f[3] == "NS" && strings.HasSuffix(f[4], ".gov.") && !strings.HasSuffix(f[4], f[0]) {
				hosted[f[0]] = true
			}
		}
	}
	for i, name := range slices.Sorted(maps.Keys(changed)) {
		if i%40 == 0 {
			names = append(names, []string{"", "www."}[i/40%2]+name)
		}
	}
	for i, name := range slices.Sorted(maps.Keys(hosted)) {
		if i%10 == 0 {
			names = append(names, name)
		}
	}
	return names
}
