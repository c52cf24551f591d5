package gate

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// To make the indexes of a large zone takes a reading of all of it, for which changes would wait after a restart. So a replica
// saves them now and then. They serve only together with their zone, of which the ledger soon has no copy. So for each later
// statement it also appends the old records of the names that have changed. Those lead back from the ledger's zone to theirs.
//
// The roots vouch for all that, so a file that is lost, torn or old only costs the next start some time.
const (
	indexesFile = "indexes"
	// Each step back is its length, and then sealed: the root from which it leads, and a change.
	undoFile, undoFormat = "indexes.undo", "halden-undo/v1"

	// The indexes are saved anew once the steps back would take this share of the zone's size, and so many bytes.
	undoShare, leastUndo = 32, 1 << 20
	// resaveAfter is the pause after a try that has failed, since each may fill the disk for a moment.
	resaveAfter = time.Minute
	// The last step may be missing after a crash, so the way back may begin so many statements before the head.
	undoLag = 3
)

// FirstSavedIndexes is the first version of the protocol in which a replica writes those files.
const FirstSavedIndexes = 9

func isWorthSaving(s *snapshot.Snapshot) bool { return s.Large() || s.Size() > pages.Large }

// savedIndexes is what a watch knows of those files.
type savedIndexes struct {
	opened  bool      // the files have been looked at, or that is under way
	job     *disk.Job // nil unless they are being read or written
	retryAt time.Time // the indexes are not saved again before then, unless the last try has come to something

	// These belong to the job.
	restored *zone.Indexes      // not nil while the files are being read
	from     *snapshot.Snapshot // the steps lead back from this zone; nil if the indexes are to be saved anew
	size     int                // of the steps
}

// Restore begins with the indexes that an earlier process has saved. It is for before each [Watch.Tend], and s is the zone of that statement.
func (w *Watch) Restore(fs disk.FS, log History, number uint64, s *snapshot.Snapshot) {
	k := &w.saved
	if !k.opened && isWorthSaving(s) {
		recent, restored := []*snapshot.Snapshot{s}, new(zone.Indexes)
		for back := range min(undoLag, number) {
			recent = append(recent, log.ZoneAt(number-back-1))
		}
		k.restored, k.job = restored, fs.Background(func() { *restored = readIndexes(fs, recent) })
	}
	k.opened = true
	if k.restored != nil && k.job.Done() {
		w.index.last = k.restored.Dependents
		if good := k.restored.Verified; good != nil {
			w.last = reading{good: good, zone: good.Zone()}
		}
		k.restored, k.job = nil, nil
	}
}

func (w *Watch) isRestoring() bool { return w.saved.restored != nil }

// Save keeps the files up with s, which is the published zone.
func (w *Watch) Save(fs disk.FS, s *snapshot.Snapshot, now time.Time) {
	k := &w.saved
	if w.isRestoring() || k.job != nil && !k.job.Done() {
		return
	}
	k.job = nil
	switch {
	case !isWorthSaving(s):
		k.from = nil
	case k.from != nil && k.from.Root() == s.Root():
		k.from, k.retryAt = s, time.Time{} // the other may hold pages that the ledger has replaced
	case k.from != nil:
		k.job = fs.Background(func() { k.appendStep(fs, s) })
	case !now.Before(k.retryAt):
		if x, ready := w.newestIndexes(); ready {
			k.retryAt = now.Add(resaveAfter)
			k.job = fs.Background(func() { k.saveAnew(fs, x) })
		}
	}
}

// nearIndexes are those of two zones that differ little.
type nearIndexes zone.Indexes

func (x nearIndexes) zone() *snapshot.Snapshot {
	if x.Verified != nil {
		return x.Verified.Zone()
	}
	return x.Dependents.Zone()
}

// newestIndexes is ready once the watch has read the last zone that it was given, and has found no fault in it.
func (w *Watch) newestIndexes() (_ nearIndexes, ready bool) {
	w.collect()
	w.index.collect()
	x := nearIndexes{w.index.last, w.last.good}
	return x, w.job == nil && w.index.job == nil && x.Dependents != nil && x.zone().Root() == w.of && (x.Verified != nil || w.last.fault == nil)
}

func (k *savedIndexes) saveAnew(fs disk.FS, x nearIndexes) {
	s := x.zone()
	x.Dependents = x.Dependents.Of(s)
	write := func(w io.Writer) error { return disk.SealStream(w, zone.IndexesFormat, zone.Indexes(x).Write) }
	if disk.WriteStream(fs, indexesFile, write) == nil && disk.WriteFile(fs, undoFile, nil) == nil { // the replica watches its folder for failures
		k.from, k.size = s, 0
	}
}

// appendStep adds the step back from s. If that is too long or fails, the indexes are to be saved anew.
func (k *savedIndexes) appendStep(fs disk.FS, s *snapshot.Snapshot) {
	old, root := k.from, s.Root()
	k.from = nil
	change, count := make([]byte, zone.ChangeHeadRoom), 0
	for d := range snapshot.Differences(old, s) {
		undo := snapshot.Edit{Op: snapshot.Replace, Name: d.Name, Records: d.Old}
		if len(d.Old) == 0 {
			undo.Op = snapshot.Remove
		}
		change, count = snapshot.AppendEdits(change, []snapshot.Edit{undo}), count+1
		if k.size+len(change) > max(old.Size()/undoShare, leastUndo) {
			return
		}
	}
	sealed := disk.Seal(undoFormat, append(root[:], zone.WithChangeHead(change, count)...))
	step := append(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed...)
	f, err := fs.Open(undoFile)
	if err != nil {
		return
	}
	defer f.Close()
	if _, err := f.WriteAt(step, int64(k.size)); err == nil && f.Sync() == nil {
		k.from, k.size = s, k.size+len(step)
	}
}

// readIndexes returns the saved indexes, if the steps lead to their zone from one of some recent ones, which may be nil. Otherwise it returns none.
func readIndexes(fs disk.FS, recent []*snapshot.Snapshot) zone.Indexes {
	sealed, _ := disk.ReadFile(fs, indexesFile)
	data, err := disk.Unseal(zone.IndexesFormat, sealed)
	if err != nil {
		return zone.Indexes{}
	}
	roots, changes := readSteps(fs)
	for _, s := range recent {
		if s == nil {
			continue
		}
		back := slices.Clone(changes[:slices.Index(roots, s.Root())+1])
		slices.Reverse(back)
		theirs, err := s.Apply(back...)
		if err != nil {
			continue
		}
		if x, err := zone.ReadIndexes(data, theirs); err == nil {
			return x
		}
	}
	return zone.Indexes{}
}

// readSteps returns those up to the first that is not whole.
func readSteps(fs disk.FS) (roots []snapshot.Hash, changes [][]byte) {
	rest, _ := disk.ReadFile(fs, undoFile)
	for len(rest) > 4 {
		end := min(4+int(binary.BigEndian.Uint32(rest)), len(rest))
		step, err := disk.Unseal(undoFormat, rest[4:end])
		if err != nil || len(step) < len(snapshot.Hash{}) {
			break
		}
		roots, changes = append(roots, snapshot.Hash(step)), append(changes, step[len(snapshot.Hash{}):])
		rest = rest[end:]
	}
	return roots, changes
}
