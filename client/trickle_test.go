package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
)

// The first server sends a batch of 10 MB at ten bytes a second, and the second would send it at once.
func TestBugAServerThatTricklesKeepsTheFieldForABatch(t *testing.T) {
	prereq.Long(t)
	synctest.Test(t, func(t *testing.T) {
		log := logOf(1)
		log.PublishBatch(testlog.Changes(manyEdits(330_000)...), nil)
		honest := testlog.Handler(log.Config())
		transport := trickling{direct{honest}}
		config := client.Config{Roster: network.Roster, Servers: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: transport}}
		began := time.Now()
		e := must(must(client.New(config)).FollowFrom(2).Next(t.Context()))
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("%d bytes took %v", e.Statement.PayloadSize(), took)
		}
		time.Sleep(time.Hour) // for the request that lost
	})
}

// A batch of 10 MB comes from three servers, each with a link of its own or all over the client's.
func TestABatchTakesAboutAsLongAsFromTheFastestServer(t *testing.T) {
	skipIfShort(t)
	log := logOf(1)
	log.PublishBatch(changeOfKilobytes(10_000, 0), nil)
	for name, c := range map[string]struct {
		first, others rate.Limit    // in bytes a second; others is 0 if the link is shared
		slows         time.Duration // after which the first has 8 KB a second
		limit         time.Duration
	}{
		"the first keeps to a megabyte a second": {first: 1e6, others: 20e6, limit: 2 * time.Second},
		"the first slows down after the trial":   {first: 2e6, others: 4e6, slows: 2500 * time.Millisecond, limit: 7 * time.Second},
		"a shared link that takes 5 s":           {first: 2e6, limit: 6500 * time.Millisecond},
		"a shared link that takes 10 s":          {first: 1e6, limit: 11500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Hour)
				link := func(pace rate.Limit) sharedLink {
					return sharedLink{testlog.Handler(log.Config()), rate.NewLimiter(pace, 8<<10)}
				}
				first := link(c.first)
				transport := byHost{"a": first, "b": first, "c": first}
				if c.others > 0 {
					transport["b"], transport["c"] = link(c.others), link(c.others)
				}
				if c.slows > 0 {
					time.AfterFunc(c.slows, func() { first.SetLimit(8000) })
				}
				config := client.Config{Roster: network.Roster, Servers: []string{"http://a", "http://b", "http://c"}, HTTP: &http.Client{Transport: transport}}
				began := time.Now()
				must(must(client.New(config)).FollowFrom(2).Next(t.Context()))
				if took := time.Since(began); took > c.limit {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

// trickling slows the payloads of the server "first".
type trickling struct{ http.RoundTripper }

func (t trickling) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if err == nil && r.URL.Host == "first" && strings.HasPrefix(r.URL.Path, "/payload/") {
		response.Body = trickle{response.Body, r.Context()}
	}
	return response, err
}

type trickle struct {
	io.ReadCloser
	ctx context.Context
}

func (t trickle) Read(p []byte) (int, error) {
	select {
	case <-time.After(100 * time.Millisecond):
		return t.ReadCloser.Read(p[:min(len(p), 1)])
	case <-t.ctx.Done():
		return 0, t.ctx.Err()
	}
}

// The first server sends a false batch of 10 MB again and again, at 3 MB a second. The second needs 2.5 s.
func TestFalseBatchesKeepNobodyStandingBack(t *testing.T) {
	skipIfShort(t)
	log := logOf(1)
	log.PublishBatch(changeOfKilobytes(10_000, 0), nil)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		liar := tampering(log, func(path string, body []byte) []byte {
			if path == "/payload/2" {
				clear(body)
			}
			return body
		})
		transport := byHost{"a": sharedLink{liar, rate.NewLimiter(3e6, 8<<10)}, "b": sharedLink{testlog.Handler(log.Config()), rate.NewLimiter(4e6, 8<<10)}}
		config := client.Config{Roster: network.Roster, Servers: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: transport}}
		began := time.Now()
		must(must(client.New(config)).FollowFrom(2).Next(t.Context()))
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// The first server sends 10 MB at 200 KB a second. The second needs 2.5 s, but is far away: its first byte takes most of a second.
func TestATrialBeginsWithItsFirstByte(t *testing.T) {
	skipIfShort(t)
	log := logOf(1)
	log.PublishBatch(changeOfKilobytes(10_000, 0), nil)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		h := testlog.Handler(log.Config())
		far := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(950 * time.Millisecond)
			h.ServeHTTP(w, r)
		})
		transport := byHost{"a": sharedLink{h, rate.NewLimiter(2e5, 8<<10)}, "b": sharedLink{far, rate.NewLimiter(4e6, 8<<10)}}
		config := client.Config{Roster: network.Roster, Servers: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: transport}}
		began := time.Now()
		must(must(client.New(config)).FollowFrom(2).Next(t.Context()))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
