package monitor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var network = testnet.New(4, 3)

// pass runs a new monitor of "example." once, as cron would.
func pass(t *testing.T, store client.Store, replay bool, servers ...string) (events []string, err error) {
	m := Monitor{
		Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: servers, Store: store, MaxAge: time.Hour})),
		Names:  []snapshot.Name{testnet.Must(snapshot.ParseName("example"))},
		Store:  store,
		Replay: replay,
		Report: func(e Event) {
			events = append(events, fmt.Sprintf("%s %d %s-%d+%d", e.Kind, e.Number, e.Name, len(e.Removed), len(e.Added)))
		},
	}
	err = m.Pass(t.Context())
	return events, err
}

// newView returns a whole monitor's view.
func newView(s *snapshot.Snapshot, watched []snapshot.Name) *view {
	return (&Monitor{Names: watched}).viewOf(s)
}

func expect(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestHijackOfOneSecondIsReported(t *testing.T) {
	log, store := testlog.New(network), client.Folder(t.TempDir())
	url := log.Serve(t)
	log.Publish("add example. NS ns.example.")
	expect(t, testnet.Must(pass(t, store, false, url)), "records 1 example.-0+1", "checked 1 -0+0")

	log.Publish("add other. NS ns.example.")
	log.Publish("replace example. NS ns.thief.", "add ns.example. A 192.0.2.1")
	log.Publish("replace example. NS ns.example.")
	log.HandOver(testnet.Generation(2, 3, 2))
	log.Grow(200)
	changes := []string{"change 3 example.-1+1", "change 3 ns.example.-0+1", "change 4 example.-1+1", "checked 200 -0+0"}
	expect(t, testnet.Must(pass(t, store, false, url)), changes...)
	expect(t, testnet.Must(pass(t, store, false, url, "http://127.0.0.1:1")), "server 0 -0+0", "checked 200 -0+0")
	expect(t, testnet.Must(pass(t, nil, true, url)), append([]string{"change 1 example.-0+1"}, changes...)...)
}

func TestWhatANameRestsOnIsWatched(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add . NS a.root.", "add a.root. A 192.0.2.1",
		"add nl. NS NS.dns.nl.", "add nl. NS ns.host.net.", "add nl. DS 1 13 2 "+strings.Repeat("00", 32), "add ns.dns.nl. A 192.0.2.2",
		"add net. NS ns.net.", "add ns.net. A 192.0.2.3", "add de. NS ns.de.", "add ns.de. A 192.0.2.4",
		"add sub.mine. NS ns.org.", "add loop. DNAME a.loop.")
	var got []string
	m := Monitor{
		Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour})),
		Report: func(e Event) {
			if e.For != "" {
				got = append(got, fmt.Sprintf("%s-%d+%d for %s", e.Name, len(e.Removed), len(e.Added), e.For))
			}
		},
	}
	for _, name := range []string{"example.nl", "mine", "x.loop"} {
		m.Names = append(m.Names, testnet.Must(snapshot.ParseName(name)))
	}
	for _, step := range []struct{ edits, want string }{
		{"", "loop.-0+1 for x.loop.; net.-0+1 for example.nl.; ns.net.-0+1 for example.nl.; nl.-0+3 for example.nl.; ns.dns.nl.-0+1 for example.nl."},
		{"advance .; replace a.root. A 192.0.2.9; replace de. NS ns.thief.; add nl. TXT x; add other.nl. NS ns.de.; add *.nl. TXT x", ""},
		{"remove nl. DS", "nl.-1+0 for example.nl."},
		{"add ns.dns.nl. AAAA 2001:db8::1", "ns.dns.nl.-0+1 for example.nl."},
		{"add ns.host.net. A 203.0.113.1", "ns.host.net.-0+1 for example.nl."},
		{"replace ns.net. A 203.0.113.1", "ns.net.-1+1 for example.nl."},
		{"add ns.org. A 203.0.113.1", "ns.org.-0+1 for mine."},
		{"add *. TXT x", "*.-0+1 for mine."},
		{"replace nl. NS ns.de.; replace ns.de. A 203.0.113.1; remove ns.dns.nl. A", "ns.de.-1+1 for example.nl.; nl.-2+1 for example.nl.; ns.dns.nl.-1+0 for example.nl."},
		{"remove ns.dns.nl.; remove ns.net.", ""},
	} {
		if got = nil; step.edits != "" {
			log.Publish(strings.Split(step.edits, "; ")...)
		}
		if err := m.Pass(t.Context()); err != nil || strings.Join(got, "; ") != step.want {
			t.Errorf("after %q: got %q, %v\nwant %q", step.edits, got, err, step.want)
		}
	}
}

