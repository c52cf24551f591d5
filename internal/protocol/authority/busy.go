package authority

import (
	"fmt"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// ErrBusy means that the change was not taken, because more have come than can soon be
// published. It is an [ErrUnavailable], but another replica would say the same.
var ErrBusy = fmt.Errorf("%w: changes are coming faster than they can be published", ErrUnavailable)

const (
	// maxRate is the changes a second that the authority takes. Each costs the leader's
	// thread about a third of a millisecond, for the gate, Raft and the stream's 16 copies,
	// and a third of that thread must stay free for the ticks. Half a second's worth can be
	// saved up, which is what piles up during a fail-over.
	maxRate  = 2000
	maxBurst = maxRate / 2

	// A change waits for up to 1.4 s even on an idle stream, and at maxRate that is 900 KB.
	// The backlog holds little more: what one statement can take.
	maxBacklogBytes   = capacity
	maxBacklogChanges = fsm.MaxMarks
	maxBacklogBatches = 2 * cosign.MaxBatch

	// A change is normally in the first or second statement after it. While one has waited for
	// fallenBehind, the stream is carrying less than it is given, and no more are taken.
	fallenBehind = 4

	// A short change is taken up to twice these limits. Several can ride in any
	// proposal, so they need not wait for those who have filled the stream.
	shortChange = piggybackRoom / 3
)

// newIntake returns the measure of the changes that enter the log, through whichever replica. Every
// replica keeps one, so they all begin to refuse together, before the leader has any work.
func newIntake() *rate.Limiter { return rate.NewLimiter(maxRate, maxBurst) }

// noteChange counts a change. A replica that replays its log owes no more than one burst.
func (r *Replica) noteChange() {
	if r.intake.TokensAt(r.now) > -maxBurst {
		r.intake.ReserveN(r.now, 1)
	}
}

// busy reports whether the sender of a new change of that size must be told to wait.
func (r *Replica) busy(size int) bool {
	room := int(r.intake.TokensAt(r.env.Clock.Now())) - len(r.requests)
	if size <= shortChange || size > fsm.Large {
		room += maxBurst
	}
	return room <= 0 || r.backlogFull(size) || size > shortChange && size <= fsm.Large && r.behind()
}

// behind reports whether a change has waited for [fallenBehind] statements, and not for a batch.
func (r *Replica) behind() bool {
	return r.state.StoredBytes == 0 && len(r.state.Backlog) > 0 && r.state.Backlog[0].Seq <= r.takenAt[0]
}

// notePublished keeps [Replica.takenAt] up to date when the head has moved.
func (r *Replica) notePublished() {
	copy(r.takenAt[:], r.takenAt[1:])
	r.takenAt[len(r.takenAt)-1] = r.state.Taken
}

// backlogFull reports whether the backlog has no room for a change of that size. Batches and small changes
// are counted apart, so neither keeps the other out.
func (r *Replica) backlogFull(size int) bool {
	if size > fsm.Large {
		return r.state.StoredBytes+r.inbox.storing+size > maxBacklogBatches
	}
	times := 1
	if size <= shortChange {
		times = 2
	}
	return len(r.state.Backlog) >= times*maxBacklogChanges || r.state.InlineBytes >= times*maxBacklogBytes
}
