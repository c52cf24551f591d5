package client_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
)

// besideASlowServer returns a client of two servers. The second needs longer for a request than the log for a statement.
func besideASlowServer(quick, slow *testlog.Log) *client.Client {
	far := roundTripper(func(r *http.Request) (*http.Response, error) {
		time.Sleep(1700 * time.Millisecond)
		return direct{testlog.Handler(slow.Config())}.RoundTrip(r)
	})
	return must(client.New(client.Config{
		Roster: network.Roster, Servers: []string{"http://quick", "http://slow"},
		HTTP: &http.Client{Transport: byHost{"quick": direct{testlog.Handler(quick.Config())}, "slow": far}},
	}))
}

// A quick server plays the log 30 s late. Each of its heads moves the mark while the honest server's proof is on its way.
func TestALateServerCannotKeepASlowOneFromTheMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		late, log := testlog.New(network), logOf(30)
		late.Age = 30 * time.Second
		late.Publish(addExample)
		late.Run(t)
		log.Run(t)
		time.Sleep(time.Second / 2) // so that each request finds a new head
		if head := must(besideASlowServer(late, log).Head(t.Context())); head.Number < 30 {
			t.Errorf("statement %d passes for the head, though 30 was published before the call", head.Number)
		}
	})
}

// Both are honest. Once the slow one's head is proved to lie behind a mark, it lies behind every later one.
func TestAHeadBehindTheMarkIsProvedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) })
		log, began := logOf(1), time.Now()
		go func() {
			for n := uint64(1); t.Context().Err() == nil; n++ {
				log.Grow(7 * n)
				time.Sleep(310 * time.Millisecond)
			}
		}()
		must(besideASlowServer(log, log).Newest(t.Context()))
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("three requests of 1.7 s took %v", took)
		}
	})
}
