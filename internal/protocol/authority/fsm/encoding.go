package fsm

import (
	"errors"
	"math"
	"slices"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// format names the file on disk, so it never changes with the name of the package.
const format = "halden-agenda/v2"

// encoded is a state without what can be worked out from the rest.
type encoded struct {
	*State
	proposed []*Proposed // at most one
	done     []Receipt   // the receipts of published changes, oldest first
	later    [][]byte    // see [State.later]
}

// Bytes returns the state's encoding, which is the same on every replica.
func (st *State) Bytes() []byte {
	e := encoded{State: st, done: make([]Receipt, len(st.released))}
	if st.Proposed != nil {
		e.proposed = []*Proposed{st.Proposed}
	}
	for i, id := range st.released {
		r := st.receipts[id]
		e.done[i] = Receipt{Fingerprint{id, r.sum}, r.number}
	}
	for _, entry := range st.later() {
		e.later = append(e.later, Encode(entry))
	}
	return disk.Seal(format, wire.Marshal(&e))
}

// Parse is the inverse of [State.Bytes]. No bytes are a new state.
func Parse(sealed []byte) (*State, error) {
	st := New()
	if len(sealed) == 0 {
		return st, nil
	}
	data, err := disk.Unseal(format, sealed)
	if err != nil {
		return nil, err
	}
	e := encoded{State: st}
	if err := wire.Unmarshal(data, &e); err != nil {
		return nil, err
	}
	if st.Last() < st.Released {
		return nil, errors.New("the statements' numbers overflow")
	}
	for _, data := range e.later {
		entry, err := Decode(data)
		if err != nil {
			return nil, err
		}
		st.takeLater(entry)
	}
	for _, p := range e.proposed {
		st.Proposed = p
	}
	for _, d := range e.done {
		st.released, st.receipts[d.ID] = append(st.released, d.ID), receipt{d.Sum, d.Number}
	}
	for i, s := range st.Open {
		s.Number = st.Released + 1 + uint64(i)
		for _, c := range slices.Concat(s.Batch, s.Inline) {
			st.receipts[c.ID] = receipt{c.Sum, s.Number}
		}
	}
	for _, c := range st.Backlog {
		st.receipts[c.ID] = receipt{sum: c.Sum}
		st.count(c, 1)
	}
	return st, nil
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
	pointers(c, &e.Tokens, maxRecords, func(t *Token) { t.code(c) })
	e.Average.code(c)
	e.refusals.code(c)
	wire.List(c, &e.done, Retention, func(d *Receipt) {
		d.Fingerprint.code(c)
		wire.Number(c, &d.Number)
	})
	if c.More(len(e.later) > 0) {
		wire.List(c, &e.later, math.MaxInt32, func(entry *[]byte) { c.Bytes(entry, wire.MaxSize) })
	}
}

// later returns, as entries, the orders that have no place in the rest of the encoding.
func (st *State) later() []Entry {
	entries := st.abandonment()
	if st.Serial.Given {
		entries = append(entries, &SetSerial{Serial: st.Serial})
	}
	for _, t := range st.Tokens {
		if t.MayForce {
			entries = append(entries, &SetToken{Token: Token{Name: t.Name, MayForce: true}})
		}
	}
	return entries
}

// takeLater takes back an entry of [State.later].
func (st *State) takeLater(entry Entry) {
	switch e := entry.(type) {
	case *SetSerial:
		st.Serial = e.Serial
	case *AbandonHistory:
		st.HistoryAbandoned = true
	case *SetToken:
		if t := st.Token(e.Name); t != nil {
			t.MayForce = e.MayForce
		}
	}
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
