package transport

import "time"

// Waking up is most of what an idle witness costs, so one slow timer does all that
// is never urgent.
const (
	sweepEvery = 10 * time.Second
	// keepAlive, with a sweep on top, is within the 30 s that routers remember.
	keepAlive   = 18 * time.Second
	forgetAfter = 2 * time.Minute
)

func (t *Transport) sweep() {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-t.closed:
			return
		case <-ticker.C:
			t.keyring.expire(time.Now())
			t.withEach(func(p *peer) { p.tidy(time.Now()) })
		}
	}
}

func (p *peer) tidy(now time.Time) {
	p.expireAssemblies(now.Add(-sweepEvery))
	p.unsent = nil
	if now.Sub(p.heard) > followFor {
		p.seekAtHome(now)
	}
	// A witness says hello to each replica often enough, and at a better moment.
	if p.kept && !p.name.IsReplica() && now.Sub(p.spoke) > keepAlive {
		p.holdOpen(now)
	}
	located := p.announced != "" && !p.name.IsReplica()
	if !p.kept && !located && len(p.backlog) == 0 && p.outbox.empty() && now.Sub(p.spoke) > forgetAfter && now.Sub(p.heard) > forgetAfter {
		p.forgotten = true
		p.disconnect()
		p.stopAsking()
		p.t.mu.Lock()
		delete(p.t.peers, p.name)
		p.t.mu.Unlock()
	}
}

// keep also has both ends work out their key before a statement waits for it.
func (p *peer) keep(kept bool, now time.Time) {
	if kept && !p.kept {
		p.holdOpen(now)
	}
	p.kept = kept
}

// holdOpen is left to the witnesses: it is they who may be behind routers, and a
// replica has thousands of peers.
func (p *peer) holdOpen(now time.Time) {
	if !p.t.self.IsReplica() {
		p.search(now)
		p.emit(p.route(), now, []byte{keepFrame})
	}
}
