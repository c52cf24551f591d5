package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// A plan says when a race asks whom, and how long it waits.
type plan struct {
	parallel int           // servers asked at the start
	due      time.Duration // until the next is asked
	hedge    time.Duration // until each further one
	patience time.Duration // with a try that makes no progress: see [untilStalled]

	// A [laggingResult] wins once every other server has had its say: see [race]. One that
	// fails has had it after three tries and this long.
	retry time.Duration
	// It also wins after compare, unless that is zero, if the rest have excuses, or if suffices
	// says yes to how far it reaches. Either may be nil.
	compare  time.Duration
	excuses  *excuses
	suffices func(reach uint64) bool

	// The race fails once each server has failed so many tries, or one that ended after
	// giveUp. Zero means no limit.
	tries  int
	giveUp time.Time
	// Once all have been asked, one of them is asked a second time every so often,
	// while the first request still waits. Zero means never.
	remind time.Duration
	// No server is reminded for this long from the start.
	unreminded time.Duration
	// The next is also asked if no byte has come for this long. Zero means never.
	silence time.Duration
	// A race needs one of these places, unless that is nil, to ask more servers only because one is overdue, or lags. But see [racing.followWinner].
	places chan struct{}
}

// quick is the plan for a small answer that servers have at hand.
func (c *Client) quick() plan {
	return plan{
		parallel: c.config.Parallel, due: c.config.Hedge + c.policyWait(), hedge: c.config.Hedge,
		patience: patience, retry: time.Second, tries: 5,
	}
}

// forHead is the plan for an answer that comes with a server's head. One that trickles
// holds the caller up no longer than one that hangs, unless it has shown a later handover.
func (c *Client) forHead() plan {
	p, began := c.quick(), time.Now()
	p.suffices = func(reach uint64) bool { return time.Since(began) > p.patience && reach >= c.lastHandover() }
	p.compare, p.excuses = hedgesToCompare*c.config.Hedge+c.policyWait(), &c.noLaterHead
	return p
}

// bulk is the plan for about size bytes: a server has the field to itself for as
// long as they take at a megabyte a second, unless it falls silent. One that has
// lost its power does not close the connection. wait is what it may need before it begins.
func (c *Client) bulk(size int, wait time.Duration) plan {
	expected := c.config.Hedge + wait + atAMegabyteASecond(size)
	return plan{parallel: 1, due: expected, hedge: expected, patience: time.Minute, tries: 3, silence: hedgesToCompare*c.config.Hedge + wait}
}

func atAMegabyteASecond(size int) time.Duration { return time.Duration(size) * time.Microsecond }

const (
	// A server gets this long for a small answer.
	patience = 10 * time.Second

	firstPause, longestPause = 50 * time.Millisecond, 500 * time.Millisecond

	// A server that is behind the mark is tried for this long, however many tries that takes. A cache may
	// keep each head for a second, and for two if it counts in whole seconds, as nginx does.
	cached = 3 * time.Second

	// Cancelling a request costs its connection, so those that lose a race get
	// this long to finish.
	grace = time.Second

	// While others are waited for, a server whose result lags is asked again this often.
	askAgain = time.Second
)

// A fatal error would be the same from any server, so it ends a race.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// A final error would be the same at the next try, so it is the server's last.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// isAnswer reports whether a server has shown what it has, though that will not do.
func isAnswer(err error) bool {
	return errors.Is(err, ErrBehind) || errors.Is(err, ErrStale) || errors.Is(err, cosign.ErrPolicy)
}

// A laggingResult marks a result that is valid, but older than an up-to-date server's would
// be. Its value is the statement that the result reaches.
type laggingResult uint64

func (n laggingResult) Error() string {
	return fmt.Sprint("it has come only as far as statement ", uint64(n))
}

// hedgesToCompare is how long servers with an excuse have to return a newer result: by
// default a second, which is a TLS handshake and a request at 300 ms each.
const hedgesToCompare = 4

