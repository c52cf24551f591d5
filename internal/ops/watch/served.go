package watch

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/snapshot"
)

// perRound bounds the names that the DNS is asked for in one round. A longer list takes its turns.
const perRound = 1000

// differingName is the file that has [comparison.differing]. Without it, a difference that is still there is alerted again.
const differingName = "monitor-dns"

// A comparison is the state of the rounds in which the zone's DNS servers are asked.
type comparison struct {
	store     client.Store          // may be nil
	next      int                   // the place in the list at which the next round begins
	differing map[string]difference // by name, as of when each was last asked for
	stored    map[string]difference // what the store has of that
	outage    outage
}

type difference struct {
	How   string `json:"how"`   // a hash of the records
	Began int64  `json:"began"` // in Unix nanoseconds
	shown bool   // by this run
}

func newComparison(store client.Store) *comparison {
	// A monitor that is restarted often, or run from cron, must not always ask for the same names.
	c := &comparison{store: store, next: rand.IntN(1 << 30), outage: outage{task: "compare the DNS with the log", since: time.Now()}}
	if store != nil {
		data, _ := store.Load(differingName)
		json.Unmarshal(data, &c.stored)
	}
	c.differing = map[string]difference{}
	maps.Copy(c.differing, c.stored)
	return c
}

func (c *comparison) save() error {
	if c.store == nil || maps.Equal(c.differing, c.stored) {
		return nil
	}
	data, err := json.Marshal(c.differing)
	if err == nil {
		err = c.store.Save(differingName, data)
	}
	if err != nil {
		return fmt.Errorf("saving which names differ in the DNS: %w", err)
	}
	c.stored = maps.Clone(c.differing)
	return nil
}

func (w *Watch) keepComparing(ctx context.Context, c *comparison) {
	for {
		err := w.compare(ctx, c)
		if ctx.Err() != nil {
			return
		}
		w.note(&c.outage, err)
		if !sleep(ctx, w.CompareEvery) {
			return
		}
	}
}

// compare is one round. It reports a name only if that differs in another way than the last time. One silent server of
// several is no failure, since it gives nobody a wrong answer.
func (w *Watch) compare(ctx context.Context, c *comparison) error {
	result, err := w.Checker.Check(ctx, w.turn(c))
	if result == nil {
		w.noteFork(err)
		return err
	}
	for _, name := range slices.Concat(result.Agreeing, result.Undecided) {
		delete(c.differing, name.String())
	}
	for _, e := range result.Differing {
		how := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, e.Unexpected, e.Missing)))
		d := c.differing[e.Name]
		if d.How != how {
			d = difference{How: how, Began: e.Time.UnixNano()}
		}
		if !d.shown {
			w.reportServed(e, d)
		}
		d.shown = true
		c.differing[e.Name] = d
	}
	w.forgetUnlisted(c)
	err = errors.Join(err, c.save())
	problems := errors.Join(result.Problems...)
	w.noteFork(errors.Join(err, problems))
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
	differs := map[snapshot.Name]bool{}
	for text := range c.differing {
		name, _ := snapshot.ParseName(text)
		differs[name] = true
	}
	listed := map[string]difference{}
	for _, name := range w.names {
		if differs[name] {
			listed[name.String()] = c.differing[name.String()]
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

// reportServed raises an alert for a difference that has just begun. Of an older one, a new run reminds the owner once a day.
func (w *Watch) reportServed(e monitor.Event, d difference) {
	file := e.File
	e.File = ""
	w.print(e)
	a, due := w.Outbox.OfState(alert.Served, fmt.Sprintln(e.Name, d.How, d.Began), e.String())
	a.Events = []monitor.Event{e}
	if due {
		w.raise(a, []byte(file))
	}
}
