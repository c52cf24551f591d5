package primary

import (
	"context"
	"time"

	"halden.example/halden/internal/dns/zone"
)

// A replica that does not lead stands in for a leader that has not heard a NOTIFY, or cannot reach the primary.
// Standing in too early is safe, and costs the primary an AXFR.

const (
	// A replica leaves a version to the leader for as long as a change may take, and for the leader's transfer.
	standbyWait = 3 * time.Second
	// One that has stood in waits again after this long. The leader's change may have been the same, and then both get its receipt.
	standInFor = time.Minute
)

// patience returns how long the leader may take from one version to the next, going by this replica's own transfers.
func (f *Follower) patience(fetchTook time.Duration, needsCheck bool) time.Duration {
	if needsCheck {
		fetchTook += time.Duration(f.wholeTook.Load())
	}
	return standbyWait + 2*fetchTook
}

// timeWhole begins to time a transfer. note is for one that has turned out to be an AXFR. It leaves out the server's
// pauses, or else one of those would delay every later stand-in.
func (f *Follower) timeWhole(ctx context.Context) (note func()) {
	a := attemptIn(ctx)
	began, pausedBefore := time.Now(), a.paused.Load()
	return func() {
		paused := a.paused.Load() - pausedBefore
		f.wholeTook.Store(max(0, int64(time.Since(began))-paused))
	}
}

// leaveToLeader returns once a serial is taken, this replica leads, or no serial has been taken for as long as its patience lasts.
// So it outwaits a leader that is busy with an earlier version, or has one in its queue.
func (f *Follower) leaveToLeader(ctx context.Context, serial uint32, patience time.Duration) {
	const mostWaiting = 10 // a replica that stands in spends at most a tenth of its time here
	if f.standsIn && time.Since(f.waitedAt) <= max(standInFor, mostWaiting*patience) || f.Leads(ctx) {
		return
	}
	defer func() { f.waitedAt = time.Now() }()
	defer f.supplyMeanwhile(ctx, f.trimmed)()
	last, _ := f.standing(ctx)
	end := time.Now().Add(patience)
	for pause := standbyWait; sleep(ctx, pause); pause = probeEvery {
		now, ok := f.standing(ctx)
		if ok && !zone.Newer(serial, now.highest) {
			return
		}
		if ok && zone.Newer(now.highest, last.highest) {
			last, end = now, time.Now().Add(patience)
		}
		if f.Leads(ctx) || !time.Now().Before(end) && !f.awaitQueued(ctx) {
			return
		}
	}
}

// awaitQueued waits for a version that the leader has queued, and reports whether there was one. A large one takes far longer than its transfer.
func (f *Follower) awaitQueued(ctx context.Context) bool {
	published, number, err := f.Authority.Published(ctx)
	if err != nil || number == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, publishLimit)
	defer cancel()
	queued, err := f.Authority.Writer.Wait(ctx, keyOf(published, 0))
	return err == nil && queued > number
}