// race returns the first result that try gets from any server. It starts with
// the one that won last, and brings in another whenever one fails or is overdue.
//
// A server that has had its tries is still asked now and then while another is at work,
// or that one could hold the client up by sending slowly.
//
// A [laggingResult] never wins by being quick, or a server could hold the client in the past.
// All the others are asked and heard out, and then the result that reaches furthest wins.
func race[T any](ctx context.Context, c *Client, p plan, try func(server) (T, error)) (T, error) {
	requests, cancel := context.WithCancel(context.WithoutCancel(ctx))
	r := &racing[T]{
		client: c, plan: p, try: try, began: time.Now(), requests: requests,
		outcomes: make(chan outcome[T]), over: make(chan struct{}), progress: make(chan struct{}, 1),
		runners: make([]runner, len(c.servers)),
	}
	first := int(c.preferred.Load())
	for i := range c.servers {
		r.order = append(r.order, (first+i)%len(c.servers))
	}
	for range p.parallel {
		r.start()
	}
	value, err := r.judge(ctx)

	// Those who were not heard out still are, so that the next call knows: by the mark, or by their excuses.
	if !r.decided && r.best != nil && p.excuses != nil && ctx.Err() != context.Canceled && !p.excuses.hearing.Swap(true) {
		r.overtime = true
		go func() {
			r.judge(requests)
			close(r.over)
			cancel()
			p.excuses.hearing.Store(false)
		}()
	} else if close(r.over); ctx.Err() != nil {
		cancel()
	} else {
		time.AfterFunc(grace, cancel)
	}
	return value, err
}

// A racing is the state of one [race].
type racing[T any] struct {
	client         *Client
	plan           plan
	try            func(server) (T, error)
	began          time.Time
	requests       context.Context
	outcomes       chan outcome[T]
	over, progress chan struct{}

	// The rest is the judge's.
	order             []int // in which the servers are brought in
	started, reminded int
	runners           []runner
	best              *outcome[T] // of the lagging results, or nil
	lagged            time.Time   // when the first of those came
	decided           bool        // no server can change the result any more
	overtime          bool        // the caller has gone
}

// An outcome is that of one try.
type outcome[T any] struct {
	index       int
	value       T
	err         error
	last, heard bool // as in [runner]
}

func (o *outcome[T]) reach() uint64 { return uint64(o.err.(laggingResult)) }

// A runner is how one server has done so far.
type runner struct {
	err    error // of its latest try, unless that gave a result
	last   bool  // it has had its tries
	heard  bool  // it has had its say
	better bool  // it has improved on the best result, too late for a server with an excuse
}

func (r *racing[T]) start() {
	if r.started < len(r.runners) {
		go r.run(r.order[r.started], false)
		r.started++
	}
}

// followWinner brings in, as the second, a server that has won another race since this one began.
func (r *racing[T]) followWinner() {
	if i := slices.Index(r.order, int(r.client.preferred.Load())); r.started == 1 && i > 0 {
		r.order[1], r.order[i] = r.order[i], r.order[1]
		r.start()
	}
}

// run asks one server again and again, or once.
func (r *racing[T]) run(index int, once bool) {
	p, joined := r.plan, time.Now()
	for n, pause := 1, firstPause; ; n, pause = n+1, min(2*pause, longestPause) {
		// The pause counts from the start, so a wait that ran out is renewed at once.
		again := time.After(pause/2 + rand.N(pause))
		value, err := r.tryAt(index)
		_, lags := err.(laggingResult)
		_, isFinal := err.(final)
		spent := p.tries > 0 && n >= p.tries && (!errors.Is(err, ErrBehind) || time.Since(r.began) > cached)
		last := !once && (spent || isFinal || !p.giveUp.IsZero() && time.Now().After(p.giveUp))
		failing := n >= 3 && time.Since(joined) >= p.retry || time.Since(joined) >= p.patience
		select {
		case r.outcomes <- outcome[T]{index, value, err, last, last || lags || isAnswer(err) || failing}:
		case <-r.over:
			return
		}
		switch {
		case err == nil || once:
			return
		case lags:
			again = time.After(askAgain)
		case last:
			again = time.After(p.patience)
		}
		select {
		case <-again:
		case <-r.over:
			return
		}
	}
}

