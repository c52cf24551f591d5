package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/ops/metrics"
)

const (
	// The owner is told once a task has failed for so long. A shorter outage is caught up with.
	failingAfter = 5 * time.Minute
	beatEvery    = time.Minute
	// A pass ends once it has caught up with the log. A monitor whose pass is so much overdue is not well.
	behindAfter = time.Minute
)

// "halden setup" waits for as long as a service says that it is at work.
var (
	errStarting    = errors.New(resolver.AtWork + "reading the log")
	errNotCompared = errors.New(resolver.AtWork + "asking the zone's DNS servers")
)

func hostname() string {
	name, _ := os.Hostname()
	return cmp.Or(name, "this machine")
}

// An outage is the state of one of the watch's tasks.
type outage struct {
	task  string
	since time.Time // it was last done, or the watch began
	told  bool      // the owner has heard that it fails
}

// note takes the outcome of one try at a task.
func (w *Watch) note(o *outage, err error) {
	w.mu.Lock()
	w.outages[o] = err
	w.mu.Unlock()
	if err == nil {
		if o.told {
			w.announce(alert.Recovered, fmt.Sprintf("halden monitor on %s can %s again", hostname(), o.task))
		}
		o.since, o.told = time.Now(), false
		return
	}
	w.Complain(err)
	if !o.told && time.Since(o.since) >= failingAfter {
		o.told = true
		w.announce(alert.Failing, fmt.Sprintf("halden monitor on %s has not been able to %s since %s\n%v", hostname(), o.task, o.since.UTC().Format(time.RFC3339), err))
	}
}

func (w *Watch) notePass(ctx context.Context, err error) {
	w.mu.Lock()
	w.passed = time.Now()
	if err == nil {
		w.status.Checked = w.passed
	}
	w.mu.Unlock()
	w.note(&w.reading, err)
	if err == nil && w.Outbox != nil {
		ctx, cancel := context.WithTimeout(ctx, proofTimeout)
		defer cancel()
		w.noteFork(w.maker.Prepare(ctx)) // an alert would try again
	}
}

var errBehind = errors.New("a pass is stuck, or far behind the log")

// keepTiming tells the owner of a pass that does not end, and so cannot fail.
func (w *Watch) keepTiming(ctx context.Context) {
	pace := &outage{task: "keep up with the log"}
	for sleep(ctx, behindAfter) {
		w.timePass(pace)
	}
}

func (w *Watch) timePass(pace *outage) {
	w.mu.Lock()
	pace.since = w.passed.Add(w.Every)
	w.mu.Unlock()
	if time.Since(pace.since) >= failingAfter {
		w.note(pace, errBehind)
	} else {
		w.note(pace, nil)
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (w *Watch) lastProblem() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.outages[&w.reading]
}

// health returns an error unless a change would reach the owner now.
func (w *Watch) health() (status metrics.Monitor, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	status = w.status
	status.Names, status.Alerts = len(w.names), maps.Clone(status.Alerts)
	if w.Outbox != nil {
		status.Undelivered, err = w.Outbox.Waiting()
	}
	if w.outages[&w.reading] == nil && time.Since(w.passed) > w.Every+behindAfter {
		err = errors.Join(err, errBehind)
	}
	problems := slices.SortedFunc(maps.Values(w.outages), func(a, b error) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	err = errors.Join(append(problems, w.badList, w.unlisted, err)...)
	status.Well = err == nil
	return status, err
}

func (w *Watch) beat(ctx context.Context) error {
	err := alert.Beat(ctx, w.Heartbeat)
	if err != nil {
		return fmt.Errorf("sending the heartbeat: %w", err)
	}
	return nil
}

// keepBeating beats once a minute while all is well, and as soon as it is again.
func (w *Watch) keepBeating(ctx context.Context) {
	for ctx.Err() == nil {
		wait := time.Second
		_, unwell := w.health()
		if unwell == nil {
			wait = beatEvery
			err := w.beat(ctx)
			if err != nil && ctx.Err() == nil {
				w.Complain(err)
			}
		}
		sleep(ctx, wait)
	}
}

func (w *Watch) serve(ctx context.Context) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metrics.Handler(func(context.Context) (metrics.Source, error) {
		status, _ := w.health()
		return status, nil
	}))
	mux.HandleFunc("GET /readyz", func(out http.ResponseWriter, _ *http.Request) {
		status, err := w.health()
		if err != nil {
			http.Error(out, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintf(out, "watching %d names, checked up to statement %d\n", status.Names, status.Statement)
	})
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	server.Serve(w.Listener)
}
