package node

import (
	"errors"
	"fmt"
	"os"

	"halden.example/halden/internal/store/disk"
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

// checkRoom returns an error if the file cannot be opened, or its disk is full. A pipe needs no room.
func (a *auditLog) checkRoom() error {
	if _, err := a.open(); err != nil {
		return err
	}
	if info, err := a.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	if free, err := disk.Free(a.path); err == nil && free == 0 {
		return fmt.Errorf("the disk of the audit log %s is full", a.path)
	}
	return nil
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
