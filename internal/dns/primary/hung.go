package primary

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A server that hangs must not hold up the move to the other, and one that is sending a large zone must not be left.
// So once the other is ahead, a transfer is cut short by a silence of hungAfter. That is never done twice in a row,
// or two slow servers would cut each other short for ever. A server that does not even give its serial is not waited for either.

const hungAfter = 2 * time.Second

// usualWait is the longest wait for the server that says something of how long its next transfer will take.
const usualWait = time.Second

var errHung = errors.New("the primary is silent, and the other one is ahead")

// An attempt is a transfer that is under way.
type attempt struct {
	cancel context.CancelCauseFunc
	spared bool                      // the last one was cut short, so this one is not
	since  atomic.Pointer[time.Time] // it has waited for the server since then; nil while it does not wait
	paused atomic.Int64              // the nanoseconds by which its waits have exceeded [usualWait]
}

type attemptKey struct{}

// attemptIn returns that of a context, or else one that nobody watches.
func attemptIn(ctx context.Context) *attempt {
	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
		return a
	}
	return new(attempt)
}

func (a *attempt) await() (heard func()) {
	began := time.Now()
	a.since.Store(&began)
	return func() {
		a.since.Store(nil)
		a.paused.Add(int64(max(0, time.Since(began)-usualWait)))
	}
}

// A watched connection tells an attempt of its waits.
type watched struct {
	net.Conn
	*attempt
}

func (w watched) Read(p []byte) (int, error) {
	defer w.await()()
	return w.Conn.Read(p)
}

// unlessHung runs a transfer until [Follower.cutShort], which spares it if asked to, or [Follower.giveUp].
func (f *Follower) unlessHung(ctx context.Context, spared bool, transfer func(context.Context) (*snapshot.Snapshot, error)) (*snapshot.Snapshot, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	a := &attempt{cancel: cancel, spared: spared}
	f.looking.Store(a)
	defer f.looking.Store(nil)
	version, err := transfer(context.WithValue(ctx, attemptKey{}, a))
	if cause := context.Cause(ctx); err != nil && (cause == errHung || cause == errSilent) {
		return nil, cause
	}
	return version, err
}

// cutShort ends a silent transfer if the other server, which may be nil, is to be followed.
func (f *Follower) cutShort(other *probed) {
	a, t := f.looking.Load(), f.counted.Load()
	if a == nil || a.spared || t == nil || other == nil || other.mayBeOld || other.from == f.followed.Load() || !zone.Newer(other.value, t.highest) {
		return
	}
	if a.isSilentFor(hungAfter) {
		a.cancel(errHung)
	}
}

// giveUp ends a silent transfer from a server that has just failed to give its serial.
func (f *Follower) giveUp() {
	if a := f.looking.Load(); a != nil && a.isSilentFor(silenceLimit) {
		a.cancel(errSilent)
	}
}

func (a *attempt) isSilentFor(d time.Duration) bool {
	since := a.since.Load()
	return since != nil && time.Since(*since) >= d
}
