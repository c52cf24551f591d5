package resolver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"halden.example/halden/snapshot"
)

// A follower that starts takes up where the last one left off, however that ended: with the zone
// that was last offered, and the time at which that was last the newest. Only then does it judge
// the head. So a restart changes neither what counts as broken, nor how long the last good zone lasts.

// A snapshot that keeps changing is written this often, and at the end.
const saveEvery = time.Minute

// While the zone stays as it is, its age and the mark are written this many times in the maximum age: by default every hour.
const notesInMaxAge = 24

func newFollower(r *Resolver) *follower {
	f := &follower{Resolver: r}
	at, err := load(r.folder, r.pages, r.config.Roster.Origin)
	if err != nil {
		r.pages.Clear()
	}
	switch mark := r.client.Mark(); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		r.config.Log.Warn("the stored snapshot is of no use; fetching another", "reason", err)
	case at.under(mark):
		f.savedRoot = at.snapshot.Root()
		if f.reach(loadNewest(r.folder, f.retrace(at), mark)); f.good == nil && f.refused == nil {
			f.stored, f.regained = f.at, f.at
		}
	}
	// A copy in Unbound would have outlasted the restart, so an Unbound that asks here is answered at once.
	if r.config.Policy == nil || f.markMeetsPolicy() {
		r.kept.Store(f.lastServed())
	}
	return f
}

// lastServed returns the zone on disk, if the mirror shows that none was served after it, and otherwise nil.
func (f *follower) lastServed() *version {
	if f.at.snapshot == nil || !f.mirror.names(f.at.snapshot) {
		return nil
	}
	v := f.good
	if v == nil { // a later one was offered, and the crash came before that was served
		if v = f.storedVersion(); v == nil {
			return nil
		}
		v.survey(nil)
	}
	if _, last := f.mirror.read(v); !last && f.mirror.note(v, nil) != nil {
		return nil
	}
	return v
}

// regain finds the zone that was last offered, unless there is a good one. After a crash
// the stored snapshot may be older than that, and the log has what lies between.
func (f *follower) regain(ctx context.Context) (err error) {
	offered := f.served.state().Offered
	if f.good != nil || f.stored.snapshot == nil {
		return nil
	}
	if offered.Root == (snapshot.Hash{}) && f.refused == nil {
		return nil // the record is lost, so the way may be long: it is worth it only if the head is broken
	}
	statements := f.client.Follow(f.regained.Checkpoint)
	statements.Patience = time.Second // for a jump may find a sound zone
	for f.regained.Number < offered.Number {
		if f.regained, err = step(ctx, statements, f.regained); err != nil {
			return fmt.Errorf("looking for the last good zone: %w", err)
		}
	}
	at := loadNewest(f.folder, f.regained, f.client.Mark())
	if f.at.Number <= at.Number {
		f.reach(at)
		return nil
	}
	refused := f.refused // of the head, to which a jump has led meanwhile
	f.good, f.judged = f.admit(at, nil), at
	f.refused, f.stored, f.regained = refused, position{}, position{}
	f.publish()
	f.save()
	return nil
}

// storedVersion returns the stored zone, which was sound, or nil. A new one is judged against
// that for as long as no server has the statements that [follower.regain] needs.
func (f *follower) storedVersion() *version {
	if f.stored.snapshot == nil {
		return nil
	}
	v, err := newVersion(f.stored, nil)
	if err != nil || v.recall() != nil {
		return nil
	}
	return v
}

// markMeetsPolicy reports whether the policy vouches for the mark, and so for the stored zone, which is
// never past it. The folder may have been written under a weaker policy, or under none.
func (f *follower) markMeetsPolicy() bool {
	mark := f.client.Mark()
	return mark != nil && mark.Roster() != nil && f.config.Policy.Check(mark) == nil
}

// remember records the good zone and its age, if that is due.
func (f *follower) remember() {
	switch {
	case f.good == nil:
	case f.good.snapshot.Root() != f.savedRoot && time.Since(f.savedAt) > saveEvery:
		f.save()
	case f.good.snapshot.Large() && (!f.unsaved || time.Since(f.savedAt) > saveEvery) && f.pages.Due(f.good.snapshot):
		f.save()
	case f.refused == nil && time.Since(f.notedAt) > min(f.config.MaxAge, DefaultMaxAge)/notesInMaxAge:
		f.note()
	}
}

// save records the good zone, if there is one, and its age.
func (f *follower) save() {
	v := f.good
	if v == nil {
		return
	}
	f.note()
	f.savedAt = time.Now()
	err := store(f.folder, f.pages, v.position)
	if f.unsaved = err != nil; f.unsaved {
		f.config.Log.Error("cannot store the snapshot; the next start will fetch one", "reason", err)
		return
	}
	f.savedRoot, f.trail = v.snapshot.Root(), trail{end: v.snapshot}
}

func (f *follower) note() {
	f.notedAt = time.Now()
	if !f.storeMark() { // a position past the stored mark would not be believed
		return
	}
	if err := storeNewest(f.folder, f.good.position); err != nil {
		f.config.Log.Error("cannot record the zone's age; after a crash it will seem older", "reason", err)
	}
}

// storeMark reports whether the mark is on disk, as it must be before another snapshot is offered. So a crash can turn
// the mark back, but only to a statement at which the zone that was last offered had been reached.
func (f *follower) storeMark() bool {
	err := f.mark.Flush()
	if err != nil {
		f.config.Log.Error("cannot record the place in the log, and so cannot offer a new zone; still trying", "reason", err)
	}
	return err == nil
}
