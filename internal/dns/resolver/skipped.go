package resolver

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A follower that starts may come to a head that it cannot offer, without a verdict on each statement before that: it has
// jumped, or its disk has failed. Its good zone may then be an old disk's, which a sound one has long replaced. So it
// shows nothing until it has judged those statements too, or has a head that it can offer.

// skippedTurn is how long they are read before the head is looked at again.
const skippedTurn = 10 * time.Second

var errUnrecorded = errors.New("a newer zone cannot be recorded")

// hasSkipped reports whether an earlier process may have served a zone after the good one. If one is kept, the mirror rules that out.
func (f *follower) hasSkipped() bool {
	return f.good != nil && f.judged.Number < f.at.Number && f.current.Load() == nil && f.kept.Load() == nil
}

// judgeSkipped returns nil once nothing is left to judge. After an error, it goes on from where it was.
func (f *follower) judgeSkipped(ctx context.Context) error {
	if !f.hasSkipped() {
		return nil
	}
	refused := f.refused // of the head
	if err := f.judgeForATurn(ctx); err != nil {
		f.refused = refused
		f.broken.Store(refused)
		return fmt.Errorf("looking for the last good zone, after statement %d: %w", f.judged.Number, err)
	}
	f.reach(f.at)
	return nil
}

func (f *follower) judgeForATurn(ctx context.Context) error {
	statements := f.client.Follow(f.judged.Checkpoint)
	statements.Patience = time.Second
	for began := time.Now(); f.hasSkipped(); {
		if time.Since(began) > skippedTurn {
			return fmt.Errorf("%d are left to read", f.at.Number-f.judged.Number)
		}
		at, err := step(ctx, statements, f.judged)
		if err != nil {
			return err
		}
		if f.judge(at); f.judged.Number != at.Number {
			return errUnrecorded
		}
		if f.remember(); f.refused != nil {
			f.judged.snapshot = f.pages.Compacted(at.snapshot)
		}
	}
	return nil
}
