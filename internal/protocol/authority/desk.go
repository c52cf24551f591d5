package authority

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// inheritFor is how long a new leader waits for what a replica that has fallen silent has of the last one's changes. None of them is confirmed.
const inheritFor = 3 * time.Second

// A desk is a leader's state for judging changes. It begins with those that waited for the last leader, in their order, and then takes new ones.
type desk struct {
	gate    *gate.Gate
	average wire.Average
	turn    turn
	refusals

	adopted map[[16]byte]bool // the IDs in the drafts of earlier leaders; nil until they are read
	reading *disk.Job         // does that, and the prints of those drafts belong to it
	prints  [][]wire.Fingerprint

	since    time.Time
	backlogs []paxos.Standing          // of the replicas whose backlogs are being fetched
	gathered map[core.Peer]*wire.Taken // those that have come, and the leader's own
	unbroken []core.Peer               // the listed replicas that have answered the claim, and have run since the last
	heirloom []heirloom                // what is left to judge again
	trusted  bool                      // the orders are those of the newest plan
	feed     wire.Ballot               // of that plan
	ancestor wire.Ballot               // see [wire.Plan.Since]
	lodged   uint64                    // the last statement that the claim has shown to be stamped
	offerAt  time.Time                 // when the first is next offered
	settled  uint64                    // see [wire.Plan]

	putBackUntil time.Time // only a put-back is taken before this: see [gated.MayFollow]
}

// An heirloom is a change that an earlier leader has taken.
type heirloom struct {
	wire.Change
	vetted bool // that leader knew of every refusal in the orders. A deposed one did not
}

// heirloomsOf returns the changes of a replica's backlog.
func (d *desk) heirloomsOf(m *wire.Taken) (all []heirloom) {
	for _, c := range m.Changes {
		if d.feed.IsOld() && m.Feed.IsOld() && c.AsOf < d.lodged {
			continue // the log has gone on without the imported folder
		}
		all = append(all, heirloom{c, d.trusted && m.Feed == d.feed && (c.Seq != 0 || d.feed.IsOld())})
	}
	return all
}

