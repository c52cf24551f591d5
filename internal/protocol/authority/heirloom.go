package authority

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A new leader judges again the changes that waited for the last, before it takes any other. None of them is confirmed, so:
//
//   - A change is dropped if it might follow, and so undo, one that was taken after it.
//   - One that a leader has passed over is gone for its successors too.
//   - Each is soon taken or dropped. None is refused: its sender finds that it is gone, and sends it again.
//
// Only those that version 5 acknowledged are taken as they are: see imported.go.
const (
	// inheritFor is how long a new leader waits for what a replica that has fallen silent has of those changes.
	inheritFor = 3 * time.Second
	// putOffFor is how long the gate may let one wait, while the log goes on and has nothing else to publish.
	putOffFor = 12 * time.Second
)

// An inheritance is a leader's progress with that.
type inheritance struct {
	since    time.Time
	backlogs []paxos.Standing          // of the replicas whose backlogs are being fetched
	gathered map[core.Peer]*wire.Taken // those that have come, and the leader's own; nil if none is wanted
	unbroken []core.Peer               // the listed replicas that have answered the claim, and have run since the last

	imports         bool        // see [wire.Plan.Unranked]
	trusted         bool        // the orders are those of the newest plan
	feed            wire.Ballot // of that plan
	oldest, newFrom uint64      // its [wire.Plan.Oldest] and [wire.Plan.Settled]
	disowned        bool        // it leaves only its own feed
	lodged          uint64      // the last statement that the claim has shown to be stamped

	// unplanned has the changes of adopted drafts that this plan lacks, by ID, each until its turn among the inherited ones.
	// It belongs to [desk.reading] at first.
	unplanned map[[16]byte]*intake.Survey

	strays
	legacy

	heirloom []heirloom // what is left to judge again
	offerAt  time.Time  // when the first is next offered
	putOff   putOff     // of the first, if the gate has let it wait
}

// An heirloom is a change that an earlier leader has taken.
type heirloom struct {
	wire.Change
	vetted bool // that leader knew of every refusal in the orders. A deposed one did not
	stray  bool // see [strays]
	rival  bool // it may have been taken after a stray one that is judged after it
}

// heirloomsOf returns the changes of a replica's backlog.
func (d *desk) heirloomsOf(m *wire.Taken) (all []heirloom) {
	complete := d.hasAllInherited()
	for _, c := range m.Changes {
		if complete && (d.feed.Above(m.Feed) || m.Feed == d.feed && c.Seq == 0) {
			continue
		}
		if c.Seq > m.Last {
			continue // it has come after a gap, and another backlog may have what belongs there
		}
		if d.feed.IsOld() && m.Feed.IsOld() && c.AsOf < d.lodged {
			continue // the log has gone on without the imported folder
		}
		all = append(all, heirloom{Change: c, vetted: d.trusted && m.Feed == d.feed && (c.Seq != 0 || d.feed.IsOld()), stray: d.isStray(m.Feed)})
	}
	return all
}

// findBacklogs chooses the backlogs to inherit: those of the feeds that the newest plan names, if the log has kept to that plan or to its leader.
func (r *Replica) findBacklogs(f *paxos.Findings) {
	d, plan := &r.leading.desk, &f.Newest.Plan
	d.inheritance = inheritance{since: r.now, imports: plan.Unranked, trusted: f.OwnOrders, feed: plan.Feed, oldest: plan.Oldest, newFrom: plan.Settled, lodged: f.Lodged}
	d.disowned, d.ancestor = plan.Since == plan.Feed, r.leading.term.Ballot
	stamped, imported := r.head, plan.Ballot.IsOld()
	if l := r.pendingAt(f.Lodged); l != nil {
		stamped = l.tip
	}
	if d.outrun = !isPlanned(stamped, plan) && !(imported && f.Edition.Ballot.IsOld()); d.outrun && !keptItsLeader(f, stamped.Number) {
		return
	}
	d.gathered = map[core.Peer]*wire.Taken{r.env.Self: r.backlog.Whole()}
	d.backlogs = slices.DeleteFunc(slices.Clone(f.Standings), func(s paxos.Standing) bool {
		return s.Backlog.Size == 0 && s.Peer != r.env.Self || plan.Since.Above(s.Feed.Ballot) || imported && s.Peer != f.Newest.Peer
	})
	d.findStrays(plan)
	d.bequeath(f)
	for _, s := range f.Standings {
		if slices.Contains(plan.Set, wire.Member{Name: string(s.Peer), Life: s.Life}) && slices.Contains(f.Orders.Replicas, s.Peer) {
			d.unbroken = append(d.unbroken, s.Peer)
		}
	}
}

