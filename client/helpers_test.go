package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var (
	network = testnet.New(4, 3)
	second  = testnet.Generation(2, 3, 2)
	third   = testnet.Generation(3, 3, 2)

	example = must(snapshot.ParseName("example."))
)

const (
	addExample  = "add example. NS ns.example."
	moveExample = "replace example. NS ns.thief."
)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

// skipIfShort keeps a heavy test out of the short runs, which are for wasm and 386.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("too heavy for a short run")
	}
}

// logOf returns a log that starts with addExample, and has n statements.
func logOf(n uint64) *testlog.Log {
	log := testlog.New(network)
	log.Publish(addExample)
	log.Grow(n)
	return log
}

func newClient(store client.Store, servers ...string) *client.Client {
	return must(client.New(client.Config{Roster: network.Roster, Servers: servers, Store: store, Hedge: 20 * time.Millisecond, MaxAge: time.Hour}))
}

// expect checks that f's next statements are those of log up to last.
func expect(t *testing.T, f *client.Follower, log *testlog.Log, first, last uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for n := first; n <= last; n++ {
		e, err := f.Next(ctx)
		if err != nil {
			t.Fatalf("statement %d: %v", n, err)
		}
		if e.Number != n || e.Root != must(log.Ledger.RootAt(n)) || string(e.Payload) != string(must(log.Ledger.Payload(n))) {
			t.Fatalf("got statement %d, or a false one, for %d", e.Number, n)
		}
	}
}

// expectNothing checks that f delivers nothing for a while.
func expectNothing(t *testing.T, f *client.Follower) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if e, err := f.Next(ctx); err == nil {
		t.Fatalf("accepted statement %d", e.Number)
	}
}

// A switchable is a server that can be given another log, and counts requests.
type switchable struct {
	handler  atomic.Pointer[http.Handler]
	requests atomic.Int64
	url      string
}

func newSwitchable(t *testing.T, log *testlog.Log) *switchable {
	s := new(switchable)
	s.show(log)
	s.url = testlog.Serve(t, s)
	return s
}

func (s *switchable) show(log *testlog.Log) {
	h := testlog.Handler(log.Config())
	s.handler.Store(&h)
}

func (s *switchable) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	(*s.handler.Load()).ServeHTTP(w, r)
}

// tampering serves what edit makes of a log's honest answers.
func tampering(log *testlog.Log, edit func(path string, body []byte) []byte) http.HandlerFunc {
	honest := testlog.Handler(log.Config())
	return func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		w.WriteHeader(answer.Code)
		w.Write(edit(r.URL.Path, answer.Body.Bytes()))
	}
}

// A direct is an HTTP transport without a network.
type direct struct{ http.Handler }

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	d.ServeHTTP(answer, r)
	return answer.Result(), nil
}
