package main

import (
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugAPolicyThatHasLostItsLastLineIsTaken(t *testing.T) {
	if knownbug.Open(t, "F2116") {
		return
	}
	path := filepath.Join(t.TempDir(), "policy")
	if err := os.WriteFile(path, []byte("signers 3\nquorum w3\n"[:10]), 0o600); err != nil {
		panic(err)
	}
	if new(policyFlag).Set(path) == nil {
		t.Error("the policy is taken without its quorum")
	}
}
