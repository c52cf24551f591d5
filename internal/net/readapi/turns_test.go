package readapi

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// A stranger keeps a thousand requests open, and reads each just fast enough, or not at all.
func TestOneAddressCannotHoldEveryTurn(t *testing.T) {
	for _, reads := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			all := newTurns(WitnessLimits.Large)
			for range 1000 {
				go func() {
					if turn := all.take(t.Context(), "stranger"); turn != nil {
						if !reads {
							turn.writing.Store(new(time.Now()))
						}
						ctx, cut := context.WithCancel(t.Context())
						stop := turn.watch(cut)
						<-ctx.Done()
						stop()
						turn.release()
					}
				}()
			}
			for range 10 {
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), longestQueue)
				turn := all.take(ctx, "honest")
				if cancel(); turn == nil {
					t.Fatalf("the stranger reads: %v; another reader got no turn", reads)
				}
				turn.release()
			}
		})
	}
}

// crowd has 40 strangers, at addresses of that form, keep asking a witness for large answers and read nothing.
func crowd(t *testing.T, form string) {
	synctest.Test(t, func(t *testing.T) {
		all := newTurns(WitnessLimits.Large)
		for i := range 40 {
			address := (&request{Request: &http.Request{RemoteAddr: fmt.Sprintf(form, i)}}).address()
			go func() {
				for turn := all.take(t.Context(), address); turn != nil; turn = all.take(t.Context(), address) {
					turn.writing.Store(new(time.Now()))
					ctx, cut := context.WithCancel(t.Context())
					stop := turn.watch(cut)
					<-ctx.Done()
					stop()
					if turn.release(); t.Context().Err() != nil {
						return
					}
				}
			}()
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), longestQueue)
		defer cancel()
		if all.take(ctx, "honest") == nil {
			t.Error("another reader got no turn")
		}
	})
}

func TestOneSubscriberIsOneAddress(t *testing.T) { crowd(t, "[2001:db8:1:%x::1]:80") }

// Each keeps its turn for half a second, and so the queue is longer than anyone waits.
func TestManyAddressesThatReadNothingShutNobodyOut(t *testing.T) {
	if knownbug.Open(t, "F75") {
		return
	}
	crowd(t, "192.0.2.%d:80")
}

func TestASlowReaderKeepsATurnThatNobodyWants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newTurns(1)
		turn := all.take(t.Context(), "slow")
		turn.writing.Store(new(time.Now()))
		var cut atomic.Bool
		stop := turn.watch(func() { cut.Store(true) })
		time.Sleep(time.Minute)
		stop()
		if turn.release(); cut.Load() || len(all.readers) > 0 {
			t.Errorf("cut: %v; %d readers are remembered", cut.Load(), len(all.readers))
		}
	})
}
