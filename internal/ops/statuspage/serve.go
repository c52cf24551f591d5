package statuspage

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A shared value is made by the first who finds it too old, while the rest wait.
// Failures are shared too, or a crowd would queue up behind a stuck machine.
type shared[T any] struct {
	mu    sync.Mutex
	made  time.Time
	value T
	err   error
}

func (s *shared[T]) get(maxAge time.Duration, renew func() (T, error)) (T, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.made) >= maxAge {
		s.value, s.err = renew()
		s.made = time.Now()
	}
	return s.value, s.err
}

var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// pack returns v as JSON in gzip.
func pack(v any) ([]byte, error) {
	var out bytes.Buffer
	z := compressors.Get().(*gzip.Writer)
	defer compressors.Put(z)
	z.Reset(&out)
	err := errors.Join(json.NewEncoder(z).Encode(v), z.Close())
	return out.Bytes(), err
}

func packed[T any](produce func() (T, error)) func() ([]byte, error) {
	return func() ([]byte, error) {
		v, err := produce()
		if err != nil {
			return nil, err
		}
		return pack(v)
	}
}

const maxUnpacked = 8 << 20

func unpack(data []byte, v any) error {
	z, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	return json.NewDecoder(io.LimitReader(z, maxUnpacked)).Decode(v)
}

// notFound is an error in the request, not in the replica.
type notFound struct{ error }

// An endpoint returns what [pack] made, the same bytes for everyone.
type endpoint func(*http.Request) ([]byte, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := e(r)
	w.Header().Set("Vary", "Accept-Encoding")
	if !begin(w, err) {
		return
	}
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = w.Write(body)
	} else if z, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		_, _ = io.Copy(w, z)
	}
}

// A plainEndpoint returns something small, for one reader.
type plainEndpoint func(*http.Request) (any, error)

func (e plainEndpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if answer, err := e(r); begin(w, err) {
		_ = json.NewEncoder(w).Encode(answer)
	}
}

// begin sends err, or else the headers of an answer, and reports whether that is to follow.
func begin(w http.ResponseWriter, err error) bool {
	if err != nil {
		status := http.StatusServiceUnavailable
		if _, ok := errors.AsType[notFound](err); ok {
			status = http.StatusNotFound
		}
		w.Header().Set("Cache-Control", "no-store")
		http.Error(w, err.Error(), status)
		return false
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "public, max-age=1")
	return true
}
