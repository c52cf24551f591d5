package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"
)

// A busy zone's payload is too large to come along with its statement, and to ask for it afterwards costs a round trip.
// So a follower asks for both at once, and the server answers both when the statement is published.

const (
	// waitHeader asks a server to keep a request for a payload until its statement is published.
	waitHeader = "Halden-Wait"
	// earlyRest is how long a follower asks for no payload early, after a server has refused to wait.
	earlyRest = time.Minute
)

// An earlyRequest is one for the payload of the next statement. Its body is left unread until a statement has given its size.
type earlyRequest struct {
	url, path string
	cancel    context.CancelFunc
	taken     atomic.Bool

	answered chan struct{} // closed once these two are set
	body     io.ReadCloser
	err      error
}

// askEarly asks the server that has been the quickest for the payload of a statement that is yet to be published.
func (c *Client) askEarly(ctx context.Context, number uint64) *earlyRequest {
	ctx, cancel := context.WithCancel(ctx)
	s := server{Client: c, ctx: ctx, url: c.servers[c.preferred.Load()], waits: true}
	e := &earlyRequest{url: s.url, path: fmt.Sprint("/payload/", number), cancel: cancel, answered: make(chan struct{})}
	go func() {
		e.body, e.err = s.open(e.path, math.MaxInt)
		close(e.answered)
		<-ctx.Done()
		if e.err == nil {
			e.body.Close()
		}
	}()
	return e
}

// take returns the body for the first try that wants the same from the same server, or nil. e may be nil.
func (e *earlyRequest) take(s server, path string, limit int) io.ReadCloser {
	if e == nil || e.url != s.url || e.path != path || e.taken.Swap(true) {
		return nil
	}
	context.AfterFunc(s.ctx, e.cancel)
	select {
	case <-e.answered:
	case <-time.After(s.config.Hedge): // a server that has lost its power has forgotten the request
		e.cancel()
		return nil
	}
	if e.err != nil {
		return nil
	}
	return http.MaxBytesReader(nil, watchedBody{io.NopCloser(e.body), s.heard}, int64(limit))
}

// wasRefused reports whether the server has answered, and not with the payload.
func (e *earlyRequest) wasRefused() bool {
	select {
	case <-e.answered:
		_, refused := errors.AsType[*statusError](e.err)
		return refused
	default:
		return false
	}
}
