package authority

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// chain joins the plan to the ledger. Every replica works out the snapshot after
// each draft as it comes, so that it is ready to serve it or to lead.
type chain struct {
	head    *ledger.Tip         // the ledger's, when the replica last looked
	movedAt time.Time           // when head last changed
	pending []*pendingStatement // the drafts after head, as far as their payloads are at hand

	known             uint64              // the highest number known to be certified
	vouched           uint64              // the highest that may be served: see unheld.go
	shown             *cosign.Certificate // the highest that a witness has shown, past the head; or nil
	unheldCertificate unheldCertificate
	unfit             []byte // a statement that does not extend the chain

	unwritten   bool      // the ledger holds statements that the disk has refused
	syncRetry   time.Time // set while its last sync has failed
	ledgerRetry time.Time // set while it can hold no more
}

// A pendingStatement is drafted, and not yet published.
type pendingStatement struct {
	wire.Planned
	Number uint64
	prints []intake.Print // of its changes; nil until they are known, and empty if it has none
	tip    *ledger.Tip    // the log and the snapshot after it
	since  time.Time      // when it joined the chain, or its tick if that is later
	// unlodgedAt is when a standby learned of it, until it learns that it is lodged; or zero.
	unlodgedAt time.Time
	attempt
}

func (l *pendingStatement) batch() []byte   { return l.tip.Batch }
func (l *pendingStatement) changes() []byte { return l.tip.Changes }

// top returns the last tip of the chain.
func (c *chain) top() *ledger.Tip {
	if len(c.pending) == 0 {
		return c.head
	}
	return c.pending[len(c.pending)-1].tip
}

func (c *chain) pendingAt(number uint64) *pendingStatement {
	if number <= c.head.Number || number > c.top().Number {
		return nil
	}
	return c.pending[number-c.head.Number-1]
}

// pendingFor returns the pending statement that a stamp or a certificate of that checkpoint is for, if any.
func (c *chain) pendingFor(checkpoint cosign.Checkpoint) *pendingStatement {
	if l := c.pendingAt(checkpoint.Number); l != nil && l.tip.Checkpoint == checkpoint {
		return l
	}
	return nil
}

// unserved returns a statement past the head whose certificate is in the plan.
func (c *chain) unserved(number uint64) (before cosign.Frontier, tip *ledger.Tip, certificate []byte) {
	s := c.pendingAt(number)
	if s == nil || s.Certificate == nil {
		return before, nil, nil
	}
	before = c.head.Frontier
	if parent := c.pendingAt(number - 1); parent != nil {
		before = parent.tip.Frontier
	}
	return before, s.tip, s.Certificate
}

// keep gives a verified certificate to its pending statement, unless there is none or it has one.
func (c *chain) keep(certificate *cosign.Certificate) {
	if l := c.pendingFor(certificate.Checkpoint); l != nil && l.certificate == nil && l.Certificate == nil {
		l.certificate = certificate
	}
}

// stalledFor returns how long the oldest statement has waited for its certificate.
func (r *Replica) stalledFor() time.Duration {
	if len(r.pending) == 0 {
		return 0
	}
	return max(r.now.Sub(r.pending[0].since), 0)
}

// waitingSince returns from when that has been, or zero if no statement waits.
func (r *Replica) waitingSince() time.Time {
	if len(r.pending) == 0 {
		return time.Time{}
	}
	return r.pending[0].since
}

// extendChain adds the plan's statements. A leader's plan follows its chain instead.
func (r *Replica) extendChain() {
	r.noteHead()
	for p := r.standby.Plan; r.leading == nil && r.top().Number >= p.Head && r.top().Number < p.Top(); {
		if !r.addPending(p.Pending[r.top().Number-p.Head]) {
			return
		}
	}
}

// matchChain drops the statements that a new plan has replaced, and takes its news of the rest.
func (r *Replica) matchChain() {
	p := r.standby.Plan
	for i, l := range r.pending {
		if l.Number <= p.Head {
			l.Certificate = nil // if it were this leader's, it would have been served
			continue
		}
		if l.Number > p.Top() || !bytes.Equal(l.Bytes, p.Pending[l.Number-p.Head-1].Bytes) {
			r.pending = r.pending[:i]
			break
		}
		l.Planned = p.Pending[l.Number-p.Head-1]
	}
	r.extendChain()
}

