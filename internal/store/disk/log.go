package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
)

// A Log is a write-ahead log: a list of records that grows by [Log.Append] and
// starts over at [Log.Rewrite].
//
// It lives in two files that are filled with blank sectors when they are made, and
// from then on only overwritten, so a sync has no metadata to wait for. Each Rewrite
// begins a new epoch in the file that is not in use.
//
// After an error from either method, the log may or may not come back with that
// write after a crash. It is ready for the next write all the same, and once
// that has succeeded the failed one is gone for good, unless only its [mark] failed.
//
// A Log is not safe for concurrent use.
type Log struct {
	mirror  *Log                // takes each write that has worked here; or nil
	abridge func([]byte) []byte // see [Log.Abridge]; or nil

	fsys  FS
	name  string
	size  int     // of each file, in sectors
	files [2]File // files[epoch%2] is in use
	room  [2]int  // for each file, the sectors at its start that are durable with checksums
	epoch uint32  // 0 until something has been written
	base  int     // sectors that the last Rewrite took
	end   int     // sectors in use
	space []byte  // the memory of an earlier frame, for the next

	damage error // why Append is refused until the next Rewrite
	unsure bool  // a Rewrite failed, and may yet be found after a crash
	mark   *mark // nil unless it was opened by [OpenMarked]
}

const (
	// keptSpace bounds the memory that a log keeps between writes. A second of 300 changes takes 100 KB.
	keptSpace = 256 << 10
	// maxSpare bounds what a file grows by beyond its need. A piece waits for that write, and
	// all witnesses make it for the same statement: 2,000 on one disk then take 0.4 s.
	maxSpare = 256 << 10
)

// OpenLog returns the log of that name and its records, none if it is new. Each
// of its two files takes size bytes, and more only while the records need it.
//
// A write that a crash cut short was never acknowledged, and is dropped quietly.
// If instead acknowledged records may be lost, the error is [ErrCorrupt]. Then
// the records that could be read are returned too, and so is a Log, which
// accepts only a Rewrite.
func OpenLog(fsys FS, name string, size int) (*Log, [][]byte, error) {
	l := &Log{fsys: fsys, name: name, size: max(1, size/sectorSize)}
	records, err := l.recover()
	if err == nil {
		return l, records, nil
	}
	err = fmt.Errorf("log %s: %w", name, err)
	l.Close()
	if !errors.Is(err, ErrCorrupt) {
		return nil, nil, err
	}
	l.epoch, l.damage = 0, err
	return l, records, err
}

func logFile(log string, i int) string { return fmt.Sprintf("%s.%d", log, i) }

func (l *Log) fileName(i int) string { return logFile(l.name, i) }

func (l *Log) recover() ([][]byte, error) {
	var found [2]epoch
	var contents [2][]byte
	written := false // some sector has an epoch
	for i := range l.files {
		f, err := l.fsys.Open(l.fileName(i))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		l.files[i] = f
		data, err := readAll(f)
		if err != nil {
			return nil, err
		}
		contents[i] = data
		if found[i] = readEpoch(data); found[i].number != 0 && int(found[i].number%2) != i {
			return nil, fmt.Errorf("its files have been mixed up: %w", ErrCorrupt)
		}
		l.room[i], written = found[i].intact, written || found[i].written
	}
	newest, other := found[0], found[1]
	if other.end > 0 && (newest.end == 0 || other.number > newest.number) {
		newest, other = other, newest
	}
	switch {
	case errors.Is(other.err, ErrVersion):
		return nil, other.err
	case !written:
		return nil, nil // a crash may have cut [Log.create] short
	case newest.err != nil:
		return newest.records, newest.err
	case other.err != nil && (other.number == 0 || other.number > newest.number):
		return newest.records, other.err // it may have been the newer one
	case newest.end == 0:
		return nil, nil
	case l.files[0] == nil || l.files[1] == nil:
		return newest.records, fmt.Errorf("one of its files is missing: %w", ErrCorrupt)
	}
	l.epoch, l.base, l.end = newest.number, newest.base, newest.end
	err := l.secure(newest.lastFrame, other.end > 0)
	if err != nil && !(IsFull(err) && l.isOnDisk(contents)) {
		return nil, RefusedAtStart(err)
	}
	return newest.records, nil
}

// isOnDisk stands in for [Log.secure] on a full disk that copies on write. It reports whether the disk itself holds what was read.
func (l *Log) isOnDisk(contents [2][]byte) bool {
	for i, f := range l.files {
		if f.Sync() != nil || f.Uncache() != nil {
			return false
		}
		stored, err := readAll(f)
		if err != nil || !bytes.Equal(stored, contents[i]) {
			return false
		}
	}
	return true
}

// secure makes durable what was just read. If the process was killed between a write and its sync, the
// last records are only in the page cache, and the caller is about to rely on them. They are written again,
// because after a sync has failed the next one skips them.
func (l *Log) secure(lastFrame []byte, spareIsOlder bool) error {
	f := l.files[l.epoch%2]
	if _, err := f.WriteAt(lastFrame, int64(l.end*sectorSize-len(lastFrame))); err != nil {
		return err
	}
	if err := cmp.Or(f.Sync(), l.files[(l.epoch+1)%2].Sync()); err != nil || spareIsOlder {
		return err
	}
	// A failed Rewrite may be whole on the disk, and struck out only in the page cache.
	return l.invalidateSpare()
}

// invalidateSpare makes sure that the file not in use holds no newer epoch, which after
// a crash would win over all that is appended to this one.
func (l *Log) invalidateSpare() error {
	return writeSectors(l.files[(l.epoch+1)%2], 0, blanks(1))
}

// Append adds records, all or none, with one write and one sync.
func (l *Log) Append(records ...[]byte) error {
	if err := l.append(records); err != nil || l.mirror == nil {
		return err
	}
	return l.mirror.Append(records...)
}

