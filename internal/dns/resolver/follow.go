package resolver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	// Further behind than this, a whole snapshot is fetched instead of changes.
	maxReplay = 600
	// With no statement for this long, the servers may lack the one that is next.
	patience = 30 * time.Second
	// A snapshot that keeps changing is written this often, and at the end.
	saveEvery = time.Minute

	evidenceFile = "evidence"
)

// A CheatError reports a valid certificate that honest witnesses would not have
// made. No server can cause one: it takes the authority and many witnesses.
type CheatError struct{ error }

func (e *CheatError) Unwrap() error { return e.error }

// A follower is the goroutine that turns the log into versions.
type follower struct {
	*Resolver
	at        position // its snapshot is nil at first
	refused   snapshot.Hash
	savedRoot snapshot.Hash
	savedAt   time.Time
}

func newFollower(r *Resolver) *follower {
	f := &follower{Resolver: r}
	at, err := load(r.folder, r.config.Roster.Origin)
	switch mark := r.client.Mark(); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		r.config.Log.Warn("the stored snapshot is of no use; fetching another", "reason", err)
	case mark != nil && (at.Number < mark.Number || at.Checkpoint == mark.Checkpoint):
		f.savedRoot = at.snapshot.Root()
		f.reach(at)
	}
	return f
}

func (f *follower) run(ctx context.Context) error {
	defer f.save()
	var complained time.Time
	for replay := true; ; {
		err := f.jump(ctx, replay)
		if err == nil {
			replay, err = false, f.follow(ctx)
		}
		if fork, ok := errors.AsType[*client.ForkError](err); ok {
			return f.keepEvidence(fork)
		}
		if _, ok := errors.AsType[*CheatError](err); ok {
			return err
		}
		if err != nil && ctx.Err() == nil && time.Since(complained) > repeatEvery {
			f.config.Log.Warn("cannot follow the log; still trying", "reason", err)
			complained = time.Now()
		}
		// The random part spreads out the resolvers that an outage has lined up.
		if !sleep(ctx, 250*time.Millisecond+rand.N(time.Second)) {
			return nil
		}
	}
}

// jump moves to a fresh head, unless replay allows following from where it is.
func (f *follower) jump(ctx context.Context, replay bool) error {
	if f.at.snapshot != nil {
		head, err := f.client.Head(ctx)
		switch {
		case err != nil || head.Number == f.at.Number:
			return err
		case head.Statement.Snapshot == f.at.snapshot.Root():
			f.reach(position{head.Checkpoint, head.Time(), f.at.snapshot})
			return nil
		case replay && head.Number-f.at.Number <= maxReplay:
			return nil
		}
	}
	s, head, err := f.client.Snapshot(ctx)
	if err != nil {
		return err
	}
	f.config.Log.Info("fetched a certified snapshot", "statement", head.Number, "names", s.Len(), "server", head.Server)
	f.reach(position{head.Checkpoint, head.Time(), s})
	return nil
}

// follow takes statement after statement, for as long as that is the quick way.
func (f *follower) follow(ctx context.Context) error {
	statements := f.client.Follow(f.at.Checkpoint)
	for old := 0; old <= maxReplay; old++ {
		wait, cancel := context.WithTimeout(ctx, patience)
		e, err := statements.Next(wait)
		if cancel(); err != nil {
			return err
		}
		s, err := e.Apply(f.at.snapshot)
		if err != nil {
			return &CheatError{fmt.Errorf("a hidden change was certified: %w", err)}
		}
		if f.reach(position{e.Checkpoint, e.Time(), s}); time.Since(e.Time()) < patience {
			old = 0
		}
	}
	return nil
}

// reach moves to a verified position, and serves it.
func (f *follower) reach(at position) {
	f.at = at
	// Up to the mark, an earlier process may have served something newer.
	if at.Number < f.client.Mark().Number {
		return
	}
	if at.snapshot.Root() == f.refused && f.refused != (snapshot.Hash{}) {
		return
	}
	old := f.current.Load()
	v, err := old.next(at)
	if err != nil {
		f.config.Log.Error("cannot serve a statement as a zone; keeping the last, which will age", "statement", at.Number, "reason", err)
		f.refused = at.snapshot.Root()
		return
	}
	resumed := f.serving() == nil
	f.current.Store(v)
	if resumed || v.snapshot.Root() != old.snapshot.Root() {
		f.config.Log.Info("verified the zone", "zone", v.apex.String(), "serial", v.soa.Serial, "statement", v.Number)
		for _, changed := range f.changed {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	}
	if at.snapshot.Root() != f.savedRoot && time.Since(f.savedAt) > saveEvery {
		f.save()
	}
}

func (f *follower) save() {
	if f.at.snapshot == nil {
		return
	}
	f.savedAt = time.Now()
	if err := store(f.folder, f.at); err != nil {
		f.config.Log.Error("cannot store the snapshot; the next start will fetch one", "reason", err)
		return
	}
	f.savedRoot = f.at.snapshot.Root()
}

func (f *follower) keepEvidence(fork *client.ForkError) error {
	if fork.Evidence == nil {
		return &CheatError{fork}
	}
	if err := disk.WriteFile(f.folder, evidenceFile, fork.Evidence.Bytes()); err != nil {
		return &CheatError{fmt.Errorf("%w; the evidence could not be stored (%v), so here it is:\n%s", fork, err, fork.Evidence.Bytes())}
	}
	return &CheatError{fmt.Errorf("%w; the evidence is in %s, for \"halden verify\"", fork, filepath.Join(f.config.Data, evidenceFile))}
}