// addPending reports whether it could put a statement on the chain.
func (r *Replica) addPending(p wire.Planned) bool {
	s, err := cosign.ParseStatement(p.Bytes)
	if err != nil || bytes.Equal(p.Bytes, r.unfit) {
		return false
	}
	if s.History != r.top().Root {
		r.pending = slices.DeleteFunc(r.pending, func(l *pendingStatement) bool { return l.Number <= r.standby.Plan.Head })
		return false // what the chain had up to the plan's head was not published
	}
	tip, err := r.extend(r.top(), p.Bytes, s, nil)
	if err != nil {
		r.env.Log.Error("a drafted statement does not follow the published log", "error", err)
		r.unfit = p.Bytes
	}
	if tip == nil {
		return false
	}
	l := &pendingStatement{Planned: p, Number: tip.Number, tip: tip, since: r.now.Add(r.untilTick(p.Tick))}
	if l.Number > r.standby.Plan.Lodged {
		l.unlodgedAt = r.now
	}
	if changes, ok := r.backlog.At(slices.Concat(p.Batch, p.Inline)); ok && len(changes) > 0 && r.standby.Plan.Feed == r.backlog.Feed {
		r.noteDrafted(l, changes)
	}
	r.pending = append(r.pending, l)
	return true
}

// noteDrafted notes which changes of the backlog l has.
func (r *Replica) noteDrafted(l *pendingStatement, changes []*intake.Change) {
	r.backlog.Draft(l.Number, changes)
	l.prints = make([]intake.Print, len(changes))
	for i, c := range changes {
		l.prints[i] = c.Print()
	}
}

// extend returns the tip after a statement, or nil if not all of its payload is at hand. It sends for that, unless from is nil.
func (r *Replica) extend(before *ledger.Tip, statement []byte, s *cosign.Statement, from func() []core.Peer) (*ledger.Tip, error) {
	batch, inline, whole := r.standby.PayloadOf(r.now, s, from)
	if !whole {
		return nil, nil
	}
	if r.leading == nil && s.Handover == nil && before == r.top() && !r.blobs.Ready(s.Batch, before) {
		return nil, nil
	}
	if prepared, ok := r.blobs.Prepared(s.Batch); ok && s.Handover == nil {
		return before.ExtendWith(statement, prepared, inline)
	}
	if it := r.blobs.Find(s.Batch); it != nil && !it.Tried() && r.leading == nil && len(batch) > ledger.LargeBatch {
		return nil, nil // it is being prepared
	}
	r.expectWork(s.PayloadSize())
	return before.Extend(statement, core.Work{}.Concat(batch, inline))
}

// noteHead catches up with the ledger, whoever has moved it.
func (r *Replica) noteHead() {
	head, certificate := r.ledger.Latest()
	if head.Number == r.head.Number {
		return
	}
	if l := r.pendingAt(head.Number); l != nil && l.tip.Root == head.Root {
		for _, l := range r.pending[:head.Number-r.head.Number] {
			r.receipts.Offer(l.Number, l.prints)
		}
		r.pending = slices.Delete(r.pending, 0, int(head.Number-r.head.Number))
	} else {
		r.stepDown("another leader has published")
		r.pending = nil
	}
	old := r.head.Roster
	r.zone = nil // the log has begun
	r.head = head
	r.movedAt = r.now
	r.known = max(r.known, head.Number)
	r.election.Poll.Published(r.now, head, r.env.Clock.Wall())
	r.inbox.NotePublished(head.Number, head.Statement.Changes.Size)
	if !r.Current() {
		r.choresAt = time.Time{}
	}
	if r.leading != nil {
		// Twice, since a client at another replica would wait out any loss.
		if news := (&wire.Published{Certificate: certificate}); !r.headIsUnheldCertificate() {
			r.env.Net.Send(news, r.others...)
			r.env.Net.Send(news, r.others...)
		}
		r.root.Announce(head.Number, certificate)
	}
	if head.Roster.ID() != old.ID() {
		r.handedOver(old, certificate)
	}
}

