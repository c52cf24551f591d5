package disk_test

import (
	"testing"

	"halden.example/halden/internal/store/disk"
)

func TestAFileSystemWithoutASizeIsNotFull(t *testing.T) {
	if free, err := disk.Free("/proc"); err == nil {
		t.Errorf("it is said to have %d bytes free", free)
	}
}
