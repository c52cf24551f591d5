package monitor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// watch returns what runs a new monitor once, as cron would, and lists its reports of records and changes.
func watch(t *testing.T, url string, light bool, store client.Store, names ...string) func() []string {
	return func() (events []string) {
		t.Helper()
		m := Monitor{
			Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{url}, Store: store, MaxAge: time.Hour})),
			Store:  store, Light: light, NewOnly: true,
			Report: func(e Event) {
				if e.Kind != Checked {
					events = append(events, strings.TrimSpace(fmt.Sprintf("%s %d %s-%d+%d %s", e.Kind, e.Number, e.Name, len(e.Removed), len(e.Added), strings.Join(e.Edits, "; "))))
				}
			},
		}
		for _, name := range names {
			m.Names = append(m.Names, testnet.Must(snapshot.ParseName(name)))
		}
		if err := m.Pass(t.Context()); err != nil {
			t.Fatal(err)
		}
		return events
	}
}

func TestALightMonitorReportsWithoutTheZone(t *testing.T) {
	log, store := testlog.New(network), client.Folder(t.TempDir())
	edits := []string{"add . SOA a. b. 1 1 1 1 1", "add mine. NS ns.host.", "add host. NS ns.host.", "add ns.host. A 192.0.2.1", "add old.mine. A 192.0.2.2", "add ns.thief. A 203.0.113.1"}
	for i := range 2000 {
		edits = append(edits, fmt.Sprintf("add other%d. NS ns.host.", i))
	}
	log.Publish(edits...)
	api := testlog.Handler(log.Config())
	url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/snapshot/") {
			t.Error("it asks for the zone")
		}
		api.ServeHTTP(w, r)
	}))
	pass := watch(t, url, true, store, "mine")
	expect(t, pass(), "records 1 mine.-0+1", "records 1 host.-0+1", "records 1 ns.host.-0+1")

	log.Publish("advance .", "remove other1.", "add host. TXT x", "replace mine. NS ns.host.")
	expect(t, pass())

	log.Publish("replace mine. NS ns.thief.", "add ns.thief. A 203.0.113.2", "add ns.thief. TXT x")
	log.Publish("replace mine. NS ns.host.")
	log.Publish("remove old.mine.", "add new.mine. NS ns.other7.", "replace ns.host. A 192.0.2.9")
	log.HandOver(testnet.Generation(2, 3, 2))
	expect(t, pass(), "change 3 mine.-1+1", "change 3 ns.thief.-0+0 add ns.thief. 3600 A 203.0.113.2", "change 4 mine.-1+1",
		"change 5 ns.host.-1+1", "change 5 new.mine.-0+0 add new.mine. 3600 NS ns.other7.", "change 5 old.mine.-0+0 remove old.mine.")

	// It has learnt the new name and what that rests on, and has let go of the thief's.
	log.Publish("replace other7. NS ns.thief.", "replace new.mine. NS ns.other7.", "add new.mine. TXT x")
	expect(t, pass(), "change 7 new.mine.-0+1", "change 7 other7.-1+1")
	log.Publish("replace other9. NS ns.x.")
	expect(t, watch(t, url, true, store, "mine", "other9")(), "records 8 other9.-0+1", "change 8 other9.-0+0 replace other9. 3600 NS ns.x.")
	if size := len(testnet.Must(store.Load(placeName))); size > 2000 {
		t.Errorf("its place has %d bytes", size)
	}
}

// Each proof is of a later statement than the last, and the name changes between them.
func TestALightMonitorStartsWhileTheZoneChanges(t *testing.T) {
	log, lookups := testlog.New(network), make(chan int, 1)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add mine. NS ns.host.")
	api := testlog.Handler(log.Config())
	lookups <- 0
	pass := watch(t, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/lookup/") {
			n := <-lookups + 1
			defer func() { lookups <- n }()
			log.Publish(fmt.Sprintf("replace . SOA a. b. %d 1 1 1 1", n), fmt.Sprintf("add mine. TXT %d", n))
		}
		api.ServeHTTP(w, r)
	})), true, client.Folder(t.TempDir()), "mine")
	first, n := pass(), log.Ledger.Head().Number
	expect(t, first, fmt.Sprintf("records %d mine.-0+%d", n, n))
	log.Publish("remove mine. TXT")
	expect(t, pass(), fmt.Sprintf("change %d mine.-%d+0", n+1, n-1))
}

// drawStatements yields random edits, each time with the snapshot that they make.
func drawStatements(r *rand.Rand, s *snapshot.Snapshot, count int, yield func([]string, *snapshot.Snapshot)) {
	for range count {
		owners := []string{drawName(r)}
		for name := range s.Names() {
			owners = append(owners, name.String())
		}
		edits := []string{drawEdit(r, nil, owners), drawEdit(r, nil, owners)}[r.IntN(2):]
		if next := testnet.Must(s.Apply(testlog.Changes(edits...))); next.Check() == nil {
			s = next
			yield(edits, s)
		}
	}
}

