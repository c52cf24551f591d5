package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestBugAPolicyThatHasLostItsLastLineIsTaken(t *testing.T) {
	if knownbug.Open(t, "F2116", "taken without its quorum") {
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

// F2116: a reader with a folder has read the policy whole, and is then given it without its last line.
func TestAReaderRefusesTheBeginningOfThePolicyThatItLastRead(t *testing.T) {
	log, dir := testlog.New(testnet.New(4, 3)), t.TempDir()
	roster, path := filepath.Join(dir, "roster"), filepath.Join(dir, "policy")
	testnet.Must(0, os.WriteFile(roster, log.Network.Roster.Bytes(), 0o600))
	// Each has a bad --server, and so ends once it has judged the policy.
	for _, command := range [][]string{{"lookup", "a.", "--state", t.TempDir()}, {"resolver", "--data", t.TempDir()}} {
		for _, step := range []struct {
			text    string
			refused bool
		}{
			{"signers 3\n", false}, {"signers 3\nquorum w3\n", false}, {"signers 3\n", true}, {"signers 3\n", true},
			{"signers 3\nquorum w3\n# ours\n", false}, {"signers 3\nquorum w3\n", false}, {"signers 3\n# quorum w3\n", false}, {"signers 3\n", false},
		} {
			testnet.Must(0, os.WriteFile(path, []byte(step.text), 0o600))
			out, _ := exec.CommandContext(t.Context(), "halden", append(command, "--roster", roster, "--policy", path, "--server", "ftp://")...).CombinedOutput()
			if strings.Contains(string(out), "has lost its last lines") != step.refused || !step.refused && !strings.Contains(string(out), "ftp://") {
				t.Errorf("%s with %q: %s", command[0], step.text, out)
			}
		}
	}
}

// F2519: a rule that the reader refused was never in force, so a file without it has lost nothing.
func TestARuleThatWasRefusedCanBeTakenOutAgain(t *testing.T) {
	dir := t.TempDir()
	roster, path := filepath.Join(dir, "roster"), filepath.Join(dir, "policy")
	testnet.Must(0, os.WriteFile(roster, testnet.New(4, 3).Roster.Bytes(), 0o600))
	for _, command := range [][]string{{"lookup", "a.", "--state", t.TempDir()}, {"resolver", "--data", t.TempDir()}} {
		for _, step := range []struct{ text, server, want string }{
			{"signers 3\n", "ftp://", "ftp://"},
			{"signers 3\nsigners 99\n", "http://127.0.0.1:0", "cannot meet the policy"},
			{"signers 3\n", "ftp://", "ftp://"},
		} {
			testnet.Must(0, os.WriteFile(path, []byte(step.text), 0o600))
			out, _ := exec.CommandContext(t.Context(), "halden", append(command, "--roster", roster, "--policy", path, "--server", step.server)...).CombinedOutput()
			if !strings.Contains(string(out), step.want) {
				t.Errorf("%s with %q: %s", command[0], step.text, out)
			}
		}
	}
}