// isPlanned reports whether a plan knows of the log up to a statement. A rival may have used the numbers of its drafts.
func isPlanned(tip *ledger.Tip, plan *wire.Plan) bool { return plans(plan, tip.Number, tip.Bytes) }

func plans(p *wire.Plan, number uint64, statement []byte) bool {
	return number <= p.Head || number <= p.Top() && bytes.Equal(statement, p.Pending[number-p.Head-1].Bytes)
}

// unplannedChanges returns the lists of changes in the adopted drafts that the newest plan lacks.
func unplannedChanges(f *paxos.Findings) (lists [][]byte) {
	for _, o := range f.Chain {
		if !isPlanned(o.Tip, &f.Newest.Plan) {
			lists = append(lists, intake.ChangesIn(o.Statement, o.Tip.Batch, o.Tip.Changes)...)
		}
	}
	return lists
}

// mayUndo reports whether the inherited change at the gate edits a name that a later one does, in an adopted draft or beyond a cut.
func (d *desk) mayUndo(c *intake.Change) bool {
	meets := func(later map[[16]byte]*intake.Survey) bool {
		for _, s := range later {
			if c.Meets(s) {
				return true
			}
		}
		return false
	}
	return meets(d.unplanned) || d.heirloom[0].stray && (d.missed == nil || meets(d.missed))
}

// hasAllInherited reports whether all that the last leader inherited is published, or in a backlog of its own feed.
// Whatever else the older feeds have, that leader has gone on without.
func (d *desk) hasAllInherited() bool {
	if d.disowned && !d.feed.IsOld() {
		return true
	}
	found := d.oldest >= d.newFrom
	for _, m := range d.gathered {
		found = found || m.Feed == d.feed && m.Last+1 >= d.newFrom
	}
	return d.newFrom != 0 && found
}

// onLateStanding takes the backlog of a replica without which a hand-down has ended. One that was in time may be on a bad link.
// Its plan comes too late to count, so its feed must be the one that the leader has found.
func (r *Replica) onLateStanding(s paxos.Standing) {
	g := r.leading
	if g == nil || g.desk.gathered == nil || s.Ballot.Sub == 0 || s.Ballot != r.backlog.Feed || s.Promised != s.Ballot || s.Feed.Ballot != g.desk.feed {
		return
	}
	d := &g.desk
	if slices.Contains(g.term.Set, wire.Member{Name: string(s.Peer), Life: s.Life}) && slices.Contains(r.others, s.Peer) && !slices.Contains(d.unbroken, s.Peer) {
		if d.unbroken = append(d.unbroken, s.Peer); s.Backlog.Size > 0 {
			d.backlogs = append(d.backlogs, s)
		}
	}
}

// Gathers reports whether the replica leads, and still waits for the changes that it inherits.
func (r *Replica) Gathers() bool { return r.leading != nil && r.leading.desk.gathered != nil }

// gatherHeirloom reports whether the other replicas' backlogs have come, or had their time. One that has more of the feed goes first.
func (r *Replica) gatherHeirloom() bool {
	d := &r.leading.desk
	if r.awaitsBacklogs() || !r.isOpen() {
		return false
	}
	slices.SortStableFunc(d.backlogs, func(a, b paxos.Standing) int {
		return cmp.Or(rank(a.Feed.Ballot == d.feed)-rank(b.Feed.Ballot == d.feed), a.Feed.Compare(b.Feed))
	})
	for _, s := range slices.Backward(d.backlogs) {
		if m := d.gathered[s.Peer]; m != nil {
			waiting := slices.DeleteFunc(d.heirloomsOf(m), func(h heirloom) bool {
				return r.hasTaken(h.ID) && d.unplanned[h.ID] == nil && !(h.stray && d.missed[h.ID] != nil)
			})
			if d.isStray(m.Feed) {
				r.findRivals(waiting)
			}
			if !d.extendHeirloom(waiting, m.Feed.Above(d.feed)) {
				r.passOver()
			}
		}
	}
	d.backlogs, d.gathered = nil, nil
	return true
}

// extendHeirloom adds those changes of a backlog that are known to follow all so far, and reports whether it has them all now.
// That takes the last so far among them, or a later feed.
func (d *desk) extendHeirloom(backlog []heirloom, later bool) (whole bool) {
	listed, from := map[[16]byte]bool{}, 0
	for _, h := range d.heirloom {
		listed[h.ID] = true
	}
	if n := len(d.heirloom); n > 0 {
		if from = 1 + slices.IndexFunc(backlog, func(h heirloom) bool { return h.ID == d.heirloom[n-1].ID }); from == 0 && !later {
			from = len(backlog)
		}
	}
	whole = !slices.ContainsFunc(backlog[:from], func(h heirloom) bool { return !listed[h.ID] })
	d.heirloom = append(d.heirloom, slices.DeleteFunc(backlog[from:], func(h heirloom) bool { return listed[h.ID] })...)
	return whole
}

