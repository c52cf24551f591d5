package authority

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	inquireEvery = 500 * time.Millisecond

	// adoptDepth bounds the published statements whose changes are read back, so
	// that one submitted again is recognised. Older ones are skipped.
	adoptDepth  = 1024
	adoptAtOnce = 32
)

// An inquiry asks the witnesses what the authority has issued, because the
// replicated log may have forgotten some of it. To issue anything else at those
// numbers would be to equivocate.
//
// Any statement that has been certified is known to some of a threshold of witnesses,
// so that is how many must answer. One that only the others have signed is missed: that
// is limit L11 of the threat model. To wait for all would let one witness stop the log.
type inquiry struct {
	roster   *cosign.Roster // whose witnesses are asked
	nonce    uint64         // an answer counts only if it repeats this
	answered cosign.Set     // by index in roster
	count    int            // of those
	askAt    time.Time      // when the rest are asked again
	reports  []*report      // past the head, each statement once
}

// A report is a statement that witnesses have signed, under the authority's stamp.
type report struct {
	number    uint64      // of the statement
	statement []byte      // its bytes
	signers   []core.Peer // the witnesses that reported it
}

// takeOver makes the replicated state agree with the ledger and, if it is in doubt, with
// the witnesses. It reports whether the leader may stamp and issue statements.
func (r *Replica) takeOver() bool {
	g := r.leading
	if r.log.Doubt() && !r.inquire() || g.adopting != 0 || r.head.Number < max(r.known, r.state.Released) && r.log.Doubt() {
		return false
	}
	if r.state.Last() == 0 && !r.config.Rebuild && (r.head.Number > 0 || g.inquiry != nil && len(g.inquiry.reports) > 0) {
		r.complain("the witnesses know a log of which no replica has a record: check the data folders, and if they are lost, start the replicas with --rebuild")
		return false
	}
	if r.matched < r.head.Number {
		r.adoptPublished()
		return false
	}
	if r.log.Doubt() {
		if !r.adoptPending() {
			return false
		}
		r.env.Log.Info("a threshold of witnesses agree with the replicated log", "published", r.head.Number, "pending", len(r.pending),
			"unheard", len(r.head.Roster.Witnesses)-g.inquiry.count)
		r.log.EndDoubt()
		g.inquiry, r.choresAt = nil, time.Time{}
	}
	return true
}

// inquire reports whether a threshold of witnesses have answered.
func (r *Replica) inquire() bool {
	g, roster := r.leading, r.head.Roster
	if g.inquiry == nil || g.inquiry.roster.ID() != roster.ID() {
		g.inquiry = &inquiry{roster: roster, nonce: r.env.Rand.Uint64(), answered: cosign.NewSet(len(roster.Witnesses))}
	}
	q := g.inquiry
	if q.count >= roster.Threshold {
		return true
	}
	if !r.now.Before(q.askAt) {
		q.askAt = r.now.Add(inquireEvery)
		var silent []core.Peer
		for i := range q.answered.Complement(len(roster.Witnesses)).All() {
			silent = append(silent, core.Witness(roster, i))
		}
		r.env.Net.Send(&wire.AskPending{Nonce: q.nonce}, silent...)
	}
	r.due(q.askAt)
	return false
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
	if claim, err := cosign.PeekCheckpoint(m.Certificate); err == nil && claim.Number > max(r.known, r.head.Number) {
		c, err := cosign.ParseCertificate(q.roster, m.Certificate)
		if err != nil {
			// If it is true, the inquiry begins again with the later roster.
			r.catchup.Hint(claim.Number, from)
			return
		}
		if r.env.Crypto.CheckCertificate(q.roster, c) == nil {
			// The inquiry cannot end below it, so it is kept: whoever showed it may yet lose it.
			r.keep(c)
			r.known = c.Number
			r.catchup.Reach(c.Number, from)
		}
	}
	q.answered.Add(i)
	q.count++
	for _, p := range m.Signed {
		at := slices.IndexFunc(q.reports, func(o *report) bool { return bytes.Equal(o.statement, p.Statement) })
		if at < 0 {
			if p.Stamp.Number <= r.head.Number || p.Stamp.Statement != cosign.LeafHash(p.Statement) || p.Stamp.Roster != q.roster.ID() {
				continue
			}
			if r.env.Crypto.CheckStamp(q.roster, &p.Stamp) != nil {
				return // it lies. To check all that 500 liars can list would take 6 s
			}
			at, q.reports = len(q.reports), append(q.reports, &report{number: p.Stamp.Number, statement: p.Statement})
		}
		if o := q.reports[at]; len(o.signers) == 0 || o.signers[len(o.signers)-1] != from {
			o.signers = append(o.signers, from)
		}
	}
}

// adoptPublished enters in the replicated state the statements that only the ledger has.
func (r *Replica) adoptPublished() {
	first := r.matched + 1
	if first > r.state.Last() && r.head.Number-first > adoptDepth {
		first = r.head.Number - adoptDepth
	}
	for n := first; n <= min(r.head.Number, first+adoptAtOnce); n++ {
		statement, err := r.ledger.Statement(n)
		payload, payloadErr := r.ledger.Payload(n)
		if errors.Join(err, payloadErr) != nil {
			r.catchup.Want(n)
			return
		}
		if !r.adopt(statement, payload, true) {
			return
		}
	}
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
			if own != nil && bytes.Equal(o.statement, own.Bytes) {
				best = nil
				break
			}
			if o.number == number && (best == nil || len(o.signers) > len(best.signers)) {
				best = o
			}
		}
		if best != nil {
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
		var payload []byte
		for _, d := range []cosign.Digest{s.Batch, s.Changes} {
			if d.Size > 0 {
				payload = append(payload, r.blobs.fetch(d, o.number, signers).data...)
			}
		}
		if len(payload) < s.PayloadSize() {
			return
		}
		r.expectWork(len(payload))
		if _, err = before.Extend(o.statement, payload); err == nil {
			r.env.Log.Warn("taking over a statement that only the witnesses remember", "number", o.number, "signers", len(o.signers))
			r.adopt(o.statement, payload, false)
			return
		}
	}
	r.env.Log.Error("the authority's key has stamped a statement that does not follow the log", "number", o.number, "error", err)
	q := r.leading.inquiry
	q.reports = slices.DeleteFunc(q.reports, func(other *report) bool { return other == o })
	r.again()
}

// adopt proposes a statement that has been checked against its payload.
func (r *Replica) adopt(statement, payload []byte, published bool) bool {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return false
	}
	if s.Handover != nil {
		payload = payload[s.Batch.Size:]
	}
	fingerprints, err := fsm.Fingerprints(payload)
	if err != nil || !r.propose(&fsm.Adopt{Number: s.Number, Bytes: statement, Fingerprints: fingerprints[:min(len(fingerprints), fsm.MaxChanges)], Published: published}) {
		return false
	}
	r.leading.adopting = s.Number
	r.counters.Adopted++
	return true
}
