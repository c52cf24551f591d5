package catchup

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// runLength statements of a quiet log are about what a new path carries in one round trip.
	runLength = 16
	// maxRuns are under way at a time.
	maxRuns = 32
	// aheadBytes of changes are fetched at a time: 100 Mbit/s for a round trip across the world.
	aheadBytes = 4 << 20
	// aheadBatches bytes of later batches are fetched beside the next.
	aheadBatches = 64 << 20

	// A batch of over heavy bytes is not held in memory if that can be helped.
	heavy = 16 << 20

	// A replay that outweighs the zone leaves the link to a jump, unless that is a [slowTransfer]. The first
	// startsIn is not counted: in it the anchor comes, the sources are found, and their windows open.
	startsIn = 1500 * time.Millisecond
)

// A tally counts the statements that replay has verified since the ledger fell behind. They
// stand for the rest of what is missing. Their sizes are certified, so no peer can inflate it.
type tally struct {
	statements int       // how many
	bytes      int       // of them and their changes
	batches    int       // bytes of their batches, but for the largest: one says nothing about its neighbours
	largest    int       // and of that one
	large      int       // how many have a large payload, at which an answer ends
	heavyAt    time.Time // when replay first left the link to a jump, or zero
	anchored   bool      // an anchor is among them, which shows how busy the log is now
	overdue    bool      // the witnesses have been slow with such a payload, so the replicas are asked at once for the rest

	awaited *cosign.Statement // the last whose batch was next, and [heavy], and had to be fetched; or nil
}

func (t *tally) add(e *entries) {
	t.statements, t.bytes = t.statements+len(e.list), t.bytes+e.bytes
	if e.large != nil {
		size := e.large.Batch.Size
		t.large = t.large + 1
		t.batches = t.batches + min(size, t.largest)
		t.largest = max(size, t.largest)
	}
}

func (t tally) mean() int { return t.bytes / max(t.statements, 1) }

// stride returns how many such statements fit one answer. Were more asked for, the rest could
// be asked of another peer only a round trip later.
func (t tally) stride() uint64 {
	if t.mean() > largePayload {
		return 1
	}
	stride := min(1+answerSize/max(t.mean(), 1), runLength)
	if t.large > 1 { // one may be the first zone
		stride = min(stride, t.statements/t.large)
	}
	return uint64(stride)
}

// stride is the tally's or, in shards, what is likely to fit an answer.
func (c *Catchup) stride() uint64 {
	if t := c.tally; c.wantsShards() && t.large <= 1 {
		return uint64(min(1+shardedSize/6/max(t.mean(), 1), runLength))
	}
	return c.tally.stride()
}

// outweighed reports whether the zone is quicker to fetch than the missing changes. A witness that is back would get the
// changes in shards, which take twice the bytes of packed parts. On the worst paths a jump also takes fewer round trips.
func (c *Catchup) outweighed(head *ledger.Tip) bool {
	zone, least := head.Snapshot.Size(), aheadBytes
	if c.back {
		zone /= 2
	}
	if c.onWorstPath() {
		least = shardedSize
	}
	return c.missing(head) > max(zone, least)
}

// missing estimates the bytes that replay has still to fetch.
func (c *Catchup) missing(head *ledger.Tip) int {
	t := c.tally
	size := int(max(c.target, head.Number)-head.Number) * (t.bytes + t.batches) / max(t.statements, 1)
	if t.awaited != nil && t.awaited.Number > head.Number {
		size += t.awaited.Batch.Size
	}
	return size
}

// leavesToJump reports whether the batch of s, which is next and is not at hand, is to wait for a jump. A batch is applied
// from memory, and a jump's parts go to the disk as they come. So a new witness never holds a large first zone.
func (c *Catchup) leavesToJump(now time.Time, s *cosign.Statement) bool {
	head, t := c.ledger.Head(), &c.tally
	t.awaited = nil
	if s.Batch.Size <= heavy || head.Number < c.signed || c.config.Fetcher.Get(s.Batch) != nil {
		return false
	}
	t.awaited = s
	if !c.outweighed(head) || !t.heavyAt.IsZero() && !c.yields(now, head) {
		return false
	}
	c.config.Fetcher.Drop(s.Batch)
	return true
}

