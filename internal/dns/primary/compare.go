package primary

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// An IXFR names its base only by a serial, and is false if the primary has had two zones under that serial, or has left a
// change out of its journal. So the whole zone is transferred in the background, and takes the place of the copy.

const (
	compareEvery = time.Minute // at most
	// A comparison is followed by a pause of restFactor times its length, so it takes under 2% of a core.
	restFactor = 50

	falseIXFR = "the primary's whole zone is not what its IXFR made, and takes its place"
)

// takeWholes hands whole transfers to [Follower.fetch].
func (f *Follower) takeWholes(ctx context.Context) {
	for pause := compareEvery; sleep(ctx, pause); {
		began, from := time.Now(), f.followed.Load()
		if f.loading.Load() { // it would find nothing, and double the memory
			pause = compareEvery
			continue
		}
		whole, err := f.servers[from].transfer(ctx, nil, nil)
		if f.health.tookWhole(err == nil); err != nil {
			f.Log.Warn("cannot compare the primary's whole zone", "reason", err)
			continue
		}
		pause = max(compareEvery, restFactor*time.Since(began))
		select {
		case f.wholes <- heard[*snapshot.Snapshot]{from, whole}:
			f.wake()
		case <-ctx.Done():
		}
	}
}

// fetch returns the primary's present zone. If a whole transfer has come, it brings that up to the same serial, and compares the two.
func (f *Follower) fetch(ctx context.Context) (*snapshot.Snapshot, error) {
	var whole *snapshot.Snapshot
	from := f.followed.Load()
	select {
	case h := <-f.wholes:
		if h.from == from {
			whole = h.value
		}
	default:
	}
	base := f.copy
	if f.wasSilent {
		base, whole = nil, nil
	}
	believed, err := f.servers[from].transfer(ctx, base, nil)
	if f.wasSilent = errors.Is(err, errSilent); err != nil {
		return nil, err
	}
	serial := serialOf(believed, f.Zone)
	f.stepped = f.BelieveIXFR && f.copy != nil && (f.stepped || serial != serialOf(f.copy, f.Zone))
	if whole == nil || f.copy == nil {
		return believed, nil
	}
	if whole, err = f.servers[from].transfer(ctx, whole, &serial); err != nil || serialOf(whole, f.Zone) != serial {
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
