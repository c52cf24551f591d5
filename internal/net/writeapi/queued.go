package writeapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/intake"
)

// A batch can wait in the leader's queue for minutes, which is longer than a proxy keeps a silent request open.
// So its request ends with 503, and the batch keeps its place. A sender that asks for the receipt, or that only
// repeats the request, does not have to send all of it again every few seconds.

const (
	// queuedHeader comes with the status 503, and has the sum of a change that the leader has queued.
	queuedHeader = "Halden-Queued"
	// queuedWait is how long the request for a queued batch still waits for its receipt. The shipped nginx allows 20 s.
	queuedWait = 10 * time.Second
	// lingerFor is how long a body is discarded after its answer, for a sender that reads only once it has written all.
	lingerFor = 5 * time.Second
)

// A queuedError says that the present leader has queued a change. That promises nothing: the next leader begins with an empty queue.
type queuedError struct {
	sum string // tells the change from others with its key
}

func (e *queuedError) Error() string {
	return "the change is queued, and may or may not be published: ask GET /changes/KEY?wait=1&sum=" + e.sum + ", and after a 404 send it again"
}

var (
	errKeyQueued = &Refusal{http.StatusTooManyRequests, "a change with this key is queued already, and not published yet"}
	errDropped   = fmt.Errorf("%w: the change is no longer queued", authority.ErrUnavailable)
)

// isLarge reports whether a body of that length, which is negative if it is not known, may be a batch.
func isLarge(length int64) bool { return length < 0 || length > intake.Large }

// unlessQueued turns a large request away, unread, while a change with its key is queued.
// A small one costs little to read, so it waits for the receipt.
func (s Server) unlessQueued(next bearerHandler) bearerHandler {
	return func(r *http.Request, by bearer) (any, error) {
		if !isLarge(r.ContentLength) {
			return next(r, by)
		}
		q := question{id: by.changeID(trimKey(r.Header.Get(keyHeader)))}
		queued, err := ask(r.Context(), s, func() bool {
			a := s.standing(q)
			return a.known && a.number == 0 && s.Replica.Serving()
		})
		if err != nil {
			return nil, err
		}
		if queued {
			return nil, errKeyQueued
		}
		return next(r, by)
	}
}

// refuseUnread answers before the body has come. To close the connection at once could destroy the answer on its way.
func refuseUnread(w http.ResponseWriter, r *http.Request, refusal *Refusal) {
	text := refusal.Reason + "\n"
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.Header().Set("Retry-After", retryAfter)
	w.Header().Set("Connection", "close")

	// A failure here means that the sender has gone.
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	w.WriteHeader(refusal.Status)
	_, _ = io.WriteString(w, text)
	_ = control.Flush()
	_ = control.SetReadDeadline(time.Now().Add(lingerFor))
	_, _ = io.Copy(io.Discard, r.Body)
}

// awaitQueued waits up to [queuedWait] for the statement of a change that the leader has queued.
func (s Server) awaitQueued(ctx context.Context, c *change) verdict {
	ctx, cancel := context.WithTimeout(ctx, queuedWait)
	defer cancel()
	number, err := s.awaitNumber(ctx, c.question())
	if errors.Is(err, context.DeadlineExceeded) {
		err = authority.ErrPending
	}
	return verdict{number, err}
}

// awaitNumber waits for the statement of a change, for as long as the replica knows that change.
func (s Server) awaitNumber(ctx context.Context, q question) (uint64, error) {
	for {
		receipt, known, err := s.receipt(ctx, q, true)
		if err == errSupplanted || err == nil && !known {
			return 0, errDropped
		}
		if err != nil || receipt.Number != 0 {
			return receipt.Number, err
		}
	}
}
