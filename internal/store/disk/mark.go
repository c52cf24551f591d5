package disk

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A mark shows whether a log's files have been put back from a backup. It is an empty file whose name holds its
// own [FS.Identity], and how far the log has got. After each write to the log it is renamed, with no sync.
//
// A restore that brings back an earlier name makes a new file, whose identity is not the one in that name. One that
// leaves the present name leaves it ahead of the log. A crash can only leave the mark behind the log.
// And no change of owner, mode, times or device number alters a name or an identity.
type mark struct {
	prefix string // of the names of marks; the file of just this name says that there must be one
	file   string // the mark's name, or "" if the next write must make a new mark
	stem   string // file without the log's position
	// foreign says that the log's epoch came with files that may be a copy. Later backups of those go on from it too.
	foreign bool
}

// An Origin is what a log's mark shows of its files.
type Origin int

const (
	Unmarked Origin = iota // nothing: they have never had a mark
	Original               // they are those that were written, or part of a snapshot of the whole file system
	Restored               // they are a copy, and may lack the last writes; or the file system cannot tell
)

// A log that is made anew begins at an epoch of its own, so that the files of an earlier one are not merely ahead of
// its mark. maxLead is how many epochs a crash may have left a mark behind.
const maxLead = 1 << 18

// firstEpoch returns an odd number for a log whose files have just been made.
func (l *Log) firstEpoch() (uint32, error) {
	if l.mark == nil {
		return 1, nil
	}
	id, err := l.fsys.Identity(l.fileName(0))
	return Checksum([]byte(id.Word))>>2 | 1<<24 | 1, err
}

// lastLeap is the highest epoch from which [Log.nextEpoch] can leap, and leave room for centuries of rewrites.
const lastLeap = 3 << 30

func (l *Log) isForeign() bool { return l.mark != nil && l.mark.foreign }

// nextEpoch returns that of a rewrite. After a restore it leaps, by a distance of its own,
// so that no other backup's files are merely ahead of the new mark.
func (l *Log) nextEpoch() (uint32, error) {
	if l.epoch == 0 || l.isForeign() && l.epoch > lastLeap {
		l.epoch = 0
		if err := l.create(); err != nil {
			return 0, err
		}
		return l.firstEpoch()
	}
	if !l.isForeign() {
		return l.epoch + 1, nil
	}
	stem, err := l.mark.begin(l.fsys)
	l.mark.file = ""
	return l.epoch + 2*maxLead + (Checksum([]byte(stem))>>4 | 1), err
}

// adopt is the first write to a foreign log that keeps its records.
func (l *Log) adopt(more [][]byte) error {
	data, err := readAll(l.files[l.epoch%2])
	e := readEpoch(data)
	if err = cmp.Or(err, e.err); err != nil {
		return err
	}
	return l.rewrite(append(e.records, more...))
}

// OpenMarked is like [OpenLog], and says where the log's files come from. Each later write keeps the mark up
// to date. So the next write makes them [Original], and should be one that records what the caller has learned.
func OpenMarked(fsys FS, name string, size int) (*Log, [][]byte, Origin, error) {
	log, records, damage := OpenLog(fsys, name, size)
	if log == nil {
		return nil, nil, 0, damage
	}
	origin, err := log.readMark()
	if err != nil {
		log.Close()
		return nil, nil, 0, err
	}
	log.mark.foreign = origin != Original
	return log, records, origin, damage
}

// Unmark makes sure that the logs in a folder do not pass for [Original] ones.
func Unmark(fsys FS) error {
	names, err := fsys.List()
	for _, name := range names {
		if strings.Contains(name, markSuffix+"-") {
			err = errors.Join(err, fsys.Remove(name))
		}
	}
	return errors.Join(err, fsys.Sync())
}

const markSuffix = "-mark"

func (l *Log) readMark() (Origin, error) {
	m := &mark{prefix: l.name + markSuffix}
	names, err := l.fsys.List()
	if err != nil {
		return 0, err
	}
	l.mark = m
	expected, marks := slices.Contains(names, m.prefix), m.among(names)
	if len(marks) == 0 && !expected {
		return Unmarked, nil
	}
	origin := Restored // a backup that is made during a rename can miss the mark
	for _, name := range marks {
		stem, err := m.stemOf(l.fsys, name)
		if err != nil {
			return 0, err
		}
		if position, own := strings.CutPrefix(name, stem); !own || stem == m.prefix+"--" || !l.hasPassed(position) {
			return Restored, nil
		}
		if origin = Original; len(marks) == 1 && expected {
			m.file, m.stem = name, stem
		}
	}
	return origin, nil
}

// Remark makes the log's files [Original] as they are, even if there are none.
func (l *Log) Remark() error {
	if l.isForeign() && l.epoch != 0 {
		return l.adopt(nil)
	}
	if l.mark.file == l.mark.stem+l.position() {
		return nil
	}
	return l.moveMark()
}

// hasPassed reports whether the log can have got to where it is from that position.
func (l *Log) hasPassed(position string) bool {
	return position == positionOf(0, 0) || position <= l.position() && position >= positionOf(l.epoch-min(l.epoch, maxLead), 0)
}

func (l *Log) position() string { return positionOf(l.epoch, l.end) }

// positionOf returns a text that sorts later after each write.
func positionOf(epoch uint32, end int) string { return fmt.Sprintf("%08x%08x", epoch, end) }

func (m *mark) among(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, m.prefix+"-") })
}

func (m *mark) stemOf(fsys FS, file string) (string, error) {
	identity, err := fsys.Identity(file)
	return m.prefix + "-" + identity.Word + "-", err
}

// moveMark brings the mark, if the log keeps one, up to a write that is durable.
func (l *Log) moveMark() error {
	m := l.mark
	if m == nil {
		return nil
	}
	var err error
	if m.file == "" {
		err = m.renew(l.fsys, l.position())
	} else {
		err = m.advance(l.fsys, l.position())
	}
	if m.file = m.stem + l.position(); err != nil {
		m.file = "" // a rename that fails may have happened
	}
	return err
}

// advance renames the mark. An overlay file system may do that by a copy, which has another identity.
func (m *mark) advance(fsys FS, position string) error {
	if err := fsys.Rename(m.file, m.stem+position); err != nil {
		return err
	}
	if stem, err := m.stemOf(fsys, m.stem+position); err != nil || stem == m.stem {
		return err
	}
	return m.renew(fsys, position)
}

func (m *mark) unnamed() string { return m.prefix + "~" }

// begin makes the file that will be the next mark, and returns its stem.
func (m *mark) begin(fsys FS) (string, error) {
	if err := touch(fsys, m.unnamed()); err != nil {
		return "", err
	}
	return m.stemOf(fsys, m.unnamed())
}

// renew replaces all marks with a new one. At no step can a crash leave none where one is expected.
func (m *mark) renew(fsys FS, position string) error {
	names, err := fsys.List()
	if err != nil {
		return err
	}
	if m.stem, err = m.begin(fsys); err != nil {
		return err
	}
	if err := fsys.Rename(m.unnamed(), m.stem+position); err != nil {
		return err
	}
	if err := fsys.Sync(); err != nil {
		return err
	}
	for _, old := range m.among(names) {
		if old == m.stem+position {
			continue
		}
		if err := fsys.Remove(old); err != nil {
			return err
		}
	}
	if err := touch(fsys, m.prefix); err != nil {
		return err
	}
	return fsys.Sync()
}

func touch(fsys FS, name string) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	return f.Close()
}
