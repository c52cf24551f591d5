package agenda

import (
	"errors"
	"math"
	"slices"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const format = "halden-agenda/v2"

// encoded is an agenda without what can be worked out from the rest.
type encoded struct {
	*Agenda
	proposed []*Proposed // at most one
	done     []done
}

type done struct {
	Mark
	number uint64
}

// Bytes returns the agenda's encoding, which is the same on every replica.
func (a *Agenda) Bytes() []byte {
	e := encoded{Agenda: a, done: make([]done, len(a.released))}
	if a.Proposed != nil {
		e.proposed = []*Proposed{a.Proposed}
	}
	for i, id := range a.released {
		r := a.receipts[id]
		e.done[i] = done{Mark{id, r.sum}, r.number}
	}
	return disk.Seal(format, wire.Marshal(&e))
}

// Parse is the inverse of [Agenda.Bytes]. No bytes are a new agenda.
func Parse(sealed []byte) (*Agenda, error) {
	a := New()
	if len(sealed) == 0 {
		return a, nil
	}
	data, err := disk.Unseal(format, sealed)
	if err != nil {
		return nil, err
	}
	e := encoded{Agenda: a}
	if err := wire.Unmarshal(data, &e); err != nil {
		return nil, err
	}
	if a.Last() < a.Released {
		return nil, errors.New("the statements' numbers overflow")
	}
	for _, p := range e.proposed {
		a.Proposed = p
	}
	for _, d := range e.done {
		a.released, a.receipts[d.ID] = append(a.released, d.ID), receipt{d.Sum, d.number}
	}
	for i, s := range a.Open {
		s.Number = a.Released + 1 + uint64(i)
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			a.receipts[c.ID] = receipt{c.Sum, s.Number}
		}
	}
	for _, c := range a.Backlog {
		a.receipts[c.ID] = receipt{sum: c.Sum}
		a.count(c, 1)
	}
	return a, nil
}

func (e *encoded) Code(c *wire.Codec) {
	changes := func(list *[]*Change) {
		pointers(c, list, math.MaxInt32, func(change *Change) {
			wire.Number(c, &change.Seq)
			change.Code(c)
		})
	}
	changes(&e.Backlog)
	wire.Number(c, &e.Taken)
	wire.Number(c, &e.Released)
	pointers(c, &e.Open, math.MaxInt32, func(s *Statement) {
		c.Bytes(&s.Bytes, wire.MaxStatement)
		wire.Number(c, &s.Tick)
		changes(&s.Batch)
		changes(&s.Inline)
		wire.List(c, &s.Parts, wire.MaxParts, c.Digest)
		c.Bytes(&s.Certificate, wire.MaxCertificate)
	})
	wire.Number(c, &e.Tick)
	wire.Number(c, &e.Revision)
	codeReplicas(c, &e.Replicas)
	pointers(c, &e.proposed, 1, func(p *Proposed) { p.Code(c) })
	wire.List(c, &e.Approvals, wire.MaxWitnesses, func(a *Approve) { a.Code(c) })
	pointers(c, &e.Tokens, MaxTokens, func(t *Token) { t.code(c) })
	e.Average.code(c)
	e.refusals.code(c)
	wire.List(c, &e.done, Retention, func(d *done) {
		d.Mark.code(c)
		wire.Number(c, &d.number)
	})
}

// pointers is [wire.List] for a list of pointers.
func pointers[T any](c *wire.Codec, list *[]*T, limit int, element func(*T)) {
	wire.List(c, list, limit, func(p **T) {
		if *p == nil {
			*p = new(T)
		}
		element(*p)
	})
}
