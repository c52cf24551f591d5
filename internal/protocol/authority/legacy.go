package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
)

// A leader may fail before it has judged all that it inherits, so its plans leave the older feeds to its successors. But those
// feeds still have any change that it has passed over, and once a later one is drafted, nothing shows that. So it drafts no
// later one until it has disowned them, and does that only once most of its set have the rest in its own feed.

// A legacy is which feeds a leader leaves.
type legacy struct {
	ancestor  wire.Ballot // see [wire.Plan.Since]
	withheld  uint64      // the first place in its feed that may follow a change that was passed over; or 0
	settledAt time.Time   // when it had judged all
}

// withholds reports whether no statement may take the change at that place in the feed yet.
func (l *legacy) withholds(seq uint64) bool { return l.withheld != 0 && seq >= l.withheld }

// bequeath leaves the feeds that the newest plan names, unless a change of theirs may undo one that only this leader's claim
// could tell from the others. What version 5 acknowledged must stay to be found.
func (d *desk) bequeath(f *paxos.Findings) {
	plan := &f.Newest.Plan
	// A replica that a renewal has not heard may have a stray feed.
	mayStray := plan.Ballot != plan.Feed && len(plan.Set) < len(f.Orders.Replicas)
	mayUndo := slices.ContainsFunc(f.Chain, func(o *paxos.Report) bool {
		return !isPlanned(o.Tip, plan) && o.Statement.PayloadSize() > 0 && !(d.disowned && o.IsDraftOf(plan.Ballot))
	})
	if !d.imports && (plan.Ballot.IsOld() || mayStray || mayUndo || d.fork != nil) {
		return
	}
	if d.ancestor = plan.Since; !d.imports && !d.disowned {
		d.withheld = 1 // the last leader may have passed over one that no backlog at hand has
	}
}

// passOver notes that the leader goes on without a change of the older feeds.
func (r *Replica) passOver() {
	if d := &r.leading.desk; !d.imports && d.ancestor != r.backlog.Feed && d.withheld == 0 {
		d.withheld = r.backlog.Fed + 1
	}
}

// tendLegacy waits for the set's disks. They may be full, so it holds up changes for that only as long as for a backlog.
func (r *Replica) tendLegacy() {
	g := r.leading
	if d := &g.desk; d.settled != 0 && d.ancestor != r.backlog.Feed && (g.term.Stored()+1 >= d.settled || d.withheld != 0 && r.now.Sub(d.settledAt) > inheritFor) {
		r.disown()
	}
}

// disown leaves the leader's successors only its own feed.
func (r *Replica) disown() {
	g := r.leading
	g.desk.ancestor, g.desk.withheld, g.dirty = r.backlog.Feed, 0, true
}
