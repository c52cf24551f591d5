package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/election"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/senders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// An admission is a leader's state for judging changes. It begins empty: senders repeat what the last leader had not drafted.
type admission struct {
	gate    *gate.Gate
	senders *senders.Senders // of the changes at the gate
	average wire.Average
	turn    reservation
	refusals
	replay replay // see leftovers.go

	adopted map[[16]byte]bool // the IDs in the drafts of earlier leaders; nil until they are read
	reading *disk.Job         // does that, and the prints of those drafts belong to it
	prints  [][]intake.Print

	takesNew bool // it has read the adopted drafts, and replayed any leftovers

	putBackUntil time.Time // only a put-back is taken before this: see [gateView.MayFollow]
}

// openAdmission begins the leader's feed.
func (r *Replica) openAdmission(f *paxos.Findings, leftovers *wire.Taken) {
	g, plan := r.leading, &f.Newest.Plan
	d := &g.admission
	*d = admission{gate: gate.New(r.env, r.config.FS, gateView{r}, r.config.Policy), average: plan.Average}
	d.senders = senders.New(senders.Config{Self: r.env.Self, Peers: r.peers, IsOpen: r.inbox.IsOpen}, r.now)
	d.refusals.inherit(f.Orders, r.blobs.Get, g.term.Adopted)
	d.replay = r.newReplay(leftovers, f)
	r.backlog.Begin(g.term.Ballot)
	adopted := slices.Clone(r.pending)
	d.prints = make([][]intake.Print, len(adopted))
	d.reading = r.config.FS.Background(func() {
		for i, l := range adopted {
			d.prints[i], _ = intake.Prints(l.tip.Statement, l.batch(), l.changes()) // they have been applied
		}
	})
}

// hasQueuedRevoked reports whether a change that is in no draft has lost its token. Leftovers were acknowledged, and stay.
func (r *Replica) hasQueuedRevoked() bool {
	hasLostItsToken := func(c *intake.Change) bool { return c.Token != "" && r.orders().TokenByID(c.Token) == nil }
	return r.leading.admission.takesNew && slices.ContainsFunc(r.backlog.Waiting(), hasLostItsToken)
}

// endQueue gives up the lead, since the queue ends with that. The gate has judged each change on the zone
// that the earlier ones leave, so none can be taken out alone. The last plan tells any successor of the revocation.
func (r *Replica) endQueue() {
	const reason = "its queue has changes of a revoked token"
	if heir := r.leading.followers.Heir(); heir != "" {
		r.resign(election.Decision{Reason: reason, Heir: heir})
		return
	}
	r.sendPlan()
	r.stepDown(reason)
	r.again()
}

// isOpen reports whether the leader knows every change that its chain has. Otherwise it might take one for the second time.
func (r *Replica) isOpen() bool {
	g := r.leading
	return g.admission.adopted != nil && r.receipts.Remembers() && r.receipts.To() >= r.head.Number
}

func (r *Replica) tendAdmission() {
	g := r.leading
	d := &g.admission
	if d.adopted == nil && d.reading.Done() {
		d.adopted = map[[16]byte]bool{}
		for i, prints := range d.prints {
			for _, f := range prints {
				d.adopted[f.ID] = true
			}
			if l := r.pendingAt(g.inherited + 1 - uint64(len(d.prints)-i)); l != nil {
				l.prints = append([]intake.Print{}, prints...)
			}
		}
		d.prints = nil
	}
	if len(d.adopted) > 0 && r.receipts.To() >= g.inherited {
		clear(d.adopted)
	}
	if !d.takesNew && r.isOpen() && r.replayLeftovers() {
		d.takesNew = true
		g.dirty = true
		if r.now.Before(g.opensAt) {
			g.opensAt = r.firstDraftAt() // the standbys send their changes again once they hear of this
		}
	}
	if r.wakeGate() {
		r.again()
	}
}

var errHorizon = fmt.Errorf("%w: the change may have been refused before a new leader began: say with Halden-Sent when it was sent, and send it again", ErrUnavailable)

// obstacleTo returns why the leader cannot judge c, if there is a reason.
func (r *Replica) obstacleTo(c *intake.Change) error {
	switch t := r.orders().TokenByID(c.Token); {
	case c.Token != "" && t == nil:
		return fmt.Errorf("%w: the token %s has been revoked: ask the authority for another", ErrUnavailable, c.Token)
	case c.First < r.receipts.From():
		return ErrKeyTooOld
	case c.AsOf < r.leading.admission.horizon:
		return errHorizon
	}
	return nil
}

// onForward takes changes to the gate. The sender sees for itself what becomes of one that is taken.
func (r *Replica) onForward(from core.Peer, m *wire.Forward) {
	if r.leading == nil || !r.leading.admission.takesNew || !r.isOpen() {
		return
	}
	d := &r.leading.admission
	for _, sent := range m.Changes {
		c, by := &intake.Change{Change: sent, RaisesSerial: m.RaisesSerial}, asker{from, sent.Seq}
		if m.Conflicts && r.receipts.IsOldKey(c.ID) {
			r.refuseRival(c, by, m.Sent)
			continue
		}
		if r.hasTaken(c.ID) || d.turn.holds(r.head.Number) && !r.isWholeZone(&sent) {
			continue
		}
		if err := r.obstacleTo(c); err != nil {
			r.tell(by, m.Sent, err)
		} else if r.judgesAnew(c, by, m.Sent) && !r.inbox.HasNoRoomFor(&c.Change) {
			c.Tell = func(err error) { r.tell(by, m.Sent, err) }
			counts := d.senders.HearCopy(r.now, from, m.Sent, &sent)
			if counts {
				d.gate.Offer(c)
			}
		}
	}
	r.again()
}

