package candidates

import (
	"errors"
	"sort"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// A Candidate is a statement past the certified head that the authority has
// stamped. Being one promises nothing: only a vote binds the witness.
type Candidate struct {
	Stamp             cosign.Stamp
	Statement         []byte
	payload.Gathering                   // its changes, and who sent it
	Parsed            *cosign.Statement // Statement; never nil
	Since             time.Time         // when it was first seen
	// Live says that someone may have signed it: it came with a fresh stamp, or a
	// peer reported it.
	Live bool

	// Once its parent and its payload are known, one of these is set.
	Tip   *ledger.Tip
	Fault error // why it can never be signed

	// Asked is the stamp on which a piece is wanted, and Held says what the
	// witness is waiting for before it can answer.
	Asked *cosign.Stamp
	Held  string
}

// Number returns that of the stamp.
func (c *Candidate) Number() uint64 { return c.Stamp.Number }

func (c *Candidate) proposal() wire.Proposal {
	return wire.Proposal{Stamp: c.Stamp, Statement: c.Statement, Changes: c.Changes}
}

// HidesChange reports whether the changes do not give the snapshot that the statement names.
func (c *Candidate) HidesChange() bool { return errors.Is(c.Fault, ledger.ErrHiddenChange) }

// TooManyEdits reports whether the changes are over the bounds of the specification.
func (c *Candidate) TooManyEdits() bool { return errors.Is(c.Fault, snapshot.ErrTooManyEdits) }

// A List holds candidates in order of number, and of arrival within one. With
// an honest authority they are one chain, perhaps with gaps.
type List []*Candidate

// At returns the candidates with that number.
func (l List) At(number uint64) List {
	first := sort.Search(len(l), func(i int) bool { return l[i].Number() >= number })
	return l[first:l.upTo(number)]
}

// upTo counts the candidates with numbers up to number.
func (l List) upTo(number uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Number() > number })
}

// Find returns the candidate that s is a stamp of, or nil.
func (l List) Find(s *cosign.Stamp) *Candidate {
	for _, c := range l.At(s.Number) {
		if evidence.SameClaim(&c.Stamp, s) {
			return c
		}
	}
	return nil
}

// Valid returns the valid candidate that brings the log to root, or nil.
func (l List) Valid(number uint64, root cosign.Hash) *Candidate {
	for _, c := range l.At(number) {
		if c.Tip != nil && c.Tip.Root == root {
			return c
		}
	}
	return nil
}

// Branch returns c, which must have been examined, after its ancestors past head.
func (l List) Branch(head *ledger.Tip, c *Candidate) []*Candidate {
	branch := make([]*Candidate, c.Number()-head.Number)
	for i := len(branch) - 1; i >= 0; i-- {
		if c == nil {
			return branch[i+1:] // only a faulty statement has no parent
		}
		branch[i], c = c, l.Valid(c.Number()-1, c.Parsed.History)
	}
	return branch
}
