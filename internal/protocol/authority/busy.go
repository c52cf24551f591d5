package authority

import (
	"fmt"
	"time"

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
	maxBacklogChanges = fsm.MaxChanges
	maxBacklogBatches = 2 * cosign.MaxBatch

	// A change is normally in the first or second statement after it. While one has waited for
	// fallenBehind, the stream is slow, and is counted on for [leastAllowance] alone.
	// A change's way is no shorter where ticks are closer, so a second's statements count as one.
	fallenBehind = 4
	// Senders who are told to wait come back within this many statements.
	waryFor = 4 * fallenBehind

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
	return room <= 0 || r.backlogFull(size, r.coming) || size > shortChange && size <= fsm.Large && r.outrun(size)
}

// waitsSince reports whether a change that was taken by then still waits, and not for a batch.
func (r *Replica) waitsSince(p publication) bool {
	return r.state.StoredBytes == 0 && len(r.state.Backlog) > 0 && r.state.Backlog[0].Seq <= p.taken
}

// outrun reports whether a statement has lately left a change waiting, and the backlog holds what the stream
// carries in [fallenBehind] statements. A slow stream would otherwise have the whole backlog filled before
// it was seen to be behind, and refilled at once by all who were told to wait.
func (r *Replica) outrun(size int) bool {
	room := fallenBehind * leastAllowance
	for _, p := range r.lately {
		room += p.bytes
	}
	coming := size * len(r.requests) * (1 + len(r.others)) // if every replica has as many, of that size
	return r.head.Number < r.waryUntil && r.state.InlineBytes+coming >= room
}

// A publication is what a replica remembers of one of the last statements.
type publication struct {
	number uint64
	taken  uint64 // how many changes had been taken when it was published
	bytes  int    // of its small changes, or 0 if the stream has since fallen behind
}

// notePublished is called when the head has moved.
func (r *Replica) notePublished() {
	last, perSecond := &r.lately[len(r.lately)-1], uint64(max(1, time.Second/r.config.Interval))
	if r.head.Number < last.number+perSecond {
		last.bytes += r.head.Statement.Changes.Size
		return
	}
	if r.waitsSince(*last) {
		r.waryUntil = r.head.Number + waryFor*perSecond
	}
	behind := r.waitsSince(r.lately[0])
	copy(r.lately[:], r.lately[1:])
	*last = publication{r.head.Number, r.state.Taken, r.head.Statement.Changes.Size}
	if behind {
		// These carried what was sent before the leader cut its [allowance], so they say nothing of the next.
		for i := range r.lately {
			r.lately[i].bytes = 0
		}
	}
}

// backlogFull reports whether the backlog has no room for a change of that size. Batches and small changes
// are counted apart, so neither keeps the other out. So many bytes of small ones are on their way into it.
func (r *Replica) backlogFull(size, coming int) bool {
	if size > fsm.Large {
		return r.state.StoredBytes+r.inbox.storing+size > maxBacklogBatches
	}
	times := 1
	if size <= shortChange {
		times = 2
	}
	return len(r.state.Backlog) >= times*maxBacklogChanges || r.state.InlineBytes+coming >= times*maxBacklogBytes
}
