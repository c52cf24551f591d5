package node

import (
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestEachAuditLineBeginsALineOfTheFileThatHasTheName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit")
	log := &auditLog{path: path}
	defer log.close()
	add := func(line, want string) {
		t.Helper()
		testnet.Must(0, log.add(line))
		if got := string(testnet.Must(os.ReadFile(path))); got != want {
			t.Errorf("the log is %q, want %q", got, want)
		}
	}
	testnet.Must(0, os.WriteFile(path, []byte("11 a\n1"), 0o644))
	add("12 b\n", "11 a\n1\n12 b\n")
	testnet.Must(0, os.Rename(path, path+".1"))
	add("13 c\n", "13 c\n")
	add("14 d\n", "13 c\n14 d\n")
}
