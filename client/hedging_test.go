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
		flood(t, config, 1)
	})
	return requests.Load()
}

// flood makes 32 calls at once, each of which must get that head within 4 s.
func flood(t *testing.T, config client.Config, head uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	c := must(client.New(config))
	var calls sync.WaitGroup
	for range 32 {
		calls.Go(func() {
			if proof, err := c.Prove(ctx, "\x00", func(*snapshot.Partial) error { return nil }); err != nil || proof.Head.Number != head {
				t.Error(proof, err)
			}
		})
	}
	calls.Wait()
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
func TestInAStoppedLogAFloodDoesNotGoToEveryServer(t *testing.T) {
	const slow = 900 * time.Millisecond
	if n := proveAtOnce(t, 20*time.Second, 0, slow, slow, slow, slow, slow, slow, slow); n > 128 {
		t.Errorf("32 calls made %d requests", n)
	}
}

// The server that is asked first is quick, and stays 20 s behind. Only the last of eight has the newest head.
func TestInAFloodEveryCallHearsTheOneHonestServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * time.Hour)
		old, log, hosts := direct{testlog.Handler(logOf(1).Config())}, logOf(1), byHost{}
		time.Sleep(20 * time.Second)
		newest := log.Publish().Number
		config := client.Config{Roster: network.Roster, HTTP: &http.Client{Transport: hosts}}
		for i := range 8 {
			config.Servers, hosts[fmt.Sprint("s", i)] = append(config.Servers, fmt.Sprint("http://s", i)), old
		}
		hosts["s7"] = roundTripper(func(r *http.Request) (*http.Response, error) {
			time.Sleep(1500 * time.Millisecond)
			return direct{testlog.Handler(log.Config())}.RoundTrip(r)
		})
		flood(t, config, newest)
	})
}

// F2511: each further try would hold one of a light resolver's 32 places.
func TestANameThatAServerCannotProveIsAskedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://s"}, HTTP: &http.Client{Transport: direct{http.NotFoundHandler()}}}))
		began := time.Now()
		if _, err := c.Prove(t.Context(), "\x00", nil); err == nil || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