// openDesk begins the leader's feed. What waited is inherited only from the feeds that the newest plan names, and only if no statement
// beyond that plan may have been published: a change from an old disk could undo a later one.
func (r *Replica) openDesk(f *paxos.Findings) {
	g, plan := r.leading, &f.Newest.Plan
	d := &g.desk
	*d = desk{gate: gate.New(r.env, r.config.FS, gated{r}, r.config.Policy), average: plan.Average, since: r.now, trusted: f.OwnOrders, feed: plan.Feed, ancestor: g.term.Ballot, lodged: f.Lodged}
	d.refusals.inherit(f.Orders, r.blobs.get, g.term.Adopted)
	if imported := plan.Ballot.IsOld(); f.Lodged <= plan.Top() || imported && f.Edition.Ballot.IsOld() {
		if d.gathered = (map[core.Peer]*wire.Taken{r.env.Self: r.backlog.Whole()}); !imported {
			d.ancestor = plan.Since
		}
		d.backlogs = slices.DeleteFunc(slices.Clone(f.Standings), func(s paxos.Standing) bool {
			return s.Backlog.Size == 0 && s.Peer != r.env.Self || plan.Since.Above(s.Feed.Ballot) || imported && s.Peer != f.Newest.Peer
		})
		for _, s := range f.Standings {
			if slices.Contains(plan.Set, wire.Member{Name: string(s.Peer), Life: s.Life}) && slices.Contains(f.Orders.Replicas, s.Peer) {
				d.unbroken = append(d.unbroken, s.Peer)
			}
		}
	}
	r.backlog.Begin(g.term.Ballot)
	adopted := slices.Clone(r.pending)
	d.prints = make([][]wire.Fingerprint, len(adopted))
	d.reading = r.config.FS.Background(func() {
		for i, l := range adopted {
			d.prints[i], _ = intake.Fingerprints(l.tip.Statement, l.batch(), l.changes()) // they have been applied
		}
	})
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

// isOpen reports whether the leader knows every change that its chain has. Otherwise it might take one for the second time.
func (r *Replica) isOpen() bool {
	g := r.leading
	return g.desk.adopted != nil && r.remembers() && r.receipts.To >= r.head.Number
}

func (r *Replica) tendDesk() {
	g := r.leading
	d := &g.desk
	if d.adopted == nil && d.reading.Done() {
		d.adopted = map[[16]byte]bool{}
		for i, prints := range d.prints {
			for _, f := range prints {
				d.adopted[f.ID] = true
			}
			if l := r.pendingAt(g.inherited + 1 - uint64(len(d.prints)-i)); l != nil {
				l.prints = append([]wire.Fingerprint{}, prints...)
			}
		}
		d.prints = nil
	}
	if len(d.adopted) > 0 && r.receipts.To >= g.inherited {
		clear(d.adopted)
	}
	if d.settled == 0 && r.gatherHeirloom() && r.isOpen() {
		r.judgeHeirloom()
	}
	if d.settled != 0 && d.ancestor != r.backlog.Feed && g.term.Stored()+1 >= d.settled {
		d.ancestor, g.dirty = r.backlog.Feed, true
	}
	if d.gate.Wake() {
		r.again()
	}
}

// gatherHeirloom reports whether the other replicas' backlogs have come, or had their time. One that has more of the feed goes first.
func (r *Replica) gatherHeirloom() bool {
	d := &r.leading.desk
	if r.awaitsBacklogs() {
		return false
	}
	slices.SortStableFunc(d.backlogs, func(a, b paxos.Standing) int {
		return cmp.Or(rank(a.Feed.Ballot == d.feed)-rank(b.Feed.Ballot == d.feed), a.Feed.Compare(b.Feed))
	})
	for _, s := range d.backlogs {
		if m := d.gathered[s.Peer]; m != nil {
			d.heirloom = append(d.heirloomsOf(m), d.heirloom...)
		}
	}
	d.backlogs, d.gathered = nil, nil
	return true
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
			d.settled, g.dirty = r.backlog.Fed+1, true
			r.backlog.Settle()
			return
		}
		c, vetted := &intake.Change{Change: d.heirloom[0].Change}, d.heirloom[0].vetted
		switch {
		case d.gate.Has(c.ID):
			return
		case (gated{r}).Decided(c) || r.obstacleTo(c, vetted) != nil || d.binding(c) != nil && !vetted:
			d.heirloom, d.offerAt = d.heirloom[1:], time.Time{}
		case c.IsBatch() && r.blobs.fetch(c.Stored, 0, r.neighbours).data == nil:
			if !r.isLost(c.Stored, inheritFor) {
				return
			}
			r.env.Log.Error("a waiting change is dropped, because no replica in touch has all of it: submit it again", "id", hex.EncodeToString(c.ID[:]))
			d.heirloom = d.heirloom[1:]
		case r.now.Before(d.offerAt):
			return // the gate has let it wait
		default:
			d.offerAt = r.now.Add(choresEvery)
			d.gate.Offer(c)
			d.gate.Wake()
		}
	}
	r.again()
}

var errHorizon = fmt.Errorf("%w: the change may have been refused before a new leader began: say with Halden-Sent when it was sent, and send it again", ErrUnavailable)

// obstacleTo returns why the leader cannot judge c, if there is a reason. With vetted, no refusal is unaccounted for.
func (r *Replica) obstacleTo(c *intake.Change, vetted bool) error {
	switch t := r.orders().TokenByID(c.Token); {
	case c.Token != "" && t == nil:
		return fmt.Errorf("%w: the token %s has been revoked: ask the authority for another", ErrUnavailable, c.Token)
	case c.First < r.receipts.From:
		return ErrKeyTooOld
	case c.AsOf < r.leading.desk.horizon && !vetted:
		return errHorizon
	}
	return nil
}

