package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// maxRescan is the most history that is read to make up for a lost state. With
// more, it is quicker to start from nothing and jump; the old records stay. But see rebuild.go.
const maxRescan = 64 << 20

// applyBytes of changes, at most, are joined to be applied as one list. An edit takes more
// than a byte, so that is never more than a list may have.
const applyBytes = min(4<<20, snapshot.MaxEdits)

// recover rebuilds the head from the saved state and the history after it. It changes no record.
func (l *Ledger) recover() error {
	names, err := l.fsys.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, "ledger.history") {
		return fmt.Errorf("its format is older than %s: %w; or delete the files ledger.*, and the log will be fetched again", format, disk.ErrVersion)
	}
	segments := disk.Numbered(names, segmentPrefix)
	first, err := l.firstEra(segments)
	if err != nil {
		return err
	}
	l.openPages(names)
	failure := l.fsys.Watch()
	from, err := l.loadState()
	if errors.Is(err, disk.ErrVersion) || err != nil && failure() != nil {
		return err
	}
	if err != nil {
		if from, err = l.startOver(err, first, segments); err != nil {
			return err
		}
	}
	l.takeUpDuty(names)
	if err := l.noteShortVolumes(); err != nil {
		return err
	}
	l.plan.weight = l.store.weight
	if err := l.store.scan(from, l.noteRoster); err != nil {
		return err
	}
	if err := l.checkPinned(); err != nil {
		return err
	}
	if err := l.replay(); err != nil {
		return fmt.Errorf("its history and %s disagree; delete the files ledger.*, and the log will be fetched again: %w", stateFile, err)
	}
	l.setHead(l.head, l.certificate)
	l.followRoster()
	l.segments.newest, _ = l.store.preface(l.store.written.segment()) // without it, the segment ends early
	l.segments.newest.generation, l.segments.newest.roster = first.generation, first.id
	return nil
}

// A pagesFS does not take a file that cannot be made for a read that has failed. Its pages just stay in memory.
type pagesFS struct{ *disk.Watched }

func (p pagesFS) Create(name string) (disk.File, error) { return p.FS.Create(name) }

func (l *Ledger) openPages(names []string) {
	l.pages = pages.Open(pagesFS{l.fsys}, names, pages.Config{Name: "ledger.pages", Large: l.config.Large, Repeatable: l.config.Work.Meter != nil, Damaged: func(err error) {
		if l.config.Damaged != nil && l.opened.Load() {
			l.config.Damaged(err)
		}
	}})
	own := inPages{Store: l.pages}
	if l.config.Large > 0 || l.config.Work.Meter == nil {
		own.Pager = l.pages.Pager
	}
	l.keeper = cmp.Or(l.config.Keeper, Keeper(own))
}

// startOver makes up for a state that cannot be read, and returns the place from which
// history is to be scanned.
func (l *Ledger) startOver(why error, first era, segments []int) (place, error) {
	limit := int64(4 * cosign.MaxBatch) // a ledger that was never saved may hold a large batch
	if !errors.Is(why, fs.ErrNotExist) {
		limit = maxRescan
		l.config.Log.Warn("the saved snapshot cannot be used, and will be made again", "error", why)
	}
	l.pages.Clear()
	l.eras, l.holes, l.head, l.store = []era{first}, [2]spans{}, l.genesis(), newStore(l.fsys)
	if len(segments) == 0 {
		return 0, nil
	}
	last := segments[len(segments)-1]
	f, err := l.fsys.Open(segmentFile(last))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	size, err := f.Size()
	newest, _ := l.store.preface(last)
	if err != nil {
		return 0, err
	}
	if segments[0] == 0 && newest.weight+size <= limit && !l.config.Rebuilds {
		if thinned, err := l.isThinned(); !thinned {
			return 0, err
		}
	}
	oldest, _ := l.store.preface(segments[0])
	l.segments.oldest, l.segments.oldestWeight, l.store.weight = segments[0], oldest.weight, newest.weight+size
	l.eras, l.startedOver = []era{eraOf(l.pinned)}, true
	l.plan.require()
	if l.config.Rebuilds {
		err = l.reindex(segments)
	}
	return placeOf(last, size), err
}

func (l *Ledger) genesis() *Tip {
	t := Genesis(l.pinned)
	t.work, t.Snapshot = l.config.Work, l.keeper.Adopt(snapshot.Empty())
	return t
}

