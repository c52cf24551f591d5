package deploy

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// F1090
func TestReadersOfEvidenceDoNotWaitForEachOther(t *testing.T) {
	readTogether(t, http.DefaultClient, "/evidence")
}

func TestBugReadersOfAnUnfinishedRunWaitForEachOther(t *testing.T) {
	if !knownbug.Open(t, "F1165") {
		readTogether(t, &http.Client{Timeout: 5 * time.Second}, "/entries/1/128")
	}
}

// readTogether has an origin whose answer may not be kept, and comes only once it has all the readers at the same time.
func readTogether(t *testing.T, client *http.Client, path string) {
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
			if response, err := client.Get(cache + path); err != nil {
				t.Error(err)
			} else if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Error(response.Status)
			}
		})
	}
	readers.Wait()
}
