// Package oracle gives out a private log's passes without seeing the names. It keeps nothing on disk, and
// logs nothing about its clients. Its limits are all that slows the guessing of names: see limits.go.
package oracle

import (
	"io"
	"net/http"
	"net/netip"
	"sync/atomic"

	"halden.example/halden/internal/dns/private"
)

// Options configure an oracle.
type Options struct {
	Secrets func() []*private.Secret // the keys for which it answers now
	Limits  *Limits                  // nil for none
}

// An Oracle answers POST requests at [private.OraclePath].
type Oracle struct {
	http.Handler
	options Options

	answered, rationed, malformed, unknownKey atomic.Uint64
}

// New returns an oracle.
func New(options Options) *Oracle {
	mux := http.NewServeMux()
	o := &Oracle{Handler: mux, options: options}
	mux.HandleFunc("POST "+private.OraclePath+"{key}", o.answer)
	return o
}

func (o *Oracle) answer(w http.ResponseWriter, r *http.Request) {
	refuse := func(count *atomic.Uint64, status int, reason string) {
		count.Add(1)
		http.Error(w, reason, status)
	}
	secret := o.secret(r.PathValue("key"))
	if secret == nil {
		refuse(&o.unknownKey, http.StatusNotFound, "this oracle has no such key")
		return
	}
	request, err := io.ReadAll(io.LimitReader(r.Body, int64(len(private.Point{})+1)))
	if err != nil || len(request) != len(private.Point{}) {
		refuse(&o.malformed, http.StatusBadRequest, "the body must be one compressed point of G1, in 48 bytes")
		return
	}
	client, _ := netip.ParseAddrPort(r.RemoteAddr)
	if o.options.Limits != nil && !o.options.Limits.take(client.Addr()) {
		w.Header().Set("Retry-After", "1")
		refuse(&o.rationed, http.StatusTooManyRequests, "too many passes for this address: ask again in a second, or ask the registry for a higher rate")
		return
	}
	answer, ok := secret.Answer(private.Point(request))
	if !ok {
		refuse(&o.malformed, http.StatusBadRequest, "the point is not in the subgroup, or is its identity")
		return
	}
	o.answered.Add(1)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Write(answer[:])
}

func (o *Oracle) secret(id string) *private.Secret {
	for _, s := range o.options.Secrets() {
		if s.Key().ID() == id {
			return s
		}
	}
	return nil
}

// Status is public.
type Status struct {
	Keys     []string          `json:"keys"`     // their IDs
	Requests map[string]uint64 `json:"requests"` // by outcome
}

// Status is safe for concurrent use.
func (o *Oracle) Status() (s Status) {
	for _, secret := range o.options.Secrets() {
		s.Keys = append(s.Keys, secret.Key().ID())
	}
	s.Requests = map[string]uint64{
		"answered": o.answered.Load(), "rationed": o.rationed.Load(), "malformed": o.malformed.Load(), "unknown_key": o.unknownKey.Load(),
	}
	return s
}
