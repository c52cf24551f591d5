package witness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// receiveProposal is the start of the path that every statement waits for. With
// nothing amiss it ends in [Witness.sign] before it returns.
func (w *Witness) receiveProposal(from core.Peer, p *wire.Proposal) {
	roster := w.rosterFor(&p.Stamp)
	if roster == nil {
		// The witness may have missed a handover.
		w.budget.Fine(from, budget.Trifle)
		w.catchup.Hint(w.head.Number+1, from)
		return
	}
	if !authoritySigned(w.env.Crypto, roster, &p.Stamp, p.Statement) {
		w.budget.Fine(from, budget.Trifle)
		w.refuse(Forged, &p.Stamp)
		return
	}
	if p.Stamp.Number <= w.head.Number {
		w.budget.Fine(from, budget.Trifle)
		w.contradict(&p.Stamp)
		w.answer(from, w.request(&p.Stamp, nil))
		return
	}
	c := w.admit(from, p)
	if c == nil {
		w.budget.Fine(from, budget.Trifle)
		w.refuse(Unusable, &p.Stamp)
		return
	}
	if stale := stampIsFresh(w.request(&p.Stamp, nil)); stale != "" {
		// It must not displace a fresh stamp that is waiting. The statement stays a
		// candidate, for the next may build on it.
		w.budget.Fine(from, budget.Trifle)
		w.refuse(stale, &p.Stamp)
		return
	}
	c.live = true
	if c.asked == nil || c.asked.Time <= p.Stamp.Time {
		c.asked = &p.Stamp
	}
	w.consider(c)
}

// rosterFor returns the roster whose authority must have made s, or nil if the
// witness does not know it yet.
func (w *Witness) rosterFor(s *cosign.Stamp) *cosign.Roster {
	if s.Roster == w.roster.ID() {
		return w.roster
	}
	if s.Number <= w.head.Number {
		return w.rosterAt(s.Number)
	}
	for _, c := range w.pool {
		if c.tip != nil && c.tip.Roster.ID() == s.Roster {
			return c.tip.Roster
		}
	}
	return nil
}

// rosterAt returns the roster that signs a number, as far as the witness knows.
func (w *Witness) rosterAt(number uint64) *cosign.Roster {
	if number <= w.head.Number {
		if roster, err := w.ledger.RosterAt(number); err == nil {
			return roster
		}
	}
	return cmp.Or(w.roster, w.head.Roster) // the first is nil while the folder is opened
}

func (w *Witness) request(stamp *cosign.Stamp, branch []*candidate) *request {
	return &request{stamp, branch, w.env.Clock.Wall(), w.head, w.published, w.record}
}

// review takes every candidate as far as it will go.
func (w *Witness) review() {
	for _, c := range w.pool {
		w.examine(c)
	}
	w.publish()
	for _, c := range w.pool {
		if c.asked != nil {
			w.consider(c)
		}
	}
}

// consider answers the stamp that waits on c, unless the answer is "not yet".
func (w *Witness) consider(c *candidate) {
	r := w.request(c.asked, nil)
	if c.held != "" && stampIsFresh(r) != "" {
		w.giveUp(c)
		return
	}
	if !w.examine(c) {
		c.held = Incomplete
		return
	}
	r.branch = w.pool.branch(w.head, c)
	if c.held = w.answer(c.from, r); c.held == "" {
		c.asked = nil
	}
}

// giveUp stops waiting to answer the stamp on c, if there is one.
func (w *Witness) giveUp(c *candidate) {
	if c.asked != nil {
		w.refuse(c.held, c.asked)
		c.asked, c.held = nil, ""
	}
}

// answer signs r or refuses it. If the reason to refuse may pass by itself, it
// does neither, and returns that reason.
func (w *Witness) answer(from core.Peer, r *request) Refusal {
	reason := cmp.Or(signingRules(r), when(w.signer == nil, NotListed), startRules(r, w.startupFacts()))
	switch {
	case reason == "":
		if w.noteWrite(w.sign(r)) != nil {
			w.refuse(DiskFailed, r.stamp)
		}
	case reason.passes():
		return reason
	default:
		w.refuse(reason, r.stamp)
		if reason == AlreadyPublished {
			w.sendCertificate(from, r.stamp.Number)
		}
	}
	return ""
}

