package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testnet"
)

// F2116. Each command has a bad --server or file, and so ends once it has judged the policy.
func TestAPolicyWithoutItsEndIsRefusedUnlessItWasInForce(t *testing.T) {
	const (
		inForce = "signers 3\nquorum w3\n"
		cut     = "is whole"
		taken   = "ftp:"
	)
	dir, state := t.TempDir(), t.TempDir()
	roster, path := filepath.Join(dir, "roster"), filepath.Join(dir, "policy")
	testnet.Must(0, os.WriteFile(roster, testnet.New(4, 3).Roster.Bytes(), 0o600))
	testnet.Must(0, client.Folder(state).Save(fmt.Sprintf("policy-%.8x", sha256.Sum256([]byte(path))), []byte(inForce)))
	for command, ofInForce := range map[string]string{
		"lookup a. --server ftp:// --state " + state:       taken,
		"resolver --server ftp:// --data " + state:         taken,
		"lookup a. --server ftp:// --state " + t.TempDir(): cut,
		"resolver --server ftp:// --data " + t.TempDir():   cut,
		"lookup a. --server ftp://":                        cut,
		"verify ftp:":                                      cut,
	} {
		for _, step := range []struct{ text, want string }{
			{inForce, ofInForce},
			{"signers 3\n", cut},
			{"begin\nsigners 3\n", "cut short"},
			{"begin\nsigners 3\nend\n", taken},
		} {
			testnet.Must(0, os.WriteFile(path, []byte(step.text), 0o600))
			args := append(strings.Fields(command), "--roster", roster, "--policy", path)
			out, _ := exec.CommandContext(t.Context(), "halden", args...).CombinedOutput()
			if !strings.Contains(string(out), step.want) {
				t.Errorf("%s with %q: %s", command, step.text, out)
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
			testnet.Must(0, os.WriteFile(path, []byte("begin\n"+step.text+"end\n"), 0o600))
			out, _ := exec.CommandContext(t.Context(), "halden", append(command, "--roster", roster, "--policy", path, "--server", step.server)...).CombinedOutput()
			if !strings.Contains(string(out), step.want) {
				t.Errorf("%s with %q: %s", command[0], step.text, out)
			}
		}
	}
}
