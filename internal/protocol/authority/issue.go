package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// issuer is a leader's state for making statements.
type issuer struct {
	ahead
	tick  int64  // of the last draft
	seen  uint64 // the changes that had been taken by the last draft in which they could ride
	begun bool   // the first zone is on its way

	ownHandover uint64 // the last that it has drafted and lodged under one ballot, and seen published: see [Replica.mayWaive]

	limit snapshot.Limit // the least that its statements state

	opensAt   time.Time // see [Replica.firstDraftAt]
	claimedAt time.Time // when it began to lead; zero if that was by a hand-down

	wantingSince time.Time // since when something has waited for direct paths that it lacks; or zero
	pausedAt     time.Time // see [pauseFor]
}

// keepTime issues a statement if one is due, and sends ahead the changes of the next.
// A tick that has passed is due until the next: so a new leader makes up for it at once,
// and ticks merge while it must wait.
func (r *Replica) keepTime() {
	g, interval := r.leading, int64(r.config.Interval)
	wall := r.env.Clock.Wall().UnixNano()
	tick := wall - wall%interval
	r.due(r.env.Clock.Now().Add(time.Duration(tick + interval - wall)))
	// Not "later than", or a leader whose clock was ahead would stop all that follow it.
	switch next := tick + interval; {
	case g.tick == tick:
		r.issueEarly(next, time.Duration(next-wall))
	case g.tick != next || len(r.pending) == 0:
		r.issue(tick)
	}
	cutBefore := g.cutAt
	r.cut(wall, tick+interval)
	if g.cutAt != cutBefore && g.cutAt >= tick+interval-int64(lead) {
		r.cutSeats()
	}
}

// issue drafts the statement of that tick, unless it has to wait.
func (r *Replica) issue(tick int64) {
	g, interval := r.leading, int64(r.config.Interval)
	top := r.top()
	// The new roster signs nothing before it has seen the handover's certificate.
	if top.Number >= r.head.Number+cosign.Window || top.Roster.ID() != r.head.Roster.ID() || r.pauses() {
		return
	}

	if r.now.Before(g.opensAt) {
		r.due(g.opensAt)
		return
	}

	// Behind a statement that is overdue, or behind the first, which is a whole zone,
	// others would only queue. Each would lengthen the way back to being on time.
	if r.triedFor() > timing.Restamp || top.Number > 0 && r.head.Number == 0 {
		return
	}

	waived := r.head.Roster != g.term.Roster // a ballot ends at a handover
	if waived && !r.mayWaive(tick) {
		return
	}
	mustBeEmpty := top.Number > 0 && top.Statement.Handover != nil && (waived || !r.mayFollowWithChanges(top.Number))
	var handover *cosign.Handover
	var batchData []byte
	var p payload
	queue := r.queue()
	if !mustBeEmpty {
		gateView{r}.StateLimit(r.config.Limit)
		top = top.Raised(g.limit)
		handover, batchData = r.readyHandover()
		if handover != nil && r.succession.Next.Authority != r.head.Roster.Authority {
			top = r.withOwnLimit(top)
		}
		p = r.choose(queue, handover)
	}
	if p.batch != nil {
		batchData = g.batchData
	} else if top.Number == 0 && r.zone != nil {
		r.begin()
		return
	} else if top.Number == 0 && r.noZone != nil {
		r.complain("the log has not begun after all: put back the first zone, and restart this replica", "error", r.noZone)
		return
	}
	batch, inline := p.batch, append(changesOf(p.segments), p.piggybacked...)
	inlineData := p.join(queue)
	var tip *ledger.Tip
	var err error
	if prepared, ok := r.blobs.Prepared(g.batchDigest); ok && batch != nil {
		tip, err = top.NextWith(prepared, inlineData, nil)
	} else {
		r.expectWork(len(batchData) + len(inlineData))
		tip, err = top.Next(batchData, inlineData, handover)
	}
	if err == nil {
		err = tip.Snapshot.CheckWithin(tip.Limit) // the gate rules that out, and it would stop the log for good
	}
	if err != nil {
		r.complain("cannot make a statement", "error", err)
		g.tick = tick
		return
	}
	l := &pendingStatement{Number: tip.Number, tip: tip, since: r.now.Add(r.untilTick(tick))}
	l.Planned = wire.Planned{Bytes: tip.Bytes, Tick: tick, Batch: intake.Seqs(batch), Inline: intake.Seqs(inline), Parts: p.parts()}
	r.noteDrafted(l, slices.Concat(batch, inline))
	r.standby.Keep(r.now, tip.Statement.Changes, inlineData)
	r.pending, g.dirty = append(r.pending, l), true
	if waived {
		g.term.Waive(l.Number)
	} else {
		r.lodge(l)
		g.term.NoteEarly(p.early)
	}
	if g.tick != 0 && tick > g.tick {
		r.counters.MergedTicks += uint64(max(1, (tick-g.tick)/interval) - 1)
	}
	r.counters.Issued++
	r.shareVerdict(tip)
	g.tick = tick
	if !mustBeEmpty {
		g.seen = r.backlog.Fed
	}
	g.named(p)
}

