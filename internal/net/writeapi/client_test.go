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
	"time"

	"halden.example/halden/internal/protocol/authority"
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

func TestTheClientWaitsWhenItIsToldTo(t *testing.T) {
	var asked atomic.Int32
	url := serve(t, handler(func(*http.Request) (any, error) {
		if asked.Add(1) == 1 {
			return nil, authority.ErrBusy
		}
		return Receipt{Key: "k"}, nil
	}).ServeHTTP)
	var told []*Busy
	c, began := &Client{Servers: []string{url}, Waiting: func(b *Busy) { told = append(told, b) }}, time.Now()
	if _, err := c.Submit(t.Context(), "k", nil); err != nil || len(told) != 1 || told[0].Wait < time.Second || time.Since(began) < told[0].Wait {
		t.Errorf("after %v, and being told %v: %v", time.Since(began), told, err)
	}
}
