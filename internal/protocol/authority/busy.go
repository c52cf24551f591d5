package authority

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
)

// ErrBusy means that the change was not taken, because more have come than can soon be
// published. It is an [ErrUnavailable], but another replica would say the same.
var ErrBusy = fmt.Errorf("%w: changes are coming faster than they can be published", ErrUnavailable)

const (
	// maxRate is the changes a second that the authority takes. A third of the leader's thread must stay free
	// for the ticks. Half a second's worth can be saved up, which is what piles up during a fail-over.
	maxRate  = 12_000
	maxBurst = maxRate / 2

	// A change waits for up to 1.4 s even on an idle stream, so the backlog holds what one statement can take.
	maxBacklogBytes   = capacity
	maxBacklogChanges = wire.MaxChanges
	maxBacklogBatches = 2 * cosign.MaxBatch // a larger one waits until it is alone
	// However small a batch is, each replica fetches it, syncs a file for it, and looks after that for a while.
	maxBatchFiles = 128

	// A change is normally in the first or second statement after it. While one has waited for
	// fallenBehind, the stream is slow, and is counted on for [leastAllowance] alone.
	// A change's way is no shorter where ticks are closer, so a second's statements count as one.
	fallenBehind = 4
	// Senders who are told to wait come back within this many statements.
	waryFor = 4 * fallenBehind

	// A short change is taken up to twice these limits. Several can ride in any
	// proposal, so they need not wait for those who have filled the stream.
	shortChange = piggybackRoom / 3
	// A token that has little waiting gets up to mostTimes these limits, so no other can keep it out.
	mostTimes = 3
)

// newIntake returns the measure of the changes that enter the log, through whichever replica. Every
// replica keeps one, so they all begin to refuse together, before the leader has any work.
func newIntake() *rate.Limiter { return rate.NewLimiter(maxRate, maxBurst) }

// noteChange counts a change. A replica owes no more than one burst.
func (r *Replica) noteChange() {
	if r.inbox.rate.TokensAt(r.now) > -maxBurst {
		r.inbox.rate.ReserveN(r.now, 1)
	}
}

// busy reports whether the sender of a new change must be told to wait.
func (r *Replica) busy(c *wire.Change) bool {
	load, size := r.backlog.Load.Plus(r.inbox.Load), len(c.Data)+c.Stored.Size
	if r.isWholeZone(c) && !slices.ContainsFunc(r.inbox.changes, func(q *request) bool { return q.done != nil && r.isWholeZone(&q.change) }) {
		return r.backlogFull(c, r.backlog.Load) // the rest may be waiting for its [turn]
	}
	if c.Stored.Size > 0 && r.hasItsBatches(c.Token, load) {
		return true
	}
	if r.isFavoured(c) {
		return r.backlogFull(c, load)
	}
	if size <= intake.Large && r.inbox.pace.isOutrunBy(r.inbox.Count) {
		return true
	}
	room := int(r.inbox.rate.TokensAt(r.now)) - r.inbox.Count
	if size <= shortChange || size > intake.Large {
		room += maxBurst
	}
	return room <= 0 || r.backlogFull(c, load) || size > shortChange && size <= intake.Large && r.outrun(size)
}

// hasItsBatches reports whether a token's batches take as much room as is left for others, by their number or their bytes.
func (r *Replica) hasItsBatches(token string, load intake.Load) bool {
	own, _ := r.backlog.LoadOf(token)
	own = own.Plus(r.inbox.byToken[token])
	return own.Batches > 0 && (own.Batches >= maxBatchFiles-load.Batches || own.StoredBytes >= maxBacklogBatches-load.StoredBytes)
}

// isFavoured reports whether c is taken while others must wait. Those that wait for a whole zone's [turn] must not keep it out.
func (r *Replica) isFavoured(c *wire.Change) bool { return r.isLight(c.Token) || r.isWholeZone(c) }

// isLight reports whether others have most of what waits, and a token has under its share of half of what one statement can take.
func (r *Replica) isLight(token string) bool {
	own, tokens := r.backlog.LoadOf(token)
	own, tokens = own.Plus(r.inbox.byToken[token]), 2*(max(tokens, len(r.inbox.byToken))+1)
	return 2*own.Count < r.backlog.Count+r.inbox.Count && own.Count < maxBacklogChanges/tokens && own.Bytes < r.carried()/fallenBehind/tokens
}

// carried returns the bytes that the stream is counted on for in [fallenBehind] statements.
func (r *Replica) carried() int {
	if r.head.Number >= r.waryUntil {
		return fallenBehind * maxBacklogBytes
	}
	room := fallenBehind * leastAllowance
	for _, p := range r.lately {
		room += p.bytes
	}
	return room
}

// waitsSince reports whether a change that was taken by then still waits, and not for a batch.
func (r *Replica) waitsSince(p publication) bool {
	waiting := r.backlog.Waiting()
	return r.backlog.StoredBytes == 0 && len(waiting) > 0 && waiting[0].Seq <= p.taken.Serial && p.taken.Ballot == r.backlog.Feed
}

// outrun reports whether a statement has lately left a change waiting, and the backlog holds what the stream
// carries in [fallenBehind] statements. A slow stream would otherwise have the whole backlog filled before
// it was seen to be behind, and refilled at once by all who were told to wait.
func (r *Replica) outrun(size int) bool {
	coming := size * r.inbox.Count * (1 + len(r.others)) // if every replica has as many, of that size
	return r.head.Number < r.waryUntil && r.backlog.Bytes+coming >= r.carried()
}

// A publication is what a replica remembers of one of the last statements.
type publication struct {
	number uint64
	taken  wire.Rank // how far the feed was when it was published
	bytes  int       // of its small changes, or 0 if the stream has since fallen behind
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
	*last = publication{r.head.Number, r.backlog.Position(), r.head.Statement.Changes.Size}
	if behind {
		// These carried what was sent before the leader cut its [allowance], so they say nothing of the next.
		for i := range r.lately {
			r.lately[i].bytes = 0
		}
	}
}

// backlogFull reports whether a load leaves no room for c. Batches and small changes
// are counted apart, so neither keeps the other out.
func (r *Replica) backlogFull(c *wire.Change, load intake.Load) bool {
	if c.Stored.Size > 0 {
		return load.StoredBytes > 0 && load.StoredBytes > maxBacklogBatches-c.Stored.Size
	}
	times := 1 + rank(len(c.Data) <= shortChange)
	if r.isFavoured(c) {
		times = mostTimes
	}
	return load.Count >= times*maxBacklogChanges || load.Bytes >= times*maxBacklogBytes
}
