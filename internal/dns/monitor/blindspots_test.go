package monitor

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// blindSpotPass runs a new monitor of one name once, as cron would, and returns the
// changes that it reports. With none and no error, the command exits with status 0.
func blindSpotPass(t *testing.T, store client.Store, server, name string) (changes []string) {
	t.Helper()
	m := Monitor{
		Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{server}, Store: store, MaxAge: time.Hour})),
		Names:  []snapshot.Name{testnet.Must(snapshot.ParseName(name))},
		Store:  store,
		Report: func(e Event) {
			if e.Kind == Change {
				changes = append(changes, fmt.Sprintf("%d %s -%q +%q", e.Number, e.Name, e.Removed, e.Added))
			}
		},
	}
	if err := m.Pass(t.Context()); err != nil {
		t.Fatal(err)
	}
	return changes
}

// blindSpotStory publishes a zone and starts to watch a name. It then publishes one
// statement for each step, and returns what the next run reports.
func blindSpotStory(t *testing.T, name string, first []string, steps ...string) []string {
	t.Helper()
	log, store := testlog.New(network), client.Folder(t.TempDir())
	url := log.Serve(t)
	log.Publish(append([]string{"add . SOA a. b. 1 1 1 1 1", "add . NS a.root.", "add a.root. A 192.0.2.1"}, first...)...)
	blindSpotPass(t, store, url, name)
	for _, step := range steps {
		if err := log.Publish(strings.Split(step+"; advance .", "; ")...).Snapshot.Check(); err != nil {
			t.Fatalf("honest witnesses would not sign %q: %v", step, err)
		}
	}
	return blindSpotPass(t, store, url, name)
}

// The walk up from a name ends at any SOA record, and an SOA record is not itself
// something that a name rests on. Witnesses sign a second SOA record. So the authority
// can put one at a delegation for two statements, and change the delegation unseen.
func TestBugMonitorIsBlindedByAPassingSOA(t *testing.T) {
	zone := []string{
		"add nl. NS ns.dns.nl.", "add ns.dns.nl. A 192.0.2.2", "add nl. DS 1 13 2 " + strings.Repeat("00", 32),
		"add mine. NS ns.host.nl.",
	}
	hijack := "replace nl. NS ns.thief.; replace nl. DS 2 13 2 " + strings.Repeat("66", 32) + "; add ns.thief. A 203.0.113.66"
	for _, name := range []string{"example.nl", "mine"} {
		if len(blindSpotStory(t, name, zone, hijack)) == 0 {
			t.Fatalf("control: a plain hijack of nl. is not reported for %s", name)
		}
		if len(blindSpotStory(t, name, zone, "add nl. SOA a. b. 1 1 1 1 1", hijack, "remove nl. SOA")) == 0 {
			t.Errorf("the NS and DS records of nl. are now a thief's, and the monitor of %s reports nothing", name)
		}
	}
}

// A wildcard is watched only while no name between has records, but the coming and
// going of such a record is not reported. Every snapshot here also passes the gate.
func TestBugMonitorIsBlindedByAPassingRecord(t *testing.T) {
	for _, c := range []struct {
		watched, shield string
		zone            []string
	}{
		{"www.shop.host", "shop.host.", []string{"add *.host. A 192.0.2.2"}},
		{"mine", "ns.host.", []string{"add *.host. A 192.0.2.2", "add mine. NS ns.host."}},
	} {
		hijack := "replace *.host. A 203.0.113.66"
		if len(blindSpotStory(t, c.watched, c.zone, hijack)) == 0 {
			t.Fatalf("control: a plain change of the wildcard is not reported for %s", c.watched)
		}
		if len(blindSpotStory(t, c.watched, c.zone, "add "+c.shield+" TXT x", hijack, "remove "+c.shield)) == 0 {
			t.Errorf("%s now leads to a thief's address, and its monitor reports nothing", c.watched)
		}
	}
}

// The stored place does not say which names were checked up to it. Two runs for two
// names, each with the --state of the command's own example, use up each other's statements.
func TestBugMonitorSkipsWhatARunForAnotherNameHasPassed(t *testing.T) {
	log, shared, own := testlog.New(network), client.Folder(t.TempDir()), client.Folder(t.TempDir())
	url := log.Serve(t)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add one. NS ns.one.", "add two. NS ns.two.")
	blindSpotPass(t, shared, url, "one")
	blindSpotPass(t, own, url, "two")
	two := func() (reported bool, err error) {
		m := Monitor{
			Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{url}, Store: shared, MaxAge: time.Hour})),
			Names:  []snapshot.Name{testnet.Must(snapshot.ParseName("two"))},
			Store:  shared,
			Report: func(e Event) { reported = reported || e.Kind == Change },
		}
		err = m.Pass(t.Context())
		return reported, err
	}
	if _, err := two(); err != nil {
		return // to refuse a folder that was used for other names is right too
	}

	log.Publish("replace two. NS ns.thief.", "advance .")
	blindSpotPass(t, shared, url, "one")
	if len(blindSpotPass(t, own, url, "two")) == 0 {
		t.Fatal("control: with a folder of its own, the hijack is not reported")
	}
	if reported, err := two(); !reported && err == nil {
		t.Error("two. was hijacked since its last run, and this run says that all is well")
	}
}

func TestAChangeIsUsedUpOnlyOnceItsReportIsDelivered(t *testing.T) {
	log, store := testlog.New(network), client.Folder(t.TempDir())
	url := log.Serve(t)
	log.Publish("add one. NS ns.one.")
	blindSpotPass(t, store, url, "one")
	log.Publish("replace one. NS ns.thief.")
	m := Monitor{
		Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{url}, Store: store, MaxAge: time.Hour})),
		Names:  []snapshot.Name{testnet.Must(snapshot.ParseName("one"))},
		Store:  store, Report: func(Event) {}, Flush: func() error { return errors.New("no space") },
	}
	if m.Pass(t.Context()) == nil {
		t.Error("the pass succeeded")
	}
	if len(blindSpotPass(t, store, url, "one")) == 0 {
		t.Error("the next run reports nothing")
	}
}

// A second run adds a name while the first keeps running.
func TestAMonitorStopsMovingAPlaceThatHasGainedAName(t *testing.T) {
	log, store := testlog.New(network), client.Folder(t.TempDir())
	log.Publish("add one. NS ns.one.", "add two. NS ns.two.")
	var events []string
	watch := func(names ...snapshot.Name) *Monitor {
		c := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{log.Serve(t)}, Store: store, MaxAge: time.Hour}))
		return &Monitor{Client: c, Names: names, Store: store, Report: func(e Event) { events = append(events, string(e.Kind)+" "+e.Name) }}
	}
	const one, two = "\x03one\x00", "\x03two\x00"
	first := watch(one)
	testnet.Must(0, first.Pass(t.Context()))
	events = nil
	testnet.Must(0, watch(one, two).Pass(t.Context()))
	log.Publish("replace two. NS ns.thief.")
	if first.Pass(t.Context()) == nil {
		t.Error("the first monitor goes on")
	}
	testnet.Must(0, watch(one, two).Pass(t.Context()))
	expect(t, events, "records one.", "records two.", "checked ", "change two.", "checked ")
}
