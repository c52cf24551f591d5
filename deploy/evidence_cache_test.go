package deploy

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// F1090: the origin answers only once it has all the readers at the same time.
func TestReadersOfEvidenceDoNotWaitForEachOther(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	const crowd = 4
	var waiting atomic.Int32
	all := make(chan struct{})
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer waiting.Add(-1)
		if w.Header().Set("Cache-Control", "no-store"); waiting.Add(1) == crowd {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	var readers sync.WaitGroup
	for range crowd {
		readers.Go(func() {
			response := must(http.Get(cache + "/evidence"))
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Error(response.Status)
			}
		})
	}
	readers.Wait()
}
