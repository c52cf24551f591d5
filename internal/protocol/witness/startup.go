package witness

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// maxEnclosed bounds the changes that ride with a pending statement, to save
	// the asker a round trip.
	maxEnclosed = 2 << 10

	// clockTolerance is how far peers' clocks may be ahead before a witness that
	// sits out asks them again, in the hope of a shorter wait.
	clockTolerance = 2 * time.Second
)

func (w *Witness) sampled() bool { return w.sample != nil && w.sample.complete }

func (w *Witness) startupFacts() *startupFacts {
	facts := &startupFacts{reported: w.reported}
	if w.sampled() {
		facts.sampled = w.sample.roster
	}
	if w.rollCall.complete() {
		facts.called = w.rollCall.roster
	}
	return facts
}

// startUp asks the sample until enough of it has answered.
func (w *Witness) startUp(now time.Time) time.Time {
	s := w.sample
	if s == nil || s.complete {
		return core.Never
	}
	var ask, unknown []core.Peer
	due := !now.Before(w.nextRound)
	if due {
		w.nextRound = now.Add(sampleRetry)
		for _, m := range s.nextRound() {
			m.asked = false
		}
	}
	// Addresses come in between rounds, and each peer is asked as soon as it can be.
	for i := range s.members {
		switch m := &s.members[i]; {
		case m.asked || m.answered:
		case w.directory.Known(m.peer):
			m.asked, ask = true, append(ask, m.peer)
		case due:
			unknown = append(unknown, m.peer)
		}
	}
	if len(unknown) > 0 {
		w.directory.Locate(unknown...)
	}
	if len(ask) > 0 {
		w.askPending(s.nonce, ask...)
	}
	return w.nextRound
}

// askPending asks for the sample, or with a nonce of 0, to fill a gap.
func (w *Witness) askPending(nonce uint64, peers ...core.Peer) {
	w.env.Net.Send(&wire.AskPending{Nonce: nonce, Published: w.head.Number, Uptime: w.sinceStart(), Recall: nonce != 0}, peers...)
}

