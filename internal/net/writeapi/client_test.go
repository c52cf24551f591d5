package writeapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func serve(t *testing.T, h http.HandlerFunc) string {
	s := httptest.NewServer(h)
	t.Cleanup(s.Close)
	return s.URL
}

func TestTheClientGoesPastDeadPausedAndUnreadyReplicas(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	var asked atomic.Int32
	c := &Client{Servers: []string{
		dead.URL,
		serve(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body); <-r.Context().Done() }),
		serve(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) < 3 {
				http.Error(w, "no leader", http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintf(w, `{"key": %q}`, r.Header.Get(keyHeader))
		}),
	}}
	if receipt, err := c.Submit(t.Context(), "k", nil); err != nil || receipt.Key != "k" {
		t.Fatal(receipt, err)
	}
	if c.favourite.Load() != 2 {
		t.Error("it will not begin with the replica that answered")
	}
}

func TestTheClientSaysWhyItGaveUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var asked atomic.Int32
	c := &Client{Servers: []string{serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 3 {
			cancel()
		}
		http.Error(w, "the backlog is full", http.StatusServiceUnavailable)
	})}}
	if _, err := c.Submit(ctx, "k", nil); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "backlog is full") {
		t.Error(err)
	}
}
