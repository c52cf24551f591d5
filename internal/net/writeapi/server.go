package writeapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// A Server is what the API needs of a replica.
type Server struct {
	Token   func() (string, error) // returns the main token, "" if there is none, or why that is not known
	Log     *slog.Logger
	Replica *authority.Replica
	// Do runs f on the machine's thread, and returns once it has run.
	Do func(ctx context.Context, f func()) error
	// Limit, if not nil, returns the log's.
	Limit func() snapshot.Limit
	// Primaries has the addresses of the hidden primary and its standby, if there are such.
	Primaries [2]string

	room      *sync.Map // a *room for each bearer's label: see [Server.reserve]
	doors     *sync.Map // a *door for each bearer's label
	catchUps  *shared.Question
	replays   *replays
	steps     *clockSteps
	proposals *proposals
	turn      chan struct{} // held by the one bundle that is calling Do
}

// Register adds the API to mux.
func Register(mux *http.ServeMux, s Server, further ...Route) {
	s.room, s.doors, s.catchUps, s.turn = new(sync.Map), new(sync.Map), s.newCatchUps(), make(chan struct{}, 1)
	s.replays, s.proposals = new(replays), s.newProposals()
	s.steps = newClockSteps()
	mux.Handle(bundleRoute, s.steps.watching(http.HandlerFunc(s.postBundle)))
	for pattern, h := range map[string]handler{
		"POST /changes":               s.withToken(s.unlessQueued(s.withRoom(s.postChange))),
		"GET /changes/{key...}":       s.forBearers(s.getChange),
		"GET /time":                   getTime,
		"GET /tree":                   paced(s.getTree),
		"GET /reach/{witness}":        s.getReach(newPacer(20 * time.Millisecond)),
		"PUT /handover":               s.guarded(s.putHandover),
		"DELETE /handover":            s.guarded(s.deleteHandover),
		"DELETE /handover/history":    s.guarded(s.deleteHistory),
		"GET /handover":               s.getHandover,
		"GET /handover/roster":        s.getProposedRoster,
		"GET /handover/approvals":     s.getApprovers,
		"POST /handover/approvals":    s.postApproval(newPacer(2 * time.Millisecond)),
		"GET /replicas":               s.guarded(s.getReplicas),
		"PUT /replicas/{address}":     s.guarded(s.putReplica),
		"DELETE /replicas/{address}":  s.guarded(s.deleteReplica),
		"PUT /serial/{serial}/{from}": s.guarded(s.putSerial),
		"PUT /serial/{serial}":        s.guarded(s.putSerial),
		"GET /tokens":                 s.guarded(s.getTokens),
		"POST /tokens":                s.guarded(s.postToken),
		"DELETE /tokens/{name}":       s.guarded(s.deleteToken),
	} {
		mux.Handle(pattern, s.steps.watching(h))
	}
	for _, route := range further {
		h := handler(route.Handle)
		if route.Guarded {
			h = s.guarded(h)
		}
		mux.Handle(route.Pattern, s.steps.watching(h))
	}
}

// A handler returns its answer: bytes as they are, and anything else as JSON.
type handler func(*http.Request) (any, error)

// answerLimit is how long a client has to take an answer, however long that took to come.
const answerLimit = time.Minute

// beginAnswer sets what every answer has.
func beginAnswer(w http.ResponseWriter) {
	w.Header().Set("Cache-Control", "no-store")
	tellTime(w)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerLimit)) // only a recorder has none
}

func fail(w http.ResponseWriter, r *http.Request, err error) {
	if err == errKeyQueued || err == errNoRoom {
		refuseUnread(w, r, err.(*Refusal))
		return
	}
	status := statusOf(err)
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	} else if status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", retryAfter)
	} else if queued, ok := errors.AsType[*queuedError](err); ok {
		w.Header().Set(queuedHeader, queued.sum)
	} else if errors.Is(err, authority.ErrNotSafe) {
		w.Header().Set(orderHeader, inEffect)
	}
	http.Error(w, err.Error(), status)
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, err := h(r)
	beginAnswer(w)
	if err != nil {
		fail(w, r, err)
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
	case errors.Is(err, authority.ErrStaleBase):
		return http.StatusPreconditionFailed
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

// A bearerHandler is a [handler] that is told whose the request is.
type bearerHandler func(*http.Request, bearer) (any, error)

// forBearers lets in any valid token, once there is room for the request's body.
func (s Server) forBearers(h bearerHandler) handler { return s.withToken(s.withRoom(h)) }

// withToken lets in any valid token.
func (s Server) withToken(h bearerHandler) handler {
	return func(r *http.Request) (any, error) {
		by, err := s.bearerOf(r)
		if err == errBadToken { // it may have been added a moment ago
			if err = s.catchUp(r.Context()); err == nil {
				by, err = s.bearerOf(r)
			}
		}
		if err != nil {
			return nil, err
		}
		answer, err := h(r, by)
		return answer, s.confirmRights(by, s.newOutlook(r.Context()), err)
	}
}

// withRoom waits for memory for the request's body.
func (s Server) withRoom(h bearerHandler) bearerHandler {
	return func(r *http.Request, by bearer) (any, error) {
		r = r.WithContext(r.Context()) // a copy: the server still needs its own body
		release, err := s.reserve(r, by)
		if err != nil {
			return nil, err
		}
		defer release()
		if r.ContentLength > heavyBody {
			procs.Expect(procs.Heavy)
		}
		if by == mainToken {
			r.Body = authorizedBody{r.Body, func() error { return s.stillMain(r) }}
		}
		return h(r, by)
	}
}

// An authorizedBody checks the token again at its end, which its sender can hold back for minutes.
// That is for the main token: the gate checks a named one.
type authorizedBody struct {
	io.ReadCloser
	check func() error
}

func (b authorizedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		err = cmp.Or(b.check(), err)
	}
	return n, err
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

func (s Server) getTree(r *http.Request) (any, error) { return ask(r.Context(), s, s.Replica.View) }
