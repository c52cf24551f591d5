package archive

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/monitor"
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

func TestADamagedIndexIsMadeAnew(t *testing.T) {
	t.Parallel()
	l, data := newLog(), t.TempDir()
	origin, want, page := l.Serve(t), "200 1\n", os.Getpagesize()
	for _, damage := range []func([]byte) []byte{
		func(file []byte) []byte { return file },
		func(file []byte) []byte { return make([]byte, len(file)) },
		func(file []byte) []byte {
			return append(file[:2*page], bytes.Repeat([]byte{0xa5}, len(file)-2*page)...)
		},
		func(file []byte) []byte { return file[:2*page] },
		nil,
	} {
		number := l.Publish(fmt.Sprint("add a. TXT ", len(want))).Number
		a := run(t, data, origin)
		want += fmt.Sprintln(number)
		a.await(fmt.Sprintf("/edited/1/%d/a", number), want)
		if a.stop(); damage != nil {
			path := filepath.Join(data, indexFile)
			must(0, os.WriteFile(path, damage(must(os.ReadFile(path))), 0o600))
		}
	}
}
