package inbox

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// maxRate is the changes a second that the authority takes. A third of the leader's thread must stay free
	// for the ticks. Half a second's worth can be saved up, which is what piles up during a fail-over.
	maxRate  = 12_000
	maxBurst = maxRate / 2

	maxBacklogChanges = wire.MaxChanges
	maxBacklogBatches = 2 * cosign.MaxBatch // a larger one waits until it is alone
	// However small a batch is, each replica fetches it, syncs a file for it, and looks after that for a while.
	maxBatchFiles = 128

	// A change is normally in the first or second statement after it. While one has waited for
	// fallenBehind, the stream is slow, and is counted on for [Stream.Least] alone.
	// A change's way is no shorter where ticks are closer, so a second's statements count as one.
	fallenBehind = 4
	// Senders who are told to wait come back within this many statements.
	waryFor = 4 * fallenBehind

	// A token that has little waiting gets up to mostTimes these limits, so no other can keep it out.
	mostTimes = 3
)

// Stream is what the way to the witnesses takes, in bytes of small changes.
type Stream struct {
	// Most is what one statement's planned cuts can take. A change waits for up to 1.4 s even on an idle stream, so the backlog
	// holds that much. It holds more only in a rush that the stream is seen to carry: see [Inbox.backlogRoom].
	Most      int
	Least     int // what a statement takes even if the stream is slow
	RiderRoom int // what can ride in any proposal
}

// isShort reports whether a change is taken up to twice the limits. Several can ride in any
// proposal, so they need not wait for those who have filled the stream.
func (s Stream) isShort(size int) bool { return size <= s.RiderRoom/3 }

// CountChange counts one that enters the log, through whichever replica. Every replica does, so they all
// begin to refuse together, before the leader has any work. A replica owes no more than one burst.
func (b *Inbox) CountChange(now time.Time) {
	if b.rate.TokensAt(now) > -maxBurst {
		b.rate.ReserveN(now, 1)
	}
}

// IsBusy reports whether the sender of a new change must be told to wait.
func (b *Inbox) IsBusy(c *wire.Change) bool {
	load, size := b.config.Backlog.Load.Plus(b.untaken), len(c.Data)+c.Stored.Size
	if b.config.IsWholeZone(c) && !slices.ContainsFunc(b.changes, func(q *Request) bool { return q.done != nil && b.config.IsWholeZone(&q.change) }) {
		return b.HasNoRoomFor(c) // the rest may be waiting for its reservation
	}
	if c.Stored.Size > 0 && b.hasItsBatches(c.Token, load) {
		return true
	}
	if size <= intake.Large && !b.config.IsWholeZone(c) && b.isGateTooSlowFor(c) {
		return true
	}
	if b.isFavoured(c) {
		return b.backlogFull(c, load)
	}
	room := int(b.rate.TokensAt(b.now())) - b.untaken.Count
	if b.config.Stream.isShort(size) || size > intake.Large {
		room += maxBurst
	}
	return room <= 0 || b.backlogFull(c, load) || !b.config.Stream.isShort(size) && size <= intake.Large && b.isBacklogged(size)
}

// hasItsBatches reports whether a token's batches take as much room as is left for others, by their number or their bytes.
func (b *Inbox) hasItsBatches(token string, load intake.Load) bool {
	own, _ := b.config.Backlog.LoadOf(token)
	own = own.Plus(b.byToken[token])
	return own.Batches > 0 && (own.Batches >= maxBatchFiles-load.Batches || own.StoredBytes >= maxBacklogBatches-load.StoredBytes)
}

// isFavoured reports whether c is taken while others must wait. Those that wait for a whole zone's reservation must not keep it out.
func (b *Inbox) isFavoured(c *wire.Change) bool { return b.isLight(c.Token) || b.config.IsWholeZone(c) }

