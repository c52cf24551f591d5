package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
)

const (
	// publishing is how long after its stamp a statement is still on time.
	publishing = 750 * time.Millisecond
	// A follower whose last statement is this old asks how far behind it is.
	suspiciousAge = 3 * time.Second
	// A payload up to this size normally comes along with its statement.
	smallPayload = 64 << 10
)

// A Follower takes every statement in order, from whichever server has it first.
// It is for one goroutine.
type Follower struct {
	// Patience, if not zero, is how long [Follower.Next] keeps asking servers that fail.
	// Unlike a deadline, it cuts off no answer that is still coming.
	Patience time.Duration
	// Timeout, if not zero, is how long [Follower.Next] waits for a statement, and then for its payload.
	// A payload that is still coming gets a second more for each megabyte, or any time while no server refuses it.
	Timeout time.Duration

	client   *Client
	last     cosign.Checkpoint // its root is zero if not known
	stored   bool              // last was read from a disk, and so was the mark
	fetched  []*Entry          // those after last
	head     uint64            // what a server has shown to be published
	asked    time.Time         // when that was asked
	stamped  time.Time         // the time of the last certificate
	interval time.Duration     // and since the one before
	slow     bool              // a payload since the last fetch took over half its time
	ahead    int               // how many runs to fetch beside the next: see ahead.go
	asOf     time.Time         // the [Entry.AsOf] of last
	large    bool              // the payload of last was over smallPayload
	restsTo  time.Time         // no payload is asked for early before this

	fork atomic.Pointer[ForkError] // the first that a run ahead has shown, until it is reported
}

// Follow returns a follower that starts with the statement after a checkpoint
// that the caller has accepted. The zero checkpoint starts with statement 1.
func (c *Client) Follow(after cosign.Checkpoint) *Follower {
	return &Follower{client: c, last: after, interval: time.Second}
}

// ErrBadPlace means that a stored checkpoint is not of the log that the client's mark is of.
var ErrBadPlace = errors.New("the stored place is not of the log that this client has seen, so it is damaged, or from another folder: remove it to start afresh")

// Resume is [Client.Follow] for a checkpoint that was accepted with this client's store, and kept without its
// certificate. That is no ground to accuse anybody: if the log agrees with the mark, the error is [ErrBadPlace].
// The mark, if there is one, must be from before this run.
func (c *Client) Resume(place cosign.Checkpoint) *Follower {
	f := c.Follow(place)
	f.stored = c.Mark() != nil
	return f
}

// CheckPlace fails if the follower's place is past the log's head, or contradicts the mark. A place
// below the mark is checked by the next statement. So call it before saying that nothing is left to read.
func (f *Follower) CheckPlace(ctx context.Context) error {
	c, err := f.client, ErrBadPlace
	ahead := func() bool { mark := c.Mark(); return mark == nil || f.last.Number > mark.Number }
	if f.last.Root == (cosign.Hash{}) {
		return nil
	} else if ahead() {
		_, failure := c.Head(ctx)
		err = cmp.Or(failure, err)
	}
	switch mark := c.Mark(); {
	case ahead():
		return fmt.Errorf("no server has come as far as statement %d, so either all lag, or %w", f.last.Number, err)
	case mark.Number != f.last.Number || mark.Checkpoint == f.last:
		return nil
	case f.stored:
		return ErrBadPlace
	}
	return &ForkError{Number: f.last.Number}
}

// FollowFrom returns a follower that starts with statement first.
func (c *Client) FollowFrom(first uint64) *Follower {
	return c.Follow(cosign.Checkpoint{Number: max(first, 1) - 1})
}

// Next waits for the next statement, and returns it with its payload. Old ones
// are history, not stale heads, so it is for the caller to look at [Entry.AsOf].
//
// Bad servers only delay it. It fails when ctx ends, when the store fails, and
// with a [ForkError]. A failure skips nothing, and Next may be called again, but
// what was on its way is lost: so prefer [Follower.Patience] or [Follower.Timeout] to a deadline.
func (f *Follower) Next(ctx context.Context) (*Entry, error) {
	var early *earlyRequest
	if f.expectsLargePayload() {
		early = f.client.askEarly(ctx, f.last.Number+1)
		defer f.endEarly(early)
	}
	if len(f.fetched) == 0 {
		if fork := f.fork.Swap(nil); fork != nil {
			return nil, fork
		}
		if err := f.fetch(ctx); err != nil {
			return nil, err
		}
	}
	e := f.fetched[0]
	if len(e.Payload) < e.Statement.PayloadSize() {
		payload, err := f.payload(ctx, e.Statement, f.head >= e.Number+cosign.Window, early)
		if err != nil {
			return nil, err
		}
		e.Payload = payload
	}
	e.AsOf = cmp.Or(e.AsOf, f.asOf)
	f.large = len(e.Payload) > smallPayload
	f.fetched[0], f.fetched, f.last, f.asOf = nil, f.fetched[1:], e.Checkpoint, e.AsOf
	return e, nil
}

