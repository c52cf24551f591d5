package witness

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// This file is the witness's side of package seats. The record asks the leader to put its notice into a statement.
// That ends a sit-out sooner than the clock does, and spares the record an exchange with each of its peers.

const (
	// askSeatEvery is half of the usual interval, so that a lost request costs one statement at most.
	askSeatEvery = 500 * time.Millisecond

	// rereadAtStart is how many statements a start reads again, since a crash may have come between the ledger's write and the record's.
	rereadAtStart = 8 * cosign.Window

	// stoodStillAfter is the age of the newest certificate at which a record stops waiting for the log, which may be waiting for it.
	stoodStillAfter = 3 * time.Second
)

// A seat is the progress of the record's request. It begins anew with each incarnation and each roster.
type seat struct {
	seenAt    uint64    // one more than the head when the witness could first have asked; or 0
	askedAt   uint64    // one more than the head when it first asked; or 0
	askAgain  time.Time // no request leaves before this
	givenAt   uint64    // the certified statement that has the request; or 0
	resampled bool      // the sample has been asked anew since then
	doubtAt   time.Time // when too few of that sample will have shown the notice; or zero
	isUnkept  bool      // too few have, so the record tells its peers itself
}

// tendSeat asks for the seat, or takes it.
func (w *Witness) tendSeat(now time.Time) time.Time {
	s := &w.seat
	if s.givenAt != 0 {
		return w.takeSeat(now)
	}
	if !w.needsSeat() || !w.isInTouch() {
		return core.Never
	}
	if s.seenAt == 0 {
		s.seenAt = w.head.Number + 1
	}
	if w.record.SittingOut && s.askedAt == 0 && !w.hasSeenLogGoOn() {
		return core.Never
	}
	if now.Before(s.askAgain) {
		return s.askAgain
	}
	w.drawNonce()
	ask := w.noticeOfItself()
	if ask == nil {
		return core.Never
	}
	w.env.Net.Send(&wire.AskSeat{Notice: ask.Notice}, w.directory.Replicas()...)
	if s.askedAt == 0 {
		s.askedAt = w.head.Number + 1
	}
	s.askAgain = now.Add(askSeatEvery)
	return s.askAgain
}

// hasSeenLogGoOn is rule 2: a mistaken start from an empty folder must not unseat a folder that the log needs.
// The certificate's time shows it a statement sooner than the head does, unless the witness's clock is ahead.
func (w *Witness) hasSeenLogGoOn() bool {
	return w.headIsFresh() && (w.head.Number >= w.seat.seenAt || w.headAge() < w.sinceStart()-w.forgotBy)
}

// needsSeat reports whether the log can do something for the record. A small roster is told sooner without it.
func (w *Witness) needsSeat() bool {
	r := w.record
	return r.SittingOut || r.BarredBy != 0 || w.owesNotice() && !w.hasFewPeers()
}

func (w *Witness) hasFewPeers() bool { return len(w.roster.Witnesses)-1 <= calmCalls }

// logCarriesNotice reports whether the record can leave it to the log to tell its peers, for now.
func (w *Witness) logCarriesNotice() bool {
	waited := uint64(0)
	if w.seat.askedAt != 0 {
		waited = w.head.Number + 1 - w.seat.askedAt
	}
	switch {
	case w.hasFewPeers() || w.seat.isUnkept:
		return false
	case w.record.owner.Unannounced:
		return waited <= cosign.Window && w.headAge() < stoodStillAfter
	}
	return waited <= 4*cosign.Window // it signs meanwhile, and the whole of a new roster may be asking
}

// takeSeat acts on the record's own request in a certified statement.
func (w *Witness) takeSeat(now time.Time) time.Time {
	r, s := w.record, &w.seat
	if w.promise.unsaved || r.unsaved { // until then, only the sit-out marks the keeper's loss
		return core.Never
	}
	bar := seats.Bar(s.givenAt)
	if r.SittingOut || r.BarredBy != 0 && bar < r.Barred {
		r.SittingOut = false
		r.Barred = bar
		r.BarredBy = 0
		w.env.Log.Info("sitting out a little longer", "signs_after", r.Barred)
		w.noteWrite(r.save())
	}
	if s.isUnkept {
		return core.Never
	}
	w.announcement = nil
	w.announcedTo = w.roster.Generation
	if r.owner.Unannounced {
		return w.askWhoKeeps(now)
	}
	return core.Never
}

// askWhoKeeps is rule 6. A statement does not show that its signers keep the notice, nor a rival that came first. So the sample is asked again.
func (w *Witness) askWhoKeeps(now time.Time) time.Time {
	s := &w.seat
	switch {
	case !s.resampled:
		s.resampled = true
		w.sample.askAnew(w.env)
		w.nextRound = time.Time{}
	case w.sample.keepsNotice():
		w.record.owner.Unannounced = false
		w.noteWrite(w.record.save())
	case !w.sampled():
	case s.doubtAt.IsZero():
		s.doubtAt = now.Add(2 * sampleRetry) // for the slower answers
		return s.doubtAt
	case now.Before(s.doubtAt):
		return s.doubtAt
	default:
		s.isUnkept = true
	}
	return core.Never
}

// readSeats looks for the witness's own key in the statements after a number, up to the head. Those that a jump has
// left out it cannot read: only its sample can then show that it has been replaced.
func (w *Witness) readSeats(after uint64) {
	if w.head.Number <= after {
		return
	}
	first := w.head.Number
	for first > max(after+1, w.ledger.Floor()) && !w.ledger.Lacks(ledger.Statements, first-1) {
		first--
	}
	for number := first; number <= w.head.Number; number++ {
		requests := seats.In(w.changesAt(number))
		if len(requests) == 0 {
			continue
		}
		roster := w.rosterAt(number)
		self, listed := roster.Index(string(w.env.Self))
		for _, request := range requests {
			if listed && request.Witness == self {
				w.heedNotice(&request.Notice)
				w.noteOwnRequest(&request.Notice, number, roster)
			}
		}
	}
}

// noteOwnRequest notes the first statement of the roster in office that has the record's request. Its signers keep only what that roster's key has signed.
func (w *Witness) noteOwnRequest(n *wire.Notice, number uint64, roster *cosign.Roster) {
	isOwn := n.Nonce != 0 && n.Incarnation == w.record.owner.Incarnation
	if !isOwn || w.seat.givenAt != 0 || roster.ID() != w.roster.ID() {
		return
	}
	self, _ := roster.Index(string(w.env.Self))
	if w.isSignedBy(&roster.Witnesses[self], n) {
		w.seat.givenAt = number
	}
}

// changesAt returns the changes of a published statement, or nil if the ledger lacks them.
func (w *Witness) changesAt(number uint64) []byte {
	if number == w.head.Number && len(w.head.Changes) == w.head.Statement.Changes.Size {
		return w.head.Changes
	}
	s, err := w.ledger.Parsed(number)
	if err != nil {
		return nil
	}
	return w.ledger.Find(number, s.Changes)
}
