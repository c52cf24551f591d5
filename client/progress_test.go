package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// A trickler has the server "slow" send zeros for ever, just fast enough to count as progress.
type trickler struct{ direct }

func (d trickler) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Host != "slow" {
		return d.direct.RoundTrip(r)
	}
	body, w := io.Pipe()
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = w.Write(make([]byte, 8<<10))
			if r.Context().Err() != nil {
				w.CloseWithError(r.Context().Err())
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

// The good server is away for longer than its tries last.
func TestATrickleDoesNotKeepAGoodServerOut(t *testing.T) {
	virtually(t, func(t *testing.T) {
		honest, began := testlog.Handler(logOf(1).Config()), time.Now()
		back := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if time.Since(began) < 5*time.Second {
				http.Error(w, "restarting", http.StatusServiceUnavailable)
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://slow", "http://good"}, HTTP: &http.Client{Transport: trickler{direct{back}}}}))
		if _, err := c.Head(t.Context()); err != nil || time.Since(began) > 15*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAFollowersPatienceEnds(t *testing.T) {
	virtually(t, func(t *testing.T) {
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: direct{http.NotFoundHandler()}}}))
		f, began := c.FollowFrom(1), time.Now()
		f.Patience = time.Minute
		_, err := f.Next(t.Context())
		if took := time.Since(began); err == nil || !strings.Contains(err.Error(), "404") || took < time.Minute || took > time.Minute+2*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
