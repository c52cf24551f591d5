package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
)

func TestAPrunedServerSendsReadersToItsArchive(t *testing.T) {
	all, pruned := testlog.New(network), testlog.New(network)
	pruned.Ledger = must(ledger.Open(new(disk.Memory), network.Roster, ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 20_000}}))
	config := pruned.Config()
	config.Archive = all.Serve(t)
	url := testlog.Serve(t, testlog.Handler(config))
	grow := func(f func(*testlog.Log)) { f(all); f(pruned) }

	grow(func(l *testlog.Log) { l.Publish(addExample); l.Grow(5) })
	away := newClient(nil, url)
	must(away.Head(t.Context()))
	grow(func(l *testlog.Log) { l.HandOver(second); l.Grow(300) })
	if pruned.Ledger.Floor() < 200 {
		t.Fatalf("it keeps from %d on", pruned.Ledger.Floor())
	}
	expect(t, newClient(nil, url).FollowFrom(1), all, 1, 300)
	if head, err := away.Head(t.Context()); err != nil || head.Number != 300 {
		t.Errorf("a client that has been away gets error %v", err)
	}

	// A new client needs no archive to get past the handover.
	config.Archive = "http://archive.invalid"
	if _, err := newClient(nil, testlog.Serve(t, testlog.Handler(config))).Lookup(t.Context(), example); err != nil {
		t.Error(err)
	}
}

// F5501
func TestAWitnessThatHasThinnedSendsReadersToAReplica(t *testing.T) {
	all, thinned := testlog.New(network), testlog.New(network)
	thinned.Ledger = must(ledger.Open(new(disk.Memory), network.Roster, ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 20_000}}))
	all.Grow(300)
	thinned.Grow(300)
	replica, config := all.Serve(t), thinned.Config()
	var hasNews atomic.Bool
	config.Sure = hasNews.Load
	config.Replica = func() string { return replica }
	url := testlog.Serve(t, testlog.Handler(config))

	for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		hasNews.Store(want == http.StatusOK)
		answer := must(http.Get(url + "/statement/1"))
		answer.Body.Close()
		if answer.StatusCode != want {
			t.Fatalf("it has news of the log: %t; it says %s", hasNews.Load(), answer.Status)
		}
	}
	expect(t, newClient(nil, url).FollowFrom(1), all, 1, 300)
}

func TestARedirectLeadsOnlyToTheSameHistory(t *testing.T) {
	var visits atomic.Int64
	victim := testlog.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { visits.Add(1) }))
	for _, target := range []func(path string) string{
		func(string) string { return victim + "/admin" },
		func(path string) string { return victim + "/admin?" + path },
		func(path string) string { return victim + "/admin#" + path },
		func(path string) string { return victim + path + "?delete" },
	} {
		liar := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, target(r.URL.Path), http.StatusTemporaryRedirect)
		}))
		log := logOf(3)
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{liar, log.Serve(t)}, Hedge: time.Hour}))
		if expect(t, c.FollowFrom(1), log, 1, 3); visits.Load() > 0 {
			t.Fatalf("it went to %s", target("/entry/1"))
		}
	}
}
