package authority

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// chain joins the replicated state to the ledger. Every replica works out the snapshot after
// each committed statement as it comes, so that it is ready to serve it or to lead.
type chain struct {
	head    *ledger.Tip         // the ledger's, when the replica last looked
	movedAt time.Time           // when head last changed
	pending []*pendingStatement // the committed statements after head, as far as their payloads are at hand

	matched uint64            // up to here, the replicated state's statements are the ledger's
	known   uint64            // the highest number known to be published
	vouched uint64            // the highest that it knows to be held, on the word of its holders or of a replica
	marked  bool              // its folder has a [hearsayFile]
	shown   cosign.Checkpoint // of the highest certificate that a peer has shown, past the head
	unfit   *fsm.Statement    // one that does not extend the chain

	unwritten   bool      // the ledger holds statements that the disk has refused
	markRetry   time.Time // after its disk has refused a [hearsayFile], it does not try before this
	syncRetry   time.Time // set while its last sync has failed
	ledgerRetry time.Time // set while it can hold no more
}

// A pendingStatement is committed, and not yet published.
type pendingStatement struct {
	*fsm.Statement
	tip   *ledger.Tip // the log and the snapshot after it
	since time.Time   // when it joined the chain, or its tick if that is later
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

// unserved returns a statement past the head whose certificate is committed.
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
	if l := c.pendingFor(certificate.Checkpoint); l != nil && l.certificate == nil {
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

// application is the replica as the replicated log sees it.
type application struct{ *Replica }

func (r application) Apply(data []byte) {
	entry, err := fsm.Decode(data)
	if err != nil {
		// Going on would leave this replica with another state than the rest.
		panic("the replicated log was written by a newer release of halden: " + err.Error())
	}
	if q := r.byEntry[string(data)]; q != nil {
		q.applied = true
	}
	last := r.state.Last()
	released := r.state.Apply(entry)
	for _, receipt := range r.state.Evict() {
		r.memory.noteReceipt(receipt)
	}
	switch e := entry.(type) {
	case *fsm.Approve:
		r.noteContest(e)
		r.noteBarrier(e)
	case *fsm.SetToken:
		r.choresAt = time.Time{}
	case *fsm.Proposed:
		r.proposedTo = e.From
	case *fsm.Adopt:
		r.memory.marks = nil // a log that had lost a statement may have lost verdicts too
		if r.pending, r.matched = nil, 0; e.Number > last+1 {
			r.memory.startOver(e.Number - 1)
		} else if len(e.Bytes) == 0 {
			r.memory.startOver(e.Number) // see [Replica.retractUnmatched]
		}
	case *fsm.Refuse:
		r.noteRefusal(e, last)
		r.noteChange() // it has cost the gate and Raft as much as one that was taken
	case *fsm.Change:
		r.dnssec.watch.Past.Applied(e)
		if r.noteChange(); e.Stored.Size > 0 {
			r.choresAt = time.Time{}
		}
	}
	// After a restart this makes good whatever the ledger had not synced.
	for _, s := range released {
		if r.noteHead(); s.Number == r.head.Number+1 && s.Certificate != nil && (len(r.pending) > 0 || r.addPending(s)) {
			r.serveCommitted()
		}
	}
	if r.leading != nil {
		delete(r.leading.forwarded, cosign.LeafHash(data))
		r.leading.applied(entry)
		r.leading.gate.Applied(entry)
	}
}

func (r application) State() []byte { return r.state.Bytes() }

func (r application) Memo() wire.Memo {
	return wire.Memo{Gap: r.memory.gap}
}

func (r application) Restore(state []byte, memo wire.Memo) error {
	a, err := fsm.Parse(state)
	if err == nil {
		r.state, r.pending, r.matched = a, nil, 0
		r.contest.startOver(a.Last())
		r.bearers.Store(nil)
		r.memory.startOver(max(a.Evicted(), memo.Gap))
		r.restoreRefusals()
	}
	return err
}

func (r application) Move(to []core.Peer) { r.state.Move(to) }

func (r application) Flush() error { return r.ledger.Sync() }

func (r application) Blank() bool { return r.state.Last() == 0 }

func (r application) MissedNothing() bool {
	return r.directory.MostAreAt(r.state.Last() + max(cosign.Window, uint64(stillFor/r.config.Interval)))
}

func (r application) Replicas() []core.Peer { return r.replicas() }

func (r application) Fitness() wire.Fitness { return r.fitness() }

func (r *Replica) extendChain() {
	r.noteHead()
	for s := r.state.Statement(r.top().Number + 1); s != nil && r.addPending(s); {
		s = r.state.Statement(s.Number + 1)
	}
	r.match()
}

// match compares the replicated state's open statements with the ledger's.
func (r *Replica) match() {
	for r.matched = max(r.matched, r.state.Released); r.matched < min(r.head.Number, r.state.Last()); r.matched++ {
		if data, err := r.ledger.Statement(r.matched + 1); err != nil || !bytes.Equal(data, r.state.Statement(r.matched+1).Bytes) {
			break
		}
	}
}

// addPending reports whether it could put s on the chain.
func (r *Replica) addPending(s *fsm.Statement) bool {
	if s == r.unfit {
		return false
	}
	tip := r.leading.built(s)
	if tip == nil || tip.Statement.History != r.top().Root {
		var err error
		if tip, err = r.extend(s); err != nil {
			r.env.Log.Error("a committed statement does not follow the published log", "error", err)
			r.unfit = s
		}
		if tip == nil {
			return false
		}
	}
	r.pending = append(r.pending, &pendingStatement{Statement: s, tip: tip, since: r.now.Add(r.untilTick(s))})
	return true
}

// extend returns the tip after s, or nil if not all of its payload is at hand.
func (r *Replica) extend(s *fsm.Statement) (*ledger.Tip, error) {
	parsed, err := cosign.ParseStatement(s.Bytes)
	if err != nil {
		return nil, err
	}
	part := func(d cosign.Digest, changes []*fsm.Change) []byte {
		if s.Tick != 0 && len(changes) > 0 {
			if data, ok := (fsm.Queue{Load: r.blobs.get}).Join(changes); ok {
				return data
			}
		}
		return r.blobs.get(d) // witnesses know it only whole
	}
	batch, inline := part(parsed.Batch, s.Batch), part(parsed.Changes, s.Inline)
	if len(batch)+len(inline) != parsed.PayloadSize() {
		return nil, nil
	}
	if prepared, ok := r.blobs.prepared(parsed.Batch); ok && parsed.Handover == nil {
		return r.top().ExtendWith(s.Bytes, prepared, inline)
	}
	r.expectWork(parsed.PayloadSize())
	return r.top().Extend(s.Bytes, slices.Concat(batch, inline))
}

// expectWork tells the followers that the leader is about to be busy with so many bytes, at
// 150 ns each.
func (r *Replica) expectWork(size int) {
	work := time.Duration(size) * 150 * time.Nanosecond
	r.env.Work.Expect(work)
	r.log.ExtendTimeout(work)
}

// noteHead catches up with the ledger, whoever has moved it.
func (r *Replica) noteHead() {
	head, certificate := r.ledger.Latest()
	if head.Number == r.head.Number {
		return
	}
	if l := r.pendingAt(head.Number); l != nil && l.tip.Root == head.Root {
		r.pending = slices.Delete(r.pending, 0, int(head.Number-r.head.Number))
	} else {
		r.pending = nil
	}
	old := r.head.Roster
	r.zone = nil // the log has begun
	r.head, r.movedAt, r.known = head, r.now, max(r.known, head.Number)
	r.match()
	if r.notePublished(); !r.Current() {
		r.choresAt = time.Time{}
	}
	if r.leading != nil {
		// Twice, since a client at another replica would wait out any loss.
		if news := (&wire.Published{Certificate: certificate}); !r.headIsHearsay() {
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
		r.ledgerRetry = r.now.Add(choresEvery)
		return false
	}
	r.ledgerRetry, r.vouched = time.Time{}, max(r.vouched, l.Number)
	r.counters.note(l, c, r.env.Clock.Wall())
	r.noteHead()
	return true
}

// tendLedger notices a full disk early. Nothing else would: Raft's log has its space already,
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
	if r.syncRetry = (time.Time{}); err != nil {
		r.syncRetry = r.now.Add(time.Second)
	}
	return err
}

// serveCommitted publishes the first pending statement with the certificate in the replicated state. The
// caller knows that a leader has released it.
func (r *Replica) serveCommitted() bool {
	if len(r.pending) == 0 {
		return false
	}
	c, err := cosign.ParseCertificate(r.head.Roster, r.pending[0].Certificate)
	return err == nil && c.Checkpoint == r.pending[0].tip.Checkpoint && r.serve(c)
}

// reach brings the ledger up to a number that is published.
func (r *Replica) reach(number uint64, from core.Peer) {
	for r.head.Number < number && r.serveCommitted() {
	}
	if r.known, r.vouched = max(r.known, number), max(r.vouched, number); r.head.Number < number {
		r.catchup.Reach(number, from)
	}
}

// followNeighbours makes up for certificates that did not arrive.
func (r *Replica) followNeighbours() {
	for _, n := range r.log.Neighbours() {
		r.reach(n.Head, n.Peer)
	}
	r.reach(r.state.Released, r.log.Leader())
}

// onCertificate takes a certificate from anyone.
func (r *Replica) onCertificate(from core.Peer, data []byte) {
	r.extendChain()
	claim, err := cosign.PeekCheckpoint(data)
	if err != nil || claim.Number <= r.head.Number {
		return
	}
	c, err := cosign.ParseCertificate(r.head.Roster, data)
	if err != nil {
		r.catchup.Hint(claim.Number, from) // it may be of a later roster
		return
	}
	l := r.pendingFor(c.Checkpoint)
	ours := l != nil
	if from.IsReplica() && ours {
		// A replica sends only what it has verified and released, and the pairing
		// would add to every client's wait.
		if r.reach(c.Number-1, from); r.pendingAt(c.Number) != l || l != r.pending[0] || !r.serve(c) {
			r.reach(c.Number, from)
		}
		return
	}
	if r.wantsToCheck(c) {
		if r.env.Crypto.CheckCertificate(r.head.Roster, c) != nil {
			r.budget.Fine(from, budget.Forgery)
		} else if r.catchup.Offer(c.Number, from); !r.premature(c) {
			r.known, r.shown = c.Number, c.Checkpoint
			r.catchup.Reach(c.Number, from)
		}
	}
}
