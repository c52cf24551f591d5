package witness

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/protocol/witness/sample"
)

var sampleRules = sample.Rules{First: firstSample, Suffices: sampleSuffices}

func (w *Witness) sampled() bool { return w.sampler.Present().Complete() }

func (w *Witness) startupFacts() *startupFacts {
	facts := &startupFacts{reported: w.reported}
	if w.sampled() {
		facts.sampled = w.sampler.Present().Roster()
	}
	if w.rollCalls.Present().Complete() {
		facts.called = w.rollCalls.Present().Roster()
	}
	return facts
}

// askPending asks for the sample, or with a nonce of 0, to fill a gap.
func (w *Witness) askPending(nonce uint64, peers ...core.Peer) {
	w.env.Net.Send(&wire.AskPending{Nonce: nonce, Published: w.head.Number, Uptime: w.sinceStart(), Recall: nonce != 0}, peers...)
}

// receiveAskPending answers at once, even while this witness is starting itself,
// or a restart of the whole network would never end.
func (w *Witness) receiveAskPending(from core.Peer, m *wire.AskPending) {
	if !w.notices.Hold(from, m) {
		w.answerAskPending(from, m)
	}
	// A peer that starts may have lost its disk, and the notice with it.
	if m.Recall && m.Notice.Number == 0 && !w.record.owner.Unannounced {
		if ask := w.noticeOfItself(); ask != nil {
			w.env.Net.Send(ask, from)
		}
	}
}

func (w *Witness) answerAskPending(from core.Peer, m *wire.AskPending) {
	bill, covered := w.answers.Open(from, w.env.Clock.Now())
	if !covered && !from.IsReplica() {
		return
	}
	// A sample would get the same changes 32 times, and its answers should fit a packet.
	signed := enclosing(w.candidates.PendingAfter(m.Published, false), m.Nonce != 0)
	answer := &wire.Pending{Nonce: m.Nonce, Uptime: m.Uptime, Wall: w.env.Clock.Wall().UnixMilli(), Signed: signed}
	if from.IsReplica() {
		answer.Promised = w.acceptor.Warrant()
	}
	if w.head.Number > m.Published {
		answer.Certificate = w.ledger.Certificate()
	}
	if m.Recall {
		answer.Notice = w.notices.Of(from)
	}
	reminder := 0
	if m.Nonce != 0 {
		reminder = w.certificates.Remind(from, m.Published)
	}
	w.env.Net.Send(answer, from)
	if !from.IsReplica() {
		bill.Pay(reminder + wire.CostOf(answer))
	}
	w.sampler.NoteQuestion(from)
}

// enclosing leaves out of proposals the changes that are large or old, or with bare, all of them.
func enclosing(signed []wire.Proposal, bare bool) []wire.Proposal {
	for i := range signed {
		if bare || len(signed[i].Changes) > payload.MaxEnclosed || i < len(signed)-2*cosign.Window {
			signed[i].Changes = nil
		}
	}
	return signed
}

// receivePending takes what a peer knows: for the sample, or to fill a gap.
func (w *Witness) receivePending(from core.Peer, m *wire.Pending) {
	w.heedNotice(&m.Notice)
	if w.announcer.NoteAnswer(from, m) {
		return
	}
	answer := w.sampler.Match(from, m)
	// The peer leaves out all that its certificate covers, so its answer counts
	// only if the witness knows that much to be published too.
	if len(m.Certificate) > 0 {
		claim, err := cosign.PeekCheckpoint(m.Certificate)
		if err != nil {
			return
		}
		if claim.Number > w.certificates.Published() {
			if _, ok := w.certificates.Take(from, m.Certificate); !ok {
				return
			}
		}
		// The sample is in touch already, and unlike the neighbours was not away for the same reason.
		w.catchup.Offer(claim.Number, from)
	}
	for i := range m.Signed {
		if !w.takePending(from, &m.Signed[i], answer.IsFirst()) {
			return
		}
	}
	if w.sampler.Accept(answer, w.record.owner.Incarnation) {
		s := w.sampler.Present()
		w.env.Log.Info("heard from the sample", "asked", len(s.Members()), "answered", s.Answers(), "took", w.sinceStart().Round(time.Millisecond))
		w.reviewSitOut()
	}
}

// takePending makes a candidate of a proposal that a peer passed on, and reports
// whether it was genuine.
func (w *Witness) takePending(from core.Peer, p *wire.Proposal, isReport bool) bool {
	number, statement := p.Stamp.Number, p.Stamp.Statement
	if number <= w.head.Number {
		if !w.evidence.Contradict(&p.Stamp) {
			w.budget.Fine(from, budget.StampCheck) // it may be of a key that has been changed since
		}
		return true
	}
	c := w.candidates.All().Find(&p.Stamp)
	if c == nil {
		w.budget.Fine(from, budget.StampCheck)
		roster := w.rosterFor(&p.Stamp)
		if roster == nil || !authoritySigned(w.env.Crypto, roster, &p.Stamp, p.Statement) {
			return false
		}
	}
	c = w.candidates.Admit(from, p)
	if c != nil {
		c.Live = true
		w.candidates.Examine(c)
	}
	if isReport && !slices.Contains(w.reported[number], statement) && (c == nil || !c.HidesChange()) {
		w.reported[number] = append(w.reported[number], statement)
	}
	return true
}

