package readapi_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/testlog"
)

// F2367. The gaps between its statements say nothing of the interval. Each request waits for 4 s.
func TestAWitnessKeepsFollowersUntilAStatementIsOverdue(t *testing.T) {
	for interval, answers := range map[time.Duration][]int{
		time.Second:      {503},
		8 * time.Second:  {204, 204, 503},
		15 * time.Second: {204, 204, 204, 204, 503},
	} {
		for _, gaps := range [][]time.Duration{nil, {interval}, {interval, interval, time.Hour, time.Millisecond, 2 * time.Second}} {
			synctest.Test(t, func(t *testing.T) {
				log := testlog.New(network)
				log.Publish()
				for _, gap := range gaps {
					time.Sleep(gap)
					log.Publish()
				}
				config := log.Config()
				config.Full = nil
				config.Wall = time.Now
				config.Sure = func() bool { return false }
				config.Interval = func() time.Duration { return interval }
				witness := testlog.Handler(config)
				for _, want := range answers {
					status(t, witness, fmt.Sprint("/entry/", len(gaps)+2), want)
				}
			})
		}
	}
}
