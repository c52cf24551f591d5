package runner

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestRestore(t *testing.T) {
	dir := t.TempDir()
	write := func(files map[string][]byte) {
		for name, data := range files {
			os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700)
			if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	long := bytes.Repeat([]byte("0123456"), blockSize)
	old := map[string][]byte{"same": long, "grows": long[:100], "shrinks": long, "changes": long, "sub/goes": long, "empty": {}}
	write(old)
	b, still, err := newVault().copy(dir, nil)
	if err != nil || !still {
		t.Fatal(still, err)
	}
	write(map[string][]byte{"grows": long, "shrinks": long[:5], "changes": long[1:], "comes": long})
	os.RemoveAll(filepath.Join(dir, "sub"))

	if err := b.restore(dir); err != nil {
		t.Fatal(err)
	}
	got := map[string][]byte{}
	names, _ := versions(dir)
	for name := range names {
		got[name], _ = os.ReadFile(filepath.Join(dir, name))
	}
	if !maps.EqualFunc(got, old, bytes.Equal) {
		t.Errorf("the folder is not as it was: it has %v", names)
	}
	if err := (backup{}).restore(dir); err != nil {
		t.Fatal(err)
	}
	if names, _ := versions(dir); len(names) > 0 {
		t.Errorf("a wipe left %v", names)
	}
}
