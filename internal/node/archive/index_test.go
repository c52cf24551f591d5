package archive

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// datedLog has statement n stamped at minute n after began, but for an outage of a day after statement 100. Statements 1, 50, 51, 150 and 300 edit "a.".
func datedLog() (l *testlog.Log, stamp func(n int) time.Time) {
	l, began := testlog.New(network), time.Now().Add(-30*time.Hour)
	stamp = func(n int) time.Time { return began.Add(time.Duration(n+min(n/101, 1)*24*60) * time.Minute) }
	for n := 1; n <= 300; n++ {
		switch l.Age = time.Since(stamp(n)); n {
		case 1, 50, 51, 300:
			l.Publish(fmt.Sprint("add a. TXT ", n), "add b.a. TXT x", "add ab. TXT x")
		case 150: // too large to come along with its statement
			l.Publish("remove a. TXT", "add b. TXT "+strings.Repeat(strings.Repeat("x", 250)+" ", 200), "add c. TXT "+strings.Repeat(strings.Repeat("x", 250)+" ", 200))
		case 120:
			l.HandOver(testnet.Generation(2, 3, 2))
		default:
			l.Publish(fmt.Sprint("replace other. TXT ", n))
		}
	}
	return l, stamp
}

func TestHistory(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	l, stamp := datedLog()
	origin := l.Serve(t)
	a := run(t, t.TempDir(), origin)
	a.await("/edited/1/300/a", "200 1\n50\n51\n150\n300\n")
	a.await("/certificate/1", "200")
	archive := testlog.Serve(t, a)
	liar := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/edited/") {
			fmt.Fprintln(w, 77)
		} else {
			a.ServeHTTP(w, r)
		}
	}))
	list := func(roster *cosign.Roster, from, to time.Time, replay bool, servers ...string) string {
		var got []string
		first, last, err := monitor.History{
			Client: must(client.New(client.Config{Roster: roster, Servers: servers, MaxAge: 2 * time.Hour})), Name: "\x01a\x00", From: from, To: to, Replay: replay,
			Report: func(e monitor.Event) error {
				if e.Time.Sub(stamp(int(e.Number))).Abs() > 20*time.Second {
					t.Errorf("statement %d is dated %v", e.Number, e.Time)
				}
				got = append(got, strings.Join(e.Edits, "; "))
				return nil
			},
		}.List(t.Context())
		return fmt.Sprint(first, last, got, err)
	}
	var none time.Time
	before := func(n int) time.Time { return stamp(n).Add(-30 * time.Second) }
	for _, c := range []struct {
		from, to time.Time
		want     string
	}{
		{none, none, "1 300 [add a. 3600 TXT \"1\" add a. 3600 TXT \"50\" add a. 3600 TXT \"51\" remove a. TXT add a. 3600 TXT \"300\"] <nil>"},
		{before(51), before(151), "51 150 [add a. 3600 TXT \"51\" remove a. TXT] <nil>"},
		{before(52), before(150), "52 149 [] <nil>"},
		{before(102).Add(-time.Hour), before(101), "101 100 [] <nil>"},
		{before(0), before(1), "1 0 [] <nil>"},
	} {
		for _, got := range []string{list(network.Roster, c.from, c.to, false, origin, archive), list(network.Roster, c.from, c.to, true, origin)} {
			if got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		}
	}
	for want, got := range map[string]string{
		"50 77 [] <nil>":                     list(network.Roster, before(50), before(78), false, liar),
		"50 77 [add a. 3600 TXT \"50\" add ": list(network.Roster, before(50), before(78), false, liar, archive),
		"name an archive":                    list(network.Roster, none, none, false, origin),
		"give an earlier roster":             list(l.Network.Roster, before(50), none, false, archive),
		"130 150 [remove a. TXT] <nil>":      list(l.Network.Roster, before(130), before(151), false, archive),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The index is held against the edits that were sent, through restarts and damage to any byte of its files.
func TestTheIndexListsExactlyTheStatementsOfAName(t *testing.T) {
	t.Parallel()
	r, l, data := rand.New(rand.NewPCG(1, 1)), newLog(), t.TempDir()
	origin, edited := l.Serve(t), map[string][]uint64{}
	a := run(t, data, origin)
	for round := range 24 {
		var lines []string
		names := map[string]bool{}
		for range r.IntN(3) * blockEdits {
			name := fmt.Sprint("d", r.IntN(2000))
			lines, names[name] = append(lines, fmt.Sprintf("replace %s. TXT %d", name, round)), true
		}
		head := l.Publish(lines...).Number
		for name := range names {
			edited[name] = append(edited[name], head)
		}
		a.await(fmt.Sprintf("/edited/%d/%[1]d/d0", head), "200")
		restarts := r.IntN(3) == 0
		if restarts {
			a.stop()
		}
		if files := must(filepath.Glob(filepath.Join(data, indexFolder, "*"))); files != nil {
			damage(r, files)
		}
		if restarts {
			a = run(t, data, origin)
		}
		for i := range 300 {
			name, first, last := fmt.Sprint("d", r.IntN(2000)), uint64(0), head
			if i%2 == 1 {
				first, last = r.Uint64N(head+1), r.Uint64N(head+1)
			}
			want := "200 "
			for _, number := range edited[name] {
				if first <= number && number <= last {
					want += fmt.Sprintln(number)
				}
			}
			path := fmt.Sprintf("/edited/%d/%d/%s", first, last, name)
			a.await(path, "200")
			if got := get(a, path); got != want {
				t.Fatalf("round %d: %s gives %q, not %q", round, path, got, want)
			}
		}
	}
}

func damage(r *rand.Rand, files []string) {
	path := files[r.IntN(len(files))]
	contents := must(os.ReadFile(path))
	switch kind := r.IntN(5); {
	case kind == 0 || len(contents) == 0:
		must(0, os.Remove(path))
		return
	case kind == 1:
		contents = contents[:r.IntN(len(contents))]
	case kind == 2:
		contents = must(os.ReadFile(files[r.IntN(len(files))]))
	default:
		contents[r.IntN(len(contents))] ^= 1
	}
	must(0, os.WriteFile(path, contents, 0o600))
}

func TestANamesEditsMayFillManyBlocks(t *testing.T) {
	var edits []edit
	for number := range uint64(3 * blockEdits) {
		edits = append(edits, edit{nameHash{byte(number % 2 * 9)}, number + 7}, edit{nameHash{5}, number + 7})
	}
	path := filepath.Join(t.TempDir(), "part")
	must(writePart(path, span{First: 7}, edits))
	for name, want := range map[byte]int{0: 3 * blockEdits / 2, 4: 0, 5: 3 * blockEdits, 9: 3 * blockEdits / 2, 10: 0} {
		if got := must(must(readPart(path)).numbers(nameHash{name})); len(got) != want || !slices.IsSorted(got) {
			t.Errorf("name %d has %d statements, not %d", name, len(got), want)
		}
	}
}

// BenchmarkIndex indexes a log of 2.5 million edits from nothing.
func BenchmarkIndex(b *testing.B) {
	l, r := newLog(), rand.New(rand.NewPCG(1, 1))
	for range 250 {
		l.PublishBatch(ledgertest.Changes(r, 10_000, 1_000_000), nil)
	}
	for b.Loop() {
		must(0, must(openIndex(b.TempDir(), l.Config().Ledger)).update(b.Context()))
	}
}