// awaitsBacklogs fetches them. A change that was said to be waiting is at most of the replicas. So once
// the leader has all that a majority have, the rest get one try: they may be on the link for which it has taken over.
func (r *Replica) awaitsBacklogs() (awaits bool) {
	d := &r.leading.desk
	waited, complete := r.now.Sub(d.since), len(d.unbroken)
	for _, s := range d.backlogs {
		if d.gathered[s.Peer] != nil {
			continue
		}
		if data, m := r.fetcher.Get(s.Backlog), new(wire.Taken); data != nil && wire.Unmarshal(data, m) == nil {
			d.gathered[s.Peer] = m
			continue
		}
		r.fetcher.Fetch(s.Backlog, 0, []core.Peer{s.Peer})
		r.fetcher.Retry(s.Backlog, refetchAfter)
		if d.imports {
			return true // until [Replica.lacksFolder]
		}
		n, inTouch := r.peers.Last(s.Peer)
		awaits = awaits || waited < inheritFor || inTouch && n.Life == s.Life && waited < blobLife
		complete -= rank(slices.Contains(d.unbroken, s.Peer))
	}
	return awaits && (waited < refetchAfter || !paxos.IsMost(complete, len(r.replicas())))
}

// judgeHeirloom offers the gate one change at a time, so that none overtakes another. The zone may differ from that by which they were judged.
func (r *Replica) judgeHeirloom() {
	g := r.leading
	d := &g.desk
	for range 256 { // about 10 ms
		if len(d.heirloom) == 0 {
			d.settled, d.unplanned, d.strays, g.dirty = r.backlog.Fed+1, nil, strays{}, true
			r.backlog.Settle()
			d.settledAt = r.now
			return
		}
		c, vetted := &intake.Change{Change: d.heirloom[0].Change}, d.heirloom[0].vetted || d.heirloom[0].Promised
		switch {
		case d.gate.Has(c.ID):
			return
		case r.hasTaken(c.ID):
			if delete(d.unplanned, c.ID); d.heirloom[0].stray {
				delete(d.missed, c.ID)
			}
			d.nextHeirloom()
		case (gated{r}).Decided(c) || r.obstacleTo(c, vetted) != nil || d.binding(c) != nil && !vetted:
			r.passOver()
			d.nextHeirloom()
		case c.IsBatch() && r.blobs.fetch(c.Stored, 0, r.neighbours).data == nil:
			if !r.isLost(c.Stored, inheritFor) {
				return
			}
			r.dropHeirloom("no replica in touch has all of it")
			for i := range d.heirloom {
				d.heirloom[i].Promised = false // it may be wrong without that one
			}
		case c.Promised:
			r.backlog.Take(c)
			r.noteTaken(c)
		case r.now.Before(d.offerAt):
			return // the gate has let it wait
		default:
			d.offerAt = r.now.Add(choresEvery)
			d.gate.Offer(&intake.Change{Change: intake.AsSent(c.Change)})
			r.wakeGate()
		}
	}
	r.again()
}

func (d *desk) nextHeirloom() {
	d.heirloom, d.offerAt, d.putOff = d.heirloom[1:], time.Time{}, putOff{}
}

func (r *Replica) dropHeirloom(because string) {
	d := &r.leading.desk
	r.env.Log.Error("a waiting change is dropped, because "+because+": submit it again", "id", hex.EncodeToString(d.heirloom[0].ID[:]))
	r.passOver()
	d.nextHeirloom()
}

// A putOff is how long a change has waited. Time alone would count an outage, and statements alone can come in a burst.
type putOff struct {
	head    uint64    // when it began
	movedAt time.Time // when a later statement was first published; or zero
}

// putOffHeirloom bounds a wait that holds up all changes. The time does not count while earlier ones are on their way, which it may be waiting for.
func (r *Replica) putOffHeirloom(reason error) {
	d := &r.leading.desk
	if reason != gate.ErrNotAllowed && d.withholds(r.backlog.Fed) {
		r.disown()
	}
	p, head := &d.putOff, r.head.Number
	switch {
	case reason == gate.ErrNotAllowed:
		r.dropHeirloom(reason.Error())
	case p.head == 0 || r.backlog.Count > 0:
		*p = putOff{head: head}
	case head == p.head:
	case p.movedAt.IsZero():
		p.movedAt = r.now
	case head >= p.head+r.statementsIn(putOffFor) && r.now.Sub(p.movedAt) >= putOffFor:
		r.dropHeirloom(reason.Error())
	case head > p.head+1:
		r.complain("new changes wait behind one that the last leader took, because " + reason.Error())
	}
}
