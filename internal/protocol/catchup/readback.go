package catchup

import (
	"errors"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A readBack is the fetching of one run of old statements that are not stored.
type readBack struct {
	task
	first, last uint64   // what is asked for; once a run has come, what it has
	entries     *entries // verified; nil until then
}

// ReadBack returns published statement number with its payload, and stores neither, so it reaches below the ledger's
// floor. root is that of the log up to number, which the caller has verified: the next statement names it.
//
// While the entry is nil, the caller must call again by next, or give up. It should go from the
// top down, for the statements below come with each, as far as lowest.
func (c *Catchup) ReadBack(number uint64, root cosign.Hash, lowest uint64) (entry *ledger.Entry, next time.Time) {
	now, b := c.env.Clock.Now(), c.readBack
	if b == nil || number < b.first || number > b.last || b.entries == nil && number != b.last {
		b = &readBack{first: max(lowest, number+1-min(number, wire.MaxEntries)), last: number}
		c.readBack = b
	}
	e := b.entries
	if e == nil {
		next = c.ask(now, &b.task, question{
			number: number, replicas: true,
			message: &wire.AskEntries{First: b.first, Count: int(number + 1 - b.first), Old: true},
			take:    taking(func(_ *source, m *wire.Entries) error { return b.take(m, root) }),
		})
		return nil, core.Earliest(next, c.seek(now, number, root))
	}
	// A payload that nobody gives must not keep back the statements above it.
	if e.large != nil && e.large.Number == number && !c.complete(now, e) {
		if c.config.Fetcher.ProgressOf(e.large.Batch) == 0 {
			return nil, core.Earliest(now.Add(recruitEvery), c.seek(now, number, root))
		}
		return nil, now.Add(recruitEvery)
	}
	if number == b.first {
		c.readBack = nil
	}
	return &e.list[number-b.first], core.Never
}

// ReadBackBytes reports whether [Catchup.ReadBack] has a statement whose payload it awaits, and how much of that has come.
func (c *Catchup) ReadBackBytes() (have int, awaited bool) {
	if s := c.readBack.awaits(); s != nil {
		return c.config.Fetcher.ProgressOf(s.Batch) + c.config.Fetcher.ProgressOf(s.Changes), true
	}
	return 0, false
}

// awaits returns the statement whose payload is still to come, or nil. b may be nil.
func (b *readBack) awaits() *cosign.Statement {
	if b == nil || b.entries == nil {
		return nil
	}
	return b.entries.large
}

func (b *readBack) take(m *wire.Entries, root cosign.Hash) error {
	e, err := chain(m.Before, m.List)
	if err != nil {
		return err
	}
	if e.checkpoint.Number != b.last || e.checkpoint.Root != root || e.before.Size()+1 < b.first {
		return errors.New("other statements than were asked for")
	}
	if e.large != nil && e.large.PayloadSize() <= largePayload {
		return errors.New("a statement without its small payload")
	}
	b.first, b.entries = e.before.Size()+1, e
	return nil
}
