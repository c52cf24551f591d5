package resolver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/snapshot"
)

// On a private log, a question is tried against the entries and the passes at hand. If it lacks a pass, it waits
// in a queue of its own and is tried again. So questions about new names never hold up those about known ones.

const (
	// passTimeout leaves a question time for its proof, before the DNS server gives it up.
	passTimeout = 2500 * time.Millisecond
	// Known names resolve without the oracle, so it is no trouble until it has given no pass for this long.
	oracleSilence   = 10 * time.Second
	backlogPause    = 5 * time.Millisecond
	savePassesEvery = 10 * time.Minute
)

const (
	unopened trouble = "NOT SERVING: the private log cannot be opened"
	withheld trouble = "the zone is verified, but only names that were asked for before resolve"
)

var (
	errTooManyPasses = errors.New("too many questions are waiting for passes")
	errOverRation    = errors.New("that client has asked for too many new names")
)

// An opener is the part of a resolver that only a private log needs.
type opener struct {
	*reader.Reader
	waiting waitingList // for passes
	rations rations

	refusal    atomic.Pointer[error] // why the newest statement that was looked at cannot be opened; it holds nil if that can
	head       atomic.Pointer[private.Head]
	unreadable atomic.Uint64 // questions that have met an unreadable entry
	turnedAway atomic.Uint64 // questions that had no room in the queue or the ration
}

func newOpener(config Config) *opener {
	if config.Private == nil {
		return nil
	}
	return &opener{Reader: config.Private, waiting: waitingList{patience: passTimeout, batch: 1}, rations: rations{perSecond: config.ClientPasses}}
}

// A try is a question's outcome against one statement.
type try struct {
	reply *light.Reply
	err   error
	zone  *reader.Zone // nil if the statement could not be opened
}

func (d desk) try(w waiter, logApex snapshot.Name, entries reader.Entries, asOf time.Time) try {
	z, err := d.opener.Open(logApex, entries, asOf)
	if err != nil {
		return try{err: err}
	}
	reply, err := z.Reply(w.Name, d.typeToAsk(w.Query))
	return try{reply, err, z}
}

func (t try) lacksPasses() bool  { return t.zone != nil && len(t.zone.Missing()) > 0 }
func (t try) lacksEntries() bool { return t.zone != nil && t.zone.IsHidden() }

func (t try) labels() []snapshot.Name {
	if t.zone == nil {
		return nil
	}
	return t.zone.Labels()
}

// conclude replies to a question whose try lacks no entry, or has it wait for its passes and then calls again.
func (d desk) conclude(ctx context.Context, workers *sync.WaitGroup, w waiter, t try, again func(context.Context, waiter)) {
	if d.stopped.Load() {
		d.send(w.Query, nil, errors.New(string(cheated)))
		return
	}
	if errors.Is(t.err, private.ErrUnreadable) {
		d.opener.unreadable.Add(1)
		d.alarms.Error("ALARM: the registry has logged an entry that cannot be read: tell the name's owner", "reason", t.err)
	}
	if !t.lacksPasses() {
		d.send(w.Query, t.reply, t.err)
		return
	}
	w = w.deferred()
	w.key, w.passes = t.zone.Key, t.zone.Missing()
	if !d.opener.rations.take(w.Query, len(w.passes)) {
		d.turnAway([]waiter{w}, errOverRation)
		return
	}
	dropped, start := d.opener.waiting.add(time.Now(), w)
	if start {
		workers.Go(func() { d.fetchPasses(ctx, again) })
	}
	d.turnAway(dropped, errTooManyPasses)
}

func (d desk) turnAway(waiters []waiter, err error) {
	for _, w := range waiters {
		d.opener.turnedAway.Add(1)
		d.send(w.Query, nil, err)
	}
}

// fetchPasses serves the waiting questions until there are none.
func (d desk) fetchPasses(ctx context.Context, again func(context.Context, waiter)) {
	for {
		// A pass takes the CPU of twenty answers, and must not crowd out those about known names.
		for d.port.IsBehind() && ctx.Err() == nil {
			time.Sleep(backlogPause)
		}
		batch, dropped := d.opener.waiting.take(time.Now())
		d.turnAway(dropped, errTooManyPasses)
		if len(batch) == 0 {
			return
		}
		if ctx.Err() != nil {
			d.turnAway(batch, ctx.Err())
			continue
		}
		w := batch[0]
		fetching, cancel := context.WithDeadline(ctx, w.arrived.Add(passTimeout))
		err := d.opener.Fetch(fetching, w.key, w.passes)
		cancel()
		if err != nil {
			d.send(w.Query, nil, err)
			continue
		}
		again(ctx, w)
	}
}