// After each statement a light monitor has reported every name that one with a whole copy has.
func TestALightMonitorMissesNothingThatAWholeOneReports(t *testing.T) {
	prereq.Long(t)
	compared := 0
	for seed := range uint64(12) {
		r, log := rand.New(rand.NewPCG(seed, 1)), testlog.New(network)
		s, reported := log.Publish("add . SOA a. b. 1 1 1 1 1").Snapshot, map[bool][]string{}
		c := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))
		names := []snapshot.Name{testnet.Must(snapshot.ParseName(drawName(r)))}
		var monitors []*Monitor
		for _, light := range []bool{false, true} {
			monitors = append(monitors, &Monitor{Client: c, Names: names, Light: light, Report: func(e Event) { reported[light] = append(reported[light], e.Name) }})
			testnet.Must(0, monitors[len(monitors)-1].Pass(t.Context()))
		}
		drawStatements(r, s, 40, func(edits []string, _ *snapshot.Snapshot) {
			log.Publish(edits...)
			clear(reported)
			for _, m := range monitors {
				testnet.Must(0, m.Pass(t.Context()))
			}
			// A name that comes to matter by this very statement is known only afterwards, so the two may name others.
			whole, light := len(reported[false])-1, len(reported[true])-1
			if compared += whole; whole > 0 && light == 0 {
				t.Fatalf("seed %d: after %q the light monitor of %v does not report %q", seed, edits, names, reported[false])
			}
		})
	}
	if compared < 60 {
		t.Errorf("only %d changes were compared", compared)
	}
}

// Dependencies that are extended give the reports of those that are made anew for each statement.
func TestExtendedDependenciesReportTheSame(t *testing.T) {
	prereq.Long(t)
	extended := 0
	for seed := range uint64(40) {
		r, s := rand.New(rand.NewPCG(seed, 2)), testnet.Must(snapshot.Empty().Apply(testlog.Changes("add . SOA a. b. 1 1 1 1 1")))
		var got []string
		m := Monitor{Report: func(e Event) { got = append(got, fmt.Sprint(e.Name, e.Removed, e.Added)) }}
		for range 1 + r.IntN(2) {
			m.Names = append(m.Names, testnet.Must(snapshot.ParseName(drawName(r))))
		}
		m.view = newView(s, m.Names)
		drawStatements(r, s, 60, func(edits []string, next *snapshot.Snapshot) {
			before, after := newView(m.view.Snapshot, m.Names), newView(next, m.Names)
			want := 0
			for d := range snapshot.Differences(before.Snapshot, next) {
				if before.touchedBy(d) || after.touchedBy(d) {
					want++
				}
			}
			got = nil
			if m.advance(context.Background(), &client.Entry{Certificate: new(cosign.Certificate)}, next); len(got) != want {
				t.Fatalf("seed %d: after %q the monitor of %v reports %q, and not %d names", seed, edits, m.Names, got, want)
			}
			if m.view.loose {
				extended++
			}
		})
	}
	if extended < 100 {
		t.Errorf("they were extended only %d times", extended)
	}
}

// A registrar's names change all day, and each look at all of them takes seconds.
func TestAChangeToOneWatchedNameCostsNoLookAtTheOthers(t *testing.T) {
	cost := func(count int) float64 {
		m, edits := Monitor{Report: func(Event) {}}, []string{"add . SOA a. b. 1 1 1 1 1"}
		for i := range count {
			m.Names, edits = append(m.Names, testnet.Must(snapshot.ParseName(fmt.Sprint("d", i)))), append(edits, fmt.Sprintf("add d%d. NS ns.host.", i))
		}
		m.view = newView(testnet.Must(snapshot.Empty().Apply(testlog.Changes(edits...))), m.Names)
		i := 0
		return testing.AllocsPerRun(10, func() {
			i++
			next := testnet.Must(m.view.Apply(testlog.Changes("advance .", fmt.Sprintf("replace d%d. NS ns.other.", i), fmt.Sprintf("remove d%d.", 20+i))))
			m.advance(context.Background(), &client.Entry{Certificate: new(cosign.Certificate)}, next)
		})
	}
	if few, many := cost(100), cost(5000); many > 2*few {
		t.Errorf("a statement takes %v allocations with 100 names, and %v with 5,000", few, many)
	}
}

func TestAFileOfNamesIsNotMisread(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeff# ours\r\nExample.nl\r\n\r\n  рф. \r\n": "[example.nl. xn--p1ai.]",
		"a.nl\nb.nl,2027-01-01\n":                      ":2: \"b.nl,2027-01-01\" is not one name",
		"a.nl b.nl\n":                                  "is not one name",
		"https://a.nl/\n":                              "is not one name",
		"a.nl\nb.n":                                    "cut short",
		"# none\n":                                     "has no names",
	} {
		path := filepath.Join(t.TempDir(), "names")
		testnet.Must(0, os.WriteFile(path, []byte(text), 0o600))
		if names, err := ReadNames(path); !strings.Contains(fmt.Sprint(names, err), want) {
			t.Errorf("%q: got %v, %v", text, names, err)
		}
	}
}
