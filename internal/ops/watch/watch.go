// Package watch runs a monitor for its owner. It makes alerts of the monitor's events (raise.go), reads
// the lists again when they change (lists.go), asks the zone's DNS servers (served.go), judges
// the zone as resolvers do (heldback.go), and shows whether it is itself well (health.go).
//
// Begin at [Watch.Run].
package watch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/ops/metrics"
	"halden.example/halden/snapshot"
)

// A Watch is run once.
type Watch struct {
	Monitor *monitor.Monitor // its Report and Flush are set here
	Lists   *Lists           // which gave its names
	Every   time.Duration    // between passes; 0 for only one
	Follow  bool             // it also takes each statement as it comes

	// Checker, unless it is nil, compares the zone's DNS servers with the log, with a pause of CompareEvery. It needs Outbox.
	Checker      *compare.Checker
	CompareEvery time.Duration

	// AsResolver has it judge the zone as resolvers with a whole copy do: see heldback.go. It needs a whole monitor.
	AsResolver bool

	Print    func(monitor.Event)
	Flush    func() error // fails unless all has been printed, and ends the watch then
	Complain func(error)  // is called from several goroutines

	Outbox    *alert.Outbox // may be nil
	Heartbeat string        // a URL, or ""
	Listener  net.Listener  // for /metrics and /readyz; may be nil

	maker    proof.Maker
	gathered []monitor.Event // for the next alert
	heldBack *heldBack       // nil unless AsResolver is set

	mu       sync.Mutex
	seen     map[monitor.Kind]bool
	status   metrics.Monitor
	names    []snapshot.Name
	outages  map[*outage]error // what keeps each task from being done
	reading  outage            // the passes
	passed   time.Time         // when the last pass ended, well or not
	unlisted error             // names the watched ones that the present files leave out
	badList  error             // why the present files are not in use
}

const (
	// A list is read once it has stayed the same for so long, or half a file might pass for the whole.
	settle = 500 * time.Millisecond
	// lastTries is how long a watch that ends still tries to deliver. What is left waits for the next run.
	lastTries = 2 * time.Minute
)

// Seen reports whether an event of some kind has been reported.
func (w *Watch) Seen(kind monitor.Kind) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen[kind]
}

// Run returns the error of the last pass, and that of any alert which is not delivered.
func (w *Watch) Run(ctx context.Context) error {
	w.maker.Client, w.seen, w.names = w.Monitor.Client, map[monitor.Kind]bool{}, w.Monitor.Names
	w.reading = outage{task: "read the log", since: time.Now()}
	w.outages = map[*outage]error{&w.reading: errStarting}
	w.status = metrics.Monitor{Alerts: map[string]uint64{}}
	for _, kind := range alert.Kinds {
		w.status.Alerts[string(kind)] = 0
	}
	w.Monitor.Report, w.Monitor.Flush = w.report, w.flush
	w.passed = time.Now()
	if w.Checker != nil {
		w.Checker.Past = w.Monitor.RecordsAt
	}
	if w.AsResolver {
		w.heldBack = newHeldBack(w.Monitor.Store)
		w.Monitor.Reached = w.heldBack.reach
	}
	if w.Lists.unread != nil {
		w.reload(nil, w.Lists.unread)
	}

	running, stop := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	if w.Every > 0 && w.Outbox != nil {
		helpers.Go(func() { w.Outbox.Run(running, w.Complain) })
	}
	if w.Every > 0 && w.Checker != nil {
		c := newComparison(w.Monitor.Store)
		w.outages[&c.outage] = errNotCompared
		helpers.Go(func() { w.keepComparing(running, c) })
	}
	if w.Every > 0 && w.AsResolver {
		helpers.Go(func() { w.keepJudging(running) })
	}
	if w.Every > 0 {
		helpers.Go(func() { w.keepTiming(running) })
	}
	if w.Every > 0 && w.Heartbeat != "" {
		helpers.Go(func() { w.keepBeating(running) })
	}
	if w.Listener != nil {
		helpers.Go(func() { w.serve(running) })
	}
	err := w.passes(ctx)
	stop()
	helpers.Wait()

	if w.Every == 0 && w.AsResolver {
		err = errors.Join(err, w.judgeOnce(ctx))
	}
	if w.Every == 0 && w.Checker != nil && !w.Seen(monitor.Evidence) { // whatever else has failed may be meant to hide a difference
		err = errors.Join(err, w.compare(ctx, newComparison(w.Monitor.Store)))
	}
	if err == nil {
		err = w.saveAlerts()
	}
	if w.Outbox != nil {
		last, cancel := context.WithTimeout(ctx, lastTries)
		defer cancel()
		err = errors.Join(err, w.Outbox.Flush(last))
	}
	if err == nil && w.Every == 0 && w.Heartbeat != "" {
		return w.beat(ctx)
	}
	return err
}

