package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// A disk that will be full within so many days is worth a note, or is bad.
	fewDays, noDays = 60, 7
	noSpace         = 256 << 20
	// quietDay is what a log without changes adds in a day, with 2,000 witnesses.
	quietDay = 39e6
	// A witness syncs before it signs, so a slow disk makes it one of the late.
	slowSync = 100 * time.Millisecond

	// A clock that is off by more makes a witness unable, and a replica unfit to lead.
	witnessClock, replicaClock = 2 * time.Second, 250 * time.Millisecond
)

func (e *exam) checkDisk(ctx context.Context) Finding {
	dir := e.config.Data
	_, err := os.Stat(dir)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		dir = filepath.Dir(dir)
	}
	var free int64
	took, err := timeSync(dir)
	if err == nil {
		free, err = disk.Free(dir)
	}
	if err != nil {
		return found(Bad, "%v", err).fix("make %s writable for the user that runs the node", dir)
	}
	var status struct {
		Disk node.DiskStatus `json:"disk"`
	}
	e.status(ctx, &status) // a node that does not run has measured nothing
	days, outlook := forecast(status.Disk.Usage, e.config.Keep, free)
	f := found(Good, "%.1f GB are free in %s: %s. A sync takes %v", float64(free)/1e9, dir, outlook, took.Round(10*time.Microsecond))
	switch {
	case days < fewDays || free < noSpace:
		if f.Verdict = Note; days < noDays || free < noSpace {
			f.Verdict = Bad
		}
		return f.fix("make room, or limit its history with [keep] in its configuration")
	case status.Disk.DaysUntilThinned(free) < fewDays:
		f.Verdict = Note
		return f.fix("make room, if the witness should keep more than its share of the old history")
	case took > slowSync:
		f.Verdict = Note
		return f.fix("use a faster disk: every signature waits for a sync")
	case missing && !e.isReplica:
		return found(Note, "%s does not exist, so the witness will sit out", e.config.Data).fix(`mount its disk or, after a move, run "halden witness import"`)
	}
	return f
}

// forecast returns the days until so many free bytes are used up, also in words.
func forecast(u ledger.Usage, keep config.Keep, free int64) (float64, string) {
	pace := fmt.Sprintf("at %.0f MB a day", float64(u.BytesPerDay)/1e6)
	if u.BytesPerDay == 0 {
		u = u.At(quietDay, keep.Limits())
		pace = "if the zone is quiet"
	}
	days := u.DaysUntilFull(free)
	if math.IsInf(days, 1) {
		return days, fmt.Sprintf("%s the log will stop at %.1f GB, and fits", pace, float64(u.MostBytes)/1e9)
	}
	if until := u.DaysUntilThinned(free); !math.IsInf(until, 1) {
		pace += fmt.Sprintf(" the witness begins to thin its old history in %.0f days, and", math.Floor(until))
	}
	return days, fmt.Sprintf("%s the disk is full in %.0f days", pace, math.Floor(days))
}

// timeSync returns the median time of a few small durable writes in dir.
func timeSync(dir string) (time.Duration, error) {
	f, err := os.CreateTemp(dir, "doctor")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	os.Remove(f.Name()) // at once, so that nothing is left if this is interrupted
	times := make([]time.Duration, 5)
	for i := range times {
		began := time.Now()
		if _, err := f.WriteAt(make([]byte, 4096), 0); err != nil {
			return 0, err
		}
		if err := f.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}

const setClock = `keep it within %v: run chrony, or "timedatectl set-ntp true"`

// checkReplicaClock asks the replica, which compares its clock with the other
// replicas' all the time, and has the witnesses settle any dispute.
func (e *exam) checkReplicaClock(ctx context.Context) Finding {
	var s node.ReplicaStatus
	if e.status(ctx, &s) != nil || s.Leader == "" {
		return found(Skipped, "it takes a replica that runs, and is in touch with the others")
	}
	if ahead := time.Duration(s.ClockOffsetMS) * time.Millisecond; ahead.Abs() > replicaClock {
		return found(Bad, "it is %s the witnesses'", aheadOf(ahead)).fix(setClock, replicaClock)
	}
	return found(Good, "the replica finds no fault with it")
}

func aheadOf(ahead time.Duration) string {
	if ahead < 0 {
		return fmt.Sprint(-ahead.Round(time.Millisecond), " behind")
	}
	return fmt.Sprint(ahead.Round(time.Millisecond), " ahead of")
}

func (e *exam) checkClock(ctx context.Context) Finding {
	if e.isReplica {
		return e.checkReplicaClock(ctx)
	}
	if len(e.replicas.Servers) == 0 {
		return needsServer
	}
	// Any name gets the time, and none that a roster can list has an underscore.
	reach, ahead, doubt, err := e.replicas.Reach(ctx, cmp.Or(e.name(), "_"))
	if err != nil {
		return found(Bad, "cannot ask a replica: %v", err).fix("check that --server is the URL of a replica, and not of a witness or a cache")
	}
	e.reach = &reach
	f := found(Good, "it is %s the replica's, give or take %v", aheadOf(ahead), doubt.Round(time.Millisecond))
	if ahead.Abs()-doubt > witnessClock {
		f.Verdict = Bad
		return f.fix(setClock, witnessClock)
	}
	return f
}
