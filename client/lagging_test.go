package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
)

// yesterday returns a log of n statements with a change each, all but the last 23
// hours old, and the log that a cache had when there were only a few.
func yesterday(n int) (honest, cached *testlog.Log) {
	honest, cached = testlog.New(network), testlog.New(network)
	honest.Age, cached.Age = 23*time.Hour, 23*time.Hour
	cached.Publish(addExample)
	honest.Publish(addExample)
	for i := 2; i < n; i++ {
		honest.Publish(fmt.Sprintf("replace n. TXT %d", i))
	}
	honest.Age = 0
	honest.Publish("remove example.")
	return honest, cached
}

// clientOf returns a client that prefers the first of two servers, and takes heads of a day's age.
func clientOf(first, second http.Handler) *client.Client {
	both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		map[string]http.Handler{"first": first, "second": second}[r.Host].ServeHTTP(w, r)
	})
	return must(client.New(client.Config{
		Roster: network.Roster, Servers: []string{"http://first", "http://second"}, MaxAge: 24 * time.Hour,
		HTTP: &http.Client{Transport: direct{both}},
	}))
}

func after(delay time.Duration, h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(delay)
		h.ServeHTTP(w, r)
	}
}

// In virtual time, as the others here.
func TestAnOldHeadDoesNotWinByBeingFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		honest, cached := yesterday(20)
		liar, far := testlog.Handler(cached.Config()), after(300*time.Millisecond, testlog.Handler(honest.Config()))
		if head := must(clientOf(liar, far).Head(t.Context())); head.Number != 20 {
			t.Errorf("the head is %d", head.Number)
		}
		if answer := must(clientOf(liar, far).Lookup(t.Context(), example)); len(answer.Records) > 0 {
			t.Errorf("got %v, which has been removed", answer)
		}
		if _, head, err := clientOf(liar, far).Snapshot(t.Context()); must(head, err).Number != 20 {
			t.Errorf("the snapshot is that of %d", head.Number)
		}

		// If the log has stopped, a server that hangs is waited for once. Then it costs a second, and the old head will do.
		hangs := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		c, limit := clientOf(liar, hangs), 10*time.Second
		for call := range 200 {
			began := time.Now()
			if head := must(c.Head(t.Context())); head.Number != 1 || time.Since(began) > limit {
				t.Fatalf("call %d got %d after %v", call, head.Number, time.Since(began))
			}
			limit = time.Second
		}
		time.Sleep(time.Minute) // for the requests that lost
	})
}

// Each cache answers with true statements, and just in time not to be passed over.
func TestACacheCannotHoldAFollowerBack(t *testing.T) {
	const statements = 200
	for name, cache := range map[string]func(honest, cached *testlog.Log) http.HandlerFunc{
		"denies the head": func(honest, cached *testlog.Log) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				testlog.Handler(map[bool]*testlog.Log{true: cached, false: honest}[r.URL.Path == "/head"].Config()).ServeHTTP(w, r)
			}
		},
		"cuts runs short": func(honest, _ *testlog.Log) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if span, ok := strings.CutPrefix(r.URL.Path, "/entries/"); ok {
					r.URL.Path = "/entry/" + span[:strings.Index(span, "/")]
				}
				testlog.Handler(honest.Config()).ServeHTTP(w, r)
			}
		},
		"leaves out payloads": func(honest, _ *testlog.Log) http.HandlerFunc {
			return tampering(honest, func(path string, body []byte) []byte {
				if !strings.HasPrefix(path, "/entries/") {
					return body
				}
				x := must(cosign.ParseExcerpt(body))
				for i := range x.Entries {
					x.Entries[i].Attachment = nil
				}
				return x.Bytes()
			})
		},
	} {
		check := func(t *testing.T) {
			honest, cached := yesterday(statements)
			c := clientOf(after(240*time.Millisecond, cache(honest, cached)), after(20*time.Millisecond, testlog.Handler(honest.Config())))
			began := time.Now()
			expect(t, c.FollowFrom(1), honest, 1, statements)
			if took := time.Since(began); took > 5*time.Second {
				t.Errorf("%d statements took %v", statements, took)
			}
			time.Sleep(time.Minute)
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, check) })
	}
}