// firstEra returns the roster with which the history was begun.
func (l *Ledger) firstEra(segments []int) (era, error) {
	if len(segments) == 0 {
		return eraOf(l.pinned), nil
	}
	p, err := l.store.preface(segments[0])
	if errors.Is(err, disk.ErrVersion) {
		return era{}, fmt.Errorf("%s: %w", segmentFile(segments[0]), err)
	} else if err != nil {
		return eraOf(l.pinned), nil // lost in a crash
	}
	e := era{generation: p.generation, id: p.roster}
	if e.generation == l.pinned.Generation && e.id != l.pinned.ID() {
		return era{}, otherLog(e)
	}
	return e, nil
}

// loadState makes the saved state the head, and returns its place in history.
func (l *Ledger) loadState() (place, error) {
	s, err := l.readState()
	if err != nil {
		return 0, err
	}
	if len(s.eras) == 0 {
		return 0, disk.ErrCorrupt
	}
	l.eras, l.holes, l.head = s.eras, s.holes, l.genesis()
	l.store.floor = s.floor
	for _, k := range s.kept {
		l.store.kept[k.slot] = k.place
	}
	if len(s.statement) > 0 {
		if err := l.loadHead(s); err != nil {
			return 0, err
		}
	}
	l.time, l.growth, l.store.weight = s.time, s.growth, s.weight
	l.segments.oldest, l.segments.oldestWeight = s.oldest, s.oldestWeight
	l.noteSaved(s)
	return s.end, nil
}

func (l *Ledger) loadHead(s *state) error {
	frontier, err := cosign.ParseFrontier(s.frontier)
	if err != nil {
		return err
	}
	statement, err := cosign.ParseStatement(s.statement)
	if err != nil {
		return err
	}
	if statement.Snapshot != s.snapshot.Root() {
		return disk.ErrCorrupt
	}
	// The first roster is not stored until it retires. If another one is pinned
	// now, replay will pass the handover and find the roster that follows it.
	roster, err := l.rosterByID(nextRoster(statement))
	if err != nil && nextRoster(statement) != l.eras[0].id {
		return err
	} else if err != nil {
		roster = l.pinned
	}
	l.head, l.certificate = newTip(l.config.Work, statement, s.statement, frontier, s.snapshot, roster), s.certificate
	return nil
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
		for left := changes[:covered]; len(left) > 0 && err == nil; {
			var list []byte
			list, left = join(left)
			head.Snapshot, err = l.config.Work.Apply(head.Snapshot, list)
		}
		changes, size, covered = nil, 0, 0
		return err
	}
	for n := head.Number + 1; l.mayReplay(kindStatement, n); n++ {
		s, e, err := l.storedEntry(n)
		if err != nil || s.History != frontier.Root() || !l.hasRoster(nextRoster(s)) {
			break
		}
		frontier = frontier.Append(cosign.LeafHash(e.Statement))
		all := s.ChangesIn(e.Payload)
		batch := len(all) - s.Changes.Size
		changes, size = append(changes, all[:batch], all[batch:]), size+len(all)
		if s.Batch.Size > 0 && l.isArchived(n) {
			l.store.weight += int64(s.Batch.Size)
		}
		if _, err := l.store.get(kindCertificate, n); err != nil || !l.mayReplay(kindCertificate, n) {
			l.holes[Certificates].add(n, n)
			continue
		}
		if l.store.isStray(kindCertificate, n) {
			l.holes[Certificates].add(n, n)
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
	if l.certificate, err = l.store.get(kindCertificate, l.head.Number); err != nil {
		return err
	}
	if signers, err := l.rosterByID(head.Statement.Roster); err == nil {
		if c, err := cosign.ParseCertificate(signers, l.certificate); err == nil {
			l.time = c.Time
		}
	}
	return nil
}

// join returns the first of lists, with as many more as fit in applyBytes, and the rest.
func join(lists [][]byte) (joined []byte, rest [][]byte) {
	n := 1
	for size := len(lists[0]); n < len(lists) && size+len(lists[n]) <= applyBytes; n++ {
		size += len(lists[n])
	}
	if n == 1 {
		return lists[0], lists[1:]
	}
	return slices.Concat(lists[:n]...), lists[n:]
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
