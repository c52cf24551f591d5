package authority

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	inquireEvery = 300 * time.Millisecond

	// Once a threshold has answered, the rest get stragglersFor: five more questions, and the
	// longest round trip of a witness that is able. No promise of time applies to a rebuild.
	stragglersFor, stragglersInRebuild = 1500 * time.Millisecond, time.Minute
	// withheldAfter is how long those who report a statement have to give its changes, with
	// ten seconds more for each megabyte.
	withheldAfter = 30 * time.Second
)

// An inquiry asks the witnesses what the authority has issued, because the
// replicated log may have forgotten some of it. To issue anything else at those
// numbers would be to equivocate.
//
// Any statement that has been stamped was lodged, and is known to some of a threshold of witnesses, so that is how many
// must answer. But if over a quarter lie, it may be known to few honest witnesses. So the rest
// are waited for too, but not for ever, or one could stop the log: limit L11 of the threat model.
type inquiry struct {
	roster    *cosign.Roster // whose witnesses are asked
	nonce     uint64         // an answer counts only if it repeats this
	answered  cosign.Set     // by index in roster
	count     int            // of those
	clocks    []int64        // theirs, in Unix milliseconds
	askAt     time.Time      // when the rest are asked again
	endAt     time.Time      // when the rest are given up; zero until a threshold has answered
	reports   []*report      // past the head, each statement once
	contested bool           // the entry that says so has been proposed: see contest.go
	adopted   bool           // the log has every statement that counts
	escrow    bool           // some witness says that it holds orders
}

// A report is a statement that witnesses have signed, under the authority's stamp, or keep as its draft.
type report struct {
	number    uint64      // of the statement
	statement []byte      // its bytes
	ballot    int64       // the highest with which it was lodged, or [stamped]
	signers   []core.Peer // the witnesses that reported it
	changes   []byte      // what one of them enclosed, if that is all its changes
	skipped   bool        // the leader goes on without it
	misfit    *ledger.Tip // the statement that it does not follow, if that is why; or nil
	sought    time.Time   // since when its payload has been asked for; zero before that
	retrial   *retrial    // of the waiting changes, after this draft; or nil
}

// takeOver makes the replicated state agree with the ledger and, if it is in doubt, with
// the witnesses. It reports whether the leader may stamp and issue statements.
func (r *Replica) takeOver() bool {
	g := r.leading
	if r.awaitsMajority() || r.log.Doubt() && (!r.inquire() || r.mayHaveRival()) || g.adopting != 0 {
		return false
	}
	// Within a window of a certificate, the statements may be at hand only as reports: whoever
	// showed it need not give the rest. Further back, honest witnesses have published them.
	if r.log.Doubt() && (r.head.Number < r.state.Released || r.head.Number+cosign.Window < r.known) {
		return false
	}
	if r.needsRebuild() {
		r.complain("the witnesses know a log of which no replica has a record: check the data folders, and if they are lost, start the replicas with --rebuild")
		return false
	}
	if r.headIsHearsay() {
		return false
	}
	if r.log.Doubt() && r.everOrdered() && !g.orders.settled {
		return false // before any statement is adopted: see [Replica.claim]
	}
	if r.matched < r.head.Number {
		if r.syncLedger() == nil { // to adopt them releases them: see [Replica.releasable]
			r.adoptPublished()
		}
		return false
	}
	g.depth, g.unstored = depth{}, nil
	if r.log.Doubt() {
		g.inquiry.adopted = r.adoptPending() && r.coversKnown()
		if !g.inquiry.adopted || !r.escrowFounders() || !r.contestInquiry() {
			return false
		}
		r.dropHearsay()
		r.env.Log.Info("a threshold of witnesses agree with the replicated log", "published", r.head.Number, "pending", len(r.pending),
			"unheard", len(r.head.Roster.Witnesses)-g.inquiry.count)
		r.log.EndDoubt()
		g.inquiry, r.choresAt = nil, time.Time{}
	}
	return true
}

// needsRebuild reports whether the witnesses know a log of which this leader has no record, nor leave to go on from them.
func (r *Replica) needsRebuild() bool {
	q := r.leading.inquiry
	return r.state.Last() == 0 && !r.config.Rebuild && (r.known > 0 || r.head.Number > 0 || q != nil && slices.ContainsFunc(q.reports, q.counts))
}

// coversKnown reports whether the chain leads to the newest statement that is known to be certified.
func (r *Replica) coversKnown() bool {
	return r.head.Number >= r.known || r.shown.Number == r.known && r.pendingFor(r.shown) != nil
}