// onForward takes changes to the gate. The sender sees for itself what becomes of one that is taken.
func (r *Replica) onForward(from core.Peer, m *wire.Forward) {
	if r.leading == nil || r.leading.desk.settled == 0 || !r.isOpen() {
		return
	}
	d := &r.leading.desk
	for _, sent := range m.Changes {
		c, by := &intake.Change{Change: sent}, asker{from, sent.Seq}
		if r.hasTaken(c.ID) || d.turn.holds(r.head.Number) && !r.isWholeZone(&sent) {
			continue
		}
		if err := r.obstacleTo(c, false); err != nil {
			r.tell(by, m.Sent, err)
		} else if r.judgesAnew(c, by, m.Sent) && !r.backlogFull(&c.Change, r.backlog.Load) {
			d.gate.Offer(c)
		}
	}
	r.again()
}

// hasTaken is rule 6: a leader drafts no change that its chain has, adopted drafts included.
func (r *Replica) hasTaken(id [16]byte) bool {
	c := r.backlog.Find(id)
	return c != nil && c.Seq != 0 || r.receipts.has(id) || r.leading.desk.adopted[id]
}

// gated is a leader as its gate sees it.
type gated struct{ *Replica }

func (r gated) Ahead() (*snapshot.Snapshot, []*intake.Change) {
	return r.top().Snapshot, r.backlog.Waiting()
}

func (r gated) Data(c *intake.Change) []byte { return intake.Queue{Load: r.blobs.get}.Data(c) }

func (r gated) Token(id string) *orders.Token { return r.orders().TokenByID(id) }

func (r gated) Average() wire.Average { return r.leading.desk.average }

func (r gated) Watch() *gate.Watch { return &r.dnssec.watch }

// emptyRecordsVersion is the first version of the protocol whose witnesses sign a record without data.
const emptyRecordsVersion = 7

func (r gated) SignsEmptyRecords() bool { return r.version.InUse() >= emptyRecordsVersion }

func (r gated) Decided(c *intake.Change) bool {
	e := r.leading.desk.binding(c)
	return r.hasTaken(c.ID) || e != nil && e.isFresh(r.head.Number)
}

func (r gated) Take(c *intake.Change, average wire.Average) bool {
	d := &r.leading.desk
	if e := d.binding(c); e != nil && (d.settled != 0 || !d.trusted) {
		e.passedAt = r.now
		return false
	}
	// Others may have filled the backlog while it waited at the gate.
	if r.hasTaken(c.ID) || d.settled != 0 && r.backlogFull(&c.Change, r.backlog.Load) {
		return false
	}
	if d.average = average; r.isWholeZone(&c.Change) {
		d.turn.served(r.head.Number)
	}
	r.backlog.Take(c)
	r.noteTaken(c)
	r.again()
	return true
}

// dnssec is what a replica knows of the signatures in the published zone.
type dnssec struct {
	watch    gate.Watch // verifies them
	warnedAt time.Time  // of the last warning of their expiry, which comes once an hour at most
}

// watchDNSSEC keeps the replica ready to judge a signed zone, and warns each hour of its expiry.
func (r *Replica) watchDNSSEC() {
	s := &r.dnssec
	s.watch.Tend(r.config.FS, r.config.Policy, r.head.Snapshot, r.now)
	s.watch.Past.Tend(r.config.FS, r.draftOf, r.top().Number, r.head.Number, r.head.Snapshot, r.config.Interval, r.env.Clock.Wall())
	if s.warnedAt.IsZero() || r.now.Sub(s.warnedAt) >= time.Hour {
		if warning := zone.ExpiryWarning(s.watch.Expiry(), r.env.Clock.Wall()); warning != "" {
			s.warnedAt = r.now
			r.env.Log.Warn(warning)
		}
	}
}

// draftOf is a [gate.Receipt].
func (r *Replica) draftOf(id [16]byte) (number uint64, known bool) {
	if c := r.backlog.Find(id); c != nil {
		return c.Number(), true
	}
	_, number = r.receipts.Find(id)
	return number, number != 0
}
