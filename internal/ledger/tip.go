package ledger

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

var (
	// ErrFork means that a statement does not follow the one before it.
	ErrFork = errors.New("it does not extend the log")
	// ErrHiddenChange means that a statement's changes do not give its snapshot.
	ErrHiddenChange = errors.New("its changes do not produce its snapshot")
)

// A Tip is the state of the log after one statement, published or not: all that
// it takes to judge the next. It never changes.
type Tip struct {
	cosign.Checkpoint
	Statement *cosign.Statement // nil at number 0
	Bytes     []byte            // of the statement
	Payload   []byte            // may be nil on a ledger's head: see [Ledger.Payload]
	Frontier  cosign.Frontier
	Snapshot  *snapshot.Snapshot
	Roster    *cosign.Roster // signs the next statement
}

// Genesis returns the tip of the empty log.
func Genesis(roster *cosign.Roster) *Tip {
	return newTip(nil, nil, cosign.Frontier{}, snapshot.Empty(), roster)
}

func newTip(s *cosign.Statement, data []byte, f cosign.Frontier, snap *snapshot.Snapshot, r *cosign.Roster) *Tip {
	return &Tip{
		Checkpoint: cosign.Checkpoint{Origin: r.Origin, Number: f.Size(), Root: f.Root()},
		Statement:  s, Bytes: data, Frontier: f, Snapshot: snap, Roster: r,
	}
}

// Extend checks all that a statement claims, and returns the tip after it. The
// tip keeps both arguments.
func (t *Tip) Extend(statement, payload []byte) (*Tip, error) {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return nil, err
	}
	next, err := t.extend(s, statement, payload)
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", s.Number, err)
	}
	return next, nil
}

func (t *Tip) extend(s *cosign.Statement, statement, payload []byte) (*Tip, error) {
	if s.Origin != t.Origin || s.Number != t.Number+1 || s.History != t.Root {
		return nil, ErrFork
	}
	if s.Roster != t.Roster.ID() {
		return nil, cosign.ErrOtherRoster
	}
	batch, changes, err := s.SplitPayload(payload)
	if err != nil {
		return nil, err
	}
	snap, roster, err := t.apply(batch, changes, s.Handover)
	if err != nil {
		return nil, err
	}
	if snap.Root() != s.Snapshot {
		return nil, ErrHiddenChange
	}
	return t.child(s, statement, payload, snap, roster), nil
}

// Next makes the statement that follows t, and returns the tip after it. With a
// handover, batch is the new roster's file.
func (t *Tip) Next(batch, changes []byte, handover *cosign.Handover) (*Tip, error) {
	snap, roster, err := t.apply(batch, changes, handover)
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", t.Number+1, err)
	}
	s := &cosign.Statement{
		Origin: t.Origin, Number: t.Number + 1, History: t.Root, Snapshot: snap.Root(),
		Batch: cosign.DigestOf(batch), Changes: cosign.DigestOf(changes),
		Roster: t.Roster.ID(), Handover: handover,
	}
	return t.child(s, s.Bytes(), slices.Concat(batch, changes), snap, roster), nil
}

func (t *Tip) apply(batch, changes []byte, h *cosign.Handover) (snap *snapshot.Snapshot, roster *cosign.Roster, err error) {
	snap, roster = t.Snapshot, t.Roster
	if h != nil {
		roster, err = roster.OpenHandover(h, batch)
	} else {
		snap, err = snap.Apply(batch)
	}
	if err == nil {
		snap, err = snap.Apply(changes)
	}
	return snap, roster, err
}

func (t *Tip) child(s *cosign.Statement, statement, payload []byte, snap *snapshot.Snapshot, r *cosign.Roster) *Tip {
	next := newTip(s, statement, t.Frontier.Append(cosign.LeafHash(statement)), snap, r)
	next.Payload = payload
	return next
}
