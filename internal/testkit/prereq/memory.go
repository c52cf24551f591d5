package prereq

import (
	"os"
	"testing"
)

// Memory is the folder of a file system in memory.
const Memory = "/dev/shm"

// MemoryFolder is like [testing.T.TempDir], but in memory. NSD needs that for its xfrdir:
// it counts each question in a mapped file there, and so answers none while the disk stalls.
func MemoryFolder(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp(Memory, "halden-test-")
	if err != nil {
		Missing(t, "no folder in memory: %v", err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
