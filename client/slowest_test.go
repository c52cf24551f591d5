package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// inVirtualTime runs a test, and then lets the requests that lost come to their end.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		test(t)
	})
}

var hanging = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })

// changing is one server until some time from now, and then another.
func changing(before http.Handler, wait time.Duration, then http.Handler) http.HandlerFunc {
	at := time.Now().Add(wait)
	return func(w http.ResponseWriter, r *http.Request) {
		map[bool]http.Handler{true: before, false: then}[time.Now().Before(at)].ServeHTTP(w, r)
	}
}

var unavailable = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })

func TestTheSlowestServerIsHeardOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		log, cached := yesterday(5)
		stale, honest, ctx := testlog.Handler(cached.Config()), testlog.Handler(log.Config()), t.Context()
		old := must(clientOf(stale, stale).Head(ctx))
		for name, ask := range map[string]func(*client.Client) *client.Entry{
			"Head":      func(c *client.Client) *client.Entry { return must(c.Head(ctx)) },
			"HeadSince": func(c *client.Client) *client.Entry { return must(c.HeadSince(ctx, old)) },
			"Lookup":    func(c *client.Client) *client.Entry { return must(c.Lookup(ctx, example)).Head },
			"Prove": func(c *client.Client) *client.Entry {
				return must(c.Prove(ctx, example, func(*snapshot.Partial) error { return nil })).Head
			},
		} {
			for _, delay := range []time.Duration{1100 * time.Millisecond, 4 * time.Second} {
				if head := ask(clientOf(stale, after(delay, honest))); head.Number != 5 {
					t.Errorf("%s gives statement %d, with the honest server %v away", name, head.Number, delay)
				}
			}
			if head := ask(clientOf(stale, changing(unavailable, time.Millisecond, honest))); head.Number != 5 {
				t.Errorf("%s gives statement %d, after one 503", name, head.Number)
			}
		}
	})
}

// The honest server hangs for so long that it is no longer waited for. Then it is back, and needs 2 s. No caller waits that long.
func TestALateAnswerCountsForTheNextCall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		log, cached := yesterday(5)
		c := clientOf(testlog.Handler(cached.Config()), changing(hanging, 15*time.Second, after(2*time.Second, testlog.Handler(log.Config()))))
		for began := time.Now(); time.Since(began) < 40*time.Second; {
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			head, err := c.Head(ctx)
			cancel()
			if at := time.Since(began); at > 11*time.Second && at < 15*time.Second && err != nil {
				t.Fatalf("after %v it still waits for the one that hangs: %v", at, err)
			} else if at > 30*time.Second && err == nil && head.Number != 5 {
				t.Fatalf("after %v it still gives statement %d", at, head.Number)
			}
		}
	})
}

func TestAShortRunDoesNotEndALongOneThatIsComing(t *testing.T) {
	skipIfShort(t)
	inVirtualTime(t, func(t *testing.T) {
		log := testlog.New(network)
		for n := range uint64(40) {
			log.PublishBatch(nil, changeOfKilobytes(20, n))
		}
		honest := testlog.Handler(log.Config())
		cutting := after(time.Second, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if span, ok := strings.CutPrefix(r.URL.Path, "/entries/"); ok {
				r.URL.Path = "/entry/" + span[:strings.Index(span, "/")]
			}
			honest.ServeHTTP(w, r)
		}))
		transport := byHost{"a": sharedLink{cutting, rate.NewLimiter(1e9, 8<<10)}, "b": sharedLink{honest, rate.NewLimiter(50_000, 8<<10)}}
		c, began := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: transport}})), time.Now()
		if expect(t, c.FollowFrom(1), log, 1, 40); time.Since(began) > 20*time.Second {
			t.Errorf("it took %v, and the honest server needs 16 s", time.Since(began))
		}
	})
}

func TestAFullCertificateIsAwaitedFromAServerThatLacksItYet(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		honest, thin := logOf(1), logOf(1)
		honest.Close(0, 4)
		thin.Close(0, 3)
		c := clientOf(testlog.Handler(thin.Config()), changing(unavailable, 2*time.Second, testlog.Handler(honest.Config())))
		if signers := must(c.FullCertificate(t.Context(), honest.Ledger.Head().Checkpoint)).Aggregate.Signers.Count(); signers != 4 {
			t.Errorf("it takes one with %d signers", signers)
		}
	})
}

