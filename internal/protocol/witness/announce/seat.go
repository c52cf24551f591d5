package announce

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/sample"
)

// This file is the witness's side of package seats. The record asks the leader to put its notice into a statement.
// That ends a sit-out sooner than the clock does, and spares the record an exchange with each of its peers.

const (
	// askSeatEvery is half of the usual interval, so that a lost request costs one statement at most.
	askSeatEvery = 500 * time.Millisecond

	// StoodStillAfter is the age of the newest certificate at which a record stops waiting for the log, which may be waiting for it.
	StoodStillAfter = 3 * time.Second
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

// TendSeat asks for the seat, or takes it.
func (x *Announcer) TendSeat(now time.Time) time.Time {
	s := &x.seat
	if s.givenAt != 0 {
		return x.takeSeat(now)
	}
	record := x.config.Standing()
	if !x.needsSeat(record) || !record.InTouch {
		return core.Never
	}
	if s.seenAt == 0 {
		s.seenAt = record.Head + 1
	}
	if record.SittingOut && s.askedAt == 0 && !x.hasSeenLogGoOn(record) {
		return core.Never
	}
	if now.Before(s.askAgain) {
		return s.askAgain
	}
	ask := x.config.Notice()
	if ask == nil {
		return core.Never
	}
	x.env.Net.Send(&wire.AskSeat{Notice: ask.Notice}, x.config.Directory.Replicas()...)
	if s.askedAt == 0 {
		s.askedAt = record.Head + 1
	}
	s.askAgain = now.Add(askSeatEvery)
	return s.askAgain
}

// hasSeenLogGoOn is rule 2: a mistaken start from an empty folder must not unseat a folder that the log needs.
// The certificate's time shows it a statement sooner than the head does, unless the witness's clock is ahead.
func (x *Announcer) hasSeenLogGoOn(record Standing) bool {
	age := x.config.HeadAge()
	return age <= cosign.Freshness && (record.Head >= x.seat.seenAt || age < x.env.Clock.Now().Sub(record.LostAt))
}

// needsSeat reports whether the log can do something for the record. A small roster is told sooner without it.
func (x *Announcer) needsSeat(record Standing) bool {
	return record.SittingOut || record.BarredBy != 0 || x.owesNotice(record) && !x.hasFewPeers()
}

func (x *Announcer) hasFewPeers() bool { return len(x.roster.Witnesses)-1 <= CalmCalls }

// logCarriesNotice reports whether the record can leave it to the log to tell its peers, for now.
func (x *Announcer) logCarriesNotice(record Standing) bool {
	waited := uint64(0)
	if x.seat.askedAt != 0 {
		waited = record.Head + 1 - x.seat.askedAt
	}
	switch {
	case x.hasFewPeers() || x.seat.isUnkept:
		return false
	case record.Unannounced:
		return waited <= cosign.Window && x.config.HeadAge() < StoodStillAfter
	}
	return waited <= 4*cosign.Window // it signs meanwhile, and the whole of a new roster may be asking
}

// takeSeat acts on the record's own request in a certified statement.
func (x *Announcer) takeSeat(now time.Time) time.Time {
	if x.config.Standing().Unsaved { // until then, only the sit-out marks the acceptor's loss
		return core.Never
	}
	x.config.Seated(seats.Bar(x.seat.givenAt))
	if x.seat.isUnkept {
		return core.Never
	}
	x.announcement = nil
	x.announcedTo = x.roster.Generation
	if x.config.Standing().Unannounced {
		return x.askWhoKeeps(now)
	}
	return core.Never
}

// askWhoKeeps is rule 6. A statement does not show that its signers keep the notice, nor a rival that came first. So the sample is asked again.
func (x *Announcer) askWhoKeeps(now time.Time) time.Time {
	s := &x.seat
	switch {
	case !s.resampled:
		s.resampled = true
		x.config.Sampler.AskAnew()
	case x.config.Sampler.Present().KeepsNotice():
		x.config.Announced()
	case !x.config.Sampler.Present().Complete():
	case s.doubtAt.IsZero():
		s.doubtAt = now.Add(2 * sample.Retry) // for the slower answers
		return s.doubtAt
	case now.Before(s.doubtAt):
		return s.doubtAt
	default:
		s.isUnkept = true
	}
	return core.Never
}

// NoteRequest is told of each published request under the witness's name.
// It notes the first statement of the roster in office that has the record's request. Its signers keep only what that roster's key has signed.
func (x *Announcer) NoteRequest(n *wire.Notice, number uint64, roster *cosign.Roster) {
	isOwn := n.Nonce != 0 && n.Incarnation == x.config.Standing().Incarnation
	if !isOwn || x.seat.givenAt != 0 || roster.ID() != x.roster.ID() {
		return
	}
	self, _ := roster.Index(string(x.env.Self))
	if x.config.Notices.IsSignedBy(&roster.Witnesses[self], n) {
		x.seat.givenAt = number
	}
}
