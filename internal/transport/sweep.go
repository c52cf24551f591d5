package transport

import (
	"maps"
	"time"
)

// Waking up is most of what an idle witness costs, so there is no timer for each
// peer. All are looked at now and then, and those with something under way often.
const (
	sweepAllEvery = 4 * time.Second
	sweepEvery    = 500 * time.Millisecond

	idleTimeout = 6 * time.Second // of a connection that neither end keeps
	// keptTimeout, for one that only the far end keeps, lets an outage end
	// without 2,000 new handshakes.
	keptTimeout = 15 * time.Minute
	// keepAlive, with a sweep on top, is within the 30 s that routers remember.
	keepAlive = 25 * time.Second
)

func (t *Transport) sweepAll() {
	ticker := time.NewTicker(sweepAllEvery)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		t.mu.Lock()
		maps.DeleteFunc(t.probes, func(_ nonce, p probe) bool { return now.Sub(p.at) > probeTimeout })
		t.mu.Unlock()
		t.withEach(func(p *peer) {
			if p.tidy(now); p.forgettable(now) {
				p.forgotten = true
				t.mu.Lock()
				delete(t.peers, p.name)
				t.mu.Unlock()
			}
		})
	}
}

// tidy does what is never urgent.
func (p *peer) tidy(now time.Time) {
	p.recent.expire(now)
	c := p.current()
	if c == nil {
		return
	}
	c.partial.expire(now)
	timeout := idleTimeout
	if c.theyKeep {
		timeout = keptTimeout
	}
	if !p.kept && !p.waiting() && now.Sub(c.used) > timeout {
		c.close(codeDone, "idle")
	} else if p.kept && now.Sub(c.spoke) > keepAlive {
		// If the far end has restarted, this also gets the connection made anew.
		c.express(fragments(keepFrames[true][headerSize:]), nil, now)
	}
}

// forgettable reports whether nothing would be lost with p.
func (p *peer) forgettable(now time.Time) bool {
	located := p.address != "" && !p.name.IsReplica()
	return len(p.conns) == 0 && !p.kept && !located && !p.restless && p.abandon == nil && now.Sub(p.used) > time.Minute
}

// stir has p swept soon.
func (p *peer) stir() {
	if p.restless {
		return
	}
	p.restless = true
	t := p.t
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.restless = append(t.restless, p); len(t.restless) == 1 {
		time.AfterFunc(sweepEvery, t.sweep)
	}
}

func (t *Transport) sweep() {
	t.mu.Lock()
	restless := t.restless
	t.restless = nil
	t.mu.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	now := time.Now()
	for _, p := range restless {
		p.use(func(p *peer) {
			p.restless = false
			p.sweep(now)
		})
	}
}

// sweep moves along whatever is under way, and stirs p again if it is not done.
func (p *peer) sweep(now time.Time) {
	for lane := range p.queues {
		p.t.dropped.Add(p.queues[lane].expire(now))
	}
	c := p.current()
	if c == nil {
		p.flush(now)
		return
	}
	if now.Sub(c.born) > 3*time.Second {
		for _, old := range p.conns {
			if old != c {
				old.close(codeDone, "replaced")
			}
		}
	}
	if c.watch(now) || len(p.conns) > 1 {
		p.stir()
	}
	if c.overdue(now) {
		c.mute = c.mute || !now.Before(p.verdictAt)
		p.seek(now)
		return
	}
	if c.acknowledged() && p.abandon == nil {
		c.confirmed, p.failures = true, 0
	}
	p.flush(now)
}