// inquire reports whether every witness has answered, or a threshold has and the rest have had their time.
func (r *Replica) inquire() bool {
	g, roster := r.leading, r.head.Roster
	if g.inquiry == nil || g.inquiry.roster.ID() != roster.ID() {
		g.inquiry = &inquiry{roster: roster, nonce: r.env.Rand.Uint64(), answered: cosign.NewSet(len(roster.Witnesses))}
	}
	q := g.inquiry
	if q.count == len(roster.Witnesses) {
		return true
	}
	if q.count >= roster.Threshold && q.endAt.IsZero() {
		rebuilding, repeated := r.config.Rebuild || r.log.InNewGroup() && r.state.Last() > 0, !g.standstill.since.IsZero()
		if q.endAt = r.now.Add(stragglersFor); rebuilding && !repeated {
			q.endAt = r.now.Add(stragglersInRebuild)
			r.env.Log.Info("a threshold of witnesses have answered; the rest get a minute", "unheard", len(roster.Witnesses)-q.count)
		}
	}
	if !r.now.Before(q.askAt) {
		q.askAt = r.now.Add(inquireEvery)
		var silent []core.Peer
		for i := range q.answered.Complement(len(roster.Witnesses)).All() {
			silent = append(silent, core.Witness(roster, i))
		}
		r.env.Net.Send(&wire.AskPending{Nonce: q.nonce, Term: r.log.Term()}, silent...)
	}
	r.due(q.askAt)
	return !q.endAt.IsZero() && !r.now.Before(q.endAt)
}

func (r *Replica) onPending(from core.Peer, m *wire.Pending) {
	r.poll.hear(from, m, r.env.Clock)
	if r.leading == nil || r.leading.inquiry == nil {
		return
	}
	q := r.leading.inquiry
	i, listed := q.roster.Index(string(from))
	if !listed || m.Nonce != q.nonce || q.answered.Has(i) {
		return
	}
	if claim, err := cosign.PeekCheckpoint(m.Certificate); err == nil && claim.Number <= r.known {
		r.catchup.Offer(claim.Number, from) // whoever showed a later one may give nothing
	} else if err == nil && claim.Number > r.head.Number {
		c, err := cosign.ParseCertificate(q.roster, m.Certificate)
		if err != nil {
			// If it is true, the inquiry begins again with the later roster.
			r.catchup.Hint(claim.Number, from)
			return
		}
		if r.env.Crypto.CheckCertificate(q.roster, c) == nil {
			// The inquiry cannot end below it, so it is kept: whoever showed it may yet lose it.
			r.keep(c)
			r.known, r.shown = c.Number, c.Checkpoint
			r.catchup.Reach(c.Number, from)
		}
	}
	q.answered.Add(i)
	q.count++
	q.clocks = append(q.clocks, m.Wall)
	q.escrow = q.escrow || m.Escrow
	for _, p := range m.Signed {
		o := q.report(p.Statement)
		if o == nil || o.ballot != stamped {
			if p.Stamp.Number <= r.head.Number || p.Stamp.Statement != cosign.LeafHash(p.Statement) || p.Stamp.Roster != q.roster.ID() {
				continue
			}
			if r.env.Crypto.CheckStamp(q.roster, &p.Stamp) != nil {
				return // it lies. To check all that 500 liars can list would take 6 s
			}
		}
		q.note(from, p.Stamp.Number, p.Statement, p.Changes, stamped)
	}
	for _, d := range m.Drafts {
		s, err := cosign.ParseStatement(d.Statement)
		if err != nil || s.Number <= r.head.Number || s.Roster != q.roster.ID() || d.Ballot == stamped {
			continue
		}
		if o := q.report(d.Statement); o == nil || o.ballot < d.Ballot {
			if !d.SignedBy(q.roster) {
				return
			}
			if d.Ballot >= r.leading.ballot {
				r.leading.ballot, q.contested = d.Ballot+1, false
			}
		}
		q.note(from, s.Number, d.Statement, d.Changes, d.Ballot)
	}
}

// stamped stands for the ballot of a statement whose stamp has been seen. It outranks every draft.
const stamped = math.MaxInt64

func (q *inquiry) report(statement []byte) *report {
	if i := slices.IndexFunc(q.reports, func(o *report) bool { return bytes.Equal(o.statement, statement) }); i >= 0 {
		return q.reports[i]
	}
	return nil
}

// note takes a witness's word that it has a statement. The authority has signed that ballot, or a higher one.
func (q *inquiry) note(from core.Peer, number uint64, statement, changes []byte, ballot int64) {
	o := q.report(statement)
	if o == nil {
		o = &report{number: number, statement: statement}
		q.reports = append(q.reports, o)
	}
	if o.ballot = max(o.ballot, ballot); len(o.signers) == 0 || o.signers[len(o.signers)-1] != from {
		o.signers = append(o.signers, from)
	}
	o.enclose(changes)
}

// denied reports whether a threshold have answered without o. It then has no certificate.
func (q *inquiry) denied(o *report) bool { return q.count-len(o.signers) >= q.roster.Threshold }