// Each link costs a look at all names, and the statement's report waits for that.
func TestAChainOfDNAMERecordsIsFollowedOnlySoFar(t *testing.T) {
	edits := []string{"add example. DNAME link0."}
	for i := range 200 {
		edits = append(edits, fmt.Sprintf("add link%d. DNAME link%d.", i, i+1))
	}
	s := testnet.Must(snapshot.Empty().Apply(testlog.Changes(edits...)))
	if links := len(newView(s, []snapshot.Name{"\x07example\x00"}).trees) - 1; links != maxRewrites {
		t.Errorf("it follows %d links", links)
	}
}

// Two first runs overlap: the one for fewer names starts later, and ends later.
func TestThePlaceIsForTheNamesOfWhoeverStoredIt(t *testing.T) {
	store, names := client.Folder(t.TempDir()), []snapshot.Name{"\x01a\x00", "\x01b\x00"}
	at, empty := cosign.Checkpoint{Origin: "o", Number: 1}, newView(snapshot.Empty(), nil)
	both, one := Monitor{Store: store, Names: names}, Monitor{Store: store, Names: names[:1]}
	testnet.Must(0, errors.Join(both.load(), one.load()))
	both.at, both.view, one.at, one.view = at, empty, at, empty
	if testnet.Must(0, both.save()); one.save() == nil {
		t.Error("the monitor of a. moves the place of b.")
	}
}

func TestSplitViewIsReported(t *testing.T) {
	a, b := testlog.New(network), testlog.New(network)
	a.Publish("add example. NS ns.example.")
	b.Publish("add example. NS ns.thief.")
	b.Grow(9)
	events, _ := pass(t, nil, true, a.Serve(t), b.Serve(t))
	if len(events) == 0 || events[0] != "evidence 1 -0+0" {
		t.Errorf("got %q", events)
	}
}

func TestCertifiedHiddenChangeIsReported(t *testing.T) {
	log := testlog.New(network)
	before := *log.Publish()
	before.Snapshot = testnet.Must(before.Snapshot.Apply(testlog.Changes("add other. NS ns.thief.")))
	log.Certify(testnet.Must(before.Next(nil, nil, nil)))
	events, err := pass(t, nil, true, log.Serve(t))
	if expect(t, events, "evidence 2 -0+0"); err == nil {
		t.Error("the pass succeeded")
	}
}

func TestStaleLogIsNotAllWell(t *testing.T) {
	log := testlog.New(network)
	log.Age = 2 * time.Hour
	log.Publish()
	if _, err := pass(t, nil, true, log.Serve(t)); !errors.Is(err, client.ErrStale) {
		t.Errorf("got %v", err)
	}
}

func FuzzPlace(f *testing.F) {
	store := client.Folder(f.TempDir())
	m := Monitor{Store: store, at: cosign.Checkpoint{Origin: "o", Number: 1}}
	m.view = newView(testnet.Must(snapshot.Empty().Apply(testlog.Changes("add example. NS ns.example."))), nil)
	testnet.Must(0, m.save())
	f.Add(testnet.Must(store.Load(placeName)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if at, s, err := parsePlace(data); err == nil && (s == nil || at.Number == 0) {
			t.Fatal("accepted half a place")
		}
	})
}
