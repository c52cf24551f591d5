package watch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/snapshot"
)

// A resolver with a whole copy holds a broken version of the zone back, and serves the last sound one, which may have a hijack.
// A light resolver serves the broken one, in which a name may fail for a record that is not its own. So while the zone is
// broken, the log does not show what an owner's names resolve to. To judge a large signed zone takes long, so no alert waits for that.

const (
	// soundName is the file that has the root of a version which was found sound.
	soundName  = "monitor-sound"
	judgeEvery = 2 * time.Second
)

type heldBack struct {
	store client.Store // may be nil

	// These are for one goroutine.
	judge   resolver.Judge
	judged  *snapshot.Snapshot
	verdict error  // on that
	sound   string // the root of the last sound version. It is "" if there has been none, as in a new log

	mu     sync.Mutex
	first  *snapshot.Snapshot // the zone with which the monitor has begun, until one is judged
	zone   *snapshot.Snapshot // its latest, or nil
	number uint64             // of that one's statement
}

func newHeldBack(store client.Store) *heldBack {
	h := &heldBack{store: store}
	if store != nil {
		data, _ := store.Load(soundName)
		h.sound = string(data)
	}
	return h
}

// reach is the monitor's Reached.
func (h *heldBack) reach(number uint64, zone *snapshot.Snapshot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.zone == nil {
		h.first = zone
	}
	h.zone, h.number = zone, number
}

func (h *heldBack) save() error {
	if h.store == nil {
		return nil
	}
	return h.store.Save(soundName, []byte(h.sound))
}

// check returns a problem if the latest zone is broken. It must not be called again once ctx has ended.
func (h *heldBack) check(ctx context.Context) (problem error) {
	h.mu.Lock()
	first, zone, number := h.first, h.zone, h.number
	h.first = nil
	h.mu.Unlock()
	if zone == nil || rootOf(zone) == h.sound || zone.Len() == 0 && h.sound == "" {
		return nil
	}
	if h.judged == nil || h.judged.Root() != zone.Root() {
		known, verdict := first != nil && rootOf(first) == h.sound, make(chan error, 1)
		go func() {
			if known {
				h.judge.Recall(first) // or else all of the zone is checked
			}
			verdict <- h.judge.Check(zone)
		}()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case h.verdict = <-verdict:
			h.judged = zone
		}
	}
	if h.verdict != nil {
		return fmt.Errorf("resolvers hold the zone of statement %d back as broken. They may serve earlier records of your names, "+
			"even a hijack that the log has undone, and light ones may fail for them: %w", number, h.verdict)
	}
	h.sound = rootOf(zone)
	return nil
}

func rootOf(zone *snapshot.Snapshot) string { return fmt.Sprint(zone.Root()) }

// judgeOnce is for a single run. That judges only what differs from the zone of the last run, if that was sound.
func (w *Watch) judgeOnce(ctx context.Context) error {
	h, before := w.heldBack, w.heldBack.sound
	problem := h.check(ctx)
	if h.sound != before {
		return h.save()
	}
	if problem == nil || ctx.Err() != nil {
		return problem
	}
	if w.Outbox != nil {
		a, due := w.Outbox.OfState(alert.Failing, fmt.Sprintln("broken since", h.sound), problem.Error())
		if due {
			w.raise(a, nil)
		}
	}
	if h.sound == "" {
		w.Complain(problem)
		return nil
	}
	return problem
}

// keepJudging raises an alert when the zone breaks, and another when it is sound again.
func (w *Watch) keepJudging(ctx context.Context) {
	h, key, told := w.heldBack, new(outage), false
	saved := h.sound != ""
	for wait := time.Duration(0); sleep(ctx, wait); {
		began := time.Now()
		problem := h.check(ctx)
		if ctx.Err() != nil {
			return
		}
		wait = max(min(w.Every, judgeEvery), time.Since(began))
		if h.sound != "" {
			saved = saved || h.save() == nil
			w.mu.Lock()
			w.outages[key] = problem
			w.mu.Unlock()
		}
		if problem != nil && !told {
			w.Complain(problem)
			w.announce(alert.Failing, problem.Error())
		} else if problem == nil && told {
			w.announce(alert.Recovered, "the zone is sound again, so resolvers serve the log's records of your names")
		}
		told = problem != nil
	}
}
