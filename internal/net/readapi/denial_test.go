package readapi_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/testlog"
)

// noFulls is a replica's store of full certificates, which the tests never reach.
type noFulls struct{ readapi.Full }

func answersAfter(d time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-time.After(d):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// letQuestionsEnd outlasts the replica's wait for its leader.
func letQuestionsEnd() { time.Sleep(5 * time.Second) }

// ticking returns a replica whose twelfth statement has just come, with the last word that it will have of its leader.
func ticking(interval time.Duration) (*testlog.Log, readapi.Config) {
	log := testlog.New(network)
	for range 12 {
		time.Sleep(interval)
		log.Publish()
	}
	config := log.Config()
	config.Wall, config.Full = time.Now, noFulls{}
	config.ConfirmHead = answersAfter(time.Hour)
	return log, config
}

// F1100, F2025: neither the pace so far nor a clock shows what a node that is cut off has missed.
func TestNoNumberIsDeniedWithoutNews(t *testing.T) {
	t.Parallel()
	for _, path := range strings.Fields(`/statement/13 /certificate/13 /full/certificate/13 /payload/13 /roster/2 /handover/2
		/entries/13/14 /consistency/1/13 /snapshot/13 /snapshot/13/proven /tile/0/000.p/13 /entry/130 /certificate/999999`) {
		for _, behind := range []time.Duration{0, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				_, config := ticking(time.Second)
				defer letQuestionsEnd()
				config.Wall = func() time.Time { return time.Now().Add(-behind) }
				status(t, testlog.Handler(config), path, 503)
				config.ConfirmHead, config.Sure = nil, func() bool { return true } // as a witness
				status(t, testlog.Handler(config), path, 503)
			})
		}
	}
}

// F2826: a node that stops ends the requests that are waiting for the leader's word.
func TestARequestThatIsEndedGetsNoDenial(t *testing.T) {
	for _, path := range strings.Fields("/statement/13 /certificate/13 /full/certificate/13 /roster/2 /entries/13/14 /entry/13") {
		synctest.Test(t, func(t *testing.T) {
			_, config := ticking(time.Second)
			defer letQuestionsEnd()
			time.Sleep(time.Millisecond)
			ctx, stop := context.WithCancel(t.Context())
			time.AfterFunc(300*time.Millisecond, stop)
			status(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				testlog.Handler(config).ServeHTTP(w, r.WithContext(ctx))
			}), path, 503)
		})
	}
}

// F2025: a statement that comes after the request may have been on its way for long.
func TestAWitnessTakesNoStatementForProofThatItIsTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, config := ticking(time.Second)
		defer letQuestionsEnd()
		config.ConfirmHead, config.Sure = nil, func() bool { return true }
		for path, want := range map[string]int{"/certificate/13": 200, "/certificate/15": 503} {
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

// The replica catches up with the leader's word just as the request looks at it.
func TestAWordDoesNotVouchForAnEarlierLookAtTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, config := ticking(time.Second)
		defer letQuestionsEnd()
		config.ConfirmHead = func(context.Context) error {
			log.Publish()
			return nil
		}
		status(t, testlog.Handler(config), "/certificate/13", 200)
	})
}

// The statements that were pending in an outage are stamped again, and published together.
func TestALateHeadMayHaveSuccessorsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, config := ticking(time.Second)
		defer letQuestionsEnd()
		time.Sleep(time.Minute)
		log.Publish()
		status(t, testlog.Handler(config), "/certificate/14", 503)
		config.ConfirmHead = answersAfter(1100 * time.Millisecond)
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
		defer letQuestionsEnd()
		time.Sleep(time.Minute)
		config.ConfirmHead = answersAfter(250 * time.Millisecond)
		status(t, testlog.Handler(config), "/certificate/13", 404)

		cut := time.Now()
		config.ConfirmHead = answersAfter(time.Hour)
		config.Current = func() bool { return time.Since(cut) < time.Second }
		status(t, testlog.Handler(config), "/certificate/13", 503)
	})
}

// F2801: by its own clocks, a replica that was paused is still current.
func TestNoHeadIsGivenWithoutAWordSinceTheRequest(t *testing.T) {
	t.Parallel()
	for _, path := range strings.Fields("/checkpoint /head /roster /since/3 /lookup/a.test.") {
		synctest.Test(t, func(t *testing.T) {
			_, config := ticking(time.Second)
			defer letQuestionsEnd()
			var cut atomic.Bool
			config.Current = func() bool { return true }
			config.ConfirmHead = func(ctx context.Context) error {
				if cut.Load() {
					return answersAfter(time.Hour)(ctx)
				}
				return nil
			}
			handler := testlog.Handler(config)
			status(t, handler, path, 200)
			cut.Store(true)
			status(t, handler, path, 503)
			status(t, handler, "/certificate/12", 200)
		})
	}
}

// F2809: the word takes so long that the replica never counts itself as current.
func TestReadersShareOneQuestionHoweverSlowItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, config := ticking(time.Second)
		var asked atomic.Int32
		config.Current = func() bool { return false }
		config.ConfirmHead = func(ctx context.Context) error {
			asked.Add(1)
			return answersAfter(3 * time.Second)(ctx)
		}
		handler := testlog.Handler(config)
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() { status(t, handler, "/checkpoint", 200) })
		}
		if readers.Wait(); asked.Load() > 2 {
			t.Errorf("the leader was asked %d times", asked.Load())
		}
	})
}
