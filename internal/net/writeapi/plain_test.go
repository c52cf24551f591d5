package writeapi

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheTokenIsNotSentInTheClearToAnotherHost(t *testing.T) {
	var tokens atomic.Int32
	local := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			tokens.Add(1)
		}
		w.Write([]byte("[]"))
	})
	anyHostIsLocal := &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, _ string) (net.Conn, error) {
		return net.Dial(network, strings.TrimPrefix(local, "http://"))
	}}}
	for server, sent := range map[string]bool{
		"http://127.0.0.2:1": true, "http://[::1]:1": true, "http://localhost": true,
		"http://192.0.2.1": false, "HTTP://replica.example": false, "http://localhost.example": false, "http://127.0.0.1@replica.example": false,
	} {
		for _, plain := range []bool{false, true} {
			tokens.Store(0)
			_, err := (&Client{Servers: []string{server}, Token: "secret", PlainHTTP: plain, HTTP: anyHostIsLocal}).Replicas(t.Context())
			if want := sent || plain; (tokens.Load() > 0) != want || (err == nil) != want {
				t.Errorf("%s, plain %v: sent %d times, %v", server, plain, tokens.Load(), err)
			}
		}
	}

	tokens.Store(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var asked atomic.Int32
	redirecting := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if http.Redirect(w, r, local, http.StatusTemporaryRedirect); asked.Add(1) == 2 {
			cancel()
		}
	})
	if _, err := (&Client{Servers: []string{redirecting}, Token: "secret"}).Replicas(ctx); err == nil || tokens.Load() > 0 {
		t.Errorf("the token followed a redirection %d times: %v", tokens.Load(), err)
	}
}