func TestAHeadDoesNotAgeWhileAnotherServerHangs(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		log := logOf(1)
		go func() {
			for range 30 {
				time.Sleep(time.Second)
				log.Publish()
			}
		}()
		servers := http.NewServeMux()
		servers.Handle("sound/", testlog.Handler(log.Config()))
		servers.Handle("paused/", hanging)
		c := must(client.New(client.Config{
			Roster: network.Roster, Servers: []string{"http://sound", "http://paused"}, MaxAge: 8 * time.Second, HTTP: &http.Client{Transport: direct{servers}},
		}))
		if err := c.Survey(t.Context())[0].Err; err != nil {
			t.Error("Survey:", err)
		}
		if err := c.CheckFresh(must(c.Newest(t.Context()))); err != nil {
			t.Error("Newest:", err)
		}
	})
}

// Five servers each have a link that needs 40 s for the zone. The first loses its power halfway.
func TestASnapshotComesFromOneServerAtATime(t *testing.T) {
	skipIfShort(t)
	inVirtualTime(t, func(t *testing.T) {
		const size = 4_000_000
		log, links := testlog.New(network), byHost{}
		log.PublishBatch(changeOfKilobytes(size/1000, 0), nil)
		var bytes atomic.Int64
		config := client.Config{Roster: network.Roster, MaxAge: time.Hour, HTTP: &http.Client{Transport: metered{links, &bytes}}}
		for _, host := range strings.Fields("a b c d e") {
			pace := rate.NewLimiter(size/40, 8<<10)
			links[host], config.Servers = sharedLink{testlog.Handler(log.Config()), pace}, append(config.Servers, "http://"+host)
			if host == "a" {
				time.AfterFunc(20*time.Second, func() { pace.SetLimit(100) })
			}
		}
		began := time.Now()
		if _, _, err := must(client.New(config)).Snapshot(t.Context()); err != nil || bytes.Load() > size*7/4 || time.Since(began) > 65*time.Second {
			t.Errorf("it fetched %d%% of the zone in %v: %v", 100*bytes.Load()/size, time.Since(began), err)
		}
	})
}

// metered counts the bytes that are read of all answers.
type metered struct {
	http.RoundTripper
	bytes *atomic.Int64
}

func (m metered) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := m.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = io.NopCloser(io.TeeReader(response.Body, m))
	}
	return response, err
}

func (m metered) Write(p []byte) (int, error) {
	m.bytes.Add(int64(len(p)))
	return len(p), nil
}

// The first server is slow. The second is twenty times as fast, once a new connection has doubled its pace for two seconds.
func TestAFarServerIsNotJudgedByItsSlowStart(t *testing.T) {
	skipIfShort(t)
	inVirtualTime(t, func(t *testing.T) {
		log := testlog.New(network)
		log.PublishBatch(changeOfKilobytes(8000, 0), nil)
		server := testlog.Handler(log.Config())
		links := byHost{"slow": sharedLink{server, rate.NewLimiter(150_000, 8<<10)}, "far": slowStart{server}}
		config := client.Config{Roster: network.Roster, MaxAge: time.Hour, Servers: []string{"http://slow", "http://far"}, HTTP: &http.Client{Transport: links}}
		began := time.Now()
		if _, _, err := must(client.New(config)).Snapshot(t.Context()); err != nil || time.Since(began) > 15*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

type slowStart struct{ http.Handler }

func (s slowStart) RoundTrip(r *http.Request) (*http.Response, error) {
	pace := rate.NewLimiter(25_000, 4<<10)
	for trips := range 8 {
		time.AfterFunc(time.Duration(trips+1)*300*time.Millisecond, func() { pace.SetLimit(rate.Limit(int(25_000) << trips)) })
	}
	time.Sleep(300 * time.Millisecond)
	return sharedLink{s.Handler, pace}.RoundTrip(r)
}
