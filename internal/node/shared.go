package node

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"
)

// sharedEvery bounds how often strangers can have the machine look at itself: 20 times a
// second for each URL, however many ask.
const sharedEvery = 50 * time.Millisecond

// A sharedHandler runs its handler once for all the requests that are waiting, and at
// most once in sharedEvery. No answer is older than its request.
type sharedHandler struct {
	handler http.Handler

	mu      sync.Mutex
	next    *sharedAnswer // nil unless a request waits for a run that has not begun
	running sync.Mutex    // held during a run and the pause after it
}

// A sharedAnswer is an [http.ResponseWriter] whose content is sent to many.
type sharedAnswer struct {
	bytes.Buffer
	header http.Header
	status int
	done   chan struct{}
}

func (a *sharedAnswer) Header() http.Header    { return a.header }
func (a *sharedAnswer) WriteHeader(status int) { a.status = status }

func shared(h http.Handler) http.Handler { return &sharedHandler{handler: h} }

func (s *sharedHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &sharedAnswer{header: http.Header{}, done: make(chan struct{})}
		go s.run(s.next)
	}
	a := s.next
	s.mu.Unlock()
	select {
	case <-a.done:
		maps.Copy(w.Header(), a.header.Clone())
		w.WriteHeader(cmp.Or(a.status, http.StatusOK))
		_, _ = w.Write(a.Bytes()) // a failure means that the reader has gone
	case <-r.Context().Done():
		http.Error(w, errStopped.Error(), http.StatusServiceUnavailable)
	}
}

// run makes a request of its own, so that no reader's headers or departure affect the others.
func (s *sharedHandler) run(a *sharedAnswer) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	s.running.Lock()
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	r, _ := http.NewRequestWithContext(ctx, "GET", "/", nil) // it fails only on a bad method or URL
	s.handler.ServeHTTP(a, r)
	close(a.done)
	time.AfterFunc(sharedEvery, s.running.Unlock)
}
