package resolver

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheDefaultMirrorIsInNoFolderThatAnotherCanWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	must(0, makePrivate("own"))
	must(0, makePrivate("own"))
	must(0, os.Mkdir("open", 0o700))
	must(0, os.Chmod("open", 0o777))
	must(0, os.Symlink(must(filepath.Abs("own")), "link"))
	for _, dir := range []string{"open", "link"} {
		if makePrivate(dir) == nil {
			t.Errorf("it takes %q", dir)
		}
	}
}
