package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
)

// The cache has the head of one URL from before that of another.
func TestALookupOutlastsWhatACacheKeeps(t *testing.T) {
	for keeps, want := range map[time.Duration]error{2100 * time.Millisecond: nil, time.Minute: client.ErrBehind} {
		virtually(t, func(t *testing.T) {
			old, now, began := testlog.Handler(logOf(4).Config()), testlog.Handler(logOf(5).Config()), time.Now()
			cache := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/lookup/") && time.Since(began) < keeps {
					old.ServeHTTP(w, r)
				} else {
					now.ServeHTTP(w, r)
				}
			})
			c := clientOf(cache, cache)
			must(c.Head(t.Context()))
			if _, err := c.Lookup(t.Context(), example); !errors.Is(err, want) || time.Since(began) > 4*time.Second {
				t.Errorf("kept for %v: %v after %v", keeps, err, time.Since(began))
			}
		})
	}
}

// Whenever the cache answers, another client of the store has just gone one statement further.
func TestALookupIsHeldToTheMarkAsItBegan(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, store := logOf(4), client.Folder(t.TempDir())
		honest := testlog.Handler(log.Config())
		sharing := func(h http.Handler) *client.Client {
			return must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: store, HTTP: &http.Client{Transport: direct{h}}}))
		}
		other := sharing(honest)
		must(other.Head(t.Context()))
		c := sharing(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if honest.ServeHTTP(w, r); strings.HasPrefix(r.URL.Path, "/lookup/") {
				log.Publish()
				must(other.Head(t.Context()))
			}
		}))
		for want := uint64(4); want <= 6; want++ {
			if answer, err := c.Lookup(t.Context(), example); err != nil || answer.Head.Number != want {
				t.Fatalf("want statement %d: %v, %v", want, answer, err)
			}
		}
		if mark := sharing(honest).Mark(); mark.Number != 7 {
			t.Errorf("the stored mark is %d", mark.Number)
		}
	})
}

func TestALookupIsNotHeldToWhatOtherCallsAcceptMeanwhile(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(4)
		honest := testlog.Handler(log.Config())
		var c *client.Client
		c = must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if honest.ServeHTTP(w, r); strings.HasPrefix(r.URL.Path, "/lookup/") {
				log.Publish()
				must(c.Head(t.Context()))
			}
		})}}}))
		for want := uint64(4); want <= 6; want++ {
			if answer, err := c.Lookup(t.Context(), example); err != nil || answer.Head.Number != want {
				t.Fatalf("want statement %d: %v, %v", want, answer, err)
			}
		}
	})
}

// The first server answers just within what a new statement may take under a policy.
func TestASlowCacheDoesNotKeepAFollowerWithAPolicyBehind(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := testlog.New(network)
		log.Age = 8 * time.Second
		for range 5 {
			log.Publish()
			log.Close(0, 4)
		}
		honest, began := testlog.Handler(log.Config()), time.Now()
		c := must(client.New(client.Config{
			Roster: network.Roster, Policy: must(cosign.ParsePolicy([]byte(demandW3 + "\n"))), Servers: []string{"http://slow", "http://honest"},
			HTTP: &http.Client{Transport: direct{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Host == "slow" && strings.HasPrefix(r.URL.Path, "/entr") {
					time.Sleep(1600 * time.Millisecond)
				}
				honest.ServeHTTP(w, r)
			})}},
		}))
		if expect(t, c.FollowFrom(1), log, 1, 5); time.Since(began) > time.Second {
			t.Errorf("five old statements took %v", time.Since(began))
		}
	})
}
