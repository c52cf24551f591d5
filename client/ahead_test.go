package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
)

// logOfRuns has so many whole runs. From a number on, its edits have that text.
func logOfRuns(runs int, from uint64, text string) *testlog.Log {
	log := testlog.New(network)
	for range runs {
		var tips []*ledger.Tip
		for last := log.Ledger.Head(); len(tips) < cosign.MaxEntries; tips = append(tips, last) {
			edit := fmt.Sprint("replace a. TXT ", last.Number)
			if last.Number+1 >= from {
				edit += text
			}
			last = must(last.Next(nil, testlog.Changes(edit), nil))
		}
		log.Certify(tips...)
	}
	return log
}

// In virtual time. Each answer takes 100 ms, so runs that came one by one would take 200 ms each.
func TestAFollowerThatIsFarBehindFetchesRunsTogether(t *testing.T) {
	const runs, trip = 48, 100 * time.Millisecond
	isOddRun := func(path string) bool {
		var first, last int
		fmt.Sscanf(path, "/entries/%d/%d", &first, &last)
		return first/cosign.MaxEntries%2 == 1
	}
	for name, c := range map[string]struct {
		odd    func(w http.ResponseWriter, r *http.Request, honest http.Handler) // the first server, for every other run
		within time.Duration
	}{
		"honest":  {func(w http.ResponseWriter, r *http.Request, honest http.Handler) { honest.ServeHTTP(w, r) }, runs * trip / 2},
		"refuses": {func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }, runs * trip / 2},
		"hangs":   {func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }, runs * trip},
		"gives another run": {func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.URL.Path = "/entries/1/128"
			honest.ServeHTTP(w, r)
		}, runs * trip},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := logOfRuns(runs, 1, "")
			honest := testlog.Handler(log.Config())
			both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(trip)
				if r.Host == "first" && isOddRun(r.URL.Path) {
					c.odd(w, r, honest)
				} else {
					honest.ServeHTTP(w, r)
				}
			})
			config := client.Config{Roster: network.Roster, Servers: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: direct{both}}}
			reader := must(client.New(config))
			must(reader.Head(t.Context()))
			began := time.Now()
			expect(t, reader.FollowFrom(1), log, 1, runs*cosign.MaxEntries)
			t.Log(name, time.Since(began))
			if took := time.Since(began); took > c.within {
				t.Errorf("%s: it took %v", name, took)
			}
			time.Sleep(time.Minute) // for the requests that lost
		})
	}
}

// The third run is fetched beside the second, and is of a fork that the witnesses have certified.
func TestARunThatIsFetchedAheadMustBeOfTheSameLog(t *testing.T) {
	log, fork := logOfRuns(4, 1, ""), logOfRuns(4, 200, "x")
	honest, other := testlog.Handler(log.Config()), testlog.Handler(fork.Config())
	url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/entries/257/") {
			other.ServeHTTP(w, r)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	reader := newClient(nil, url)
	must(reader.Head(t.Context()))
	follower := reader.FollowFrom(1)
	expect(t, follower, log, 1, 256)
	e, err := follower.Next(t.Context())
	if err == nil {
		t.Errorf("it took statement %d of the fork", e.Number)
	}
}

// F5324. The fork is shown only once, so the request in turn gets the true run.
func TestAForkInARunThatIsFetchedAheadIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, fork := logOfRuns(4, 1, ""), logOfRuns(4, 200, "x")
		honest, other := testlog.Handler(log.Config()), testlog.Handler(fork.Config())
		var shown atomic.Bool
		both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/entries/257/") && !shown.Swap(true) {
				other.ServeHTTP(w, r)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		reader := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{both}}}))
		must(reader.Head(t.Context()))
		follower := reader.FollowFrom(1)
		expect(t, follower, log, 1, 256)
		_, err := follower.Next(t.Context())
		if proof, is := errors.AsType[*client.ForkError](err); !is || proof.Evidence == nil {
			t.Errorf("it goes on with %v", err)
		}
	})
}
