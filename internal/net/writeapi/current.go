package writeapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"halden.example/halden/internal/net/shared"
	"halden.example/halden/internal/protocol/authority"
)

// A request can wait for minutes in the network or before a paused replica, while its client is answered
// by another. So it says when it was sent, and a replica acts on none that is older than its memory.

const (
	// sentHeader is that time in Unix milliseconds, by the clock of the replica that is asked.
	sentHeader = "Halden-Sent"
	// undatedHeader says that a proxy has put that in. Only the sender knows when a request was sent.
	undatedHeader = "Halden-Undated"
	// firstSentHeader is the same for the first copy of a change that may have been taken, if this is a later one.
	firstSentHeader = "Halden-First-Sent"
	// maxAhead allows for a sender that goes by its own clock, or by another replica's.
	maxAhead = 2 * time.Second
	// leastMillis is in 1973, and as a number of seconds it is in 5138.
	leastMillis = 1e11
)

// sentAt returns when r was sent or, if it does not say, zero.
func sentAt(r *http.Request) (time.Time, error) { return timeIn(r, sentHeader) }

func timeIn(r *http.Request, header string) (time.Time, error) {
	if r.Header.Get(header) == "" {
		return time.Time{}, nil
	}
	ms, err := strconv.ParseInt(r.Header.Get(header), 10, 64)
	if err != nil {
		ms = -1
	}
	return timeAt(ms, header)
}

// timeAt reads the value of that header.
func timeAt(ms int64, header string) (time.Time, error) {
	now := time.Now()
	if ms < 0 {
		return now, &Refusal{http.StatusBadRequest, header + " is a time in Unix milliseconds"}
	}
	if ms < leastMillis && now.UnixMilli() >= leastMillis { // a clock that was never set gives such times itself
		return now, &Refusal{http.StatusBadRequest, header + " seems to be in seconds: give it in Unix milliseconds, as in Halden-Time"}
	}
	if ms > now.Add(maxAhead).UnixMilli() {
		return now, fmt.Errorf("%w: %s is ahead of this replica's clock, which is in Halden-Time", authority.ErrUnavailable, header)
	}
	return now.Add(-max(0, now.Sub(time.UnixMilli(ms)))), nil
}

// unanswered is when each copy of a change was sent whose answer has not been read, by server.
type unanswered struct{ sync.Map }

// since returns the time that the next copy gives as its own. A refusal may be on its way to the client,
// and the replicas may have lost it since, so the copy counts as sent with the oldest of those.
func (u *unanswered) since() time.Time {
	now := time.Now()
	var age time.Duration
	for _, sent := range u.Range {
		age = max(age, now.Sub(sent.(time.Time)))
	}
	return now.Add(-min(age, attemptLimit))
}

// copies counts those of one change that are under way, or that may have been taken. A later one says
// when the first of them was sent, so that it is not taken for new once its key has been forgotten.
type copies struct {
	mu    sync.Mutex
	count int
	first time.Time
}

// add counts one more, and returns when the first of the others was sent, or zero.
func (c *copies) add() (first time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count++; c.count > 1 {
		return c.first
	}
	c.first = time.Now()
	return time.Time{}
}

// unpublishedAt notes that no copy had been published by some time, so that only a later statement can have the key.
func (c *copies) unpublishedAt(t time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.first = t
}

// remove is for one that did nothing.
func (c *copies) remove() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count--
}

// catchUpEvery bounds the checks that strangers can have the leader make.
const catchUpEvery = 50 * time.Millisecond

// newCatchUps lets requests share the calls of [authority.Replica.CatchUp].
func (s Server) newCatchUps() *shared.Question {
	return shared.New(catchUpEvery, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
		defer cancel()
		return s.await(ctx, s.Replica.CatchUp)
	})
}

// ConfirmHead is [authority.Replica.ConfirmHead], for any goroutine.
func (s Server) ConfirmHead(ctx context.Context) error { return s.await(ctx, s.Replica.ConfirmHead) }

// catchUp returns once the replica knows all that any replica had said before the call. It
// comes before every answer that something does not exist.
func (s Server) catchUp(ctx context.Context) error {
	return s.catchUps.Next().Wait(ctx)
}

var errTokenChanged = fmt.Errorf("%w: this replica had missed a change to the token: send the request again", authority.ErrUnavailable)

// confirmRights returns err, unless that refuses a named token by rights which may be out of date.
func (s Server) confirmRights(by bearer, o *outlook, err error) error {
	if err == nil || by.token == nil || statusOf(err) != http.StatusForbidden {
		return err
	}
	if err := o.catchUp(); err != nil {
		return err
	}
	if t, _ := s.Replica.Bearer(by.token.Hash); !by.token.Equal(t) {
		return errTokenChanged
	}
	return err
}

var errUndatedOrder = &Refusal{http.StatusPreconditionRequired, "an order must say when it was sent, or a late copy could undo a later order: " +
	"take Halden-Time from GET /time, and send it as " + sentHeader}

// order is like [Server.await], for an operator's request. A sender who has hung up may have
// been answered elsewhere and have given further orders, so nothing is begun for one.
func (s Server) order(r *http.Request, start func(done func(error))) (any, error) {
	sent, err := sentAt(r)
	if err != nil {
		return nil, err
	} else if sent.IsZero() || r.Header.Get(undatedHeader) != "" {
		return nil, errUndatedOrder
	}
	// A leader that is cut off may not know that the token is revoked, and its revocations and withdrawals hold all the same.
	if giverOf(r).token != nil {
		if err := s.catchUp(r.Context()); err != nil {
			return nil, err
		}
	}
	return struct{}{}, s.await(r.Context(), func(done func(error)) {
		if err := cmp.Or(hungUp(r.Context()), s.stillMayOrder(r), s.Replica.AdmitsOrder(s.steps.age(sent))); err != nil {
			done(err)
		} else {
			start(done)
		}
	})
}
