package catchup

import (
	"cmp"
	"errors"
	"slices"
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
	certificate []byte   // came with those, and is not checked yet
	below       []*guess // for the statements under first, from the top down, with no gap
}

// A run ends at its first large payload, so in a busy zone each statement would take two round trips.
// Those below a short run are therefore asked for beforehand: so many, and so much of their payloads.
const readAhead, readAheadBytes = 64, 16 << 20

// A guess is the fetching of one statement before the root is known by which to verify it.
type guess struct {
	task
	entries *entries // nil until an answer has come
}

// ReadBack returns published statement number with its payload, and stores neither, so it reaches below the ledger's
// floor. root is that of the log up to number, which the caller has verified: the next statement names it.
//
// While the entry is nil, the caller must call again by next, or give up. It should go from the
// top down, for the statements below come with each, as far as lowest.
func (c *Catchup) ReadBack(number uint64, root cosign.Hash, lowest uint64) (entry *ledger.Entry, next time.Time) {
	now, b := c.env.Clock.Now(), c.readBack
	if b == nil || number < b.first || number > b.last || b.entries == nil && number != b.last {
		b = b.next(number, root, lowest)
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
	if len(b.certificate) > 0 {
		c.dated, b.certificate = &readBack{entries: &entries{last: e.last, checkpoint: e.checkpoint}, certificate: b.certificate}, nil
	}
	c.readAhead(now, b, lowest)
	// A payload that nobody gives must not keep back the statements above it.
	if e.large != nil && e.large.Number == number && !c.complete(now, e) {
		if c.config.Fetcher.ProgressOf(e.large.Batch) == 0 {
			return nil, core.Earliest(now.Add(recruitEvery), c.seek(now, number, root))
		}
		return nil, now.Add(recruitEvery)
	}
	if number == b.first && len(b.below) == 0 {
		c.readBack = nil
	}
	return &e.list[number-b.first], core.Never
}

// ReadBackCertificate returns a verified certificate of one of the last statements that [Catchup.ReadBack] has come to, or nil.
func (c *Catchup) ReadBackCertificate() *cosign.Certificate {
	b := c.dated
	if b == nil {
		return nil
	}
	if len(b.certificate) > 0 {
		if roster, err := c.ledger.RosterAt(b.entries.checkpoint.Number); err == nil {
			_ = c.certify(b.entries, roster, b.certificate) // it stays without one
		}
		b.certificate = nil
	}
	return b.entries.certificate
}

// next returns the fetching of the run that ends at number. b may be nil.
func (b *readBack) next(number uint64, root cosign.Hash, lowest uint64) *readBack {
	if b == nil || len(b.below) == 0 || number != b.first-1 {
		return &readBack{first: max(lowest, number+1-min(number, wire.MaxEntries)), last: number}
	}
	next := &readBack{first: number, last: number, below: b.below[1:]}
	if b.below[0].is(number, root) {
		next.entries = b.below[0].entries
	}
	return next
}

func (g *guess) is(number uint64, root cosign.Hash) bool {
	return g.entries != nil && g.entries.checkpoint.Number == number && g.entries.checkpoint.Root == root
}

// readAhead asks for the statements below b, and for the payloads of those that have been verified.
func (c *Catchup) readAhead(now time.Time, b *readBack, lowest uint64) {
	isLarge := func(e ledger.Entry) bool { return len(e.Payload) > largePayload }
	if e := b.entries; len(e.list) < readAhead && (e.large != nil || slices.ContainsFunc(e.list, isLarge)) {
		for len(b.below) < readAhead && b.first-uint64(len(b.below)) > lowest {
			b.below = append(b.below, new(guess))
		}
	}
	above, bytes := b.entries, 0
	for i, g := range b.below {
		number := b.first - 1 - uint64(i)
		if g.entries == nil {
			c.ask(now, &g.task, question{
				number: number, replicas: true,
				message: &wire.AskEntries{First: number, Count: 1, Old: true},
				take: taking(func(_ *source, m *wire.Entries) error {
					e, err := oldRun(m, number, number)
					g.entries = cmp.Or(g.entries, e)
					return err
				}),
			})
		}
		if above == nil || !g.is(number, above.before.Root()) {
			above = nil
			continue
		}
		above, bytes = g.entries, bytes+g.entries.last.PayloadSize()
		if bytes <= readAheadBytes {
			c.complete(now, g.entries)
		}
	}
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
	e, err := oldRun(m, b.first, b.last)
	if err != nil {
		return err
	}
	if e.checkpoint.Root != root {
		return errors.New("other statements than were published")
	}
	err = checkFull(e, int(b.last+1-b.first))
	if b.entries == nil {
		b.first = e.before.Size() + 1
		b.entries = e
		b.certificate = m.Certificate
	}
	return err
}

// checkFull returns [errScant] if an old run has fewer statements than were asked for, and no size that explains it.
func checkFull(e *entries, asked int) error {
	size := 0
	for _, entry := range e.list {
		size += len(entry.Statement) + len(entry.Payload)
	}
	if len(e.list) < asked && size < answerSize && (e.large == nil || e.large.PayloadSize() <= largePayload) {
		return errScant
	}
	return nil
}

// oldRun checks that an answer has statements up to last, from first or later.
func oldRun(m *wire.Entries, first, last uint64) (*entries, error) {
	e, err := chain(m.Before, m.List)
	if err != nil {
		return nil, err
	}
	if e.checkpoint.Number != last || e.before.Size()+1 < first {
		return nil, errors.New("other statements than were asked for")
	}
	if e.large != nil && e.large.PayloadSize() <= largePayload {
		return nil, errors.New("a statement without its small payload")
	}
	return e, nil
}
