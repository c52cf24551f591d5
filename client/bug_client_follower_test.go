package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// changeOfKilobytes returns a change of about that size, which differs for each n.
func changeOfKilobytes(size int, n uint64) []byte {
	c := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(n))}
	for i := range size {
		c.Edits = append(c.Edits, snapshot.Edit{
			Op: snapshot.Replace, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Type: 10,
			Records: []snapshot.Record{{Type: 10, Data: fmt.Appendf(nil, "%985d", n)}},
		})
	}
	return snapshot.AppendChange(nil, c)
}

// A sharedLink carries the answers of all servers, at so many bytes a second together.
type sharedLink struct {
	http.Handler
	*rate.Limiter
}

func (l sharedLink) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	l.ServeHTTP(answer, r)
	response := answer.Result()
	response.Body = io.NopCloser(sharedLinkBody{r.Context(), l.Limiter, answer.Body})
	return response, nil
}

type sharedLinkBody struct {
	ctx  context.Context
	link *rate.Limiter
	body io.Reader
}

func (b sharedLinkBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p[:min(len(p), b.link.Burst())])
	time.Sleep(b.link.ReserveN(time.Now(), n).Delay())
	if b.ctx.Err() != nil {
		return 0, b.ctx.Err()
	}
	return n, err
}

// All servers are honest. The log takes 30 KB a second, which is 0.24 Mbit/s, and the
// follower has been away for a few minutes.
func TestBugFollowerNeverCatchesUpOnAThinLink(t *testing.T) {
	if knownbug.Open(t, "F68") {
		return
	}
	for _, c := range []struct {
		name           string
		mbits, servers int
	}{{"control: 100 Mbit, 3 servers", 100, 3}, {"control: 8 Mbit, 1 server", 8, 1}, {"8 Mbit, 3 servers", 8, 3}, {"3 Mbit, 1 server", 3, 1}} {
		t.Run(c.name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := testlog.New(network)
				for n := range uint64(200) {
					log.PublishBatch(nil, changeOfKilobytes(30, n))
				}
				link := sharedLink{testlog.Handler(log.Config()), rate.NewLimiter(rate.Limit(c.mbits*1e6/8), 8<<10)}
				servers := []string{"http://a", "http://b", "http://c"}[:c.servers]
				f := must(client.New(client.Config{Roster: network.Roster, Servers: servers, HTTP: &http.Client{Transport: link}})).FollowFrom(1)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				for n := range 200 {
					if _, err := f.Next(ctx); err != nil {
						t.Fatalf("after 10 minutes the follower has %d of 200 statements, which are 6 MB in all: %v", n, err)
					}
				}
			})
		})
	}
}

// The first server is a cache that sends true answers, and each payload just before the next
// server would be asked. The zone has 70 KB of changes a second, which is about 230 changes.
func TestBugACacheHoldsAFollowerWithAPolicyBack(t *testing.T) {
	if knownbug.Open(t, "F69") {
		return
	}
	for _, c := range []struct {
		name   string
		policy *cosign.Policy
		delay  time.Duration
	}{
		{"control: no policy", nil, 1700 * time.Millisecond},
		{"control: a quick cache", must(cosign.ParsePolicy([]byte(demandW3))), 0},
		{"a policy", must(cosign.ParsePolicy([]byte(demandW3))), 1700 * time.Millisecond},
	} {
		t.Run(c.name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := testlog.New(network)
				honest := testlog.Handler(log.Config())
				both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if time.Sleep(20 * time.Millisecond); r.Host == "cache" && strings.HasPrefix(r.URL.Path, "/payload/") {
						time.Sleep(c.delay)
					}
					honest.ServeHTTP(w, r)
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				go func() {
					for n := uint64(0); ctx.Err() == nil; n++ {
						log.PublishBatch(nil, changeOfKilobytes(70, n))
						log.Close(0, 4)
						time.Sleep(time.Second)
					}
				}()
				f := must(client.New(client.Config{
					Roster: network.Roster, Policy: c.policy, Servers: []string{"http://cache", "http://replica"}, HTTP: &http.Client{Transport: direct{both}},
				})).FollowFrom(1)
				var at uint64
				for e, err := f.Next(ctx); err == nil; e, err = f.Next(ctx) {
					at = e.Number
				}
				if head := log.Ledger.Head().Number; head-at > 15 {
					t.Errorf("after 5 minutes the follower is at %d and the log at %d, with an honest replica in its list", at, head)
				}
			})
		})
	}
}
