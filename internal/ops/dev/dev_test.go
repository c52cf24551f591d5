package dev

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"halden.example/halden/internal/ops/config"
)

func TestAReplicaHasStartedOnlyOnceItIsReady(t *testing.T) {
	var ready atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" || !ready.Load() {
			http.Error(w, "catching up", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	replica := config.Member{Site: config.Site{HTTP: server.Listener.Addr().String()}, Role: "authority", URL: server.URL}
	if started(replica) {
		t.Error("its open port is enough")
	}
	ready.Store(true)
	for range 60 { // a try has a second
		if started(replica) {
			return
		}
	}
	t.Error("it is ready, and has not started")
}
