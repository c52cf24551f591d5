package ledger

import (
	"errors"
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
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
	Frontier  cosign.Frontier
	Snapshot  *snapshot.Snapshot
	Roster    *cosign.Roster // signs the next statement
	Limit     snapshot.Limit // that of the statement, which [Tip.Next] states again

	// The parts of the payload. They may be nil on a ledger's head: see [Ledger.Payload].
	Batch, Changes []byte
	batchFile      string
	applied        Lag // all the payloads up to it, since some tip of which the ledger has only the snapshot

	work core.Work // does all that it takes to make the next tip
}

// Genesis returns the tip of the empty log.
func Genesis(roster *cosign.Roster) *Tip {
	return newTip(core.Work{}, nil, nil, cosign.Frontier{}, snapshot.Empty(), roster)
}

func newTip(work core.Work, s *cosign.Statement, data []byte, f cosign.Frontier, snap *snapshot.Snapshot, r *cosign.Roster) *Tip {
	t := &Tip{
		Checkpoint: cosign.Checkpoint{Origin: r.Origin, Number: f.Size(), Root: f.Root()},
		Statement:  s, Bytes: data, Frontier: f, Snapshot: snap, Roster: r, work: work,
	}
	if s != nil {
		t.Limit = s.Limit
	}
	return t
}

// NextLimit returns the limit within which a batch may be offered after t.
func (t *Tip) NextLimit() snapshot.Limit { return t.Limit.ForNext(t.Snapshot) }

// Raised returns a t whose next statement states at least that limit.
func (t *Tip) Raised(limit snapshot.Limit) *Tip {
	if limit <= t.Limit {
		return t
	}
	raised := *t
	raised.Limit = limit
	return &raised
}

// Payload returns the batch followed by the changes.
func (t *Tip) Payload() []byte {
	switch {
	case len(t.Batch) == 0:
		return t.Changes
	case len(t.Changes) == 0:
		return t.Batch
	}
	return t.work.Concat(t.Batch, t.Changes)
}

func (t *Tip) payloadSize() int { return len(t.Batch) + len(t.Changes) }

// Extend checks all that a statement claims, and returns the tip after it. The
// tip keeps both arguments.
func (t *Tip) Extend(statement, payload []byte) (*Tip, error) {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return nil, err
	}
	at := min(s.Batch.Size, len(payload))
	return t.extend(s, statement, t.newBatch(payload[:at:at]), payload[at:])
}

// ExtendWith is [Tip.Extend] for a payload whose batch has been prepared, on any tip.
// The zero Batch is none.
func (t *Tip) ExtendWith(statement []byte, batch Batch, changes []byte) (*Tip, error) {
	s, err := cosign.ParseStatement(statement)
	if err != nil {
		return nil, err
	}
	return t.extend(s, statement, batch, changes)
}

func (t *Tip) extend(s *cosign.Statement, statement []byte, batch Batch, changes []byte) (*Tip, error) {
	snap, roster, err := t.check(s, batch, changes)
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", s.Number, err)
	}
	return t.child(s, statement, batch, changes, snap, roster), nil
}

// precedes checks all that a statement claims, but for what its payload does.
func (t *Tip) precedes(s *cosign.Statement, batch Batch, changes []byte) error {
	switch {
	case s.Origin != t.Origin || s.Number != t.Number+1 || s.History != t.Root:
		return ErrFork
	case s.Roster != t.Roster.ID():
		return cosign.ErrOtherRoster
	case batch.digest != s.Batch || t.work.Digest(changes) != s.Changes:
		return errors.New("the payload is not the one that the statement names")
	}
	return nil
}

func (t *Tip) check(s *cosign.Statement, batch Batch, changes []byte) (*snapshot.Snapshot, *cosign.Roster, error) {
	if err := t.precedes(s, batch, changes); err != nil {
		return nil, nil, err
	}
	snap, roster, err := t.apply(batch, changes, s.Handover, s.Limit)
	if err == nil && snap.Root() != s.Snapshot {
		err = ErrHiddenChange
	}
	return snap, roster, err
}

// Next makes the statement that follows t, and returns the tip after it, which keeps
// the payload. With a handover, batch is the new roster's file.
func (t *Tip) Next(batch, changes []byte, handover *cosign.Handover) (*Tip, error) {
	return t.NextWith(t.newBatch(batch), changes, handover)
}

// NextWith is [Tip.Next] for a batch that has been prepared, on any tip.
func (t *Tip) NextWith(batch Batch, changes []byte, handover *cosign.Handover) (*Tip, error) {
	snap, roster, err := t.apply(batch, changes, handover, t.Limit)
	if err != nil {
		return nil, fmt.Errorf("statement %d: %w", t.Number+1, err)
	}
	s := &cosign.Statement{
		Origin: t.Origin, Number: t.Number + 1, History: t.Root, Snapshot: snap.Root(),
		Batch: batch.digest, Changes: t.work.Digest(changes),
		Roster: t.Roster.ID(), Handover: handover, Limit: t.Limit,
	}
	return t.child(s, s.Bytes(), batch, changes, snap, roster), nil
}

func (t *Tip) apply(batch Batch, changes []byte, h *cosign.Handover, limit snapshot.Limit) (snap *snapshot.Snapshot, roster *cosign.Roster, err error) {
	if err = t.work.CheckWork(changes); err != nil {
		return nil, nil, err
	} else if limit == 0 && batch.excess != nil {
		return nil, nil, batch.excess
	}
	snap, roster = t.Snapshot.Rebased(), t.Roster
	if h != nil {
		roster, err = roster.OpenHandover(h, batch.data)
	} else if len(batch.data) > 0 {
		snap, err = batch.apply(t)
	}
	if err == nil {
		snap, err = t.work.Apply(snap, changes)
	}
	return snap, roster, err
}

func (t *Tip) child(s *cosign.Statement, statement []byte, batch Batch, changes []byte, snap *snapshot.Snapshot, r *cosign.Roster) *Tip {
	next := newTip(t.work, s, statement, t.Frontier.Append(cosign.LeafHash(statement)), snap, r)
	next.Batch, next.Changes, next.batchFile = batch.data, t.work.Share(changes), batch.File
	next.applied = Lag{t.applied.Batches + len(batch.data), t.applied.Changes + len(changes)}
	return next
}
