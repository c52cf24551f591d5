//go:build unix

package node

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestAnAuditLogInAPipeStaysOpenAndFailsWithoutItsReader(t *testing.T) {
	log := &auditLog{path: filepath.Join(t.TempDir(), "audit")}
	defer log.close()
	testnet.Must(0, syscall.Mkfifo(log.path, 0o600))
	reader := testnet.Must(os.OpenFile(log.path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
	for range 2 {
		testnet.Must(0, log.add("1 a\n"))
		testnet.Must(io.ReadFull(reader, make([]byte, 4)))
	}
	if reader.Close(); log.add("2 b\n") == nil {
		t.Error("a line that nobody reads counts as written")
	}
}
