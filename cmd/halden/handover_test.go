package main

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestRosterCommandsOutlastAnOutage(t *testing.T) {
	t.Parallel()
	first, second := testnet.New(4, 3), testnet.Generation(2, 4, 3)
	log := testlog.New(first)
	log.Publish()
	log.HandOver(second)
	log.Publish()
	log.Run(t)
	file := filepath.Join(t.TempDir(), "roster")
	if err := os.WriteFile(file, first.Roster.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}

	// The outage lasts for twice as many requests as a verifying client makes of one server.
	var requests atomic.Int32
	served := testlog.Handler(log.Config())
	server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= 10 {
			panic(http.ErrAbortHandler)
		}
		served.ServeHTTP(w, r)
	}))
	present, err := presentRoster(t.Context(), file, &writeapi.Client{Servers: []string{server}}, false)
	if err != nil || present.ID() != second.Roster.ID() {
		t.Errorf("the roster in office was not found: %v", err)
	}
}

// A server that stopped a year ago looks like a log that did, and only the operator can tell.
func TestAnOldHeadNamesNoRosterUnlessTheLogIsSaidToHaveStopped(t *testing.T) {
	first, file := testnet.New(4, 3), filepath.Join(t.TempDir(), "roster")
	stale := testlog.New(first)
	stale.Age = 365 * 24 * time.Hour
	stale.Publish()
	testnet.Must(0, os.WriteFile(file, first.Roster.Bytes(), 0o600))
	replicas := &writeapi.Client{Servers: []string{stale.Serve(t)}}
	if present, err := presentRoster(t.Context(), file, replicas, false); present != nil || !errors.Is(err, client.ErrStale) {
		t.Errorf("a head that is a year old shows the roster in office, with the error %v", err)
	}
	if _, err := presentRoster(t.Context(), file, replicas, true); err != nil {
		t.Error(err)
	}
}

// One server has shown a certified handover, and fails before it has sent the roster.
func TestALogIsNotBelievedToHaveStoppedBeforeAKnownHandover(t *testing.T) {
	t.Parallel()
	first, file := testnet.New(4, 3), filepath.Join(t.TempDir(), "roster")
	stale, log := testlog.New(first), testlog.New(first)
	stale.Publish()
	log.Publish()
	log.HandOver(testnet.Generation(2, 4, 3))
	testnet.Must(0, os.WriteFile(file, first.Roster.Bytes(), 0o600))
	failing := http.NewServeMux()
	failing.Handle("/", testlog.Handler(log.Config()))
	failing.Handle("/roster/2", http.NotFoundHandler())
	replicas := &writeapi.Client{Servers: []string{stale.Serve(t), testlog.Serve(t, failing)}}
	if present, err := presentRoster(t.Context(), file, replicas, true); present != nil || !errors.Is(err, client.ErrBehind) {
		t.Errorf("roster 1 passes for the one in office: %v; the error is %v", present != nil, err)
	}
}