// serve publishes the first pending statement, and reports whether it could.
func (r *Replica) serve(c *cosign.Certificate) bool {
	if r.now.Before(r.ledgerRetry) {
		return false
	}
	l := r.pending[0]
	if err := r.ledger.Publish([]*ledger.Tip{l.tip}, c); err != nil {
		if r.ledgerRetry.IsZero() {
			r.env.Log.Error("cannot write the ledger: free or repair this replica's disk", "error", err)
		}
		r.ledgerRetry = r.now.Add(timing.Chores)
		return false
	}
	r.ledgerRetry, r.vouched = time.Time{}, max(r.vouched, l.Number)
	r.counters.note(l, r.firstTickOf(l), c, r.env.Clock.Wall())
	r.noteHead()
	return true
}

// tendLedger notices a full disk early. Nothing else would: the journal has its space already,
// and the ledger keeps many minutes of statements in memory.
func (r *Replica) tendLedger() {
	if !r.syncRetry.IsZero() && !r.now.Before(r.syncRetry) {
		r.syncLedger()
	}
	err := r.ledger.Flush()
	if err != nil && !r.unwritten {
		r.env.Log.Error("the disk refuses writes, and published statements wait in memory: free some space, or replace it", "error", err)
	} else if err == nil && r.unwritten {
		r.env.Log.Info("the published statements are on the disk again")
	}
	r.unwritten = err != nil
}

// syncLedger makes the ledger durable. After a failure the replica is unable, and tries again each second.
func (r *Replica) syncLedger() error {
	err := r.ledger.Sync()
	if err != nil && r.syncRetry.IsZero() {
		r.env.Log.Error("cannot sync the ledger: free or repair this replica's disk", "error", err)
	}
	r.syncRetry = (time.Time{})
	if err != nil {
		r.syncRetry = r.now.Add(time.Second)
	}
	return err
}

// servePlanned publishes the first pending statement with the certificate in the plan. The
// caller knows that a leader has released it.
func (r *Replica) servePlanned() bool {
	if len(r.pending) == 0 {
		return false
	}
	c, err := cosign.ParseCertificate(r.head.Roster, r.pending[0].Certificate)
	return err == nil && c.Checkpoint == r.pending[0].tip.Checkpoint && r.serve(c)
}

// release takes the word of the leader of a feed that a number is published. A certificate in another leader's plan may
// not be the one that is held.
func (r *Replica) release(number uint64, feed wire.Ballot, from core.Peer) {
	for r.head.Number < number && feed == r.standby.Plan.Feed && r.servePlanned() {
	}
	r.reach(number, from)
}

// reach brings the ledger up to a number that is published.
func (r *Replica) reach(number uint64, from core.Peer) {
	r.known, r.vouched = max(r.known, number), max(r.vouched, number)
	if r.head.Number < number {
		r.catchup.Reach(number, from)
	}
}

// followNeighbours makes up for certificates that did not arrive.
func (r *Replica) followNeighbours() {
	for _, n := range r.inTouch() {
		r.reach(n.Head, n.Peer)
	}
}

// onCertificate takes a certificate from anyone.
func (r *Replica) onCertificate(from core.Peer, data []byte) {
	r.extendChain()
	if !from.IsReplica() {
		r.hearCertificate(from, data)
		return
	}
	claim, err := cosign.PeekCheckpoint(data)
	if err != nil || claim.Number <= r.safeHead() {
		return
	}
	// A replica sends only what it has verified and released, and the pairing would add to every client's wait.
	c, err := cosign.ParseCertificate(r.head.Roster, data)
	if from == r.standby.Leader {
		r.release(claim.Number-1, r.standby.Beat.Feed, from)
	}
	if err != nil || len(r.pending) == 0 || r.pendingFor(claim) != r.pending[0] || !r.serve(c) {
		r.reach(claim.Number, from)
	}
}
