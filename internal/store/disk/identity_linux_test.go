package disk

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// With inodes of 128 bytes, ext4 keeps no time of birth. It gives a new file the number that has just been freed.
func TestAFileThatIsMadeAgainHasAnotherIdentityWithoutTimesOfBirth(t *testing.T) {
	mount := exec.Command("sh", "-ec", "truncate -s 8M image; /sbin/mkfs.ext4 -q -I 128 image; mkdir disk; mount -o loop image disk")
	mount.Dir = t.TempDir()
	if out, err := mount.CombinedOutput(); err != nil {
		prereq.Missing(t, "cannot mount a file system: %s", out)
	}
	dir := filepath.Join(mount.Dir, "disk")
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	folder, err := OpenFolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	seen := map[string]bool{"": true}
	for range 3 {
		if err := touch(folder, "file"); err != nil {
			t.Fatal(err)
		}
		id, err := folder.Identity("file")
		if again, _ := folder.Identity("file"); err != nil || seen[id.Word] || again != id {
			t.Fatalf("after %v come %v and %v, and the error %v", seen, id, again, err)
		}
		if seen[id.Word] = true; folder.Remove("file") != nil {
			t.Fatal("the file stays")
		}
	}
}
