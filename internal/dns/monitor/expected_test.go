package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F5055
func TestAnOptionalNameServerIsWatchedWhileItIsAway(t *testing.T) {
	expected := testnet.Must(readExpected(t, "bank. NS ns.old. ; optional\nbank. NS ns.new. ; optional\n"))
	play(t, &Monitor{Expected: expected},
		step{"add bank. NS ns.old.; add ns.old. A 192.0.2.1", ""},
		step{"replace bank. NS ns.new.", ""},
		step{"replace ns.old. A 203.0.113.66", "change -1+1, 0 unexpected, 0 missing"},
		step{"replace bank. NS ns.old.", ""})
}

// F5055
func TestAnEditedFileOfExpectedRecordsAddsWhatThoseLeadTo(t *testing.T) {
	for _, light := range []bool{false, true} {
		log := testlog.New(network)
		log.Publish("add bank. NS ns.old.", "add ns.new. A 192.0.2.1")
		m, got := monitorOf(log.Serve(t), nil, light, "\x04bank\x00"), ""
		testnet.Must(0, m.Pass(t.Context()))
		m.Report = func(e Event) { got += e.String() }
		expected := testnet.Must(readExpected(t, "bank. NS ns.old. ; optional\nbank. NS ns.new. ; optional\n"))
		testnet.Must(0, m.SetList(NewList(m.Names, expected)))
		testnet.Must(0, m.Pass(t.Context()))
		log.Publish("replace ns.new. A 203.0.113.66")
		testnet.Must(0, m.Pass(t.Context()))
		if !strings.Contains(got, "watching ns.new.") || !strings.Contains(got, "ns.new. changed") {
			t.Errorf("light is %v: %s", light, got)
		}
	}
}

// The watched name goes to and fro between its optional records, while anything happens to the others.
// Whenever it has the same records again and resolves otherwise, there has been a report since.
func TestNoOptionalRecordHidesAChangeOfAnAnswer(t *testing.T) {
	const watched = "w.a."
	changed := 0
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 3))
		options, file := []string{"remove " + watched}, ""
		for range 2 {
			record := fmt.Sprint(watched, []string{" NS ", " NS ", " CNAME ", " DNAME "}[r.IntN(4)], drawName(r))
			options, file = append(options, "remove "+watched+"; add "+record), file+record+" ; optional\n"
		}
		type state struct {
			answers string
			reports int
		}
		reports, last := 0, map[string]state{}
		m := Monitor{Expected: testnet.Must(readExpected(t, file)), Report: func(Event) { reports++ }}
		m.Names = m.Expected.Names()
		m.view = m.viewOf(testnet.Must(snapshot.Empty().Apply(testlog.Changes("add . SOA a. b. 1 1 1 1 1"))))
		for range 40 {
			option := options[r.IntN(len(options))]
			edits := strings.Split(option, "; ")
			other := drawEdit(r, nil, []string{drawName(r)})
			if !strings.Contains(other, "SOA") {
				edits = append(edits, other)
			}
			next := testnet.Must(m.view.Apply(testlog.Changes(edits...)))
			if next.Check() != nil {
				continue
			}
			m.advance(t.Context(), &client.Entry{Certificate: new(cosign.Certificate)}, next)
			z := plainZoneOf(next)
			answers := slices.Concat(z.resolve(watched, dns.TypeA, 6), z.resolve("a."+watched, dns.TypeA, 6), z.resolve(watched, dns.TypeTXT, 6))
			now := state{fmt.Sprint(answers), reports}
			before, seen := last[option]
			if seen && before.answers != now.answers {
				changed++
				if before.reports == reports {
					t.Fatalf("seed %d: with\n%sthe answers go from %s to %s unreported", seed, file, before.answers, now.answers)
				}
			}
			last[option] = now
		}
	}
	if changed < 40 {
		t.Errorf("only %d answers changed", changed)
	}
}
