package authority

import (
	"encoding/hex"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/standby"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Earlier releases acknowledged a change before it was published, and kept such changes in the replicas' folders. This file is
// their migration: the leader that directly follows such a release submits the leftovers once, in order, before it takes any other change.
// If the log has gone on without them, they are dropped, since one might undo a later change.
const (
	// leftoverPatience is how long the gate may put off one leftover.
	leftoverPatience = 12 * time.Second
	// leftoverBatchWait is how long a leader looks for the bytes of a large one, before it believes that no replica has them.
	leftoverBatchWait = 3 * time.Second
	// leftoverFeedWait is how long it waits for a standby to have those that it has queued behind a dropped one.
	leftoverFeedWait = 3 * time.Second
)

// A replay is a leader's progress with the leftovers. The zero value has none.
type replay struct {
	feed      wire.Ballot  // in which they were taken
	open      bool         // a successor may replay the same feed, since none has passed one that is dropped
	dropped   bool         // one has been
	needsRoom bool         // the first waits for the queue to be published
	promised  bool         // they are of version 5, whose acknowledgement was final
	changes   wire.Changes // those still to be submitted
	offerAt   time.Time    // when the first is next offered to the gate; zero until it has been offered
	giveUpAt  time.Time    // when the first is dropped; zero until the gate has put it off
	closeBy   time.Time    // when open ends at the latest; zero until all behind a dropped one are queued
}

// fetchLeftovers returns the longest copy that a claim has found, or nil if there is none. The claim must wait until it is ready.
func (r *Replica) fetchLeftovers(f *paxos.Findings) (leftovers *wire.Taken, ready bool) {
	plan := &f.Newest.Plan
	holders := slices.DeleteFunc(slices.Clone(f.Standings), func(s paxos.Standing) bool {
		isStaleFolder := plan.Ballot.IsOld() && s.Plan.Rank != plan.Rank
		return s.Backlog.Size == 0 || s.Feed.Ballot != standby.LeftoverFeed(plan) || isStaleFolder
	})
	if len(holders) == 0 || r.leading != nil {
		return nil, true
	}
	best := slices.MaxFunc(holders, func(a, b paxos.Standing) int { return a.Feed.Compare(b.Feed) })
	data := r.fetcher.Get(best.Backlog)
	if data == nil {
		r.fetcher.Fetch(best.Backlog, 0, []core.Peer{best.Peer})
		r.fetcher.Retry(best.Backlog, blobs.RefetchAfter)
		return nil, false
	}
	leftovers = new(wire.Taken)
	if wire.Unmarshal(data, leftovers) != nil {
		return nil, true
	}
	return leftovers, true
}

// newReplay takes those of the leftovers that nothing in the new leader's chain can have overtaken.
func (r *Replica) newReplay(leftovers *wire.Taken, f *paxos.Findings) replay {
	if leftovers == nil {
		return replay{}
	}
	plan, top := &f.Newest.Plan, r.top()
	isConverted := plan.Ballot.IsOld() && f.Edition.Ballot.IsOld()
	isPlanned := top.Number <= plan.Head || top.Number <= plan.Top() && slices.Equal(top.Bytes, plan.Pending[top.Number-plan.Head-1].Bytes)
	found := len(leftovers.Changes)
	changes := slices.DeleteFunc(leftovers.Changes, func(c wire.Change) bool {
		hasPlace := c.Seq != 0 && c.Seq <= leftovers.Last
		return !hasPlace || !isPlanned && !(isConverted && c.AsOf >= f.Lodged)
	})
	if len(changes) < found {
		r.env.Log.Warn("changes that waited at the upgrade are dropped, because the log has gone on: submit again any that have no receipt", "changes", found-len(changes))
	}
	return replay{feed: leftovers.Feed, open: len(changes) > 0, promised: plan.Unranked, changes: changes}
}

// replayLeftovers offers the gate one at a time, so that none overtakes another. It reports whether all are published or dropped.
// Until then the replicas keep them for a successor.
func (r *Replica) replayLeftovers() bool {
	d := &r.leading.admission
	for range 256 { // about 10 ms
		isDrained := r.backlog.Oldest() > r.backlog.Fed
		if d.replay.holdsQueue() && (len(d.replay.changes) == 0 || d.replay.needsRoom) {
			r.closeOldFeed()
		}
		if len(d.replay.changes) == 0 {
			return isDrained
		}
		unfit := ""
		c := &intake.Change{Change: d.replay.changes[0]}
		switch {
		case d.gate.Has(c.ID):
			return false
		case r.hasTaken(c.ID):
			d.replay.next()
		case r.obstacleTo(c) != nil || d.binding(c) != nil:
			unfit = "it is refused, too old, or of a revoked token"
		case c.IsBatch() && r.blobs.Fetch(c.Stored, 0, r.neighbours).Data() == nil:
			if !r.blobs.IsLost(c.Stored, leftoverBatchWait, len(r.others)) {
				return false
			}
			unfit = "no replica in touch has all of it"
		case c.Promised && d.replay.open && !d.replay.dropped: // once one is dropped, the rest may be wrong without it
			r.backlog.Take(c)
			r.noteTaken(c)
		case r.now.Before(d.replay.offerAt):
			return false
		case !d.replay.giveUpAt.IsZero() && r.now.After(d.replay.giveUpAt):
			unfit = "the gate keeps putting it off"
		default:
			r.offerLeftover(c)
		}
		if unfit != "" && d.replay.open && !d.replay.dropped && !isDrained {
			return false // the queue is held after a drop, so all before it are published first
		}
		if unfit != "" {
			r.dropLeftover(unfit)
		}
	}
	r.again()
	return false
}

// closeOldFeed puts the leader's own feed in its place, once the standbys in touch have that.
func (r *Replica) closeOldFeed() {
	g := r.leading
	p := &g.admission.replay
	if p.closeBy.IsZero() {
		p.closeBy = r.now.Add(leftoverFeedWait)
		g.dirty = true // what a plan follows is sent until it has come
	}
	lags := func(peer core.Peer) bool {
		c := g.term.Copy(peer)
		return c == nil || c.Fed < r.backlog.Fed
	}
	if r.now.Before(p.closeBy) && slices.ContainsFunc(r.neighbours(), lags) {
		return
	}
	p.open = false
	g.dirty = true
}

func (r *Replica) offerLeftover(c *intake.Change) {
	d := &r.leading.admission
	if !d.replay.offerAt.IsZero() && d.replay.giveUpAt.IsZero() {
		d.replay.giveUpAt = r.now.Add(leftoverPatience)
	}
	d.replay.offerAt = r.now.Add(timing.Chores)
	d.gate.Offer(&intake.Change{Change: intake.AsSent(c.Change), Tell: func(error) {}})
	r.wakeGate()
}

func (r *Replica) dropLeftover(because string) {
	p := &r.leading.admission.replay
	r.env.Log.Error("a change that waited at the upgrade is dropped, because "+because+": submit it again", "id", hex.EncodeToString(p.changes[0].ID[:]))
	p.dropped = true
	p.next()
}

// holdsQueue reports whether no statement may take a change yet. A dropped leftover might pass after a later one, and undo it.
// So a successor replays either the old feed, of which nothing behind the drop is published, or this leader's, which has all the rest.
func (p *replay) holdsQueue() bool { return p.open && p.dropped }

func (p *replay) next() {
	p.changes = p.changes[1:]
	p.needsRoom = false
	p.offerAt = time.Time{}
	p.giveUpAt = time.Time{}
}

// describeQueue fills in what a plan says of the leader's queue.
func (d *admission) describeQueue(p *wire.Plan) {
	p.Since = p.Feed
	if d.takesNew {
		p.Settled = 1
	} else if d.replay.open {
		p.Since = d.replay.feed
		p.Unranked = d.replay.promised
	}
}
