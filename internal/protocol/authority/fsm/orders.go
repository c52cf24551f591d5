package fsm

import (
	"encoding/binary"
	"slices"

	"halden.example/halden/internal/protocol/core"
)

// The marker is the ballot of the last leader that has compared the log with the witnesses' escrow. It tells
// a log that has gone on from that escrow from one that has gone another way. It has the form of a token
// that nobody can add or bear.
const markerName = "(ballot)"

// MaxTokenBytes bounds the names and scopes of all tokens, which every witness keeps.
const MaxTokenBytes = 8 << 20

// Marker returns the log's marker, or zeros.
func (st *State) Marker() (generation, ballot uint64) {
	if t := st.Token(markerName); t != nil {
		return binary.BigEndian.Uint64(t.Hash[:]), binary.BigEndian.Uint64(t.Hash[8:])
	}
	return 0, 0
}

// SetMarker returns the entry that sets the marker or, with zeros, removes it.
func (st *State) SetMarker(generation, ballot uint64) Entry {
	e := &SetToken{st.Revision, Token{Name: markerName}}
	binary.BigEndian.PutUint64(e.Hash[:], generation)
	binary.BigEndian.PutUint64(e.Hash[8:], ballot)
	return e
}

// Move replaces the list of replicas, if there is one. No entry does that: it is for the state with which a new group begins.
// The revision stays, or the log would rank with an escrow that has one order more.
func (st *State) Move(to []core.Peer) {
	if len(st.Replicas) > 0 {
		st.Replicas = slices.Clone(to)
	}
}

// IsNamed reports whether an operator has added t.
func (t *Token) IsNamed() bool { return t.Name != markerName && t.Name != lostName }

// Named returns the tokens that operators have added, oldest first.
func (st *State) Named() []*Token {
	return slices.DeleteFunc(slices.Clone(st.Tokens), func(t *Token) bool { return !t.IsNamed() })
}

// ordered returns those that are escrowed, which is all but the marker.
func (st *State) ordered() []*Token {
	return slices.DeleteFunc(slices.Clone(st.Tokens), func(t *Token) bool { return t.Name == markerName })
}

// HasRoomFor reports whether t may be added.
func (st *State) HasRoomFor(t *Token) bool {
	tokens := append(st.Named(), t)
	return len(tokens) <= MaxTokens && sizeOf(tokens) <= MaxTokenBytes
}

// HasTooManyNames reports whether the tokens are over [MaxTokenBytes], as those of an imported folder can be.
func (st *State) HasTooManyNames() bool { return sizeOf(st.Named()) > MaxTokenBytes }

func sizeOf(tokens []*Token) (size int) {
	for _, t := range tokens {
		size += len(t.Name) + len(t.Hash)
		for _, name := range t.Scope {
			size += len(name) + 2
		}
	}
	return size
}

// Orders returns all that operators have ordered, as entries without their revisions, and the recent refusals, for so many witnesses to keep.
func (st *State) Orders(witnesses int) (entries [][]byte) {
	for _, t := range st.ordered() {
		entries = append(entries, Encode(&SetToken{Token: *t}))
	}
	if p := st.Proposed; p != nil {
		entries = append(entries, Encode(&Proposed{From: p.From, Roster: p.Roster, File: p.File}))
	}
	if st.Serial.Given {
		entries = append(entries, Encode(&SetSerial{Serial: st.Serial}))
	}
	for _, e := range st.abandonment() {
		entries = append(entries, Encode(e))
	}
	for _, a := range st.Approvals {
		entries = append(entries, Encode(&a))
	}
	return slices.Concat(entries, [][]byte{Encode(&SetReplicas{Replicas: st.Replicas})}, st.escrowedRefusals(witnesses))
}

// ParseOrders is the inverse of [State.Orders]. The state has nothing else.
func ParseOrders(entries [][]byte) (*State, error) {
	st := New()
	for _, data := range entries {
		entry, err := Decode(data)
		if err != nil {
			return nil, err
		}
		switch e := entry.(type) {
		case *SetToken:
			st.Tokens = append(st.Tokens, &e.Token)
		case *Proposed:
			st.Proposed = e
		case *Approve:
			st.Approvals = append(st.Approvals, *e)
		case *AbandonHistory:
			st.HistoryAbandoned = true
		case *SetReplicas:
			st.Replicas = e.Replicas
		case *SetSerial:
			st.Serial = e.Serial
		case *Refuse:
			st.parseRefusal(e)
		}
	}
	return st, nil
}

// Towards returns the entries that give st the orders of goal. A goal that lists no replicas leaves them as they are.
func (st *State) Towards(goal *State) (entries []Entry) {
	revision := st.Revision - 1
	next := func() uint64 { revision++; return revision }
	have, want := byName(st.ordered()), byName(goal.Tokens)
	for _, t := range st.ordered() {
		if want[t.Name] == nil {
			entries = append(entries, &SetToken{next(), Token{Name: t.Name}})
		}
	}
	for _, t := range goal.Tokens {
		if !t.Equal(have[t.Name]) {
			entries = append(entries, &SetToken{next(), *t})
		}
	}
	p, old := goal.Proposed, st.Proposed
	same := p != nil && old != nil && p.From == old.From && p.Roster == old.Roster && (goal.HistoryAbandoned || !st.HistoryAbandoned)
	if p == nil && old != nil {
		entries = append(entries, &Proposed{Revision: next(), From: old.From})
	} else if p != nil && !same {
		entries = append(entries, &Proposed{next(), p.From, p.Roster, p.File})
	}
	for _, a := range goal.Approvals {
		if p != nil && (!same || !st.Approved(a.Witness)) {
			entries = append(entries, &a)
		}
	}
	if goal.Serial != st.Serial {
		entries = append(entries, &SetSerial{next(), goal.Serial})
	}
	if p != nil && goal.HistoryAbandoned && !(same && st.HistoryAbandoned) {
		entries = append(entries, &AbandonHistory{next(), p.Roster})
	}
	if len(goal.Replicas) > 0 && !slices.Equal(goal.Replicas, st.Replicas) {
		entries = append(entries, &SetReplicas{next(), goal.Replicas})
	}
	return entries
}

func byName(tokens []*Token) map[string]*Token {
	all := make(map[string]*Token, len(tokens))
	for _, t := range tokens {
		all[t.Name] = t
	}
	return all
}
