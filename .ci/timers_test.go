package ci

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// With two processors or more, this crashes a plain "go test -race" of Go 1.26 within a second. It must pass .ci/race.
func TestGoroutinesOfABubbleUseExpiredTimersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var users sync.WaitGroup
		for range 8 {
			users.Go(func() {
				for range 5000 {
					<-time.After(0)

					timer := time.NewTimer(time.Second)
					time.Sleep(2 * time.Second)
					<-timer.C

					called := make(chan struct{})
					time.AfterFunc(0, func() { close(called) })
					<-called
				}
			})
		}
		users.Wait()
	})
}
