// Package journal keeps a replica's plan on disk, in the background. What comes during a sync shares the next.
//
// No promise needs the journal while up to a quarter of the witnesses lie. So a replica whose disk refuses it goes on, and says so.
//
// The replica makes the records, and reads them back after [Open]. [Journal.Append] and [Journal.Rewrite] queue records,
// and [Journal.Advance] writes them, one write at a time. [Journal.Tried] says how far that has come.
package journal

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	fileName, format = "journal", "halden-journal/v1"
	// UsualSize is the size of the file, unless the replica is configured otherwise.
	UsualSize = 4 << 20
	// repairEvery is how often a journal that the disk has refused is written anew.
	repairEvery = 500 * time.Millisecond
)

// Each record of the journal begins with its kind.
const (
	headerRecord  = iota // the format
	PlanRecord           // a [wire.Plan], after the payloads that it names
	PayloadRecord        // what a plan needs: the small changes of a statement, orders that have no file yet, or a certificate
	TakenRecord          // a [wire.Taken] with leftovers
)

// A Journal is a deterministic part of a [core.Machine].
type Journal struct {
	fs  disk.FS
	log *disk.Log // belongs to the write that is under way, if there is one

	writing, next *write    // what is under way, and what has been queued since; or nil
	tried         wire.Rank // of the plan in the last write that has ended
	full          bool      // it is time to write it anew
	failure       error     // of the last write. Nothing is appended until it has been written anew
	failedAt      time.Time
	took          time.Duration // by the last write
	endedAt       time.Time
}

type write struct {
	records [][]byte
	anew    bool      // they replace all others
	plan    wire.Rank // the newest among them
	began   time.Time
	job     *disk.Job // fills in err
	err     error
}

// Open returns the records after the header. Of a damaged journal those are the ones before the damage.
func Open(fs disk.FS, size int) (*Journal, [][]byte, error) {
	log, records, err := disk.OpenLog(fs, fileName, size)
	if log == nil {
		return nil, nil, err
	}
	j := &Journal{fs: fs, log: log, failure: err, full: len(records) == 0 || err != nil}
	if len(records) == 0 {
		return j, nil, nil
	}
	if _, err := disk.Unseal(format, records[0][1:]); err != nil {
		return nil, nil, fmt.Errorf("the journal: %w", err)
	}
	return j, records[1:], nil
}

// Record returns the record of a kind that has data.
func Record(kind byte, data []byte) []byte { return append([]byte{kind}, data...) }

func header() []byte { return Record(headerRecord, disk.Seal(format, nil)) }

// Append queues records, which end with the plan of that rank.
func (j *Journal) Append(at wire.Rank, records ...[]byte) {
	if j.next == nil {
		j.next = new(write)
	}
	j.next.records, j.next.plan = append(j.next.records, records...), at
}

// Rewrite queues records in place of all others.
func (j *Journal) Rewrite(at wire.Rank, records [][]byte) {
	j.next = &write{records: append([][]byte{header()}, records...), anew: true, plan: at}
	j.full = false
}

// Advance notes the write that has ended, and starts the next.
func (j *Journal) Advance(now time.Time) {
	defer j.check()
	for j.writing != nil || j.next != nil {
		if j.writing == nil {
			w := j.next
			j.next, w.began = nil, now
			if j.failure != nil && !w.anew {
				j.tried = w.plan
				return
			}
			j.writing, w.job = w, j.fs.Background(func() {
				if w.anew {
					w.err = j.log.Rewrite(w.records...)
				} else {
					w.err = j.log.Append(w.records...)
				}
			})
		}
		w := j.writing
		if !w.job.Done() {
			return
		}
		j.took, j.endedAt = now.Sub(w.began), now
		j.writing = nil
		j.tried = w.plan
		j.failure = w.err
		if w.err != nil {
			j.failedAt = now
		} else {
			j.full = j.log.Full() && (j.next == nil || !j.next.anew)
		}
	}
}

func (j *Journal) check() {
	core.Assert(j.next == nil || j.writing != nil, "records wait only for the write that is under way")
	core.Assert(j.failure == nil || j.writing == nil || j.writing.anew, "nothing is appended after a write that has failed")
}

// Tried returns the rank of the plan in the last write that has ended.
func (j *Journal) Tried() wire.Rank { return j.tried }

// Failure returns the error of the last write, or the damage that [Open] has found if none has ended.
func (j *Journal) Failure() error { return j.failure }

// Full reports whether the journal should be written anew: it has little room, or was found empty or damaged.
func (j *Journal) Full() bool { return j.full }

// RepairIsDue reports whether it is time to try again to write a journal that the disk has refused.
func (j *Journal) RepairIsDue(now time.Time) bool {
	return j.failure != nil && j.writing == nil && now.Sub(j.failedAt) >= repairEvery
}

// Stalled returns how long the write that is under way has taken.
func (j *Journal) Stalled(now time.Time) time.Duration {
	if j.writing == nil || j.writing.job.Done() {
		return 0
	}
	return now.Sub(j.writing.began)
}

// Slowness is like [Journal.Stalled], but the last write counts for as long again. A slow disk does not seem quick at the start of each.
func (j *Journal) Slowness(now time.Time) time.Duration {
	if now.Sub(j.endedAt) < j.took {
		return max(j.took, j.Stalled(now))
	}
	return j.Stalled(now)
}

// Prepend puts records before those that a folder's journal has, at once. It is for a folder whose replica does not run.
// choose is shown the existing records, and returns the new ones.
func Prepend(fs disk.FS, choose func(existing [][]byte) [][]byte) error {
	j, existing, err := Open(fs, UsualSize)
	if err != nil {
		return err
	}
	defer j.log.Close()
	return j.log.Rewrite(slices.Concat([][]byte{header()}, choose(existing), existing)...)
}