// expectsLargePayload reports whether the follower is about to wait for the next statement of a busy zone. On a thin link
// the payload would hold its statement up.
func (f *Follower) expectsLargePayload() bool {
	waits := len(f.fetched) == 0 && f.head <= f.last.Number && f.client.config.Now().Sub(f.stamped) <= suspiciousAge
	return waits && f.large && !f.slow && time.Now().After(f.restsTo)
}

func (f *Follower) endEarly(e *earlyRequest) {
	if e.wasRefused() {
		f.restsTo = time.Now().Add(earlyRest)
	}
	e.cancel()
}

// limit returns a context that ends after the follower's timeout, and the time for so many bytes.
func (f *Follower) limit(ctx context.Context, size int) (context.Context, context.CancelFunc) {
	if f.Timeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, f.Timeout+atAMegabyteASecond(size))
}

// limitOnceRefused is like [Follower.limit], but its time counts only after a call of noteRefusal. A server that has pruned
// a payload may offer a quicker way to the head than one that trickles it. Without such a one, the slow link may be the client's own.
func (f *Follower) limitOnceRefused(ctx context.Context, size int) (_ context.Context, noteRefusal, cancel func()) {
	ctx, end := context.WithCancelCause(ctx)
	limited, release := f.limit(ctx, size)
	noteRefusal = sync.OnceFunc(func() {
		context.AfterFunc(limited, func() { end(limited.Err()) })
	})
	return ctx, noteRefusal, func() {
		end(nil)
		release()
	}
}

func (f *Follower) fetch(ctx context.Context) error {
	ctx, cancel := f.limit(ctx, 0)
	defer cancel()
	c, after, stored := f.client, f.last, f.stored
	if stored {
		if err := f.CheckPlace(ctx); err != nil {
			return err
		}
	}
	first, age := after.Number+1, c.config.Now().Sub(f.stamped)
	if mark := c.Mark(); mark != nil {
		f.head = max(f.head, mark.Number)
	}
	if f.head < first && age > suspiciousAge && time.Since(f.asked) > time.Second {
		f.askHead(ctx)
	}

	p := f.persist(c.quick())
	path, last := fmt.Sprint("/entry/", first), first
	// Going by the last stamp, not by when it arrived, keeps a server from adding a little
	// delay each time. So an old statement has no time to wait for its full certificate either.
	onTime := f.interval + publishing
	due := max(p.hedge, min(onTime-age, onTime)+c.policyWait())
	if p.due = min(p.due, due); f.head < first {
		p.due = due // the server will wait
		// A server that lost its power has forgotten the request, and says nothing
		// until it is sent something. That looks just like waiting.
		p.remind = time.Second
	} else if f.head-first >= cosign.Window {
		// Everyone who catches up ends a run at the same numbers, for caches' sake.
		last = min(f.head, (after.Number/cosign.MaxEntries+1)*cosign.MaxEntries)
		path = runPath(first, last)
		// A server that is always just in time may still be slower than the log. So the next has a turn.
		if f.slow {
			c.preferred.Store((c.preferred.Load() + 1) % int64(len(c.servers)))
		}
	}
	f.slow = false
	began := time.Now()
	beside, stop := context.WithCancel(ctx)
	defer stop()
	var ahead runsAhead
	if last > first {
		ahead = f.fetchAhead(beside, last)
	}
	entries, err := race(ctx, c, p, func(s server) ([]*Entry, error) {
		entries, err := s.entriesAfter(after, stored, path, cosign.MaxExcerpt)
		if err != nil {
			return nil, err
		}
		// Only a handover is a reason to end a run early.
		if end := entries[len(entries)-1]; end.Number < last && end.Statement.Handover == nil {
			return entries, laggingResult(end.Number)
		}
		return entries, nil
	})
	if err != nil {
		return err
	}
	entries, all := ahead.appendTo(entries, time.Since(began)+c.config.Hedge)
	f.ahead = 0
	if all && last > first {
		f.ahead = aheadAfter(entries, time.Since(began))
	}
	stamped := entries[0].Time()
	if gap := stamped.Sub(f.stamped); len(entries) == 1 && gap > 0 && gap < suspiciousAge {
		f.interval = gap
	}
	f.fetched, f.stamped, f.stored = entries, stamped, false
	return nil
}

