package standby

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A payload is the small changes of a statement.
type payload struct {
	data  []byte
	saved bool      // the journal has them
	named time.Time // when anything last needed them
}

// statementsOf yields the statements of a plan, with their numbers.
func statementsOf(p *wire.Plan) iter.Seq2[*wire.Planned, *cosign.Statement] {
	return func(yield func(*wire.Planned, *cosign.Statement) bool) {
		for i := range p.Pending {
			if s, err := cosign.ParseStatement(p.Pending[i].Bytes); err == nil && !yield(&p.Pending[i], s) {
				return
			}
		}
	}
}

// IsWellFormed is asked of each plan that comes from a peer or from the disk. Its statements are in order, and their segments are within their changes.
func IsWellFormed(p *wire.Plan) bool {
	number := p.Head
	for planned, s := range statementsOf(p) {
		left := s.Changes.Size
		for _, part := range planned.Parts {
			left -= part.Size
			if left < 0 {
				return false
			}
		}
		number++
		if s.Number != number {
			return false
		}
	}
	return number == p.Top()
}

// Offer takes a plan from the leader that it follows. It is the coming one, unless that or the present one is as new.
func (s *Standby) Offer(p *wire.Plan) {
	if p.Above(s.Plan.Rank) && (s.Coming == nil || p.Above(s.Coming.Rank)) {
		s.Coming, s.Beat.Feed = p, p.Feed
	}
}

// DropComing gives up the plan whose parts are being fetched.
func (s *Standby) DropComing() { s.Coming = nil }

// Gather reports whether the payloads of a plan's statements after head are at hand. It sends for what is missing.
func (s *Standby) Gather(now time.Time, p *wire.Plan, head uint64, from func() []core.Peer) (whole bool) {
	backlog := s.config.Backlog
	whole = true
	for planned, statement := range statementsOf(p) {
		if statement.Number <= head {
			continue
		}
		changes, ok := backlog.At(planned.Inline)
		if ok && len(changes) > 0 && p.Feed == backlog.Feed && s.payloads[statement.Changes] == nil {
			data, _ := intake.Queue{}.Join(changes)
			s.Keep(now, statement.Changes, data)
		}
		_, _, has := s.PayloadOf(now, statement, from)
		whole = whole && has
	}
	return whole
}

// Switch makes p the plan. Unless that is a replay of the journal, [Standby.Take] and [Standby.Save] follow.
func (s *Standby) Switch(p *wire.Plan) {
	for _, nonce := range p.Struck {
		if !slices.Contains(s.struck, nonce) && len(s.struck) < wire.MaxStruck {
			s.struck = append(s.struck, nonce)
		}
	}
	s.Plan = p
}

// Take completes the switch to a plan, with the orders that it names.
func (s *Standby) Take(now time.Time, o *orders.Orders) {
	if o == nil {
		panic("standby: a plan is taken only with its orders")
	}
	s.Orders = o
	s.Coming = nil
	s.Followed = true
	s.planAt = cmp.Or(s.planAt, now)
	if s.Plan.Safe {
		s.struck = slices.DeleteFunc(s.struck, func(nonce uint64) bool { return !o.Has(nonce) })
	}
	s.moveLeftovers()
	s.forgetLeftovers()
}

// Keep takes the small changes that a statement names by d, unless data is not of that size.
func (s *Standby) Keep(now time.Time, d cosign.Digest, data []byte) {
	if d.Size > 0 && len(data) == d.Size && s.payloads[d] == nil {
		s.payloads[d] = &payload{data: data, named: now}
	}
}

// Find returns what it keeps under d, or nil.
func (s *Standby) Find(d cosign.Digest) []byte {
	if p := s.payloads[d]; p != nil {
		return p.data
	}
	return nil
}

// PayloadOf returns the two parts of a statement's payload. It sends for what is missing, unless from is nil.
func (s *Standby) PayloadOf(now time.Time, statement *cosign.Statement, from func() []core.Peer) (batch, inline []byte, whole bool) {
	fetcher, d := s.config.Fetcher, statement.Changes
	batch = s.config.Blobs.Get(statement.Batch)
	if statement.Batch.Size > 0 && from != nil {
		batch = s.config.Blobs.Fetch(statement.Batch, statement.Number, from).Data()
	}
	if d.Size > 0 && s.payloads[d] == nil {
		s.Keep(now, d, fetcher.Get(d))
	}
	if p := s.payloads[d]; p != nil {
		inline, p.named = p.data, now
	} else if d.Size > 0 && from != nil {
		if asked := fetcher.AskedAt(d); asked.IsZero() || now.Sub(asked) > blobs.RefetchAfter {
			fetcher.Fetch(d, statement.Number, from())
			fetcher.Retry(d, blobs.RefetchAfter)
		}
	}
	return batch, inline, len(batch)+len(inline) == statement.PayloadSize()
}

// DropIdle forgets the payloads that nothing has lately needed, unless a plan is coming.
func (s *Standby) DropIdle(now time.Time) {
	if s.Coming == nil {
		maps.DeleteFunc(s.payloads, func(_ cosign.Digest, p *payload) bool { return now.Sub(p.named) > timing.Restamp })
	}
}