// answerer returns a whole copy's handler of questions.
func (r *Resolver) answerer(ctx context.Context) func(*dnsserver.Query) {
	if r.opener == nil {
		return r.answerQuery
	}
	return func(q *dnsserver.Query) {
		if r.desk.admit(q) {
			r.answerFromEntries(ctx, waiter{Query: q})
		}
	}
}

// answerFromEntries answers from the whole copy of a private log.
func (r *Resolver) answerFromEntries(ctx context.Context, w waiter) {
	v, doubt := r.answering()
	if v == nil {
		r.desk.send(w.Query, nil, errors.New(string(r.trouble(r.current.Load()))))
		return
	}
	t := r.desk.try(w, v.apex, reader.Whole(v.snapshot), v.time)
	if doubt != nil && t.err == nil {
		t.err = doubt.checkEntries(t.zone)
	}
	r.desk.conclude(ctx, &r.workers, w, t, r.answerFromEntries)
}

// lookAtKeys shows the reader a version's head, whether or not any question comes. A key's notice counts from when the reader last saw a head without it.
func (r *Resolver) lookAtKeys(v *version) {
	o := r.opener
	if o == nil || v == nil {
		return
	}
	head, err := reader.HeadOf(v.apex, reader.Whole(v.snapshot))
	if err == nil {
		err = o.Admit(head, v.time)
		r.tellOfKeys(o.head.Swap(&head), head)
	}
	o.refusal.Store(&err)
	if errors.Is(err, private.ErrUnannounced) || errors.Is(err, private.ErrOtherZone) {
		r.desk.alarms.Error("ALARM: answering SERVFAIL for the whole zone", "reason", err)
	}
}

// tellOfKeys takes the head that was seen before, or nil.
func (r *Resolver) tellOfKeys(before *private.Head, head private.Head) {
	if before == nil {
		r.config.Log.Info("the log is private", "zone", head.Zone.String(), "key", head.Key.Key.ID())
		before = &private.Head{Key: head.Key}
	}
	if head.Key.Key != before.Key.Key {
		r.config.Log.Warn("the registry has changed its key for passes", "key", head.Key.Key.ID())
	}
	if !head.Next.IsZero() && head.Next.Key != before.Next.Key {
		r.config.Log.Warn("the registry has announced a new key for passes", "key", head.Next.Key.ID())
	}
}

// trouble is none for a public log, whose opener is nil.
func (o *opener) trouble() trouble {
	if o == nil {
		return none
	}
	if refusal := o.refusal.Load(); refusal != nil && *refusal != nil {
		return trouble(fmt.Sprintf("%s: %v", unopened, *refusal))
	}
	if status := o.Status(); status.Failure != nil && time.Since(status.GaveAt) > oracleSilence {
		return trouble(fmt.Sprintf("%s, for no oracle gives passes: %v", withheld, status.Failure))
	}
	return none
}

// keepSaving stores the keys as they change, and the passes every so often and at the end.
func (r *Resolver) keepSaving(ctx context.Context) {
	if r.opener == nil {
		return
	}
	savedAt := time.Now()
	for running := true; running; {
		running = sleep(ctx, r.checkEvery())
		save := r.opener.SaveKeys
		if !running || time.Since(savedAt) > savePassesEvery {
			save, savedAt = r.opener.Save, time.Now()
		}
		err := save()
		if err != nil {
			r.desk.log.Error("cannot write to the data folder; still trying", "reason", err)
		}
	}
}

func (o *opener) addGauges(g gauges) {
	if o == nil {
		return
	}
	g.add("passes", "Passes of a private log that are kept.", func() float64 { return float64(o.Kept()) })
	g.addCounter("passes_fetched_total", "Passes that an oracle has given.", func() uint64 { return o.Status().Given })
	g.addCounter("passes_withheld_total", "Passes that no oracle has given in time.", func() uint64 { return o.Status().Refused })
	g.addCounter("passes_turned_away_total", "Questions that had no room in the queue for passes, or in their client's ration.", o.turnedAway.Load)
	g.addCounter("unreadable_total", "Questions that have met an unreadable entry.", o.unreadable.Load)
	g.add("pass_key_announced", "1 while the registry announces a new key for passes.", func() float64 {
		head := o.head.Load()
		return asNumber[head != nil && !head.Next.IsZero()]
	})
	g.add("pass_key_refused", "1 while the log uses a key for passes that it has not announced for a week.", func() float64 {
		refusal := o.refusal.Load()
		return asNumber[refusal != nil && errors.Is(*refusal, private.ErrUnannounced)]
	})
}
