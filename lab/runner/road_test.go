package runner

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/scenario"
)

func TestRoad(t *testing.T) {
	var heard atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { heard.Add(1) }))
	defer server.Close()
	const delay = 20 * time.Millisecond
	r := newRoad(
		&scenario.Scenario{Witnesses: 1, Authorities: 1},
		&scenario.World{SiteOf: []int{0, 1}, Delays: [][]time.Duration{{0, delay}, {delay, 0}}},
		&fleet{processes: []*process{{Member: config.Member{Site: config.Site{HTTP: server.Listener.Addr().String()}}}}})
	ask := func(f *scenario.Fault, timeout time.Duration) (time.Duration, error) {
		r.set(0, f)
		began := time.Now()
		response, err := (&http.Client{Transport: r, Timeout: timeout}).Get(server.URL)
		if err == nil {
			response.Body.Close()
		}
		return time.Since(began), err
	}

	if took, err := ask(nil, time.Minute); err != nil || took < 2*delay {
		t.Errorf("another site answered after %v: %v", took, err)
	}
	if took, err := ask(&scenario.Fault{Do: scenario.Degrade, Delay: 50}, time.Minute); err != nil || took < 7*delay {
		t.Errorf("a degraded node answered after %v: %v", took, err)
	}
	if _, err := ask(&scenario.Fault{Do: scenario.Cut}, time.Second/4); err == nil || heard.Load() != 2 {
		t.Errorf("a node that is cut off was reached: %v", err)
	}
	// On a slow machine the client may give up before its request has arrived.
	for timeout := 2 * time.Second; heard.Load() == 2; timeout *= 2 {
		if _, err := ask(&scenario.Fault{Do: scenario.Cut, OneWay: true}, timeout); err == nil || timeout > time.Minute {
			t.Fatalf("a node that is cut off one way must hear and not be heard: %v", err)
		}
	}
	server.Close()
	if _, err := ask(&scenario.Fault{Do: scenario.Kill}, time.Second/4); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a dead node must be silent, and gave: %v", err)
	}
}
