package writeapi

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
)

// F5006. The replica cannot catch up, as when it is cut off, and so may have missed the administrator's revocation.
func TestAReplicaThatMayBeBehindBeginsNoAdministratorsOrder(t *testing.T) {
	s, _ := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	carol := orders.Token{Name: "carol", Hash: [32]byte{1}, MayOrder: true}
	if err := s.await(t.Context(), func(done func(error)) { s.Replica.AddToken(carol, done) }); err != nil {
		t.Fatal(err)
	}
	s.steps = newClockSteps()
	ctx := context.WithValue(t.Context(), giverKey{}, bearer{label: carol.Name, token: &carol})
	for _, catchUp := range []error{authority.ErrUnavailable, nil} {
		s.catchUps = shared.New(catchUpEvery, func() error { return catchUp })
		r := httptest.NewRequestWithContext(ctx, http.MethodDelete, "/tokens/registrar", nil)
		r.Header.Set(sentHeader, strconv.FormatInt(time.Now().Add(time.Second).UnixMilli(), 10))
		begun := false
		_, err := s.order(r, func(done func(error)) {
			begun = true
			done(nil)
		})
		if err != catchUp || begun != (catchUp == nil) {
			t.Errorf("after a catching up with the outcome %v, the order is begun: %v, and ends with %v", catchUp, begun, err)
		}
	}
}
