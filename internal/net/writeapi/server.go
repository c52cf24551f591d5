package writeapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// waitLimit is how long ?wait=1 waits, before it answers 202 without a number.
const waitLimit = 3 * time.Second

// A Server is what the API needs of a replica.
type Server struct {
	Token   string // if empty, nobody is let in
	Replica *authority.Replica
	// Do runs f on the machine's thread, and returns once it has run.
	Do func(ctx context.Context, f func()) error
}

// Register adds the API to mux.
func Register(mux *http.ServeMux, s Server) {
	for pattern, h := range map[string]handler{
		"POST /changes":              s.guarded(s.postChange),
		"GET /changes/{key}":         s.guarded(s.getChange),
		"GET /tree":                  paced(s.getTree),
		"GET /reach/{witness}":       s.getReach(newPacer(20 * time.Millisecond)),
		"PUT /handover":              s.guarded(s.putHandover),
		"DELETE /handover":           s.guarded(s.deleteHandover),
		"GET /handover":              paced(s.getHandover),
		"GET /handover/roster":       s.getProposedRoster,
		"POST /handover/approvals":   s.postApproval(newPacer(10 * time.Millisecond)),
		"GET /replicas":              s.guarded(s.getReplicas),
		"PUT /replicas/{address}":    s.guarded(s.putReplica),
		"DELETE /replicas/{address}": s.guarded(s.deleteReplica),
	} {
		mux.Handle(pattern, h)
	}
}

// A handler returns its answer: bytes as they are, and anything else as JSON.
type handler func(*http.Request) (any, error)

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	answer, err := h(r)
	if err != nil {
		status := statusOf(err)
		if status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "Bearer")
		} else if status == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "1") // the next statement makes room
		}
		http.Error(w, err.Error(), status)
		return
	}
	// A failed write means that the client has gone.
	if text, ok := answer.([]byte); ok {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = w.Write(text)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if receipt, ok := answer.(Receipt); ok && receipt.Number == 0 {
		w.WriteHeader(http.StatusAccepted)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	switch {
	case errors.Is(err, authority.ErrInvalid):
		return http.StatusUnprocessableEntity
	case errors.Is(err, authority.ErrBusy):
		return http.StatusTooManyRequests
	case errors.Is(err, authority.ErrConflict):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

// heavyBody is a request, such as a zone or a roster, that takes long to read and check.
const heavyBody = 32 << 10

// Authorized reports whether r carries a valid token.
func (s Server) Authorized(r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token == "" || !strings.EqualFold(scheme, "Bearer") {
		return false
	}
	got, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(s.Token))
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

func (s Server) guarded(h handler) handler {
	return func(r *http.Request) (any, error) {
		if !s.Authorized(r) {
			return nil, &Refusal{http.StatusUnauthorized, "this needs the authority's token, as \"Authorization: Bearer TOKEN\""}
		}
		if r.ContentLength < 0 || r.ContentLength > heavyBody {
			procs.Expect(procs.Heavy)
		}
		return h(r)
	}
}

// await starts a request on the machine's thread, and waits for its outcome.
func (s Server) await(ctx context.Context, start func(done func(error))) error {
	outcome := make(chan error, 1)
	if err := s.Do(ctx, func() { start(func(err error) { outcome <- err }) }); err != nil {
		return err
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ask returns what f returns on the machine's thread.
func ask[T any](ctx context.Context, s Server, f func() T) (T, error) {
	answer := make(chan T, 1) // f may yet run after Do has given up
	if err := s.Do(ctx, func() { answer <- f() }); err != nil {
		return *new(T), err
	}
	return <-answer, nil
}

func readBody(r *http.Request, limit int) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	if len(body) > limit {
		return nil, &Refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is over %d bytes", limit)}
	}
	return body, err
}

// parseEdits reads the body of a change.
func parseEdits(contentType string, body []byte) (edits []snapshot.Edit, err error) {
	if media, _, _ := mime.ParseMediaType(contentType); media != binaryType {
		edits, err = zone.ParseEdits(bytes.NewReader(body))
	} else if edits, err = snapshot.ParseEdits(body); err == nil {
		err = zone.Check(edits)
	}
	if err != nil {
		return nil, &Refusal{http.StatusBadRequest, err.Error()}
	}
	return edits, nil
}

func (s Server) postChange(r *http.Request) (any, error) {
	key := r.Header.Get(keyHeader)
	if err := checkKey(key); err != nil {
		return nil, err
	}
	body, err := readBody(r, cosign.MaxBatch)
	if err != nil {
		return nil, err
	}
	change := snapshot.Change{ID: snapshot.ChangeID(key)}
	if change.Edits, err = parseEdits(r.Header.Get("Content-Type"), body); err != nil {
		return nil, err
	}
	submission, err := authority.NewSubmission(core.Work{}, change, r.URL.Query().Get("force") == "1")
	if err != nil {
		return nil, err
	}
	if err := s.await(r.Context(), func(done func(error)) { s.Replica.Take(submission, done) }); err != nil {
		return nil, err
	}
	receipt, _, _ := s.receipt(r, key) // it is acknowledged, whatever happens now
	receipt.Warning = zone.ExpiryWarning(expiryOf(change.Edits), time.Now())
	return receipt, nil
}

// expiryOf returns when the first of the signatures that edits add expires.
func expiryOf(edits []snapshot.Edit) (first time.Time) {
	for _, e := range edits {
		if e.Op != snapshot.Remove {
			first = zone.Sooner(first, zone.ExpiryOf(e.Records))
		}
	}
	return first
}

func (s Server) getChange(r *http.Request) (any, error) {
	receipt, known, err := s.receipt(r, r.PathValue("key"))
	if err != nil || known {
		return receipt, err
	}
	// Only a replica that is in step can say that there is no such change.
	status, err := ask(r.Context(), s, s.Replica.Status)
	if err != nil || !status.Serving || status.Leader == "" {
		return nil, fmt.Errorf("%w: this replica is catching up", authority.ErrUnavailable)
	}
	return nil, &Refusal{http.StatusNotFound, "no recent change has this key"}
}

// receipt looks up a change and, if the request says so, waits for its number.
func (s Server) receipt(r *http.Request, key string) (receipt Receipt, known bool, err error) {
	type answer struct {
		number uint64
		known  bool
	}
	id, limit := snapshot.ChangeID(key), time.After(waitLimit)
	for {
		changed := s.Replica.Ledger().Changed()
		a, err := ask(r.Context(), s, func() (a answer) { a.number, a.known = s.Replica.Receipt(id); return a })
		receipt = Receipt{Key: key, Number: a.number}
		if err != nil || a.number != 0 || r.URL.Query().Get("wait") != "1" {
			return receipt, a.known, err
		}
		select {
		case <-changed:
		case <-limit:
			return receipt, a.known, nil
		case <-r.Context().Done():
			return receipt, a.known, r.Context().Err()
		}
	}
}

func (s Server) getTree(r *http.Request) (any, error) { return ask(r.Context(), s, s.Replica.View) }