func (w *Watch) passes(ctx context.Context) error {
	err := w.Monitor.Pass(ctx)
	for {
		w.raiseGathered() // evidence may end a pass before its reports are flushed
		if w.Every == 0 || ctx.Err() != nil || w.flushPrinted() != nil || w.Seen(monitor.Evidence) && !w.Follow {
			return err
		}
		w.noteNames()
		w.notePass(ctx, err)
		err = w.nextPass(ctx, err)
	}
}

// nextPass returns the last pass's error if ctx ends first.
func (w *Watch) nextPass(ctx context.Context, last error) error {
	if !w.Follow {
		if w.pause(ctx) {
			w.reload(w.readLists())
		}
		if ctx.Err() != nil {
			return last
		}
		return w.Monitor.Pass(ctx)
	}
	var edited bool
	var list *monitor.List
	var unread error
	err := w.Monitor.Follow(ctx, func() {
		edited = w.pause(ctx)
		if edited {
			list, unread = w.readLists()
		}
	})
	if edited && ctx.Err() == nil {
		w.reload(list, unread)
		err = w.Monitor.Follow(ctx, func() {})
	}
	if ctx.Err() != nil {
		return last
	}
	return err
}

// pause waits until the next pass is due, and reports whether that is because a list has been edited.
func (w *Watch) pause(ctx context.Context) (edited bool) {
	wait := w.Every
	if w.Follow && w.lastProblem() != nil {
		wait = min(wait, max(afterFailure, time.Since(w.reading.since)/4))
	}
	due, state := time.After(wait), w.Lists.state()
	if state != w.Lists.read {
		due = time.After(max(wait, 2*settle))
	}
	for {
		select {
		case <-ctx.Done():
			return false
		case <-due:
			return false
		case <-time.After(settle):
		}
		before := state
		state = w.Lists.state()
		if state == before && state != w.Lists.read {
			return true
		}
	}
}

// afterFailure is how soon a following monitor tries again, since it may not be following meanwhile.
// It then waits longer and longer, for each pass may store a whole zone.
const afterFailure = 2 * time.Second

func (w *Watch) readLists() (*monitor.List, error) {
	names, expected, err := w.Lists.Read()
	return monitor.NewList(names, expected), err
}

// reload takes what [Watch.readLists] has returned. It keeps the old lists if the new ones cannot be used.
func (w *Watch) reload(list *monitor.List, err error) {
	if err == nil {
		err = w.Monitor.SetList(list)
	}
	if err != nil {
		err = fmt.Errorf("the edited list is not in use, and the earlier one is still watched: %w", err)
		w.Complain(err)
		w.announce(alert.Failing, fmt.Sprintf("halden monitor on %s: %v", hostname(), err))
	}
	w.raiseGathered()
	w.noteNames()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.badList = err
}

// noteNames takes up what the monitor watches, and tells the owner if that is more than the lists have.
func (w *Watch) noteNames() {
	var unlisted error
	if names := w.Monitor.Unlisted(); len(names) > 0 {
		unlisted = fmt.Errorf("left out of the list, and still watched: %s\nComplete the list, or give --forget if that is what you want", monitor.Several(names))
	}
	w.mu.Lock()
	known := fmt.Sprint(unlisted) == fmt.Sprint(w.unlisted)
	w.names, w.unlisted = w.Monitor.Names, unlisted
	w.mu.Unlock()
	if unlisted != nil && !known {
		w.Complain(unlisted)
		w.announce(alert.Failing, fmt.Sprintf("halden monitor on %s: %v", hostname(), unlisted))
	}
}

func (w *Watch) report(e monitor.Event) {
	if e.Kind == monitor.Uncovered { // it is about the monitor, and not the log
		w.Complain(errors.New(e.String()))
	} else {
		w.print(e)
	}
	w.gather(e)
}

func (w *Watch) print(e monitor.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen[e.Kind] = true
	if e.Kind == monitor.Checked {
		w.status.Statement = e.Number
	}
	w.Print(e)
}

func (w *Watch) flushPrinted() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Flush()
}

// flush lets the monitor move its place only if all that it has reported is safe.
func (w *Watch) flush() error {
	return errors.Join(w.saveAlerts(), w.flushPrinted())
}
