package node

import (
	"errors"
	"fmt"
	"os"
)

// An auditLog is the file in which a witness has a line for each piece.
type auditLog struct {
	path string
	file *os.File
}

// open makes file the one that has the path now, since it may have been rotated, and returns its size.
func (a *auditLog) open() (size int64, err error) {
	named, _ := os.Stat(a.path)
	if open, err := a.file.Stat(); err == nil && os.SameFile(open, named) {
		return open.Size(), nil
	}
	a.close()
	if a.file, err = os.OpenFile(a.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return 0, fmt.Errorf("opening the audit log: %w", err)
	}
	if named != nil {
		size = named.Size()
	}
	return size, nil
}

func (a *auditLog) close() { a.file.Close() }

// add appends a line. One write keeps it whole through a kill.
func (a *auditLog) add(line string) error {
	size, err := a.open()
	if err != nil {
		return err
	}
	if size > 0 && a.isTornAt(size) {
		line = "\n" + line
	}
	written, err := a.file.WriteString(line)
	if err != nil && written > 0 { // the disk is full
		err = errors.Join(err, a.file.Truncate(size))
	}
	return err
}

// isTornAt reports whether the file ends within a line, as it may after a power cut.
func (a *auditLog) isTornAt(size int64) bool {
	f, err := os.Open(a.path)
	if err != nil {
		return false
	}
	defer f.Close()
	last := []byte{0}
	_, err = f.ReadAt(last, size-1)
	return err == nil && last[0] != '\n'
}