func runPath(first, last uint64) string { return fmt.Sprintf("/entries/%d/%d", first, last) }

// askHead learns how far there is to go. Without an answer, or with a low one,
// the follower merely goes on one statement at a time.
func (f *Follower) askHead(ctx context.Context) {
	p := f.client.forHead()
	p.remind, p.unreminded = 2*time.Second, 2*time.Second
	head, err := race(ctx, f.client, p, func(s server) (*Entry, error) {
		head, _, err := s.head("/head")
		if err != nil {
			return nil, err
		}
		return head, s.checkLag(head.Number, head.Time())
	})
	if f.asked = time.Now(); err == nil {
		f.head = max(f.head, head.Number)
	}
}

// entriesAfter fetches and accepts the statements that follow a checkpoint, in at most limit bytes.
func (s server) entriesAfter(after cosign.Checkpoint, stored bool, path string, limit int) ([]*Entry, error) {
	data, err := s.get(path, limit)
	if err != nil {
		return nil, err
	}
	entries, err := openExcerpt(data, s.url, s.openCertificate)
	earlier := errors.Is(err, cosign.ErrOtherRoster) && s.config.Roster.Generation > 1
	if earlier {
		entries, err = s.earlierEntries(data)
	}
	if err != nil {
		return nil, err
	}
	if entries[0].Number != after.Number+1 {
		return nil, fmt.Errorf("it sent statement %d for %d", entries[0].Number, after.Number+1)
	}
	for _, e := range entries {
		if len(e.Payload) == 0 {
			continue // there is none, or it is too large to come along
		}
		if _, _, err := e.Statement.SplitPayload(e.Payload); err != nil {
			return nil, err
		}
	}
	if after.Root != (cosign.Hash{}) && entries[0].Statement.History != after.Root {
		if stored && !earlier && s.accept(entries...) == nil {
			return nil, fatal{ErrBadPlace}
		}
		if mark := s.Mark(); mark != nil {
			return nil, s.forked(after.Number, mark, entries[0].Certificate)
		}
		return nil, fatal{&ForkError{Number: after.Number}}
	}
	if earlier {
		return entries, nil
	}
	return entries, s.accept(entries...)
}

// persist has a plan go on for as long as the follower's patience.
func (f *Follower) persist(p plan) plan {
	if p.tries = 0; f.Patience > 0 {
		p.giveUp = time.Now().Add(f.Patience)
	}
	return p
}

func (f *Follower) payload(ctx context.Context, statement *cosign.Statement, behind bool, early *earlyRequest) ([]byte, error) {
	c, size := f.client, statement.PayloadSize()
	p := f.persist(c.bulk(size, 0)) // a payload waits for no full certificate
	ctx, noteRefusal, cancel := f.limitOnceRefused(ctx, size)
	defer cancel()
	if f.Timeout > 0 { // servers that refuse, or send nothing, get no time for the size
		p.giveUp = cmp.Or(p.giveUp, time.Now().Add(f.Timeout))
		p.patience = min(p.patience, f.Timeout)
	}
	// A server that leaves small payloads out of its runs, and sends each just before
	// the hedge, would allow four statements a second. So the fastest server sends them.
	if behind && size <= smallPayload {
		p.parallel = len(c.servers)
	}
	began, allowed := time.Now(), p.due
	defer func() { f.slow = f.slow || time.Since(began) > allowed/2 }()
	p.due = min(allowed, c.config.Hedge+trial)
	p.hedge = p.due
	downloads, path := &contest{size: size}, fmt.Sprint("/payload/", statement.Number)
	return race(ctx, c, p, func(s server) ([]byte, error) {
		s.early = early
		payload, err := contend(downloads, s, func(s server) ([]byte, error) { return s.get(path, size) })
		if err == nil {
			_, _, err = statement.SplitPayload(payload)
		} else if isRefusal(err) {
			noteRefusal()
		}
		return payload, err
	})
}
