package disk

import (
	"fmt"
	"slices"
	"strings"
)

// A mark shows whether a log's files have been put back from a backup. It is an empty file whose name holds its
// own [FS.Identity], and how far the log has got. After each write to the log it is renamed, with no sync.
//
// A restore that brings back an earlier name makes a new file, whose identity is not the one in that name. One that
// leaves the present name leaves it ahead of the log. A crash can only leave the mark behind the log, and so does a
// release that keeps none. And no change of owner, mode, times or device number alters a name or an identity.
type mark struct {
	prefix string // of the names of marks; the file of just this name says that there must be one
	file   string // the mark's name, or "" if the next write must make a new mark
	stem   string // file without the log's position
}

// An Origin is what a log's mark shows of its files.
type Origin int

const (
	Unmarked Origin = iota // nothing: they have never had a mark
	Original               // they are those that were written, or part of a snapshot of the whole file system
	Restored               // they are a copy, and may lack the last writes
)

// Mark says where the log's files come from, and has each later write keep the mark up to date. So
// the next write makes them [Original], and should be one that records what the caller has learned.
func (l *Log) Mark() (Origin, error) {
	m := &mark{prefix: l.name + "-mark"}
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
		if !strings.HasPrefix(name, stem) || name > stem+l.position() {
			return Restored, nil
		}
		if origin = Original; len(marks) == 1 && expected {
			m.file, m.stem = name, stem
		}
	}
	return origin, nil
}

// position is a text that sorts later after each write.
func (l *Log) position() string { return fmt.Sprintf("%08x%08x", l.epoch, l.end) }

func (m *mark) among(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, m.prefix+"-") })
}

func (m *mark) stemOf(fsys FS, file string) (string, error) {
	identity, err := fsys.Identity(file)
	return m.prefix + "-" + identity + "-", err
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

// renew replaces all marks with a new one. At no step can a crash leave none where one is expected.
func (m *mark) renew(fsys FS, position string) error {
	names, err := fsys.List()
	if err != nil {
		return err
	}
	unnamed := m.prefix + "~"
	if err := touch(fsys, unnamed); err != nil {
		return err
	}
	if m.stem, err = m.stemOf(fsys, unnamed); err != nil {
		return err
	}
	if err := fsys.Rename(unnamed, m.stem+position); err != nil {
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
