package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// The second key has equivocated, the log has stopped, and the replica gives no head.
func TestEvidenceIsValidWhileNoServerGivesAHead(t *testing.T) {
	t.Parallel()
	log, folder := testlog.New(testnet.New(4, 3)), t.TempDir()
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "roster"), log.Network.Roster.Bytes(), 0o644))
	log.Publish()
	log.HandOver(testnet.Generation(2, 4, 3))
	at := log.Publish().Checkpoint
	stamp := func(b byte) *cosign.Stamp {
		return new(log.Network.Authority.Stamp(at, cosign.Hash{b}, log.Network.Roster.ID(), 1))
	}
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "evidence"), cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes(), 0o644))
	server := http.NewServeMux()
	server.Handle("/", testlog.Handler(log.Config()))
	server.HandleFunc("/head", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	verify := exec.CommandContext(t.Context(), "halden", "verify", "--roster", "roster", "--server", testlog.Serve(t, server), "evidence")
	verify.Dir = folder
	if out, err := verify.CombinedOutput(); err != nil || !strings.Contains(string(out), "valid evidence") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAPolicyHidesNoConflict(t *testing.T) {
	t.Parallel()
	network, folder := testnet.New(4, 3), t.TempDir()
	certificate := func(root byte) string {
		return string(network.CertifyBy(cosign.Checkpoint{Origin: network.Roster.Origin, Number: 1, Root: cosign.Hash{root}}, 1, 0, 3).Bytes())
	}
	for name, text := range map[string]string{"roster": string(network.Roster.Bytes()), "policy": "begin\nquorum w3\nend\n", "ours": certificate(1), "theirs": certificate(2)} {
		testnet.Must(0, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644))
	}
	verify := exec.CommandContext(t.Context(), "halden", "verify", "--roster", "roster", "--policy", "policy", "ours", "theirs")
	verify.Dir = folder
	if out, err := verify.CombinedOutput(); !strings.Contains(string(out), "3 witnesses signed both") {
		t.Errorf("%v: %s", err, out)
	}
}

// F5062: the old roster's keys have leaked, and sign another log.
func TestARetiredRosterProvesNothingBesideTheServersLog(t *testing.T) {
	t.Parallel()
	first, folder := testnet.New(4, 3), t.TempDir()
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "roster"), first.Roster.Bytes(), 0o644))
	run := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "halden", append(args, "--roster", "roster", "--max-age", "1h")...)
		cmd.Dir = folder
		out, err := cmd.CombinedOutput()
		return fmt.Sprint(err, " ", string(out))
	}
	log, fork := testlog.New(first), testlog.New(first)
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.example.")
	fork.Publish("add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.thief.")
	server, forger := log.Serve(t), fork.Serve(t)
	run("lookup", "bank", "--save", "true", "--server", server)
	run("lookup", "bank", "--save", "beside", "--server", forger)
	log.HandOver(testnet.Generation(2, 4, 3))
	log.Publish()
	fork.Grow(3)
	run("lookup", "bank", "--save", "later", "--server", forger)
	certificate := first.CertifyBy(fork.Publish().Checkpoint, time.Now().UnixMilli(), 0, 3)
	testnet.Must(0, os.WriteFile(filepath.Join(folder, "certificate"), certificate.Bytes(), 0o644))
	for file, want := range map[string]string{"true": "<nil> valid proof", "beside": "the log has another", "later": "had retired", "certificate": "had retired"} {
		if got := run("verify", file, "--server", server); !strings.Contains(got, want) {
			t.Errorf("%s: %s", file, got)
		}
	}
}
