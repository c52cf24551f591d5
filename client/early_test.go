package client_test

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// In virtual time, with 50 ms each way. Every payload is too large to come along with its statement.
func TestAFollowerAsksForALargePayloadWithItsStatement(t *testing.T) {
	const way, statements = 50 * time.Millisecond, 8
	for name, c := range map[string]struct {
		early    func(w http.ResponseWriter, r *http.Request, honest http.Handler) // answers a request that is to wait
		worst    time.Duration
		requests int64 // of those
	}{
		"it waits": {func(w http.ResponseWriter, r *http.Request, honest http.Handler) { honest.ServeHTTP(w, r) }, way, statements - 1},
		"it is of an earlier release": {func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.Header.Del("Halden-Wait")
			honest.ServeHTTP(w, r)
		}, 3 * way, 1},
		"it has forgotten the request": {func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }, 3*way + 250*time.Millisecond, -1},
		"it lies":                      {func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.Write(make([]byte, 70_000)) }, 3*way + 100*time.Millisecond, -1},
	} {
		synctest.Test(t, func(t *testing.T) {
			log, requests := logOf(1), new(atomic.Int64)
			honest := testlog.Handler(log.Config())
			far := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(way)
				if r.Header.Get("Halden-Wait") != "" {
					requests.Add(1)
					c.early(w, r, honest)
				} else {
					honest.ServeHTTP(w, r)
				}
				time.Sleep(way)
			})
			edits := manyEdits(3000)
			go func() {
				for range statements {
					time.Sleep(time.Second)
					log.Publish(edits...)
				}
			}()
			config := client.Config{Roster: network.Roster, Servers: []string{"http://far"}, HTTP: &http.Client{Transport: direct{far}}}
			follower := must(client.New(config)).FollowFrom(2)
			for n := range uint64(statements) {
				e := must(follower.Next(t.Context()))
				if !bytes.Equal(e.Payload, must(log.Ledger.Payload(n+2))) {
					t.Fatalf("%s: statement %d has a false payload", name, e.Number)
				}
				if wait := time.Since(e.Time()); n > 0 && wait > c.worst {
					t.Errorf("%s: statement %d after %v", name, e.Number, wait)
				}
			}
			if c.requests >= 0 && requests.Load() != c.requests {
				t.Errorf("%s: %d early requests, want %d", name, requests.Load(), c.requests)
			}
			time.Sleep(time.Minute) // for the requests that lost
		})
	}
}
