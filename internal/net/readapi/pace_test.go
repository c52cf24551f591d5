package readapi_test

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/testlog"
)

func TestAWitnessKeepsFollowersUntilAStatementIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := someLog()
		config := log.Config()
		config.Full, config.Wall, config.Sure = nil, time.Now, func() bool { return false }
		witness := testlog.Handler(config)
		status(t, witness, "/entry/6", 204)                                                // the first five came in a burst
		for _, gap := range []time.Duration{4 * time.Second, 8 * time.Second, time.Hour} { // the last is an outage
			time.Sleep(gap)
			log.Publish()
		}
		status(t, witness, "/entry/9", 204) // after 4 s
		status(t, witness, "/entry/9", 204)
		status(t, witness, "/entry/9", 503)
		for range 3 {
			time.Sleep(time.Second)
			log.Publish()
		}
		status(t, witness, "/entry/12", 503)
	})
}
