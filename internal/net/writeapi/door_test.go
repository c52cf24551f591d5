package writeapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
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

// F1830. Neither the replica's clock nor the door's moves here, so the backlog fills and the door stays shut.
func TestAShortChangeIsNotTurnedAwayWithLongerOnes(t *testing.T) {
	s, _ := newServer(t, slog.DiscardHandler, mainSecret)
	s.doors, s.catchUps, s.turn = new(sync.Map), s.newCatchUps(), make(chan struct{}, 1)
	stop, turns := s.Do, 0
	s.Do = func(_ context.Context, f func()) error {
		turns++
		f()
		return nil
	}
	_ = stop(t.Context(), func() {
		synctest.Test(t, func(t *testing.T) {
			sent := 0
			isTaken := func(length int) bool {
				sent++
				edits := fmt.Sprintf("add k%06d.test. TXT %s", sent, strings.Repeat("a", length))
				b := &bundle{Server: s, items: []item{{Key: fmt.Sprint(sent), Edits: edits, Serial: "keep"}}, answered: []bool{false}, open: 1}
				verdicts := make(chan *taken, 1)
				b.begin(t.Context(), "", verdicts)
				return b.open == 1 && len(verdicts) == 0
			}
			for isTaken(250) {
			}
			if before := turns; sent < 1000 || isTaken(250) || turns != before {
				t.Errorf("after %d long changes the door is not shut", sent)
			}
			if !isTaken(1) {
				t.Error("the short change is turned away")
			}
		})
	})
}
