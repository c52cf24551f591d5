package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

// maxRescan is the most history that is read to make up for a lost state. With
// more, it is quicker to start from nothing and jump; the old records stay.
const maxRescan = 64 << 20

// applyBytes of changes are collected before they are applied.
const applyBytes = 4 << 20

// recover rebuilds the head from the saved state and the history after it.
func (l *Ledger) recover() error {
	first, err := l.firstEra()
	if err != nil {
		return err
	}
	from, err := l.loadState()
	if errors.Is(err, disk.ErrVersion) {
		return err
	}
	if err != nil {
		limit := int64(2 * maxRecord) // a ledger that was never saved may hold a large batch
		if !errors.Is(err, fs.ErrNotExist) {
			limit = maxRescan
			l.config.Log.Warn("the saved snapshot cannot be used, and will be made again", "error", err)
		}
		l.eras, l.holes, l.head = []era{first}, [2]spans{}, l.genesis()
		if l.store.written > limit {
			from, l.eras = l.store.written, []era{eraOf(l.pinned)}
			l.plan.require()
		}
	}
	l.plan.end = from
	if err := l.store.scan(from, l.noteRoster); err != nil {
		return err
	}
	if err := l.checkPinned(); err != nil {
		return err
	}
	if err := l.replay(); err != nil {
		return fmt.Errorf("%s and %s disagree; delete both, and the log will be fetched again: %w", historyFile, stateFile, err)
	}
	l.setHead(l.head, l.certificate)
	if l.store.written == 0 {
		id := l.pinned.ID()
		return l.store.append(record{kindFormat, l.pinned.Generation, disk.Seal(format, id[:])})
	}
	return nil
}

func (l *Ledger) genesis() *Tip {
	t := Genesis(l.pinned)
	t.work = l.config.Work
	return t
}

// firstEra returns the roster with which the history was begun.
func (l *Ledger) firstEra() (era, error) {
	var header [recordHeader]byte
	l.store.history.ReadAt(header[:], 0) // whatever goes wrong, getAt finds too
	e := era{generation: be.Uint64(header[9:])}
	sealed, err := l.store.getAt(0, kindFormat, e.generation)
	if err != nil {
		return eraOf(l.pinned), nil // new, or lost in a crash
	}
	id, err := disk.Unseal(format, sealed)
	if err != nil {
		return era{}, fmt.Errorf("%s: %w", historyFile, err)
	}
	copy(e.id[:], id)
	if e.generation == l.pinned.Generation && e.id != l.pinned.ID() {
		return era{}, otherLog(e)
	}
	return e, nil
}

// loadState makes the saved state the head, and returns its place in history.
func (l *Ledger) loadState() (int64, error) {
	s, err := readState(l.fsys)
	if err != nil {
		return 0, err
	}
	if len(s.eras) == 0 {
		return 0, disk.ErrCorrupt
	}
	l.config.Work.Charge(core.Loading, s.snapshot.Size())
	l.eras, l.holes = s.eras, s.holes
	if len(s.statement) == 0 {
		l.head = l.genesis()
		return s.end, nil
	}
	frontier, err := cosign.ParseFrontier(s.frontier)
	if err != nil {
		return 0, err
	}
	statement, err := cosign.ParseStatement(s.statement)
	if err != nil {
		return 0, err
	}
	if statement.Snapshot != s.snapshot.Root() {
		return 0, disk.ErrCorrupt
	}
	// The first roster is not stored until it retires. If another one is pinned
	// now, replay will pass the handover and find the roster that follows it.
	roster, err := l.rosterByID(nextRoster(statement))
	if err != nil && nextRoster(statement) != l.eras[0].id {
		return 0, err
	} else if err != nil {
		roster = l.pinned
	}
	l.head, l.certificate = newTip(l.config.Work, statement, s.statement, frontier, s.snapshot, roster), s.certificate
	return s.end, nil
}

// replay moves the head to the last certified statement that the scanned history
// reaches without a gap. These statements were all checked before they were
// stored, so their changes are applied in bulk, and only the result is checked.
func (l *Ledger) replay() error {
	var (
		head     = *l.head
		frontier = head.Frontier
		changes  [][]byte // not yet applied
		size     int      // of changes, in bytes
		covered  int      // how many of changes lead to head
		moved    bool
	)
	apply := func() (err error) {
		head.Snapshot, err = l.config.Work.Apply(head.Snapshot, slices.Concat(changes[:covered]...))
		changes, size, covered = nil, 0, 0
		return err
	}
	for n := head.Number + 1; l.store.unindexed(kindStatement, n); n++ {
		s, e, err := l.storedEntry(n)
		if err != nil || s.History != frontier.Root() || !l.hasRoster(nextRoster(s)) {
			break
		}
		frontier = frontier.Append(cosign.LeafHash(e.Statement))
		changes, size = append(changes, s.ChangesIn(e.Payload)), size+len(e.Payload)
		l.plan.batches += int64(s.Batch.Size)
		if !l.store.unindexed(kindCertificate, n) {
			l.holes[Certificates].add(n, n)
			continue
		}
		head.Statement, head.Bytes, head.Frontier, covered, moved = s, e.Statement, frontier, len(changes), true
		if size > applyBytes {
			if err := apply(); err != nil {
				return err
			}
		}
	}
	// A crash can keep the start of a run of statements, and lose its certificate.
	l.holes[Certificates].remove(head.Frontier.Size()+1, frontier.Size())
	if err := apply(); err != nil || head.Statement == nil {
		return err
	}
	if head.Snapshot.Root() != head.Statement.Snapshot {
		return ErrHiddenChange
	}
	if !moved && head.Roster.ID() == nextRoster(head.Statement) {
		return nil
	}
	roster, err := l.rosterByID(nextRoster(head.Statement))
	if err != nil {
		return err
	}
	l.plan.advance(l.head.Number, head.Frontier.Size(), l.config.SaveEvery)
	l.head = newTip(l.config.Work, head.Statement, head.Bytes, head.Frontier, head.Snapshot, roster)
	l.certificate, err = l.store.get(kindCertificate, l.head.Number)
	return err
}

// storedEntry reads statement n and its payload, whether or not n is past the head.
func (l *Ledger) storedEntry(n uint64) (s *cosign.Statement, e Entry, err error) {
	if e.Statement, err = l.store.get(kindStatement, n); err != nil {
		return nil, e, err
	}
	if s, err = cosign.ParseStatement(e.Statement); err == nil {
		e.Payload, err = l.storedPayload(s)
	}
	return s, e, err
}

func otherLog(e era) error {
	return fmt.Errorf("the data folder holds the log of another roster, generation %d with id %s: "+
		"configure that roster (the node follows handovers by itself), or use an empty data folder", e.generation, e.id)
}

// checkPinned makes sure that the folder holds the log that the node trusts.
func (l *Ledger) checkPinned() error {
	if !slices.ContainsFunc(l.eras, func(e era) bool { return e.id == l.pinned.ID() }) {
		return otherLog(l.eras[0])
	}
	return nil
}
