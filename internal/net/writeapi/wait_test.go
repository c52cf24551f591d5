package writeapi

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/protocol/authority"
)

// F5304. The replica is cut off, and takes 4 s to give up catching up.
func TestAQuestionThatWaitsEndsInTimeWithoutALeader(t *testing.T) {
	s, _ := newServerWhile(t, slog.DiscardHandler, nil, func(Server) bool { return false })
	synctest.Test(t, func(t *testing.T) {
		s.Do = func(_ context.Context, f func()) error {
			f()
			return nil
		}
		s.catchUps = shared.New(catchUpEvery, func() error {
			time.Sleep(4 * time.Second)
			return authority.ErrUnavailable
		})
		r := httptest.NewRequest(http.MethodGet, "/changes/k?wait=1", nil)
		r.SetPathValue("key", "k")
		began := time.Now()
		if _, err := s.getChange(r, mainToken); statusOf(err) != http.StatusServiceUnavailable || time.Since(began) > waitLimit {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}
