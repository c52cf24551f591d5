package writeapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"
)

func changeLine(key string) string {
	return fmt.Sprintf(`{"key": "%s", "edits": "add %[1]s.test. TXT a"}`, key)
}

// F1482. The machine is slow to take the first of many changes.
func TestBundlesDoNotQueueWithoutBound(t *testing.T) {
	s, _ := newServer(t, slog.DiscardHandler, mainSecret)
	do, waits, release := s.Do, make(chan struct{}), make(chan struct{})
	stall, resume := sync.OnceFunc(func() { close(waits); <-release }), sync.OnceFunc(func() { close(release) })
	s.Do = func(ctx context.Context, f func()) error {
		stall()
		return do(ctx, f)
	}
	mux := http.NewServeMux()
	Register(mux, s)
	server := serve(t, mux.ServeHTTP)
	defer time.AfterFunc(20*time.Second, resume).Stop()

	var many []string
	for i := range maxQueued {
		many = append(many, changeLine(fmt.Sprint("k", i)))
	}
	var first sync.WaitGroup
	first.Go(func() {
		if got := replies(t, server, "secret", many...)[0]; got.Status != http.StatusOK {
			t.Errorf("the first of the queue: %+v", got)
		}
	})
	<-waits
	if got := replies(t, server, "secret", changeLine("late"))[0]; got.Status != http.StatusTooManyRequests {
		t.Errorf("behind the queue: %+v", got)
	}
	resume()
	first.Wait()
	time.Sleep(shutFor)
	if got := replies(t, server, "secret", `{"key": "late", "ask": true}`)[0]; got.Status != http.StatusNotFound {
		t.Errorf("after 429: %+v", got)
	}
	if got := replies(t, server, "secret", changeLine("late"))[0]; got.Status != http.StatusOK {
		t.Errorf("once the queue has gone: %+v", got)
	}
}
