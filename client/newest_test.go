package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// padding is a body without end, which comes just fast enough to count as progress.
type padding struct{ ctx context.Context }

func (p padding) Read(b []byte) (int, error) {
	n := min(len(b), 1000)
	select {
	case <-time.After(time.Duration(n) * time.Second / 8000):
		return n, nil
	case <-p.ctx.Done():
		return 0, p.ctx.Err()
	}
}

// The doctor waits for 15 s.
func TestASlowServerDoesNotHoldUpTheNewestHead(t *testing.T) {
	for _, servers := range [][]string{{"http://slow", "http://good"}, {"http://good", "http://slow"}} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // for the request that lost
			log := testlog.New(network)
			log.HandOver(testnet.Generation(2, 4, 3))
			log.Publish()
			good := direct{testlog.Handler(log.Config())}
			transport := roundTripper(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "slow" {
					return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(padding{r.Context()})}, nil
				}
				return good.RoundTrip(r)
			})
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			c := must(client.New(client.Config{Roster: network.Roster, Servers: servers, HTTP: &http.Client{Transport: transport}}))
			if head, err := c.Newest(ctx); err != nil || head.Number != log.Ledger.Head().Number {
				t.Errorf("from %v: %v", servers, err)
			}
		})
	}
}

// afterCutOff asks one server with a fresh head from before three handovers, and one that has them and
// answers as serve lets it. It returns the generation that then passes for the one in office, or 0.
func afterCutOff(t *testing.T, serve func(path string) error) (generation uint64) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		cutOff, log := testlog.New(network), testlog.New(network)
		cutOff.Publish()
		log.Publish()
		for i := range uint64(3) {
			log.HandOver(testnet.Generation(2+i, 4, 3))
		}
		log.Publish()
		log.Run(t)
		transport := roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "cut-off" {
				return direct{testlog.Handler(cutOff.Config())}.RoundTrip(r)
			}
			if err := serve(r.URL.Path); err != nil {
				return nil, err
			}
			return direct{testlog.Handler(log.Config())}.RoundTrip(r)
		})
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://cut-off", "http://other"}, HTTP: &http.Client{Transport: transport}}))
		if roster, err := c.InOffice(t.Context()); err == nil {
			generation = roster.Generation
		}
	})
	return generation
}

func taking(d time.Duration) func(string) error {
	return func(string) error {
		time.Sleep(d)
		return nil
	}
}

func TestASlowServerThatShowsAHandoverIsWaitedFor(t *testing.T) {
	if generation := afterCutOff(t, taking(1500*time.Millisecond)); generation != 4 {
		t.Errorf("the roster in office is 4, not %d", generation)
	}
}

func TestAHeadBelowAKnownHandoverIsNotFresh(t *testing.T) {
	for _, failing := range []string{"/roster/2", "/roster/3"} {
		generation := afterCutOff(t, func(path string) error {
			if path == failing {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
		if generation != 0 {
			t.Errorf("without %s, roster %d passes for the one in office", failing, generation)
		}
	}
}

// The other server is down, or too slow to show a handover in 10 s.
func TestBugARetiredRosterPassesIfNoServerShowsTheHandover(t *testing.T) {
	for _, serve := range []func(string) error{func(string) error { return io.ErrUnexpectedEOF }, taking(6 * time.Second)} {
		if generation := afterCutOff(t, serve); generation == 1 {
			t.Error("roster 1 passes for the one in office")
		}
	}
}

// Roster 1 retires just before the question, and the only server hides that.
func TestOnlyAStatementSignedAfterTheQuestionShowsTheRosterInOffice(t *testing.T) {
	for name, c := range map[string]struct {
		ahead, slow time.Duration // the authority's clock, and the client's
		kept        uint64        // statements that the server has kept back, to show one a second
	}{
		"the authority's clock is ahead":    {ahead: 4900 * time.Millisecond, kept: 3},
		"the client's clock is slow":        {slow: 30 * time.Second},
		"it plays old statements as if new": {kept: 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour)
			asked, log := time.Now(), testlog.New(network)
			log.Age = -c.ahead
			log.Publish()
			server := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				log.Age = time.Since(asked) - c.ahead
				log.Grow(1 + min(c.kept, uint64(time.Since(asked)/time.Second)))
				testlog.Handler(log.Config()).ServeHTTP(w, r)
			})
			reader := must(client.New(client.Config{
				Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{server}},
				Now: func() time.Time { return time.Now().Add(-c.slow) },
			}))
			if _, err := reader.InOffice(t.Context()); !errors.Is(err, client.ErrStale) || time.Since(asked) > 21*time.Second {
				t.Errorf("%s: after %v: %v", name, time.Since(asked), err)
			}
		})
	}
}

// Witnesses sign stamps that are up to 5 s old, and a change of leader takes a few seconds more.
func TestTheRosterInOfficeIsFoundWhileStampsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		log := testlog.New(network)
		log.Age = 9 * time.Second
		log.Publish()
		log.Run(t)
		config := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}
		if _, err := must(client.New(config)).InOffice(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// F188: the client's clock is 30 s slow, and a server plays the log just as late. By itself that
// is an honest server of 30 s ago, byte for byte. One honest server beside it shows the handover.
func TestOneHonestServerShowsAHandoverDespiteASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		const slow = 30 * time.Second
		late, log := testlog.New(network), logOf(30)
		late.Age = slow
		late.Publish(addExample)
		late.Run(t)
		log.HandOver(second)
		log.Publish()
		log.Run(t)
		honest := roundTripper(func(r *http.Request) (*http.Response, error) {
			time.Sleep(time.Second)
			return direct{testlog.Handler(log.Config())}.RoundTrip(r)
		})
		roster, err := must(client.New(client.Config{
			Roster: network.Roster, Servers: []string{"http://late", "http://honest"}, Now: func() time.Time { return time.Now().Add(-slow) },
			HTTP: &http.Client{Transport: byHost{"late": direct{testlog.Handler(late.Config())}, "honest": honest}},
		})).InOffice(t.Context())
		if err != nil || roster.Generation != 2 {
			t.Errorf("roster 2 is not found to be in office: %v", err)
		}
	})
}
