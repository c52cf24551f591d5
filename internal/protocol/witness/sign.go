package witness

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
)

// receiveProposal is the start of the path that every statement waits for. With
// nothing amiss it ends in [Witness.sign] before it returns.
func (w *Witness) receiveProposal(from core.Peer, p *wire.Proposal) {
	roster := w.rosterFor(&p.Stamp)
	if roster == nil {
		// The witness may have missed a handover.
		w.budget.Fine(from, budget.StampCheck)
		w.catchup.Hint(w.head.Number+1, from)
		return
	}
	if !authoritySigned(w.env.Crypto, roster, &p.Stamp, p.Statement) {
		w.budget.Fine(from, budget.StampCheck)
		w.refuse(Forged, &p.Stamp)
		return
	}
	if p.Stamp.Number <= w.head.Number {
		w.budget.Fine(from, budget.StampCheck)
		w.evidence.Contradict(&p.Stamp)
		w.answer(from, w.request(&p.Stamp, nil))
		return
	}
	c := w.candidates.Admit(from, p)
	if c == nil {
		w.budget.Fine(from, budget.StampCheck)
		w.refuse(Unusable, &p.Stamp)
		return
	}
	if stale := stampIsFresh(w.request(&p.Stamp, nil)); stale != "" {
		// It must not displace a fresh stamp that is waiting. The statement stays a
		// candidate, for the next may build on it.
		w.budget.Fine(from, budget.StampCheck)
		w.refuse(stale, &p.Stamp)
		return
	}
	c.Live = true
	if c.Asked == nil || c.Asked.Time <= p.Stamp.Time {
		c.Asked = &p.Stamp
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
		return w.certificates.RosterAt(s.Number)
	}
	for _, c := range w.candidates.All() {
		if c.Tip != nil && c.Tip.Roster.ID() == s.Roster {
			return c.Tip.Roster
		}
	}
	return nil
}

func (w *Witness) request(stamp *cosign.Stamp, branch []*candidates.Candidate) *request {
	return &request{stamp, branch, w.env.Clock.Wall(), w.head, w.certificates.Published(), w.record}
}

// review takes every candidate as far as it will go.
func (w *Witness) review() {
	for _, c := range w.candidates.All() {
		w.candidates.Examine(c)
	}
	w.certificates.Publish()
	for _, c := range w.candidates.All() {
		if c.Asked != nil {
			w.consider(c)
		}
	}
}

// noteExamined acts on what a candidate has turned out to be.
func (w *Witness) noteExamined(c *candidates.Candidate) {
	number := c.Number()
	if reported := w.reported[number]; reported != nil && c.HidesChange() {
		// No honest witness can have signed it, whoever says so.
		w.reported[number] = slices.DeleteFunc(reported, func(h cosign.Hash) bool { return h == c.Stamp.Statement })
	}
	if c.Fault != nil {
		return
	}
	if number > w.lastStamp.Number {
		w.lastStamp = c.Stamp
	}
	if c.Parsed.Handover != nil {
		w.admitRosters(c.Tip.Roster) // the newcomers will soon be sampling
	}
}

// consider answers the stamp that waits on c, unless the answer is "not yet".
func (w *Witness) consider(c *candidates.Candidate) {
	r := w.request(c.Asked, nil)
	if c.Held != "" && stampIsFresh(r) != "" {
		w.candidates.GiveUp(c)
		return
	}
	if !w.candidates.Examine(c) {
		c.Held = string(Incomplete)
		return
	}
	r.branch = w.candidates.All().Branch(w.head, c)
	c.Held = string(w.answer(c.From, r))
	if c.Held == "" {
		c.Asked = nil
	}
}

// answer signs r or refuses it. If the reason to refuse may pass by itself, it
// does neither, and returns that reason.
func (w *Witness) answer(from core.Peer, r *request) Refusal {
	reason := cmp.Or(signingRules(r), when(w.signer == nil, NotListed), startRules(r, w.startupFacts()))
	switch {
	case reason == "":
		if w.health.noteWrite(w.sign(r)) != nil {
			w.refuse(DiskFailed, r.stamp)
		}
	case reason.passes():
		return reason
	default:
		w.refuse(reason, r.stamp)
		if reason == AlreadyPublished {
			w.certificates.Send(from, r.stamp.Number)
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
	if err := w.health.audit(AuditEntry{s.Number, s.Time, s.Statement, s.Root}); err != nil {
		return err
	}
	w.highest.Store(max(w.highest.Load(), s.Number))
	w.lastStamp = *s
	w.counters.signed++
	w.member.Answer(s, w.signer.Sign(s.Message()))
	return nil
}

func (w *Witness) putOnDisk(branch []*candidates.Candidate) error {
	var votes []*vote
	for _, c := range branch {
		// Normally the batch was stored when it was offered, and this costs nothing.
		if d := c.Parsed.Batch; d.Size > 0 && c.Tip != nil {
			if err := w.batches.Keep(d, c.Tip.Batch, w.env.Clock.Now()); err != nil {
				return err
			}
		}
		if !w.candidates.VotedFor(c) {
			v := &vote{Stamp: c.Stamp, Statement: c.Statement, Changes: c.Changes, Batch: c.Parsed.Batch}
			if len(v.requests()) == 0 { // notices must last as long as the record does
				v.inDraft = w.acceptor.Drafts().Pin(v.Statement)
			}
			votes = append(votes, v)
		} else if v := w.record.voted[c.Number()]; len(v.Changes) < len(c.Changes) { // the mirror had left them out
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
	for _, peer := range w.gossip.Peers() {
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
	i := slices.IndexFunc(w.candidates.All(), func(c *candidates.Candidate) bool {
		held := Refusal(c.Held)
		return c.Asked != nil && (held == FarAhead || held == OtherRoster || held == Incomplete && w.candidates.ParentOf(c) == nil)
	})
	if i < 0 || w.certificates.Published() > w.head.Number { // then catching up comes first
		w.gap.tries = 0
		return core.Never
	}
	if now.Before(w.gap.next) {
		return w.gap.next
	}
	c := w.candidates.All()[i]
	if !c.From.IsReplica() {
		w.askPending(0, c.From)
	}
	if peers := w.near(); len(peers) > 0 && (w.gap.tries > 0 || c.From.IsReplica()) {
		w.askPending(0, peers[w.env.Rand.IntN(len(peers))])
	}
	if w.gap.tries > 0 {
		w.catchup.Hint(w.head.Number+1, c.From)
	}
	w.gap = gap{w.gap.tries + 1, now.Add(gapRetry)}
	return w.gap.next
}
