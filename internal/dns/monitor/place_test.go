package monitor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func monitorOf(url string, store client.Store, light bool, names ...snapshot.Name) *Monitor {
	c := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{url}, Store: store, MaxAge: time.Hour}))
	return &Monitor{Client: c, Store: store, Light: light, Names: names, Report: func(Event) {}}
}

// saveAsVersion7 stores a monitor's place in two files, with names that need not be its own.
func saveAsVersion7(m *Monitor, names string) {
	file := bytes.NewBufferString("halden-monitor/v1\n" + m.at.Text() + "\n")
	testnet.Must(m.view.WriteTo(file))
	place := file.Bytes()
	if m.Light {
		place = m.sealLight(place)
	}
	testnet.Must(0, errors.Join(m.Store.Save("monitor", place), m.Store.Save("monitor-names", []byte(names))))
}

func TestAnAddedNameIsStoredWithWhatItRestsOn(t *testing.T) {
	const a, b = "\x01a\x00", "\x01b\x00"
	for story, add := range map[string]func(log *testlog.Log, first, second *Monitor){
		"the run sees no new statement": func(_ *testlog.Log, _, second *Monitor) { testnet.Must(0, second.Pass(t.Context())) },
		"the run is killed before it catches up": func(log *testlog.Log, _, second *Monitor) {
			log.Grow(5)
			testnet.Must(0, second.start(t.Context()))
		},
		"version 7 stored only the name": func(_ *testlog.Log, first, _ *Monitor) { saveAsVersion7(first, "a.\nb.\n") },
	} {
		log, store := testlog.New(network), client.Folder(t.TempDir())
		log.Publish("add . SOA a. b. 1 1 1 1 1", "add a. NS ns.a.", "add b. NS ns.hoster.", "add ns.hoster. A 192.0.2.1")
		url := log.Serve(t)
		first := monitorOf(url, store, true, a)
		testnet.Must(0, first.Pass(t.Context()))
		add(log, first, monitorOf(url, store, true, a, b))
		hijack := fmt.Sprintf("change %d ns.hoster.", log.Publish("replace ns.hoster. A 203.0.113.66").Number)
		if got := watch(t, url, true, store, "a", "b")(); !strings.Contains(fmt.Sprint(got), hijack) {
			t.Errorf("%s: the next run reports %q", story, got)
		}
	}
}

func TestADamagedPlaceIsRefused(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add mine. NS ns.host.")
	for _, light := range []bool{false, true} {
		folder := t.TempDir()
		m, path := monitorOf(log.Serve(t), client.Folder(folder), light, "\x04mine\x00"), filepath.Join(folder, placeName)
		testnet.Must(0, errors.Join(m.Pass(t.Context()), m.load()))
		file := testnet.Must(os.ReadFile(path))
		for i := range file {
			damaged := slices.Clone(file)
			damaged[i] ^= 2
			for _, damaged := range [][]byte{damaged, file[:i]} {
				if testnet.Must(0, os.WriteFile(path, damaged, 0o600)); m.load() == nil {
					t.Fatalf("light is %v, and damage at byte %d goes unnoticed", light, i)
				}
			}
		}
	}
}

// A whole monitor's place of version 7 has no checksum over its checkpoint.
func TestAPlaceIsHeldAgainstTheLog(t *testing.T) {
	for number := uint64(1); number <= 5; number++ {
		log, store := testlog.New(network), client.Folder(t.TempDir())
		log.Publish("add example. NS ns.example.")
		m := monitorOf(log.Serve(t), store, false, "\x07example\x00")
		testnet.Must(0, m.Pass(t.Context()))
		m.at.Number = number
		saveAsVersion7(m, "example.\n")
		log.Publish("replace example. NS ns.thief.")
		log.Grow(4)
		if events, err := pass(t, store, false, log.Serve(t)); number == 1 {
			expect(t, testnet.Must(events, err), "change 2 example.-1+1", "checked 4 -0+0")
		} else if err == nil || len(events) > 0 {
			t.Errorf("1 has become %d, and the monitor says %q, %v", number, events, err)
		}
	}
}

func TestAFirstRunShowsTheOwnersGlue(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add owner. NS ns1.owner.", "add ns1.owner. A 203.0.113.66", "add second. NS ns1.owner.")
	for _, light := range []bool{false, true} {
		store := client.Folder(t.TempDir())
		expect(t, watch(t, log.Serve(t), light, store, "owner")(), "records 1 owner.-0+1", "records 1 ns1.owner.-0+1")
		expect(t, watch(t, log.Serve(t), light, store, "owner", "second")(), "records 1 second.-0+1", "records 1 owner.-0+1", "records 1 ns1.owner.-0+1")
	}
}

func TestACommentIsNoPartOfAName(t *testing.T) {
	for text, want := range map[string]string{
		"shop.tld#ours\n":             "[shop.tld.] <nil>",
		"a.nl # ours, too\r\nb.nl;\n": "[a.nl. b.nl.] <nil>",
		"a\\#b.nl#c\n":                "b.nl.] <nil>",
		"a.nl\n# ours\rb.nl\n":        "[a.nl. b.nl.] <nil>",
		"a.nl|ours\n":                 "is not one name",
		"a.nl:53\n":                   "is not one name",
		"'a.nl'\n":                    "is not one name",
	} {
		path := filepath.Join(t.TempDir(), "names")
		testnet.Must(0, os.WriteFile(path, []byte(text), 0o600))
		if names, err := ReadNames(path); !strings.Contains(fmt.Sprint(names, err), want) {
			t.Errorf("%q: got %v, %v", text, names, err)
		}
	}
}
