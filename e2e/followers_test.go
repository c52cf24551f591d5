package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/prereq"
)

// F3019
func TestReadersDoNotShutOutAWitnessesHealthChecks(t *testing.T) {
	prereq.Long(t)
	need(t)
	t.Parallel()
	n := startNetwork(t)
	witness := n.nodes[witness0].URL
	answers := func() {
		t.Helper()
		checker := http.Client{Timeout: waitLimit / 3, Transport: &http.Transport{DisableKeepAlives: true}}
		for _, path := range []string{"/healthz", "/metrics"} {
			response, err := checker.Get(witness + path)
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Fatalf("%s: %v, %v", path, response, err)
			}
		}
	}
	awaitText(t, "ok", func() string { return fetch(witness + "/readyz") })

	following, stop := context.WithCancel(t.Context())
	var followers sync.WaitGroup
	var turnedAway atomic.Bool
	for range readapi.WitnessLimits.Requests + 44 {
		followers.Go(func() { followOneByOne(following, witness, &turnedAway) })
	}
	defer followers.Wait()
	defer stop()
	awaitText(t, "true", func() string { return fmt.Sprint("a follower was told that there are too many: ", turnedAway.Load()) })
	answers()
	stop()

	for range readapi.WitnessLimits.Connections() + 1 {
		silent := must(net.Dial("tcp", strings.TrimPrefix(witness, "http://")))
		defer silent.Close()
	}
	answers()
}

// followOneByOne asks for one statement after another, on a connection of its own.
func followOneByOne(ctx context.Context, url string, turnedAway *atomic.Bool) {
	follower := http.Client{Transport: new(http.Transport)}
	defer follower.CloseIdleConnections()
	for next := 1; ctx.Err() == nil; {
		response, err := follower.Do(must(http.NewRequestWithContext(ctx, "GET", fmt.Sprint(url, "/entry/", next), nil)))
		if err != nil {
			continue
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			next++
			continue
		}
		if response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(body), "too many readers") {
			turnedAway.Store(true)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
