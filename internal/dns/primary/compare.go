package primary

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A copy can be false, and so can the primary change its zone without a new serial. So the copy is compared with the whole zone
// in the background, by [Follower.wholeLike].

const (
	compareEvery = time.Minute // at most
	// A comparison is followed by a pause of restFactor times its length, so it takes under 2% of a core.
	restFactor = 50

	falseIXFR = "the primary's whole zone is not what its IXFR made, and takes its place"
)

// A datedCopy is the copy as the last transfer has left it.
type datedCopy struct {
	heard[*snapshot.Snapshot]
	since time.Time // it has had its serial
}

// offerCopy hands the copy to [Follower.takeWholes].
func (f *Follower) offerCopy() {
	if f.copy == nil {
		f.offered.Store(nil)
		return
	}
	next := &datedCopy{heard[*snapshot.Snapshot]{f.followed.Load(), f.copy}, time.Now()}
	last := f.offered.Load()
	if last != nil && serialOf(last.value, f.Zone) == serialOf(f.copy, f.Zone) {
		next.since = last.since
	}
	f.offered.Store(next)
}

// untilComparison returns how long a comparison that is due can wait.
func (f *Follower) untilComparison(last *datedCopy) time.Duration {
	switch {
	case f.loading.Load(): // it would find nothing, and might double the memory
		return compareEvery
	case f.BelieveIXFR || last == nil || f.health.awaitsComparison():
		return 0
	}
	return compareEvery - time.Since(last.since) // some replica has checked that version
}

// takeWholes hands whole zones to [Follower.fetch].
func (f *Follower) takeWholes(ctx context.Context) {
	for pause := compareEvery; sleep(ctx, pause); {
		began, from, last := time.Now(), f.followed.Load(), f.offered.Load()
		pause = f.untilComparison(last)
		if pause > 0 {
			continue
		}
		var guess *snapshot.Snapshot
		if last != nil && last.from == from {
			guess = last.value
		}
		timed := context.WithValue(ctx, attemptKey{}, new(attempt))
		noteTime := f.timeWhole(timed)
		whole, _, err := f.wholeLike(timed, f.servers[from], guess)
		f.health.tookWhole(err == nil)
		pause = max(compareEvery, restFactor*time.Since(began))
		if err != nil {
			f.Log.Warn("cannot compare the primary's whole zone", "reason", err)
			pause = compareEvery
			continue
		}
		noteTime()
		select {
		case f.wholes <- heard[*snapshot.Snapshot]{from, whole}:
			f.wake()
		case <-ctx.Done():
		}
	}
}

// fetchChecked is [Follower.fetch] for a zone that the primary has surely had. Unless it must, it checks only a leader's long IXFR.
func (f *Follower) fetchChecked(ctx context.Context, must bool) (*snapshot.Snapshot, error) {
	followed := &earlySum{server: f.servers[f.followed.Load()]}
	version, err := f.fetch(onLongSteps(ctx, func() {
		if !f.BelieveIXFR && (must || f.Leads(ctx)) {
			followed.begin(ctx)
		}
	}))
	if err != nil || !f.needsCheck(version) || !must && !followed.begun {
		return version, err
	}
	noteTime, isEarly := f.timeWhole(ctx), followed.begun
	version, guessed, err := f.wholeLike(ctx, followed, version)
	if err != nil {
		return nil, err
	}
	if !guessed {
		f.trimmed = nil // its chain may have been broken
	}
	f.vouched = version.Root()
	if !isEarly {
		noteTime()
	}
	return version, nil
}

// advance is [server.transfer] from the followed server, and notes a zone that comes whole.
func (f *Follower) advance(ctx context.Context, base *snapshot.Snapshot, until *uint32) (*snapshot.Snapshot, error) {
	noteTime := f.timeWhole(ctx)
	next, isWhole, err := f.servers[f.followed.Load()].transfer(ctx, base, until)
	if err == nil && isWhole {
		f.vouched = next.Root()
		noteTime()
	}
	return next, err
}

// fetch returns the primary's present zone. If a whole one has come, it brings that up to the same serial, and compares the two.
func (f *Follower) fetch(ctx context.Context) (*snapshot.Snapshot, error) {
	var whole *snapshot.Snapshot
	select {
	case h := <-f.wholes:
		if h.from == f.followed.Load() {
			whole = h.value
		}
	default:
	}
	base := f.copy
	if f.wasSilent {
		base, whole = nil, nil
	}
	believed, err := f.advance(ctx, base, nil)
	if f.wasSilent = errors.Is(err, errSilent); err != nil {
		return nil, err
	}
	serial := serialOf(believed, f.Zone)
	f.stepped = f.BelieveIXFR && f.copy != nil && (f.stepped || serial != serialOf(f.copy, f.Zone))
	if whole == nil || f.copy == nil {
		return believed, nil
	}
	if serialOf(whole, f.Zone) == serial {
		f.vouched = whole.Root()
	}
	if whole, err = f.advance(ctx, whole, &serial); err != nil || serialOf(whole, f.Zone) != serial {
		return whole, err // the primary has merged its steps
	}
	isFalse := !sameVersion(believed, whole)
	if f.health.compared(isFalse); isFalse {
		// Without a step, this is another zone under a serial that is taken, and may be an old version.
		if trimmed, err := zone.Publishable(believed, nil); err == nil && f.stepped {
			f.believed = new(recordsOf(trimmed, f.Zone))
		}
		for d := range snapshot.Differences(believed, whole) {
			f.Log.Error(falseIXFR, "serial", serial, "first_name", d.Name)
			break
		}
	}
	f.stepped = false
	return whole, nil
}
