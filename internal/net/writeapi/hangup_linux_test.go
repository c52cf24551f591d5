package writeapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

// The request has waited unread, and nothing has cancelled its context yet.
func TestARequestThatWasClosedBeforeItWasReadChangesNothing(t *testing.T) {
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	listener := testnet.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, closed := range []bool{false, true} {
		sender := testnet.Must(net.Dial("tcp", listener.Addr().String()))
		defer sender.Close()
		conn := testnet.Must(listener.Accept())
		defer conn.Close()
		ctx := WithConn(context.Background(), conn)
		want, wantLater := http.StatusOK, http.StatusOK
		if closed {
			sender.Close()
			testnet.Must(io.ReadAll(conn))
			want, wantLater = http.StatusServiceUnavailable, http.StatusNotFound
		}
		key := fmt.Sprint(closed)
		post := httptest.NewRequestWithContext(ctx, "POST", "/changes", strings.NewReader("add a.test. TXT "+key))
		for request, status := range []int{want, wantLater} {
			r := post
			if request == 1 {
				r = httptest.NewRequest("GET", "/changes/"+key, nil)
			}
			r.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {key}}
			answer := httptest.NewRecorder()
			mux.ServeHTTP(answer, r)
			if answer.Code != status {
				t.Errorf("closed %v: %s got %d %s", closed, r.Method, answer.Code, answer.Body)
			}
			time.Sleep(100 * time.Millisecond) // two statements
		}
	}
}
