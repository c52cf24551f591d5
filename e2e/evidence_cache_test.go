package e2e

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
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// F1090
func TestReadersOfEvidenceDoNotWaitForEachOther(t *testing.T) {
	readTogether(t, http.DefaultClient, "/evidence")
}

// F1253: all the followers that come back from a long absence are sent to the archive.
func TestReadersDoNotQueueForARedirection(t *testing.T) {
	askInACrowd(t, 45*time.Second, "/entry/1", http.StatusTemporaryRedirect)
}

// F1165
func TestReadersDoNotQueueForA404(t *testing.T) {
	askInACrowd(t, 45*time.Second, "/certificate/1", http.StatusNotFound)
}

// F1165: a witness says 503 where a replica says 404.
func TestReadersDoNotQueueForWhatAWitnessLacks(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Publish()
	witness := log.Config()
	witness.Sure = func() bool { return true }
	origin := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond)
		testlog.Handler(witness).ServeHTTP(w, r)
	}))
	cache := startNginx(t, slices.Repeat([]string{origin}, 3))
	get := func(path string) {
		r := must(http.NewRequest("GET", cache+path, nil))
		r.Header.Set("Halden-Too-Early", "1") // as a cache further out would
		if response, err := (&http.Client{Timeout: 45 * time.Second}).Do(r); err != nil {
			t.Error(err)
		} else if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			t.Error(path, response.Status)
		}
	}
	var readers sync.WaitGroup
	for _, path := range append(slices.Repeat([]string{"/roster/2"}, 200), "/payload/99", "/entries/99/128") {
		readers.Go(func() { get(path) })
	}
	readers.Wait()
}

func TestBugReadersQueueForA503(t *testing.T) {
	if !knownbug.Open(t, "F1165", "Client.Timeout exceeded") {
		askInACrowd(t, 5*time.Second, "/entry/1", http.StatusServiceUnavailable)
	}
}

// askInACrowd wants each reader to get an answer of its own in time, from an origin whose answers may not be kept.
func askInACrowd(t *testing.T, limit time.Duration, path string, status int) {
	need(t, "nginx")
	t.Parallel()
	const crowd = 200
	var asked atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond) // so three a second would pass under the lock
		w.Header().Set("Cache-Control", "no-store")
		http.Redirect(w, r, fmt.Sprint("http://archive.test/", asked.Add(1)), status)
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	reader := &http.Client{Timeout: limit, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	var readers sync.WaitGroup
	var seen sync.Map
	for range crowd {
		readers.Go(func() {
			response, err := reader.Get(cache + path)
			if err != nil {
				t.Error(err)
				return
			}
			response.Body.Close()
			if _, kept := seen.LoadOrStore(response.Header.Get("Location"), true); kept || response.StatusCode != status {
				t.Errorf("a reader gets no answer of its own: %s, %v", response.Status, response.Header)
			}
		})
	}
	readers.Wait()
}

// Somebody asks for a payload just before it is published, and then the crowd comes.
func TestAnEarly404SendsNoCrowdAroundTheCache(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	var published atomic.Bool
	var sent atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Cache-Control", "no-store"); !published.Load() {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		sent.Add(1)
		time.Sleep(time.Second)
		w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	get := func(want int) {
		response := must(http.Get(cache + "/payload/1"))
		if response.Body.Close(); response.StatusCode != want {
			t.Error(response.Status)
		}
	}
	get(http.StatusNotFound)
	published.Store(true)
	var crowd sync.WaitGroup
	for range 50 {
		crowd.Go(func() { get(http.StatusOK) })
	}
	if crowd.Wait(); sent.Load() > 3 { // nginx tries each origin, should one be late
		t.Errorf("the payload was sent %d times", sent.Load())
	}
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

// F1165
func TestBugReadersOfAnUnfinishedRunWaitForEachOther(t *testing.T) {
	readTogether(t, &http.Client{Timeout: 5 * time.Second}, "/entries/1/128")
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
