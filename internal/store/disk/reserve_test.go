package disk

import (
	"syscall"
	"testing"
)

// A copyingDisk is like btrfs: once it is full, only a file that was marked while empty takes a write.
type copyingDisk struct {
	Memory
	full, marked bool
}

type copyingFile struct {
	File
	d *copyingDisk
}

func (d *copyingDisk) Open(name string) (File, error) {
	f, err := d.Memory.Open(name)
	return copyingFile{f, d}, err
}

func (d *copyingDisk) Create(name string) (File, error) {
	f, err := d.Memory.Create(name)
	return copyingFile{f, d}, err
}

func (f copyingFile) writeInPlace() {
	size, _ := f.Size()
	f.d.marked = f.d.marked || size == 0
}

func (f copyingFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.d.full && !f.d.marked {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestTheReserveTakesARecordOnAFullDiskThatCopiesOnWrite(t *testing.T) {
	d := new(copyingDisk)
	if err := MakeReserve(d); err != nil {
		t.Fatal(err)
	}
	d.full = true
	if err := AddToReserve(d, []byte("evidence")); err != nil {
		t.Error(err)
	}
}