func (w *Witness) sinceStart() time.Duration { return w.env.Clock.Now().Sub(w.started) }

// reviewSitOut moves a witness that has lost its memory through its sit-out. A step
// that a crash takes back is taken again, or leaves the witness sitting out longer.
func (w *Witness) reviewSitOut() {
	s := &w.record.recordHeader
	before := *s
	if barIsVoid(s.BarredBy, w.roster) {
		s.SittingOut, s.BarredBy = true, 0
		w.env.Log.Info("sitting out anew, because the log was handed over")
	}
	if c := w.certificateAfterStart(); c != nil {
		s.SittingOut = false
		s.Barred = barredAfter(c)
		s.BarredBy = c.Roster().Generation
		w.env.Log.Info("sitting out a little longer", "signs_after", s.Barred)
	}
	if w.head.Number >= s.Barred {
		s.BarredBy = 0 // from here on, a handover comes too late to matter
	}
	if s.Excused == untilItSigns && w.counters.signed > 0 {
		s.Excused = w.head.Number + 2*cosign.Window
	}
	if *s != before {
		w.health.noteWrite(w.record.save())
	}
}

// certificateAfterStart returns the newest certificate, if the witness is sitting out
// and that shows how far it may have signed under the roster in office.
func (w *Witness) certificateAfterStart() *cosign.Certificate {
	if !w.record.SittingOut || !w.sampled() || w.acceptor.LossIsUnsaved() || w.record.unsaved { // until then, only the sit-out marks the acceptor's loss and the new incarnation
		return nil
	}
	c := w.certificates.Newest() // the time spent catching up counts too
	if c == nil || barIsVoid(c.Roster().Generation, w.roster) ||
		!stampedAfterStart(c, w.env.Clock.Wall().Add(w.forgotBy-w.sinceStart()), w.sampler.Present().StartByPeers().Add(w.forgotBy)) {
		return nil
	}
	return c
}

// obstacle returns why the witness would refuse even a perfect proposal, or "".
func (w *Witness) obstacle() Refusal {
	r := &request{head: w.head, published: w.certificates.Published(), record: w.record}
	if w.certificates.Published() <= w.head.Number+maxLag {
		r.published = w.head.Number
	}
	return cmp.Or(
		when(w.signer == nil, NotListed),
		startRules(r, w.startupFacts()),
		when(w.health.trouble != nil, DiskFailed),
	)
}

// hindrance returns what would keep a witness that is not listed from signing once it was, or "". Its sit-out
// ends only with a certificate of a roster that lists it, so no handover must count on its signature.
func (w *Witness) hindrance() Refusal {
	if w.signer != nil {
		return ""
	}
	return cmp.Or(when(w.health.trouble != nil || w.health.cramped != nil, DiskFailed), when(w.record.inDoubt(), Starting), notSittingOut(&request{head: w.head, record: w.record}))
}

// maxLag is how far a certificate may overtake its statement before the witness
// tells others that it is catching up.
const maxLag = 2

// strandedAfter is several times what catching up takes when there is anyone to catch up from.
const strandedAfter = 10 * time.Second

// updateReadiness tells the tree what it can expect.
func (w *Witness) updateReadiness() {
	w.directory.SetStatus(w.obstacle() == "", w.head.Number)
	wholeTo, keepsAll := w.ledger.WholeTo()
	w.directory.SetHistory(wholeTo, keepsAll, w.ledger.Floor() > 1)
	w.directory.SetKeyless(w.signer == nil)
	w.directory.SetHindered(w.hindrance() != "")
}

// updateServing tells the read API what it can expect.
func (w *Witness) updateServing() {
	// A witness that the roster in office does not list has no sample of it, and goes by its head moving to
	// a fresh statement. It cannot verify a later roster's certificates, so no lag tells it of those.
	listed := w.sampler.Present().Roster() == w.roster
	informed := w.serving.Load() || listed && w.sampled() || w.sampler.CacheHasAnswered() || !listed && w.head.Number > w.firstHead && w.certificates.HeadIsFresh()
	lag := max(w.certificates.Published(), w.record.Settled, w.head.Number) - w.head.Number
	was := w.serving.Load()
	serving := informed && (lag == 0 || lag <= maxLag && was)
	if serving && !was {
		w.noteNews() // it has just heard its peers
	}
	w.interval.Store(int64(w.directory.Interval()))
	w.serving.Store(serving)
	w.stranded.Store(!w.serving.Load() && w.sinceStart() > strandedAfter)
}