// yields reports whether replay is to wait for the jump. Only the verified parts of the present transfer count, and only while
// most sources have its snapshot. The clock is never set back. So liars can keep replay waiting only by bringing the zone.
func (c *Catchup) yields(now time.Time, head *ledger.Tip) bool {
	if c.jump == nil || !c.outweighed(head) {
		return false
	}
	if c.tally.heavyAt.IsZero() {
		c.tally.heavyAt = now
	}
	have := 0
	if t := c.jump.transfer; t != nil && len(t.refusing) <= len(t.servers) {
		have = t.bytes
	}
	return now.Sub(c.tally.heavyAt) <= startsIn+2*c.trip()+slowTransfer(have)
}

// A run is a stretch of statements past the head that one peer is to supply.
type run struct {
	task
	first, last uint64   // the numbers that it covers, both included
	entries     *entries // once they are verified

	beyond *source        // has answered that the run is beyond a handover, so that it cannot be verified yet; or nil
	under  *cosign.Roster // was in office then
}

// reopen has r asked for again once a handover has come. If none has, and r is next, its source has lied.
func (c *Catchup) reopen(now time.Time, r *run, next bool) {
	switch {
	case r.beyond == nil:
		return
	case r.under.ID() != c.ledger.Head().Roster.ID():
	case next:
		c.shun(now, r.beyond, errors.New("it gave statements of another roster"))
		for _, other := range c.runs { // or liars could have them asked for one at a time
			if other.beyond != nil {
				other.task, other.beyond = task{}, nil
			}
		}
	default:
		return
	}
	r.task, r.beyond = task{}, nil
}

// replayBeyond is replay while it yields. It fetches what the witness has signed, and then only the two
// statements after the anchor. Later ones were proposed after the witness had come back.
func (c *Catchup) replayBeyond(now time.Time, head uint64) time.Time {
	if head < c.signed {
		return c.wakeReplay(now, head+1, c.signed)
	}
	anchor := c.target
	if e := c.jump.anchor; e != nil {
		anchor = e.checkpoint.Number
	}
	for len(c.runs) > 0 && c.runs[0].last <= anchor {
		r := c.runs[0]
		if r.entries != nil && r.entries.large != nil {
			c.config.Fetcher.Drop(r.entries.large.Changes)
		}
		r.done, c.runs = true, c.runs[1:]
	}
	if anchor >= c.target {
		return core.Never
	}
	return c.wakeReplay(now, anchor+1, min(anchor+2, c.target))
}

// wakeReplay keeps the statements from one number up to another asked for, and their changes on the way.
func (c *Catchup) wakeReplay(now time.Time, from, to uint64) time.Time {
	next, head := core.Never, c.ledger.Head().Number
	n := from
	ahead := 0
	batches := 0
	for i := 0; i < maxRuns && n <= max(to, from); i++ {
		isNext := n == head+1
		if i == len(c.runs) || c.runs[i].first > n {
			// The last run reaches past the target, which may have moved on already.
			r := &run{first: n, last: n + c.stride() - 1}
			if i < len(c.runs) {
				r.last = min(r.last, c.runs[i].first-1)
			}
			c.runs = slices.Insert(c.runs, i, r)
		}
		r := c.runs[i]
		c.reopen(now, r, isNext)
		if r.entries == nil && r.beyond == nil && n <= r.last {
			next = core.Earliest(next, c.askRun(now, r, n))
		} else if e := r.entries; e != nil && e.large != nil {
			ahead += e.large.Changes.Size
			if !isNext && ahead <= aheadBytes {
				c.fetch(now, &e.fetcher, e.large.Number, e.large.Changes)
				batches += e.large.Batch.Size
				if batches <= aheadBatches {
					c.fetch(now, &e.fetcher, e.large.Number, e.large.Batch)
				}
				e.fetcher.asked(now)
			}
			next = core.Earliest(next, now.Add(recruitEvery))
		}
		n = max(n, r.last+1)
	}
	return next
}