// endOf is ctx.Err, but knows a deadline that was passed on as a cause: see [Follower.limitOnceRefused].
func endOf(ctx context.Context) error {
	if context.Cause(ctx) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

func (r *racing[T]) tryAt(index int) (T, error) {
	ctx, heard, cancel := untilStalled(r.requests, r.plan.patience)
	defer cancel()
	return r.try(server{Client: r.client, ctx: ctx, url: r.client.servers[index], over: r.over, heard: func(bytes int) {
		heard(bytes)
		select {
		case r.progress <- struct{}{}:
		default:
		}
	}})
}

// judge brings in servers and takes their outcomes, until there is a result.
func (r *racing[T]) judge(ctx context.Context) (none T, _ error) {
	p := r.plan
	overdue := time.NewTimer(p.due)
	defer overdue.Stop()
	var wanted chan<- struct{} // p.places, while it waits for one
	for !r.laggingWins() {
		if r.best != nil && r.started < len(r.runners) {
			if wanted = p.places; wanted == nil {
				for range r.runners {
					r.start()
				}
			}
		}
		var silent, compared <-chan time.Time
		if p.silence > 0 {
			silent = time.After(p.silence)
		}
		if r.best != nil && p.compare > 0 {
			compared = time.After(p.compare - time.Since(r.lagged)%p.compare)
		}
		select {
		case <-r.progress:
		case <-compared:
		case <-silent:
			r.start()
		case <-ctx.Done():
			return none, errors.Join(endOf(ctx), r.failures())
		case wanted <- struct{}{}:
			defer func() { <-r.plan.places }()
			wanted, p.places = nil, nil
			for range 1 + (time.Since(r.began)-p.due)/p.hedge {
				r.start()
			}
			overdue.Reset(p.hedge)
		case <-overdue.C:
			if r.started < len(r.runners) && p.places != nil {
				wanted = p.places
				r.followWinner()
				overdue.Reset(p.hedge)
			} else if r.started < len(r.runners) {
				r.start()
				overdue.Reset(p.hedge)
			} else if left := p.unreminded - time.Since(r.began); left > 0 {
				overdue.Reset(left)
			} else if p.remind > 0 && r.best == nil {
				go r.run(r.order[r.reminded%len(r.order)], true)
				r.reminded++
				overdue.Reset(p.remind)
			}
		case o := <-r.outcomes:
			f, isFatal := errors.AsType[fatal](o.err)
			if r.decided = o.err == nil || isFatal; r.decided {
				p.excuses.revoke(o.index)
				r.client.preferred.Store(int64(o.index))
			}
			if isFatal {
				return none, f.error
			} else if o.err == nil {
				return o.value, nil
			}
			if r.note(o); r.best == nil && !slices.ContainsFunc(r.runners, func(s runner) bool { return !s.last }) {
				return none, fmt.Errorf("no server gave a good answer:\n%w", r.failures())
			}
		}
	}
	if r.decided = !slices.ContainsFunc(r.runners, func(s runner) bool { return !s.heard }); r.decided {
		p.excuses.grant(r.runners)
	}
	r.client.preferred.Store(int64(r.best.index))
	return r.best.value, nil
}

// note takes a lagging result or a failure.
func (r *racing[T]) note(o outcome[T]) {
	s := &r.runners[o.index]
	s.last, s.heard = s.last || o.last, s.heard || o.heard
	if _, lags := o.err.(laggingResult); !lags {
		if s.err == nil {
			r.client.complain(o.index, o.err)
			r.start()
		}
		s.err = fmt.Errorf("%s: %w", r.client.servers[o.index], o.err)
		return
	}
	if r.best == nil {
		r.best, r.lagged = &o, time.Now()
	} else if o.reach() > r.best.reach() {
		r.best, s.better = &o, s.err != nil || r.compared()
	}
	s.err = nil
}

func (r *racing[T]) compared() bool {
	return r.plan.compare > 0 && time.Since(r.lagged) >= r.plan.compare
}

// laggingWins reports whether there is a lagging result, and nobody else to wait for.
func (r *racing[T]) laggingWins() bool {
	if r.best == nil {
		return false
	}
	for i, s := range r.runners {
		excused, failed := r.plan.excuses.of(i)
		if !s.heard && (r.overtime || !excused || !r.compared() && !(failed && s.err != nil)) {
			return !r.overtime && r.started == len(r.runners) && r.plan.suffices != nil && r.compared() && r.plan.suffices(r.best.reach())
		}
	}
	return true
}

func (r *racing[T]) failures() (all error) {
	for _, s := range r.runners {
		all = errors.Join(all, s.err)
	}
	if r.best != nil {
		all = errors.Join(all, fmt.Errorf("%s: %v, and another server has yet to answer", r.client.servers[r.best.index], r.best.err))
	}
	return all
}

// complain logs a server's failure, at most once a minute: a follower may find
// a spare server dead at every statement.
func (c *Client) complain(server int, err error) {
	if !errors.Is(err, cosign.ErrPolicy) { // that is no fault of the server's, and has its own line
		c.warn(server, "server passed over", "server", c.servers[server], "reason", err)
	}
}

// warn logs a line, unless it has logged one under that key in the last minute.
func (c *Client) warn(key any, message string, args ...any) {
	if _, lately := c.complaints.LoadOrStore(key, nil); !lately {
		time.AfterFunc(time.Minute, func() { c.complaints.Delete(key) })
		c.config.Log.Warn(message, args...)
	}
}
