package record

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func newRecorder(t *testing.T, url string, client *http.Client) *recorder {
	return &recorder{Config: Config{Replicas: []string{url}}, ctx: t.Context(), client: client, out: json.NewEncoder(io.Discard)}
}

// A replica takes a change and closes the connection. A 429 for a second copy must not be recorded as the only answer.
func TestNoChangeIsSentAgainUnseen(t *testing.T) {
	var copies atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); r.Method != http.MethodPost {
			return
		} else if copies.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	r := newRecorder(t, server.URL, server.Client())
	r.get(0, "/head") // only a connection that has been used before is tried again
	if e := r.ask(0, r.change(0)); e.Status != 0 || copies.Load() != 1 {
		t.Errorf("recorded status %d, after %d copies", e.Status, copies.Load())
	}
}

// A slowReplica says 404 so many times.
type slowReplica struct{ denials, asked int }

func (s *slowReplica) RoundTrip(*http.Request) (*http.Response, error) {
	if s.asked++; s.asked <= s.denials {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestFullCertificateIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for denials, want := range map[int]int{0: 1, 2: 3, 100: 101} {
			replica := &slowReplica{denials: denials}
			newRecorder(t, "http://r0", &http.Client{Transport: replica}).awaitFull(0, "/full/certificate/9")
			if replica.asked != want {
				t.Errorf("with %d denials it asked %d times, want %d", denials, replica.asked, want)
			}
		}
	})
}
