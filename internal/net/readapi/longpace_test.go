package readapi_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// witnessAfter has published a statement at once, and another after each gap.
func witnessAfter(gaps ...time.Duration) http.Handler {
	log := testlog.New(network)
	log.Publish()
	for _, gap := range gaps {
		time.Sleep(gap)
		log.Publish()
	}
	config := log.Config()
	config.Full, config.Wall, config.Sure = nil, time.Now, func() bool { return false }
	return testlog.Handler(config)
}

// F2367: the interval is 15 s. After an outage the leader makes up for a tick, and the next comes soon. Each request waits for 4 s.
func TestAWitnessKnowsALongIntervalAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness := witnessAfter(15*time.Second, 15*time.Second, time.Hour, time.Millisecond, 2*time.Second)
		for _, want := range []int{204, 204, 204, 204, 503} {
			status(t, witness, "/entry/7", want)
		}
	})
}

func TestBugAWitnessDoesNotKnowALongIntervalAtFirst(t *testing.T) {
	if knownbug.Open(t, "F2367", "503") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		witness := witnessAfter(15 * time.Second)
		for range 3 {
			status(t, witness, "/entry/3", 204)
		}
	})
}
