package deploy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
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

// F1253: all the followers that come back from a long absence are sent to the archive.
func TestReadersDoNotQueueForARedirection(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	const crowd = 200
	var asked atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond) // so three a second would pass under the lock
		w.Header().Set("Cache-Control", "no-store")
		http.Redirect(w, r, fmt.Sprint("http://archive.test/", asked.Add(1)), http.StatusTemporaryRedirect)
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	reader := &http.Client{Timeout: 45 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	var readers sync.WaitGroup
	var seen sync.Map
	for range crowd {
		readers.Go(func() {
			response, err := reader.Get(cache + "/entry/1")
			if err != nil {
				t.Error(err)
				return
			}
			response.Body.Close()
			if _, kept := seen.LoadOrStore(response.Header.Get("Location"), true); kept || response.StatusCode != http.StatusTemporaryRedirect {
				t.Errorf("a reader gets no redirection of its own: %s, %v", response.Status, response.Header)
			}
		})
	}
	readers.Wait()
}

func TestTheCacheKeepsAnswersForAsLongAsTheySay(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	const forEver, briefly, never = "public, max-age=31536000, immutable", "public, max-age=1", "no-store"
	answers := []struct {
		status int
		keep   string
	}{{200, forEver}, {200, never}, {204, briefly}, {404, briefly}, {404, never}, {503, briefly}, {503, never}, {500, never}, {307, never}}
	var asked atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := answers[must(strconv.Atoi(path.Base(r.URL.Path)))]
		w.Header().Set("Cache-Control", answer.keep)
		w.Header().Set("Number", fmt.Sprint(asked.Add(1)))
		w.WriteHeader(answer.status)
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	number := func(i int) string {
		response := must(http.DefaultTransport.RoundTrip(must(http.NewRequest("GET", fmt.Sprint(cache, "/entry/", i), nil))))
		if response.Body.Close(); response.StatusCode != answers[i].status || response.Header.Get("Cache-Control") != answers[i].keep {
			t.Errorf("%v comes out as %s, %v", answers[i], response.Status, response.Header)
		}
		return response.Header.Get("Number")
	}
	last := make([]string, len(answers))
	for i, answer := range answers {
		eventually(t, func() error {
			before := number(i)
			if last[i] = number(i); before == last[i] && answer.keep == never {
				t.Errorf("%v is kept", answer)
			} else if before != last[i] && answer.keep != never {
				return fmt.Errorf("%v is not kept", answer)
			}
			return nil
		})
	}
	time.Sleep(2100 * time.Millisecond) // nginx counts whole seconds
	for i, answer := range answers {
		if kept := number(i) == last[i]; kept != (answer.keep == forEver) {
			t.Errorf("after two seconds, %v is kept: %v", answer, kept)
		}
	}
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