// counts reports whether o may have been stamped, and is still to be reckoned with. A draft that is denied was never
// lodged in full, if every witness was asked to keep it. Of a larger roster only a panel is, so there that shows nothing.
func (q *inquiry) counts(o *report) bool {
	return !o.skipped && (o.ballot == stamped || len(q.roster.Witnesses) > lodgePanel || !q.denied(o))
}

func (o *report) enclose(changes []byte) {
	if o.changes == nil && len(changes) > 0 {
		if s, err := cosign.ParseStatement(o.statement); err == nil && s.Changes.Size == len(changes) && s.Changes == cosign.DigestOf(changes) {
			o.changes = changes
		}
	}
}

// withheld reports whether to go on without a statement whose payload, of that size, has not come.
// Its signers have had their time, and a threshold of others have not signed it, so it has no certificate.
func (q *inquiry) withheld(o *report, size int, now time.Time) bool {
	if o.sought.IsZero() {
		o.sought = now
	}
	return now.Sub(o.sought) > withheldAfter+time.Duration(size)*10*time.Microsecond && q.denied(o)
}

// adoptPending enters the first reported statement that the replicated state lacks, and
// reports whether none is left.
func (r *Replica) adoptPending() bool {
	q := r.leading.inquiry
	for before := r.head; ; {
		number := before.Number + 1
		own := r.state.Statement(number)
		var best *report
		for _, o := range q.reports {
			if o.number != number {
				continue
			}
			// That may have been a statement of this log's alone, which the published one has replaced since.
			if o.misfit != nil && o.misfit.Root != before.Root {
				o.skipped, o.misfit, o.sought = false, nil, time.Time{}
			}
			if o.ballot == stamped && own != nil && bytes.Equal(o.statement, own.Bytes) {
				best = o
				break
			}
			if q.counts(o) && (best == nil || cmp.Or(cmp.Compare(o.ballot, best.ballot), cmp.Compare(len(o.signers), len(best.signers))) > 0) {
				best = o
			}
		}
		if best != nil && (own == nil || !bytes.Equal(best.statement, own.Bytes)) {
			r.adoptReport(before, best)
			return false
		}
		l := r.pendingAt(number)
		if l == nil {
			return own == nil
		}
		before = l.tip
	}
}

func (r *Replica) adoptReport(before *ledger.Tip, o *report) {
	s, err := cosign.ParseStatement(o.statement)
	if err == nil {
		signers := func() []core.Peer { return o.signers }
		if o.changes != nil {
			r.blobs.name(s.Changes).data = o.changes
		}
		var payload []byte
		for _, d := range []cosign.Digest{s.Batch, s.Changes} {
			if d.Size > 0 {
				payload = append(payload, r.blobs.fetch(d, o.number, signers).data...)
			}
		}
		if len(payload) < s.PayloadSize() {
			if o.skipped = r.leading.inquiry.withheld(o, s.PayloadSize(), r.now); o.skipped {
				r.env.Log.Error("going on without a statement whose signers keep its changes to themselves", "number", o.number, "signers", len(o.signers))
			}
			return
		}
		if o.retrial.waits() {
			return
		}
		r.expectWork(len(payload))
		var after *ledger.Tip
		if after, err = before.Extend(o.statement, payload); err == nil {
			e, err := adoption(o.statement, payload, false)
			if err != nil {
				return
			}
			if wrong, known := r.wrongAfter(o, e, before.Snapshot, after.Snapshot); known {
				r.env.Log.Warn("taking over a statement that only the witnesses remember", "number", o.number, "signers", len(o.signers), "changes_dropped", len(wrong))
				r.adopt(e, wrong)
			}
			return
		}
	}
	if o.ballot == stamped { // a draft may follow one that was given up
		r.env.Log.Error("the authority's key has stamped a statement that does not follow the log", "number", o.number, "error", err)
	}
	o.skipped, o.misfit = true, before
	r.again()
}

// adopt proposes a statement that has been checked against its payload, and drops changes that must not follow it.
// Those in the backlog go before it, and those of the statements that it replaces can go only after.
func (r *Replica) adopt(e *fsm.Adopt, wrong []*fsm.Change) bool {
	var waiting, replaced []*fsm.Change
	for _, c := range wrong {
		if _, number, _ := r.state.Receipt(c.ID); number == 0 {
			waiting = append(waiting, c)
		} else {
			replaced = append(replaced, c)
		}
	}
	if !r.drop(waiting) || !r.propose(e) {
		return false
	}
	r.leading.adopting = e.Number
	r.counters.Adopted++
	return r.drop(replaced)
}

// replacedBy returns the changes of the statements that e would replace.
func (r *Replica) replacedBy(e *fsm.Adopt) (replaced []*fsm.Change) {
	if own := r.state.Statement(e.Number); own != nil && !bytes.Equal(own.Bytes, e.Bytes) {
		for n := e.Number; n <= r.state.Last(); n++ {
			replaced = slices.Concat(replaced, r.state.Statement(n).Batch, r.state.Statement(n).Inline)
		}
	}
	return replaced
}
