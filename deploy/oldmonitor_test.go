package deploy

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// The server holds a rival of statement 2 against the certificate of statement 4. This release's monitor is the control.
func TestBugVersion7sMonitorMissesEvidenceAgainstALaterCertificate(t *testing.T) {
	if knownbug.Open(t, "F2666", "the monitor of version 7 exits with 0") {
		return
	}
	need(t, "git")
	const commit = "2b0540e1"
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		prereq.Missing(t, "this checkout lacks the commit %s", commit)
	}
	must(buildOf(commit)())
	network := testnet.New(4, 3)
	log := testlog.New(network)
	log.Publish("add example. NS ns.example.")
	log.Grow(4)
	rival := cosign.Checkpoint{Origin: network.Roster.Origin, Number: 2, Root: cosign.Hash{1}}
	half := cosign.Evidence{Number: 2, Stamps: []cosign.Stamp{network.Authority.Stamp(rival, cosign.Hash{1}, network.Roster.ID(), time.Now().UnixMilli())}}
	var proof []byte
	for _, h := range must(log.Ledger.ProveTree(4, 2)) {
		proof = append(proof, h[:]...)
	}
	log.Evidence.Store(half.AgainstLater(must(log.Ledger.CertificateAt(4)), must(log.Ledger.FrontierAt(2)), proof))
	roster, server := write(t, filepath.Join(t.TempDir(), "roster"), string(network.Roster.Bytes())), log.Serve(t)
	status := func(program string) int {
		cmd := exec.Command(program, "monitor", "example.", "--roster", roster, "--server", server, "--state", t.TempDir())
		cmd.Run()
		return cmd.ProcessState.ExitCode()
	}
	if got := status("halden"); got != 3 {
		t.Fatal("this release's monitor exits with ", got)
	}
	if status(filepath.Join(scratch, "halden-"+commit)) == 0 {
		t.Error("the monitor of version 7 exits with 0")
	}
}
