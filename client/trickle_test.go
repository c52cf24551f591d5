package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// The first server sends a batch of 10 MB at ten bytes a second, and the second would send it at once.
func TestBugAServerThatTricklesKeepsTheFieldForABatch(t *testing.T) {
	if knownbug.Open(t, "F172") {
		return
	}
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