// sign releases a piece for a request that the rules allow. Its order is the
// second half of rule 5: the statements, with their changes, are on disk first.
// A crash on any line before the last leaves a vote without a piece, which only
// binds the witness to a statement that it was willing to sign.
func (w *Witness) sign(r *request) error {
	if r.handsOver() && w.record.Settled < r.head.Number {
		if err := w.ledger.Sync(); err != nil {
			return err
		}
		w.record.Settled, w.record.unsaved = r.head.Number, true // it is saved with the vote
	}
	if err := w.putOnDisk(r.branch); err != nil {
		return err
	}
	s := r.stamp
	if err := w.audit(AuditEntry{s.Number, s.Time, s.Statement, s.Root}); err != nil {
		return err
	}
	w.highest.Store(max(w.highest.Load(), s.Number))
	w.lastStamp = *s
	w.counters.signed++
	w.member.Answer(s, w.signer.Sign(s.Message()))
	return nil
}

// audit writes a line of the audit log, if there is one. One that fails is kept for [Witness.retryDisk].
func (w *Witness) audit(e AuditEntry) error {
	if w.counters.unaudited = nil; w.config.Audit == nil {
		return nil
	}
	if err := w.config.Audit(e); err != nil {
		w.counters.unaudited = &e
		return fmt.Errorf("audit log: %w", err)
	}
	return nil
}

func (w *Witness) putOnDisk(branch []*candidate) error {
	var votes []*vote
	for _, c := range branch {
		// Normally the batch was stored when it was offered, and this costs nothing.
		if d := c.statement.Batch; d.Size > 0 && c.tip != nil {
			if err := w.batches.keep(d, c.tip.Batch, w.env.Clock.Now()); err != nil {
				return err
			}
		}
		if !w.votedFor(c) {
			v := &vote{Stamp: c.Stamp, Statement: c.Statement, Changes: c.Changes, Batch: c.statement.Batch}
			w.drafts.pin(v)
			votes = append(votes, v)
		} else if v := w.record.voted[c.number()]; len(v.Changes) < len(c.Changes) { // the mirror had left them out
			v.Changes, w.record.unsaved = c.Changes, true
		}
	}
	before := w.env.Clock.Now()
	err := w.record.cast(votes)
	if len(votes) > 0 {
		w.counters.noteSync(w.env.Clock.Now().Sub(before))
	}
	return err
}

// near returns peers that are likely to be up, and whose addresses are known.
func (w *Witness) near() []core.Peer {
	peers := slices.Clone(w.member.Neighbours())
	for _, peer := range w.gossip.peers {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sources is near with the replicas that the configuration lacks. They may be the only ones with some history.
func (w *Witness) sources() []core.Peer {
	added := slices.DeleteFunc(w.directory.Replicas(), func(p core.Peer) bool { return slices.Contains(w.config.Replicas, p) })
	return append(w.near(), added...)
}

// gapRetry is how often a witness asks for what keeps it from signing.
const gapRetry = 200 * time.Millisecond

// A gap is a missing predecessor or certificate that a fresh proposal waits for.
type gap struct {
	tries int       // since the gap opened
	next  time.Time // no peer is asked before this
}

// fillGap asks peers for their pending statements and their newest certificate,
// for as long as a proposal waits for one of those.
func (w *Witness) fillGap(now time.Time) time.Time {
	i := slices.IndexFunc(w.pool, func(c *candidate) bool {
		return c.asked != nil && (c.held == FarAhead || c.held == OtherRoster || c.held == Incomplete && w.parentOf(c) == nil)
	})
	if i < 0 || w.published > w.head.Number { // then catching up comes first
		w.gap.tries = 0
		return core.Never
	}
	if now.Before(w.gap.next) {
		return w.gap.next
	}
	c := w.pool[i]
	if !c.from.IsReplica() {
		w.askPending(0, c.from)
	}
	if peers := w.near(); len(peers) > 0 && (w.gap.tries > 0 || c.from.IsReplica()) {
		w.askPending(0, peers[w.env.Rand.IntN(len(peers))])
	}
	if w.gap.tries > 0 {
		w.catchup.Hint(w.head.Number+1, c.from)
	}
	w.gap = gap{w.gap.tries + 1, now.Add(gapRetry)}
	return w.gap.next
}
