package readapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
