package client_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// proveAtOnce makes a light resolver's 32 calls, each with its 4 s, when the head has that age. It returns the number of
// requests until a slow server first answers. There is a server for each delay.
func proveAtOnce(t *testing.T, age time.Duration, delays ...time.Duration) int64 {
	var requests atomic.Int64
	var answered atomic.Bool
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * time.Hour)
		honest, hosts := direct{testlog.Handler(logOf(1).Config())}, byHost{}
		config := client.Config{Roster: network.Roster, HTTP: &http.Client{Transport: hosts}}
		for i, delay := range delays {
			config.Servers = append(config.Servers, fmt.Sprint("http://s", i))
			hosts[fmt.Sprint("s", i)] = roundTripper(func(r *http.Request) (*http.Response, error) {
				if !answered.Load() {
					requests.Add(1)
				}
				time.Sleep(delay)
				answered.CompareAndSwap(false, delay > 0)
				return honest.RoundTrip(r)
			})
		}
		time.Sleep(age)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		c := must(client.New(config))
		var calls sync.WaitGroup
		for range 32 {
			calls.Go(func() {
				if _, err := c.Prove(ctx, "\x00", func(*snapshot.Partial) error { return nil }); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	})
	return requests.Load()
}

func TestAFloodOfProofsIsNotRepeatedAtEveryServer(t *testing.T) {
	const slow = 900 * time.Millisecond
	if n := proveAtOnce(t, 0, slow, slow, slow, slow); n > 64 {
		t.Errorf("32 calls made %d requests", n)
	}
}

func TestAFloodOfProofsGetsPastServersThatHang(t *testing.T) {
	proveAtOnce(t, 0, time.Hour, time.Hour, time.Hour, time.Second)
}

// A light resolver has memory for 128 requests with large answers.
func TestBugInAStoppedLogAFloodGoesToEveryServer(t *testing.T) {
	if knownbug.Open(t, "F2230") {
		return
	}
	const slow = 900 * time.Millisecond
	if n := proveAtOnce(t, 20*time.Second, 0, slow, slow, slow, slow, slow, slow, slow); n > 128 {
		t.Errorf("32 calls made %d requests", n)
	}
}
