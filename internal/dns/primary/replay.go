package primary

import (
	"context"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A statement has only the root that its last change leaves. So the root of a zone that shares its statement
// takes a replay, from the zone that the replica last saw, or else from the start of a short log.
// The next tag then lists that zone whatever its serial, since nobody may be able to replay it later.

// A place is one change in the log.
type place struct {
	number uint64 // of the statement
	index  int
}

// A base is the zone of one statement. The zero value is the start of the log.
type base struct {
	zone   *snapshot.Snapshot
	number uint64
}

// replay returns the roots that some changes have left. They come in the order of the log.
// It replays at most [tagHorizon] statements, and leaves out the roots that it cannot tell.
func (f *Follower) replay(ctx context.Context, places []place) map[place]snapshot.Hash {
	if len(places) == 0 {
		return nil
	}
	from, end := f.base, places[len(places)-1].number
	if from.zone == nil || from.number >= places[0].number {
		from = base{zone: snapshot.Empty()}
	}
	if end-from.number > tagHorizon {
		return nil
	}
	roots, s := map[place]snapshot.Hash{}, from.zone
	for n := from.number + 1; n <= end; n++ {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return nil
		}
		for i, change := range changes {
			if s, err = zone.Apply(s, change.Edits); err != nil {
				return nil
			}
			if p := (place{n, i}); len(places) > 0 && places[0] == p {
				roots[p], places = s.Root(), places[1:]
			}
		}
	}
	if root, err := f.config.Authority.Root(end); err != nil || root != s.Root() {
		return nil
	}
	return roots
}
