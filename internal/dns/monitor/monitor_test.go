package monitor

import (
	"errors"
	"fmt"
	"slices"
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
	m.snapshot = testnet.Must(snapshot.Empty().Apply(testlog.Changes("add example. NS ns.example.")))
	testnet.Must(0, m.save())
	f.Add(testnet.Must(store.Load(placeName)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if at, s, err := parsePlace(data); err == nil && (s == nil || at.Number == 0) {
			t.Fatal("accepted half a place")
		}
	})
}