// receiveAskPending answers at once, even while this witness is starting itself,
// or a restart of the whole network would never end.
func (w *Witness) receiveAskPending(from core.Peer, m *wire.AskPending) {
	if !w.awaitsDisk(from, m) {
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
	signed := enclosing(w.pendingAfter(m.Published, false), m.Nonce != 0)
	answer := &wire.Pending{Nonce: m.Nonce, Uptime: m.Uptime, Wall: w.env.Clock.Wall().UnixMilli(), Signed: signed}
	if from.IsReplica() {
		answer.Promised = w.promise.warrant
	}
	if w.head.Number > m.Published {
		answer.Certificate = w.ledger.Certificate()
	}
	if m.Recall {
		answer.Notice = w.noticeOf(from)
	}
	reminder := 0
	if m.Nonce != 0 {
		reminder = w.remind(from, m.Published)
	}
	if w.env.Net.Send(answer, from); !from.IsReplica() {
		bill.Pay(reminder + wire.CostOf(answer))
	}

	// A peer that asks has just come up. If it is in the sample, do not keep it waiting.
	if w.sample != nil && !w.sample.complete {
		if m := w.sample.member(from); m != nil && !m.answered {
			m.asked = true
			w.askPending(w.sample.nonce, from)
		}
	}
}

// enclosing leaves out of proposals the changes that are large or old, or with bare, all of them.
func enclosing(signed []wire.Proposal, bare bool) []wire.Proposal {
	for i := range signed {
		if bare || len(signed[i].Changes) > maxEnclosed || i < len(signed)-2*cosign.Window {
			signed[i].Changes = nil
		}
	}
	return signed
}

// pendingAfter returns the votes past a number, lowest first, and as many valid rivals as
// there is room for beside them. With those, an asker learns of an equivocation from any
// peer that saw it, and not only from those on its own side. A leader's claim also gets
// the valid ones that the witness could not sign, or it might stamp others in their place.
func (w *Witness) pendingAfter(number uint64, forClaim bool) (pending []wire.Proposal) {
	past, room := w.pool[w.pool.upTo(number):], wire.MaxPending
	for _, c := range past {
		if w.votedFor(c) {
			room--
		}
	}
	for _, c := range past {
		if w.votedFor(c) {
			pending = append(pending, c.Proposal)
		} else if room > 0 && c.tip != nil && (forClaim || c.live && len(w.pool.at(c.number())) > 1) {
			pending, room = append(pending, c.Proposal), room-1
		}
	}
	return pending[max(0, len(pending)-wire.MaxPending):]
}

// receivePending takes what a peer knows: for the sample, or to fill a gap.
func (w *Witness) receivePending(from core.Peer, m *wire.Pending) {
	if w.heedNotice(&m.Notice); w.noteAnswer(from, m) {
		return
	}
	var member *sampled
	s := w.sample
	if s != nil && m.Nonce == s.nonce {
		member = s.member(from)
	}
	// The peer leaves out all that its certificate covers, so its answer counts
	// only if the witness knows that much to be published too.
	if len(m.Certificate) > 0 {
		claim, err := cosign.PeekCheckpoint(m.Certificate)
		if err != nil {
			return
		}
		if claim.Number > w.published {
			if _, ok := w.takeCertificate(from, m.Certificate); !ok {
				return
			}
		}
		// The sample is in touch already, and unlike the neighbours was not away for the same reason.
		w.catchup.Offer(claim.Number, from)
	}
	for i := range m.Signed {
		if !w.takePending(from, &m.Signed[i], member != nil && !member.answered) {
			return
		}
	}
	if s != w.sample || s == nil || m.Nonce != s.nonce {
		return
	}
	if w.peerCache.count(from); member == nil {
		return
	}
	// The peer read its clock after the question left, and rounded it down. So
	// however slow the network, this errs only towards a longer sit-out.
	member.start = time.UnixMilli(m.Wall + 1).Add(-m.Uptime)
	member.keeps = m.Notice.Nonce != 0 && m.Notice.Incarnation == w.record.owner.Incarnation
	if !member.answered {
		was := s.complete
		if s.count(member); s.complete && !was {
			w.env.Log.Info("heard from the sample", "asked", len(s.members), "answered", s.answers, "took", w.sinceStart().Round(time.Millisecond))
			w.reviewSitOut()
		}
	}
}

// takePending makes a candidate of a proposal that a peer passed on, and reports
// whether it was genuine.
func (w *Witness) takePending(from core.Peer, p *wire.Proposal, isReport bool) bool {
	number, statement := p.Stamp.Number, p.Stamp.Statement
	if number <= w.head.Number {
		if !w.contradict(&p.Stamp) {
			w.budget.Fine(from, budget.Trifle) // it may be of a key that has been changed since
		}
		return true
	}
	c := w.pool.find(&p.Stamp)
	if c == nil {
		w.budget.Fine(from, budget.Trifle)
		roster := w.rosterFor(&p.Stamp)
		if roster == nil || !authoritySigned(w.env.Crypto, roster, &p.Stamp, p.Statement) {
			return false
		}
	}
	if c = w.admit(from, p); c != nil {
		c.live = true
		w.examine(c)
	}
	if isReport && !slices.Contains(w.reported[number], statement) && (c == nil || !c.hidesChange()) {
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
		s.SittingOut, s.Barred, s.BarredBy = false, barredAfter(c), c.Roster().Generation
		w.env.Log.Info("sitting out a little longer", "signs_after", s.Barred)
	}
	if w.head.Number >= s.Barred {
		s.BarredBy = 0 // from here on, a handover comes too late to matter
	}
	if s.Excused == untilItSigns && w.counters.signed > 0 {
		s.Excused = w.head.Number + 2*cosign.Window
	}
	if *s != before {
		w.noteWrite(w.record.save())
	}
}

// certificateAfterStart returns the newest certificate, if the witness is sitting out
// and that shows how far it may have signed under the roster in office.
func (w *Witness) certificateAfterStart() *cosign.Certificate {
	if !w.record.SittingOut || !w.sampled() || w.promise.unsaved || w.record.unsaved { // until then, only the sit-out marks the keeper's loss and the new incarnation
		return nil
	}
	c, err := cosign.ParseCertificate(w.rosterAt(w.head.Number), w.ledger.Certificate())
	if n := len(w.early); n > 0 {
		c, err = w.early[n-1], nil // the time spent catching up counts too
	}
	if err != nil || barIsVoid(c.Roster().Generation, w.roster) ||
		!stampedAfterStart(c, w.env.Clock.Wall().Add(w.forgotBy-w.sinceStart()), w.sample.startByPeers().Add(w.forgotBy)) {
		return nil
	}
	return c
}

// recheckClocks asks the sample for the time again while a witness sits out and their median
// is over 2 s ahead of its own clock. Otherwise peers whose clocks were fast for a moment, or
// who lied, could stretch the sit-out for ever.
func (w *Witness) recheckClocks() {
	if !w.record.SittingOut || !w.sampled() {
		return
	}
	own := w.env.Clock.Wall().Add(-w.sinceStart())
	if w.sample.startByPeers().Sub(own) <= clockTolerance {
		return
	}
	w.sample.grow(1)
	var ask, unknown []core.Peer
	for _, m := range w.sample.members[max(0, len(w.sample.members)-2*firstSample):] {
		if !w.directory.Known(m.peer) {
			unknown = append(unknown, m.peer)
		} else if !m.answered || m.start.Sub(own) > clockTolerance {
			ask = append(ask, m.peer)
		}
	}
	w.directory.Locate(unknown...)
	w.askPending(w.sample.nonce, ask...)
}

// obstacle returns why the witness would refuse even a perfect proposal, or "".
func (w *Witness) obstacle() Refusal {
	r := &request{head: w.head, published: w.published, record: w.record}
	if w.published <= w.head.Number+maxLag {
		r.published = w.head.Number
	}
	return cmp.Or(
		when(w.signer == nil, NotListed),
		startRules(r, w.startupFacts()),
		when(w.counters.trouble != nil, DiskFailed),
	)
}

// hindrance returns what would keep a witness that is not listed from signing once it was, or "". Its sit-out
// ends only with a certificate of a roster that lists it, so no handover must count on its signature.
func (w *Witness) hindrance() Refusal {
	if w.signer != nil {
		return ""
	}
	return cmp.Or(when(w.counters.trouble != nil || w.counters.cramped != nil, DiskFailed), when(w.record.inDoubt(), Starting), notSittingOut(&request{head: w.head, record: w.record}))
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
	listed := w.sample != nil && w.sample.roster == w.roster
	informed := w.serving.Load() || listed && w.sampled() || w.peerCache.suffice(w.roster) || !listed && w.head.Number > w.firstHead && w.headIsFresh()
	lag := max(w.published, w.record.Settled, w.head.Number) - w.head.Number
	was := w.serving.Load()
	serving := informed && (lag == 0 || lag <= maxLag && was)
	if serving && !was {
		w.noteNews() // it has just heard its peers
	}
	w.interval.Store(int64(w.directory.Interval()))
	w.serving.Store(serving)
	w.stranded.Store(!w.serving.Load() && w.sinceStart() > strandedAfter)
}