func (r *Replica) onEnded(from core.Peer, m *wire.Ended) {
	if r.leading != nil {
		r.leading.admission.senders.HearEnded(r.now, from, m)
	}
}

// senderOf says who waits for a change at the gate. The leader itself waits for a leftover.
func (r *Replica) senderOf(c *intake.Change) senders.State {
	d := &r.leading.admission
	if !d.takesNew {
		return senders.Open
	}
	return d.senders.Of(r.now, &c.Change)
}

// tellWhetherAtGate answers [Replica.AskGate].
func (r *Replica) tellWhetherAtGate(by asker, echo time.Duration, id [16]byte) {
	d := &r.leading.admission
	isAtGate := d.gate.Has(id) && (!d.takesNew || d.senders.MayWaitFor(r.now, id))
	if isAtGate || r.inbox.Has(id) || d.senders.AwaitsCopy(r.now, id) && !r.hasTaken(id) {
		r.tell(by, echo, errUnjudged)
		return
	}
	d.senders.Deny(r.now, id)
	r.tell(by, echo, nil)
}

// hasTaken is rule 6: a leader drafts no change that its chain has, adopted drafts included.
func (r *Replica) hasTaken(id [16]byte) bool {
	return r.backlog.Find(id) != nil || r.receipts.Has(id) || r.leading.admission.adopted[id]
}

// gateView is a leader as its gate sees it.
type gateView struct{ *Replica }

func (r gateView) Ahead() (*snapshot.Snapshot, []*intake.Change) {
	return r.top().Snapshot, r.backlog.Waiting()
}

func (r gateView) Data(c *intake.Change) []byte { return intake.Queue{Load: r.blobs.Get}.Data(c) }

func (r gateView) Token(id string) *orders.Token { return r.orders().TokenByID(id) }

func (r gateView) Average() wire.Average { return r.leading.admission.average }

func (r gateView) Watch() *gate.Watch { return &r.dnssec.watch }

func (r gateView) Decided(c *intake.Change) bool {
	e := r.leading.admission.binding(c)
	return r.hasTaken(c.ID) || e != nil && e.isFresh(r.head.Number) || r.senderOf(c) < senders.Unheard
}

func (r gateView) Take(c *intake.Change, average wire.Average) bool {
	d := &r.leading.admission
	if e := d.binding(c); e != nil {
		e.passedAt = r.now
		return false
	}
	if r.senderOf(c) != senders.Open {
		return false
	}
	// Others may have filled the backlog while it waited at the gate.
	if r.hasTaken(c.ID) || d.takesNew && r.inbox.HasNoRoomFor(&c.Change) {
		return false
	}
	d.average = average
	r.noteJudged(c)
	r.backlog.Take(c)
	r.noteTaken(c)
	r.again()
	return true
}

func (r gateView) PutOff(c *intake.Change, reason error) {
	if reason == gate.ErrNotAllowed {
		c.Tell(fmt.Errorf("%w: %w", ErrUnavailable, reason))
	}
	if reason == gate.ErrNoRoomYet {
		r.leading.admission.replay.needsRoom = true
	}
	if reason == gate.ErrNotCopied && r.senderOf(c) == senders.Open {
		r.blobs.PutOff(c.Stored)
	}
}

// dnssec is what a replica knows of the signatures in the published zone.
type dnssec struct {
	watch    gate.Watch // verifies them
	warnedAt time.Time  // of the last warning of their expiry, which comes once an hour at most
}

// watchDNSSEC keeps the replica ready to judge a signed zone, and warns each hour of its expiry.
func (r *Replica) watchDNSSEC() {
	s := &r.dnssec
	if !r.config.Policy.Off {
		s.watch.Restore(r.config.FS, followed{r}, r.head.Number, r.head.Snapshot)
	}
	if r.version.InUse() >= gate.FirstSavedIndexes {
		s.watch.Save(r.config.FS, r.head.Snapshot, r.now)
	}
	if r.leading != nil {
		r.leading.admission.gate.TendWatch(r.head.Snapshot, r.now)
	} else {
		s.watch.Tend(r.config.FS, r.config.Policy, r.head.Snapshot, r.now)
	}
	r.followRecent()
	if s.warnedAt.IsZero() || r.now.Sub(s.warnedAt) >= time.Hour {
		if warning := zone.ExpiryWarning(s.watch.Expiry(), r.env.Clock.Wall()); warning != "" {
			s.warnedAt = r.now
			r.env.Log.Warn(warning)
		}
	}
}

// shareVerdict spares the standbys the signatures in a statement's large batch.
func (r *Replica) shareVerdict(tip *ledger.Tip) {
	root := tip.Snapshot.Root()
	if len(tip.Batch) > ledger.LargeBatch && r.version.InUse() >= wire.FirstVerified && r.dnssec.watch.HasPassed(root) {
		r.env.Net.Send(&wire.Verified{Root: root}, r.others...)
	}
}

// draftOf is [gate.History.Receipt].
func (r *Replica) draftOf(id [16]byte) (number uint64, known bool) {
	if c := r.backlog.Find(id); c != nil {
		return c.Number(), true
	}
	_, number = r.receipts.Find(id)
	return number, number != 0
}