// triedFor is [Replica.stalledFor], less any time before the leader's claim. A threshold of witnesses have answered since.
func (r *Replica) triedFor() time.Duration {
	return min(r.stalledFor(), r.now.Sub(r.leading.claimedAt))
}

// firstDraftAt is for a new leader. Changes have waited for it at every replica, and one that misses its first statement waits an interval more.
func (r *Replica) firstDraftAt() time.Time {
	const judging, longest = 15 * time.Millisecond, 400 * time.Millisecond // a longer round trip is that of a faulty link
	var trip time.Duration
	for _, n := range r.inTouch() {
		trip = max(trip, n.Trip*time.Duration(rank(n.Fresh(r.now) && n.Trip < longest)))
	}
	return r.now.Add(trip + judging)
}

// queue returns the changes that the leader's next statements may take.
func (r *Replica) queue() intake.Queue {
	q := intake.Queue{Changes: r.backlog.Waiting(), Load: r.blobs.Get}
	if r.leading.admission.replay.holdsQueue() {
		q.Changes = nil
	}
	// The gate has verified the zone after each change, and no other that their order could give.
	q.InOrder = !r.config.Policy.Off && (zone.SealsOf(r.top().Snapshot).Any() || q.Signs())
	return q
}

// loadZone reads the first zone, if the log may still have to begin.
func (r *Replica) loadZone() error {
	if r.config.Zone == nil || r.ledger.Head().Number > 0 {
		return nil
	}
	zone, err := r.config.Zone()
	if errors.Is(err, fs.ErrNotExist) && (r.config.Rebuild || r.config.Later != nil) {
		r.noZone = err // its operator says that the log has begun
		return nil
	} else if err != nil {
		return fmt.Errorf("loading the zone: %w", err)
	}
	// Before the first statement, the witnesses know of no higher limit.
	if most := snapshot.Limit(snapshot.MaxSize).Batch(); len(zone) > most {
		return fmt.Errorf("the first zone takes %d MiB, and a log can begin with %d: begin without it, and send it with halden submit --zone", len(zone)>>20, most>>20)
	}
	if err := r.config.Policy.Within(r.Limit()).CheckZone(r.env.Work, zone, r.env.Clock.Wall()); errors.Is(err, gate.ErrOldFirstZone) {
		r.noZone = err // every signed first zone comes to that, and says nothing against a log that has begun
		return nil
	} else if err != nil {
		return fmt.Errorf("the first zone: %w", err)
	}
	if len(zone) > 0 {
		r.zone = newSubmission(r.env.Work, zone, true, true) // a leader that hashed it would be taken for dead
	}
	return nil
}

// begin makes the first zone the first change.
func (r *Replica) begin() {
	if g := r.leading; !g.begun && r.backlog.Count == 0 && g.admission.takesNew {
		g.begun = true
		r.submit(r.zone, func(error) { g.begun = false })
	}
}
