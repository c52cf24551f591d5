package writeapi

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A change gets no answer until its statement is published, so silence may mean a slow statement or a replica that
// is paused or cut off. To tell them apart, a client with changes under way asks the replica for a key that nobody
// has used. A replica says 404 to that only after a word with a leader, to whom it also keeps sending its changes.
// All of a client's changes share one such probe at a time.

const (
	probeEvery = 100 * time.Millisecond
	// trustFor is how long an answered probe vouches for the changes that were sent before it. It spans several
	// probes, since one that is late would otherwise have thousands of changes sent twice.
	trustFor = 600 * time.Millisecond
)

// A prober is what a client knows of one replica's touch with the leader.
type prober struct {
	mu       sync.Mutex
	watchers int                // changes that are under way to the replica
	stop     context.CancelFunc // ends the probes; nil while there is no watcher
	proved   time.Time          // when the last probe that got its 404 was sent

	// silent is set from when a probe is overdue until the replica next answers that or a change. New changes
	// then go to another replica too at once. Each would otherwise wait for this one, and miss a statement.
	silent atomic.Bool
}

// A watch is one change's wait for a replica, which is probed meanwhile. The zero value waits for none.
type watch struct {
	prober *prober
	since  time.Time // when the change was sent
}

// begin is called as the change is sent to a server.
func (w *watch) begin(c *Client, server string) {
	p := &c.lane(server).prober
	w.prober = p
	w.since = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers++
	if p.watchers == 1 {
		ctx, cancel := context.WithCancel(context.Background())
		p.stop = cancel
		go c.probe(ctx, server, p)
	}
}

// end may be called at any time.
func (w *watch) end() {
	p := w.prober
	if p == nil {
		return
	}
	w.prober = nil
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers--
	if p.watchers == 0 {
		p.stop()
		p.stop = nil
	}
}

func (c *Client) probe(ctx context.Context, server string, p *prober) {
	unused := request{method: "GET", path: "/changes/" + rand.Text()}
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		overdue := time.AfterFunc(hedgeAfter+2*c.slowest.get(), func() { p.silent.Store(true) })
		_, err := c.attempt(ctx, server, unused, began)
		overdue.Stop()
		refusal, refused := errors.AsType[*Refusal](err)
		if refused && refusal.Status == http.StatusNotFound {
			c.slowest.note(time.Since(began))
			p.prove(began)
		}
	}
}

func (p *prober) prove(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.proved = at
	p.silent.Store(false)
}

// trustLeft returns how long it is until the change should go to another replica too, if probes took no time.
func (w *watch) trustLeft() time.Duration {
	p := w.prober
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.proved.Before(w.since) {
		return time.Until(w.since) + probeEvery + hedgeAfter
	}
	return time.Until(p.proved) + trustFor
}
