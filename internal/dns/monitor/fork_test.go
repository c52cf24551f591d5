package monitor

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// forkedLogs returns two logs that differ from statement 1 on.
func forkedLogs() (ours, rival *testlog.Log) {
	ours, rival = testlog.New(network), testlog.New(network)
	ours.Publish("add example. NS ns.example.")
	rival.Publish("add example. NS ns.thief.")
	return ours, rival
}

// onlyHead serves a log's head, and nothing that would help to expose it.
func onlyHead(t *testing.T, log *testlog.Log) string {
	server := http.NewServeMux()
	server.Handle("/head", testlog.Handler(log.Config()))
	return testlog.Serve(t, server)
}

func TestAForkBehindTheMarkIsReported(t *testing.T) {
	for _, certified := range []bool{true, false} { // whether our log has a certificate at the rival's number
		ours, rival := forkedLogs()
		rival.Grow(3)
		ours.Grow(2)
		if third := testnet.Must(ours.Ledger.Head().Next(nil, nil, nil)); !certified {
			ours.Certify(third, testnet.Must(third.Next(nil, nil, nil)))
		}
		ours.Grow(40)
		store := client.Folder(t.TempDir())
		testnet.Must(pass(t, store, false, ours.Serve(t)))
		if events, err := pass(t, store, false, ours.Serve(t), onlyHead(t, rival)); !slices.Contains(events, "evidence 3 -0+0") {
			t.Errorf("certified is %v, and the monitor says %q, %v", certified, events, err)
		}
	}
}

func TestARivalAheadIsKeptUntilItIsEvidence(t *testing.T) {
	ours, rival := forkedLogs()
	rival.Grow(5)
	store := client.Folder(t.TempDir())
	if events, err := pass(t, store, false, ours.Serve(t), onlyHead(t, rival)); err == nil {
		t.Errorf("it holds a certificate that it cannot place, and says %q", events)
	}
	ours.Grow(9)
	if events, err := pass(t, store, false, ours.Serve(t)); !slices.Contains(events, "evidence 5 -0+0") {
		t.Errorf("its own log has come to that number, and it says %q, %v", events, err)
	}
}

func TestAHeadWithoutAProofAccusesNobody(t *testing.T) {
	ours, _ := forkedLogs()
	ahead, _ := forkedLogs()
	ahead.Grow(5)
	store := client.Folder(t.TempDir())
	first, _ := pass(t, store, false, ours.Serve(t), onlyHead(t, ahead))
	ours.Grow(9)
	second := testnet.Must(pass(t, store, false, ours.Serve(t), onlyHead(t, ahead)))
	if events := strings.Join(append(first, second...), " "); strings.Contains(events, "evidence") {
		t.Error(events)
	}
}

func TestALookupMeetsAForkBehindTheMark(t *testing.T) {
	ours, rival := forkedLogs()
	ours.Grow(4)
	rival.Grow(3)
	c := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		testlog.Handler(map[bool]*testlog.Log{false: ours, true: rival}[strings.HasPrefix(r.URL.Path, "/lookup/")].Config()).ServeHTTP(w, r)
	}))}}))
	testnet.Must(c.Head(t.Context()))
	_, err := c.Lookup(t.Context(), "\x07example\x00")
	if fork, ok := errors.AsType[*client.ForkError](err); !ok || fork.Evidence == nil || fork.Evidence.Kind != cosign.TwoCertificates {
		t.Error(err)
	}
}

func TestASoundPlaceShowsAForkWithoutTheMark(t *testing.T) {
	for _, head := range []uint64{1, 2} {
		ours, rival := forkedLogs()
		rival.Grow(head)
		folder := t.TempDir()
		testnet.Must(pass(t, client.Folder(folder), false, ours.Serve(t)))
		testnet.Must(0, os.Remove(filepath.Join(folder, "mark")))
		if events, err := pass(t, client.Folder(folder), false, rival.Serve(t)); !slices.Contains(events, "evidence 1 -0+0") {
			t.Errorf("the rival is at %d, and the monitor says %q, %v", head, events, err)
		}
	}
}

func TestProofAgainstARetiredKeyHidesNoneAgainstTheNext(t *testing.T) {
	log, _ := forkedLogs()
	equivocate := func() *cosign.Evidence {
		at := log.Publish().Checkpoint
		stamp := func(b byte) *cosign.Stamp {
			return new(log.Network.Authority.Stamp(at, cosign.Hash{b}, log.Network.Roster.ID(), 1))
		}
		return cosign.NewTwoStamps(stamp(1), stamp(2))
	}
	old := equivocate()
	log.HandOver(testnet.Generation(2, 4, 3))
	config, next := log.Config(), equivocate()
	config.Evidence = func() []*cosign.Evidence { return []*cosign.Evidence{old, next, next} }
	events := testnet.Must(pass(t, nil, false, testlog.Serve(t, testlog.Handler(config))))
	expect(t, events, "evidence 2 -0+0", "evidence 4 -0+0", "records 4 example.-0+1", "checked 4 -0+0")
}

// F5382: the server shows the rival only between two passes.
func TestAForkIsReportedWhileFollowing(t *testing.T) {
	ours, rival := forkedLogs()
	rival.Grow(3)
	var shown atomic.Pointer[testlog.Log]
	shown.Store(ours)
	m := monitorOf(testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		testlog.Handler(shown.Load().Config()).ServeHTTP(w, r)
	})), nil, false, "\x07example\x00")
	testnet.Must(0, m.Pass(t.Context()))
	found, report := context.WithTimeout(t.Context(), time.Minute)
	defer report()
	m.Report = func(e Event) {
		if e.Kind == Evidence {
			report()
		}
	}
	shown.Store(rival)
	m.Follow(t.Context(), func() {
		<-found.Done()
		shown.Store(ours)
	})
	if found.Err() != context.Canceled {
		t.Error("the fork is not reported")
	}
}