// isLight reports whether others have most of what waits, and a token has under its share of half of what one statement can take.
func (b *Inbox) isLight(token string) bool {
	own, tokens := b.config.Backlog.LoadOf(token)
	own, tokens = own.Plus(b.byToken[token]), 2*(max(tokens, len(b.byToken))+1)
	return 2*own.Count < b.config.Backlog.Count+b.untaken.Count && own.Count < maxBacklogChanges/tokens && own.Bytes < b.carried()/fallenBehind/tokens
}

// carried returns the bytes that the stream is counted on for in [fallenBehind] statements.
func (b *Inbox) carried() int {
	if b.config.View().Head >= b.waryUntil {
		return fallenBehind * b.config.Stream.Most
	}
	room := fallenBehind * b.config.Stream.Least
	for _, p := range b.lately {
		room += p.bytes
	}
	return room
}

// waitsSince reports whether a change that was taken by then still waits, and not for a batch.
func (b *Inbox) waitsSince(p publication) bool {
	waiting := b.config.Backlog.Waiting()
	return b.config.Backlog.StoredBytes == 0 && len(waiting) > 0 && waiting[0].Seq <= p.taken.Serial && p.taken.Ballot == b.config.Backlog.Feed
}

// isBacklogged reports whether a statement has lately left a change waiting, and the backlog holds what the stream
// carries in [fallenBehind] statements. A slow stream would otherwise have the whole backlog filled before
// it was seen to be behind, and refilled at once by all who were told to wait.
func (b *Inbox) isBacklogged(size int) bool {
	coming := size * b.untaken.Count * (1 + b.config.View().Others) // if every replica has as many, of that size
	return b.config.View().Head < b.waryUntil && b.config.Backlog.Bytes+coming >= b.carried()
}

// A publication is what a replica remembers of one of the last statements.
type publication struct {
	number uint64
	taken  wire.Rank // how far the feed was when it was published
	bytes  int       // of its small changes, or 0 if the stream has since fallen behind
}

// NotePublished is called when the head has moved, with the size of that statement's small changes.
func (b *Inbox) NotePublished(number uint64, bytes int) {
	last, perSecond := &b.lately[len(b.lately)-1], uint64(max(1, time.Second/b.config.Interval))
	if number < last.number+perSecond {
		last.bytes += bytes
		return
	}
	if b.waitsSince(*last) {
		b.waryUntil = number + waryFor*perSecond
	}
	behind := b.waitsSince(b.lately[0])
	copy(b.lately[:], b.lately[1:])
	*last = publication{number, b.config.Backlog.Position(), bytes}
	if behind {
		// These carried what was sent before the leader cut its allowance, so they say nothing of the next.
		for i := range b.lately {
			b.lately[i].bytes = 0
		}
	}
}

// TakenEarlier returns how far the feed was [fallenBehind] statements ago.
func (b *Inbox) TakenEarlier() wire.Rank { return b.lately[0].taken }

// HasNoRoomFor reports whether the backlog is too full for the leader to take c.
func (b *Inbox) HasNoRoomFor(c *wire.Change) bool { return b.backlogFull(c, b.config.Backlog.Load) }

// backlogFull reports whether a load leaves no room for c. Batches and small changes
// are counted apart, so neither keeps the other out.
func (b *Inbox) backlogFull(c *wire.Change, load intake.Load) bool {
	if c.Stored.Size > 0 {
		return load.StoredBytes > 0 && load.StoredBytes > maxBacklogBatches-c.Stored.Size
	}
	times := 1
	if b.isFavoured(c) {
		times = mostTimes
	} else if b.config.Stream.isShort(len(c.Data)) {
		times = 2
	}
	return load.Count >= times*maxBacklogChanges || load.Bytes >= times*b.backlogRoom()
}

// backlogRoom returns the bytes of small changes that may wait. At the moment when a statement
// is made, those of 1.5 s do. A little more lets the rate grow.
func (b *Inbox) backlogRoom() int {
	most := 0
	for _, p := range b.lately {
		most = max(most, p.bytes)
	}
	return max(b.config.Stream.Most, most*7/4)
}
