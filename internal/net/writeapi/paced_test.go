package writeapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// GET /handover and GET /handover/roster make the same call on the machine's thread, which looks at every
// witness while a roster is proposed. Unless it is paced too, a stranger can make the second as often
// as the 20,000 requests a second of all readers allow, and with HEAD need not even take the file.
func TestBugStrangersTakeTheMachinesThreadByTheProposedRoster(t *testing.T) {
	for name, path := range map[string]string{"control": "/handover", "the roster": "/handover/roster"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var calls atomic.Int64
				mux := http.NewServeMux()
				Register(mux, Server{Do: func(context.Context, func()) error { calls.Add(1); return errors.New("counted") }})
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				var strangers sync.WaitGroup
				for range 20_000 {
					strangers.Go(func() { mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "HEAD", path, nil)) })
					time.Sleep(time.Second / 20_000)
				}
				if strangers.Wait(); calls.Load() > 200 {
					t.Errorf("strangers made %d calls of the machine in a second", calls.Load())
				}
			})
		})
	}
}