// askRun asks for r from number first on, since the head may have entered it.
func (c *Catchup) askRun(now time.Time, r *run, first uint64) time.Time {
	if now.Before(r.askAt) {
		return r.askAt
	}
	// A long answer may be what does not get through, so every fourth try asks for half as much.
	last := first + (r.last-first)>>(r.tries/4)
	// So may shards, which come in a burst and are never repeated: of six tries, the last two do without.
	inShards, tries := c.wantsShards() && r.tries%6 < 4, r.tries
	if inShards && now.Before(c.shardsAt) {
		return c.shardsAt
	}
	next := c.pursue(now, &r.task, question{
		number:  first,
		newest:  inShards && last >= c.target,
		message: &wire.AskEntries{First: first, Count: int(last - first + 1), Sharded: inShards},
		take: taking(func(s *source, m *wire.Entries) error {
			e, err := chain(m.Before, m.List)
			if err != nil {
				return err
			}
			if e.before.Size()+1 != first || e.checkpoint.Number > last {
				return errors.New("other statements than were asked for")
			}
			if e.checkpoint.Number <= c.ledger.Head().Number {
				r.last = e.checkpoint.Number
				return nil
			}
			if head := c.ledger.Head(); first > head.Number+1 && e.last.Roster != head.Roster.ID() {
				r.beyond, r.under = s, head.Roster
				return nil
			}
			if err := c.certify(e, c.ledger.Head().Roster, m.Certificate); err != nil {
				return err
			}
			r.entries, r.last = e, e.checkpoint.Number
			c.target = max(c.target, r.last)
			c.tally.add(e)
			if r.last < min(last, c.target) && e.large == nil && e.bytes < answerSize {
				s.trip *= 2 // or a peer could set the pace by sending one at a time
			}
			if m.Head > r.last+runLength {
				c.hint = hint{} // the last claim has proved true, so this one gets all its questions
			}
			c.Hint(m.Head, s.peer)
			return nil
		}),
	})
	if inShards && r.tries > tries {
		c.expectShards(now, min(int(last-first+1)*c.tally.mean(), shardedSize))
	}
	return next
}

// replayTimeout is how long the head may stand still before replay counts as stuck.
func (c *Catchup) replayTimeout() time.Duration {
	if len(c.runs) > 0 && c.runs[0].entries != nil && c.runs[0].entries.large != nil {
		return stuckAfter + slowTransfer(c.runs[0].entries.large.PayloadSize())
	}
	return stuckAfter
}

// applyRuns publishes the runs that have come, as far as they follow the head.
func (c *Catchup) applyRuns(now time.Time) {
	for len(c.runs) > 0 {
		head := c.ledger.Head()
		c.runs = slices.DeleteFunc(c.runs, func(r *run) bool {
			r.done = r.done || r.last <= head.Number
			return r.last <= head.Number
		})
		if len(c.runs) == 0 {
			return
		}
		e := c.runs[0].entries
		if e == nil || e.before.Size() > head.Number || c.premature(e) {
			return
		}
		if c.ledger.WorthSkimming() {
			if skimmed, err := c.skim(now, head); err != nil {
				c.refused(now, err)
				return
			} else if skimmed {
				continue
			}
		}
		if e.large != nil && e.large.Number > head.Number && !c.prepare(now, e) {
			return
		}
		if err := c.publish(head, e); err != nil {
			c.refused(now, err)
			return
		}
	}
}

func (c *Catchup) publish(tip *ledger.Tip, e *entries) (err error) {
	var tips []*ledger.Tip
	for _, entry := range e.list[tip.Number-e.before.Size():] {
		if tip.Number+1 == e.batchAt {
			tip, err = tip.ExtendWith(entry.Statement, e.batch, entry.Payload)
		} else {
			tip, err = tip.Extend(entry.Statement, entry.Payload)
		}
		if err != nil {
			return err
		}
		tips = append(tips, tip)
	}
	if err = c.ledger.Publish(tips, e.certificate); err == nil {
		c.status.Replayed += len(tips)
	}
	return err
}
