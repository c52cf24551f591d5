package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/snapshot"
)

// perRound bounds the names that the DNS is asked for in one round. A longer list takes its turns.
const perRound = 1000

// A comparison is the state of the rounds in which the zone's DNS servers are asked.
type comparison struct {
	next      int                      // the place in the list at which the next round begins
	differing map[snapshot.Name]string // how each name differed when it was last asked for
	outage    outage
}

func newComparison() *comparison {
	// A monitor that is restarted often, or run from cron, must not always ask for the same names.
	return &comparison{next: rand.IntN(1 << 30), differing: map[snapshot.Name]string{}, outage: outage{task: "compare the DNS with the log", since: time.Now()}}
}

func (w *Watch) keepComparing(ctx context.Context, c *comparison) {
	for {
		err := w.compare(ctx, c)
		if ctx.Err() != nil {
			return
		}
		w.note(&c.outage, err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(w.CompareEvery):
		}
	}
}

// compare is one round. It reports a name only if that differs in another way than the last time. One silent server of
// several is no failure, since it gives nobody a wrong answer.
func (w *Watch) compare(ctx context.Context, c *comparison) error {
	result, err := w.Checker.Check(ctx, w.turn(c))
	if result == nil {
		return err
	}
	for _, name := range slices.Concat(result.Agreeing, result.Undecided) {
		delete(c.differing, name)
	}
	for _, e := range result.Differing {
		name, _ := snapshot.ParseName(e.Name)
		how := fmt.Sprint(e.Unexpected, e.Missing)
		if how != c.differing[name] {
			unraised := w.reportServed(e)
			if unraised != nil {
				err = errors.Join(err, unraised)
				continue
			}
		}
		c.differing[name] = how
	}
	w.forgetUnlisted(c)
	problems := errors.Join(result.Problems...)
	switch {
	case err != nil || len(result.Uncompared) > 0:
		return errors.Join(err, problems)
	case len(result.Unanswered) > 0 && len(result.Agreeing)+len(result.Differing) == 0:
		return errors.Join(problems, errors.New("no DNS server has answered: if this machine cannot reach port 53, give --dns=false"))
	case len(result.Unanswered) > 0:
		return errors.Join(problems, fmt.Errorf("no DNS server has answered for %v, though they have for other names", result.Unanswered[0]))
	case len(result.Agreeing)+len(result.Differing)+len(result.Undecided) == 0:
		return problems
	case problems != nil:
		w.Complain(problems)
	}
	return nil
}

func (w *Watch) forgetUnlisted(c *comparison) {
	w.mu.Lock()
	defer w.mu.Unlock()
	listed := map[snapshot.Name]string{}
	for _, name := range w.names {
		if how, differs := c.differing[name]; differs {
			listed[name] = how
		}
	}
	c.differing, w.status.Differing = listed, len(listed)
}

func (w *Watch) turn(c *comparison) []snapshot.Name {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.names) <= perRound {
		return w.names
	}
	first := c.next % len(w.names)
	c.next = first + perRound
	return slices.Concat(w.names[first:min(c.next, len(w.names))], w.names[:max(c.next-len(w.names), 0)])
}

func (w *Watch) reportServed(e monitor.Event) error {
	file := e.File
	e.File = ""
	w.print(e)
	events := []monitor.Event{e}
	occasion := identity(events)
	if w.Every > 0 { // it has just begun, perhaps for the second time today
		occasion += e.Time.String()
	}
	a := alert.New(alert.Served, occasion, e.String())
	a.Events = events
	if w.Outbox.Has(a.ID) {
		return nil
	}
	return w.raise(a, []byte(file))
}
