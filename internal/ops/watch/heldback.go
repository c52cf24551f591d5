package watch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/snapshot"
)

// A resolver with a whole copy holds a broken version of the zone back, and serves the last sound one. So the repair of a
// hijack counts only once a sound version has it. To judge a large signed zone takes long, so no alert waits for that.

// A standing is what is known of the zone that resolvers serve. The file standingName has it.
type standing string

const (
	unknown standing = ""        // no version has been found sound
	settled standing = "settled" // a sound version has the present records of the watched names
	changed standing = "changed" // those have changed since the last version that was found sound

	standingName = "monitor-standing"
	judgeEvery   = 2 * time.Second
)

type heldBack struct {
	store client.Store // may be nil

	// These are for one goroutine.
	judge   resolver.Judge
	judged  *snapshot.Snapshot
	verdict error // on that

	mu        sync.Mutex
	zone      *snapshot.Snapshot // the monitor's latest, or nil
	number    uint64             // of its statement
	touchedAt uint64             // the last statement in this run that has changed the watched names
	standing  standing
	stored    standing
}

func newHeldBack(store client.Store) *heldBack {
	h := &heldBack{store: store}
	if store != nil {
		data, _ := store.Load(standingName)
		h.stored = standing(data)
	}
	h.standing = h.stored
	return h
}

// reach is the monitor's Reached.
func (h *heldBack) reach(number uint64, zone *snapshot.Snapshot, touched bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.zone, h.number = zone, number
	if !touched {
		return
	}
	h.touchedAt = number
	if h.standing == settled {
		h.standing = changed
	}
}

// save must come before the monitor's place moves past a change.
func (h *heldBack) save() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.store == nil || h.standing == h.stored {
		return nil
	}
	err := h.store.Save(standingName, []byte(h.standing))
	if err == nil {
		h.stored = h.standing
	}
	return err
}

// check judges the latest zone. It returns a problem if resolvers may serve other records for the watched names than that has.
func (h *heldBack) check(ctx context.Context) (_ standing, problem error) {
	h.mu.Lock()
	zone, number, before := h.zone, h.number, h.standing
	h.mu.Unlock()
	if zone == nil || zone.Len() == 0 && before == unknown {
		return before, nil
	}
	if h.judged == nil || h.judged.Root() != zone.Root() {
		verdict := make(chan error, 1)
		go func() { verdict <- h.judge.Check(zone) }()
		select {
		case <-ctx.Done():
			return before, ctx.Err()
		case h.verdict = <-verdict:
			h.judged = zone
		}
	}
	if h.verdict != nil && before != settled {
		return before, fmt.Errorf("resolvers hold the zone of statement %d back as broken, and may serve earlier records of your names, even a hijack that the log has undone: %w", number, h.verdict)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.verdict == nil && h.touchedAt <= number {
		h.standing = settled
	} else if h.verdict == nil {
		h.standing = changed
	}
	return h.standing, nil
}

// judgeOnce is for a single run. That judges the zone only if a watched name has changed.
func (w *Watch) judgeOnce(ctx context.Context) error {
	h := w.heldBack
	if h.standing == settled {
		return nil
	}
	standing, problem := h.check(ctx)
	if problem == nil || ctx.Err() != nil {
		return errors.Join(problem, h.save())
	}
	a := alert.New(alert.Failing, fmt.Sprintln("held back", today(), h.touchedAt), problem.Error())
	if w.Outbox != nil && !w.Outbox.Has(a.ID) {
		w.raise(a, nil)
	}
	if standing == unknown {
		w.Complain(problem)
		return nil
	}
	return problem
}

// keepJudging raises an alert when resolvers begin to lag behind the watched names, and another when that ends.
func (w *Watch) keepJudging(ctx context.Context) {
	key, told := new(outage), false
	for wait := time.Duration(0); sleep(ctx, wait); {
		began := time.Now()
		standing, problem := w.heldBack.check(ctx)
		if ctx.Err() != nil {
			return
		}
		wait = max(min(w.Every, judgeEvery), time.Since(began))
		w.mu.Lock()
		w.outages[key] = problem
		if standing == unknown { // it has seen no repair, and the log may never have had a sound zone
			w.outages[key] = nil
		}
		w.mu.Unlock()
		if problem != nil && !told {
			w.Complain(problem)
			w.announce(alert.Failing, problem.Error())
		} else if problem == nil && told {
			w.announce(alert.Recovered, "the zone is sound again, so resolvers serve the log's records of your names")
		}
		told = problem != nil
	}
}
