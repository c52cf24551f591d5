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
	compare  time.Duration // for others to do better than a [laggingResult]; 0 for no limit
	// If suffices is not nil, compare begins anew until that says yes to how far the best result reaches.
	suffices func(reach uint64) bool
	// The race fails once each server has failed so many tries, or one that ended after
	// giveUp. Zero means no limit.
	tries  int
	giveUp time.Time
	// Once all have been asked, one of them is asked a second time every so often,
	// while the first request still waits. Zero means never.
	remind time.Duration
	// The next is also asked if no byte has come for this long. Zero means never.
	silence time.Duration
}

// quick is the plan for a small answer that servers have at hand.
func (c *Client) quick() plan {
	return plan{
		parallel: c.config.Parallel, due: c.config.Hedge + c.policyWait(), hedge: c.config.Hedge,
		patience: 10 * time.Second, compare: hedgesToCompare*c.config.Hedge + c.policyWait(), tries: 5,
	}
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
	firstPause, longestPause = 50 * time.Millisecond, 500 * time.Millisecond

	// A server that is behind the mark is tried for this long, however many tries that takes. A cache may
	// keep each head for a second, and for two if it counts in whole seconds, as nginx does.
	cached = 3 * time.Second

	// Cancelling a request costs its connection, so those that lose a race get
	// this long to finish.
	grace = time.Second
)

// A fatal error would be the same from any server, so it ends a race.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// A laggingResult marks a result that is valid, but older than an up-to-date server's would
// be. Its value is the statement that the result reaches.
type laggingResult uint64

func (n laggingResult) Error() string {
	return fmt.Sprint("it has come only as far as statement ", uint64(n))
}

// hedgesToCompare is how long the other servers have to return a newer result: by
// default a second, which is a TLS handshake and a request at 300 ms each.
const hedgesToCompare = 4

// race returns the first result that try gets from any server. It starts with
// the one that won last, and brings in another whenever one fails or is overdue.
//
// A server that has had its tries is still asked now and then while another is at work,
// or that one could hold the client up by sending slowly.
//
// A [laggingResult] never wins by being first, or a server could hold the client in
// the past by answering quickly. All the others are asked, and if none does better
// in time, the result that reaches furthest wins.
func race[T any](ctx context.Context, c *Client, p plan, try func(server) (T, error)) (T, error) {
	type outcome struct {
		index int
		value T
		err   error
		last  bool
	}
	var none T
	began := time.Now()
	outcomes, over, progress := make(chan outcome), make(chan struct{}), make(chan struct{}, 1)
	requests, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		close(over)
		if ctx.Err() != nil {
			cancel()
		} else {
			time.AfterFunc(grace, cancel)
		}
	}()

	run := func(index int, once bool) {
		for n, pause := 1, firstPause; ; n, pause = n+1, min(2*pause, longestPause) {
			ctx, heard, cancel := untilStalled(requests, p.patience)
			// The pause counts from the start, so a wait that ran out is renewed at once.
			again := time.After(pause/2 + rand.N(pause))
			value, err := try(server{Client: c, ctx: ctx, url: c.servers[index], over: over, heard: func(bytes int) {
				heard(bytes)
				select {
				case progress <- struct{}{}:
				default:
				}
			}})
			cancel()
			spent := p.tries > 0 && n >= p.tries && (!errors.Is(err, ErrBehind) || time.Since(began) > cached)
			last := !once && (spent || !p.giveUp.IsZero() && time.Now().After(p.giveUp))
			select {
			case outcomes <- outcome{index, value, err, last}:
			case <-over:
				return
			}
			if _, valid := err.(laggingResult); valid || err == nil || once {
				return
			}
			if last {
				again = time.After(p.patience)
			}
			select {
			case <-again:
			case <-over:
				return
			}
		}
	}
	first, started, reminded := int(c.preferred.Load()), 0, 0
	start := func() {
		if started < len(c.servers) {
			go run((first+started)%len(c.servers), false)
			started++
		}
	}
	for range p.parallel {
		start()
	}

	errs := make([]error, len(c.servers))
	finished := make([]bool, len(c.servers)) // it has had its tries, or has given a laggingResult
	overdue := time.NewTimer(p.due)
	defer overdue.Stop()
	var best *outcome             // of those that are second best
	var compared <-chan time.Time // when that is to be taken
	win := func(o *outcome) (T, error) {
		c.preferred.Store(int64(o.index))
		return o.value, nil
	}
	// With a firm limit to the comparison, one failure is enough to count a server out.
	firm := p.compare > 0 && p.suffices == nil
	for best == nil || slices.Contains(errs, nil) || !firm && slices.Contains(finished, false) {
		var silent <-chan time.Time
		if p.silence > 0 {
			silent = time.After(p.silence)
		}
		select {
		case <-progress:
		case <-silent:
			start()
		case <-compared:
			if firm || p.suffices(uint64(best.err.(laggingResult))) {
				return win(best)
			}
			compared = time.After(p.compare)
		case <-ctx.Done():
			return none, errors.Join(ctx.Err(), errors.Join(errs...))
		case <-overdue.C:
			if started < len(c.servers) {
				start()
				overdue.Reset(p.hedge)
			} else if p.remind > 0 {
				go run((first+reminded)%len(c.servers), true)
				reminded++
				overdue.Reset(p.remind)
			}
		case o := <-outcomes:
			if o.err == nil {
				return win(&o)
			}
			if reach, ok := o.err.(laggingResult); ok {
				if finished[o.index] = true; best == nil && p.compare > 0 {
					compared = time.After(p.compare)
				}
				if errs[o.index] = reach; best == nil || reach > best.err.(laggingResult) {
					best = &o
				}
				for range c.servers {
					start()
				}
				continue
			}
			if f, ok := errors.AsType[fatal](o.err); ok {
				return none, f.error
			}
			if errs[o.index] == nil {
				c.complain(o.index, o.err)
				start()
			}
			errs[o.index] = fmt.Errorf("%s: %w", c.servers[o.index], o.err)
			if finished[o.index] = finished[o.index] || o.last; best == nil && !slices.Contains(finished, false) {
				return none, fmt.Errorf("no server gave a good answer:\n%w", errors.Join(errs...))
			}
		}
	}
	return win(best)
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