func (l *Log) append(records [][]byte) error {
	if l.damage != nil {
		return l.damage
	}
	if l.epoch == 0 {
		return l.rewrite(records)
	}
	if l.isForeign() {
		return l.adopt(records)
	}
	if l.unsure {
		if err := l.invalidateSpare(); err != nil {
			return err
		}
		l.unsure = false
	}
	records = l.fit(l.epoch%2, l.end, records)
	if err := l.makeRoom(l.epoch%2, l.end, records); err != nil {
		return err
	}
	frame := makeFrame(l.space, l.epoch, l.end, records)
	if len(frame) <= keptSpace {
		l.space = frame
	}
	if err := writeSectors(l.files[l.epoch%2], l.end, frame); err != nil {
		return err
	}
	l.end += len(frame) / sectorSize
	return l.moveMark()
}

// makeRoom makes sure that file i has sectors for a frame of records at that sector,
// and one more. A file that grows gets as much again to spare, up to [maxSpare].
func (l *Log) makeRoom(i uint32, at int, records [][]byte) error {
	length := frameLength(records)
	if length > maxFrame {
		return fmt.Errorf("log %s: %d bytes are too many for one write", l.name, length)
	}
	need := at + int((length+sectorBody-1)/sectorBody) + 1
	if need <= l.room[i] {
		return nil
	}
	room, offset := max(l.size, need+min(need, maxSpare/sectorSize)), int64(l.room[i])*sectorSize
	if err := l.files[i].WriteSectors(blanks(room-l.room[i]), offset); err != nil {
		l.files[i].WriteAt(make([]byte, sectorSize), offset) // so that a restarted process does not count them
		return err
	}
	l.room[i] = room
	return nil
}

// Full reports whether it is time for a [Log.Rewrite]. A full log still takes
// records, but will soon have to grow, which makes its syncs slower.
func (l *Log) Full() bool { return l.end >= max(l.size-l.size/8, 2*l.base) }

// SetAside has each file take that many bytes when it is next made or has to grow. The mirror's files stay small.
func (l *Log) SetAside(bytes int) { l.size = max(l.size, bytes/sectorSize) }

// Usage is the bytes of a log's file that is in use.
type Usage struct {
	Used int // by the records
	Base int // by those of the last [Log.Rewrite]
	Left int // before the file has to grow
}

// Usage is for a caller that wants its own rule in place of [Log.Full].
func (l *Log) Usage() Usage {
	return Usage{Used: l.end * sectorSize, Base: l.base * sectorSize, Left: (l.room[l.epoch%2] - l.end) * sectorSize}
}

// Rewrite atomically replaces all records, with one write and one sync.
func (l *Log) Rewrite(records ...[]byte) error {
	if err := l.rewrite(records); err != nil || l.mirror == nil {
		return err
	}
	return l.mirror.Rewrite(records...)
}

func (l *Log) rewrite(records [][]byte) error {
	epoch, err := l.nextEpoch()
	if err != nil {
		return err
	}
	next := epoch % 2
	records = append([][]byte{Seal(logFormat, nil)}, records...)
	if err := l.shrink(next); err != nil {
		return err
	}
	records = l.fit(next, 0, records)
	if err := l.makeRoom(next, 0, records); err != nil {
		return err
	}
	frame := makeFrame(nil, epoch, 0, records)
	l.unsure = true
	if err := writeSectors(l.files[next], 0, frame); err != nil {
		return err
	}
	l.epoch = epoch
	l.base, l.end = len(frame)/sectorSize, len(frame)/sectorSize
	if l.unsure, l.damage = false, nil; l.mark != nil {
		l.mark.foreign = false
	}
	return l.moveMark()
}

// shrink gives back the space that a burst of large records took, once it is over.
func (l *Log) shrink(i uint32) error {
	if l.room[i] <= 4*l.size || l.end > l.size {
		return nil
	}
	// Otherwise the cut could fall in the frame of a Rewrite that failed, and pass for damage.
	if err := l.invalidateSpare(); err != nil {
		return err
	}
	l.room[i] = l.size
	return l.files[i].Truncate(int64(l.size) * sectorSize)
}

// create makes both files anew. A crash on the way leaves a log that is empty
// or damaged, and never an older epoch that could pass for the newest.
func (l *Log) create() error {
	l.closeFiles()
	// File 1 goes first. It may hold a first write that failed, and alone it would
	// look like a log that has lost a file.
	for _, i := range []int{1, 0} {
		if err := l.fsys.Remove(l.fileName(i)); err != nil {
			return err
		}
	}
	if err := l.fsys.Sync(); err != nil {
		return err
	}
	blank := blanks(l.size)
	for i := range l.files {
		f, err := l.fsys.Create(l.fileName(i))
		if err != nil {
			return err
		}
		l.files[i], l.room[i] = f, l.size
		if err := writeSectors(f, 0, blank); err != nil {
			return err
		}
	}
	return l.fsys.Sync()
}

func writeSectors(f File, at int, data []byte) error {
	offset := int64(at) * sectorSize
	err := f.WriteSectors(data, offset)
	if err != nil {
		// The page cache may now show what the disk will never hold. Try to keep a
		// restarted process from believing it.
		f.WriteAt(blanks(1), offset)
	}
	return err
}

// Close closes the log's files.
func (l *Log) Close() error {
	if l.mirror != nil {
		return errors.Join(l.mirror.Close(), l.closeFiles())
	}
	return l.closeFiles()
}

func (l *Log) closeFiles() error {
	var errs []error
	for i, f := range l.files {
		if f != nil {
			errs = append(errs, f.Close())
		}
		l.files[i] = nil
	}
	return errors.Join(errs...)
}
