package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// A ledger that cannot jump, and may hold the only copy of the log, makes up for a lost state from its own
// history, however long that is: see [Config.Rebuilds]. It changes no record, so a crash on the way costs only time.

// reindex lists every whole record in the index, and takes the rosters. It holds the places of one segment at a time.
func (l *Ledger) reindex(segments []int) error {
	l.config.Log.Info("reading all of the history to rebuild the snapshot", "files", len(segments))
	var rosters []placed
	for _, segment := range segments {
		found, err := l.reindexSegment(segment)
		if err != nil {
			return err
		}
		rosters = append(rosters, found...)
	}
	// One that was damaged has been stored again, after its successors.
	slices.SortStableFunc(rosters, func(a, b placed) int { return cmp.Compare(a.number, b.number) })
	for _, roster := range rosters {
		r, err := l.store.readAt(roster.at)
		if err != nil {
			return err
		}
		l.noteRoster(r, roster.at)
	}
	return nil
}

// reindexSegment returns the segment's rosters, without their bodies.
func (l *Ledger) reindexSegment(segment int) (rosters []placed, _ error) {
	f, err := l.fsys.Open(segmentFile(segment))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	err = l.salvage(f, segment, func(r record, offset int64) {
		at := placeOf(segment, offset)
		l.store.note(r, at)
		if r.kind == kindRoster {
			rosters = append(rosters, placed{record{kind: r.kind, number: r.number}, at})
		}
	})
	if err == nil {
		err = f.Sync() // the next state will rest on it
	}
	if err != nil {
		return nil, err
	}
	places := maps.Clone(l.store.places)
	if l.store.saveIndex(places) == nil { // on a full disk they stay in memory
		l.store.forget(places)
	}
	return rosters, nil
}

// mayReplay reports whether a record is there to be replayed. Past a saved state, that is only what history has after it.
func (l *Ledger) mayReplay(k kind, n uint64) bool {
	if !l.startedOver || !l.config.Rebuilds {
		return l.store.unindexed(k, n)
	}
	at, _ := l.store.find(slotOf(k, n)) // a read that fails is watched for
	return at != 0
}
