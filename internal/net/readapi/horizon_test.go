package readapi_test

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// noFulls is a replica's store of full certificates, which the tests never reach.
type noFulls struct{ readapi.Full }

// ticking returns a log whose twelfth statement has just come.
func ticking(interval time.Duration) (*testlog.Log, readapi.Config) {
	log := testlog.New(network)
	for range 12 {
		time.Sleep(interval)
		log.Publish()
	}
	config := log.Config()
	config.Wall, config.Full = time.Now, noFulls{}
	return log, config
}

func TestANumberThatIsDueIsNotDeniedWithoutNews(t *testing.T) {
	t.Parallel()
	for _, path := range strings.Fields(`/statement/13 /certificate/13 /full/certificate/13 /payload/13 /roster/2 /handover/2
		/entries/13/14 /consistency/1/13 /snapshot/13 /snapshot/13/proven /tile/0/000.p/13`) {
		synctest.Test(t, func(t *testing.T) {
			_, config := ticking(time.Second)
			h, began := testlog.Handler(config), time.Now()
			status(t, h, "/certificate/31", 404)
			if took := time.Since(began); took > 0 {
				t.Errorf("to deny what is not due took %v", took)
			}
			status(t, h, path, 503)
		})
	}
}

// The interval may just have been set to 10 ms, and a window may have been pending.
func TestWhatIsDueDoesNotDependOnThePaceSoFar(t *testing.T) {
	for _, interval := range []time.Duration{50 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			_, config := ticking(interval)
			time.Sleep(time.Second)
			status(t, testlog.Handler(config), "/entry/131", 404)
			status(t, testlog.Handler(config), "/entry/130", 503)
		})
	}
}

// The statements that were pending in an outage are stamped again, and published together.
func TestALateHeadMayHaveSuccessorsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, config := ticking(time.Second)
		time.Sleep(time.Minute)
		log.Publish()
		status(t, testlog.Handler(config), "/certificate/14", 503)
		for path, want := range map[string]int{"/certificate/14": 200, "/certificate/30": 404} {
			var publisher sync.WaitGroup
			publisher.Go(func() {
				time.Sleep(time.Second)
				log.Publish()
			})
			status(t, testlog.Handler(config), path, want)
			publisher.Wait()
		}
	})
}

func TestInAnOutageAReplicaDeniesOnTheLeadersNextWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config := ticking(time.Second)
		time.Sleep(time.Minute)
		config.Untold = func() time.Duration { return 250 * time.Millisecond }
		status(t, testlog.Handler(config), "/certificate/13", 404)

		cut := time.Now()
		config.Untold = func() time.Duration { return time.Since(cut) }
		config.Current = func() bool { return time.Since(cut) < time.Second }
		status(t, testlog.Handler(config), "/certificate/13", 503)
	})
}

func TestBugANodeWhoseClockIsBehindDeniesWhatIsDue(t *testing.T) {
	if knownbug.Open(t, "F2025") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		_, config := ticking(time.Second)
		config.Wall = func() time.Time { return time.Now().Add(-3 * time.Second) }
		time.Sleep(2 * time.Second)
		status(t, testlog.Handler(config), "/certificate/13", 503)
	})
}
