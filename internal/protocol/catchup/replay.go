package catchup

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

const (
	// runLength statements, with their usual payloads, are about what a new
	// path carries in one round trip.
	runLength = 16
	maxRuns   = 8
)

// A run is a stretch of statements past the head that one peer is to supply.
type run struct {
	task
	first, last uint64
	entries     *entries // once they are verified
}

// wakeReplay keeps the statements up to the target asked for.
func (c *Catchup) wakeReplay(now time.Time) time.Time {
	next, head := core.Never, c.ledger.Head().Number
	n := head + 1
	for i := 0; i < maxRuns && n <= max(c.target, head+1); i++ {
		if i == len(c.runs) || c.runs[i].first > n {
			// The last run reaches past the target, which may have moved on already.
			r := &run{first: n, last: n + runLength - 1}
			if i < len(c.runs) {
				r.last = min(r.last, c.runs[i].first-1)
			}
			c.runs = slices.Insert(c.runs, i, r)
		}
		r := c.runs[i]
		if r.entries == nil && n <= r.last {
			next = core.Earliest(next, c.askRun(now, r, n))
		} else if i == 0 {
			next = core.Earliest(next, now.Add(recruitEvery)) // it waits for a payload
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
	last := r.last
	return c.pursue(now, &r.task, question{
		number:  first,
		message: &wire.AskEntries{First: first, Count: int(last - first + 1)},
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
			if err := c.certify(e, c.ledger.Head().Roster, m.Certificate); err != nil {
				return err
			}
			r.entries, r.last = e, e.checkpoint.Number
			c.target = max(c.target, r.last)
			if r.last < min(last, c.target) {
				s.trip *= 2 // or a peer could set the pace by sending one at a time
			}
			c.Hint(m.Head, s.peer)
			return nil
		}),
	})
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
		if e == nil || e.before.Size() > head.Number {
			return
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
