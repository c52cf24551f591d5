package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// As docs/disks.md has it. By then no node has a key that the first roster lists.
func TestAWitnessFetchesItsLedgerAgainAfterAllKeysHaveChanged(t *testing.T) {
	t.Parallel()
	witnesses := []string{"ann", "bob", "cat"}
	n := setUp(t, "a", 2, witnesses...)
	lines := []string{n.nextAuthorityKey("a")}
	for _, name := range witnesses {
		lines = append(lines, n.save(name+".line", "keygen", "next", n.as(name)))
		n.restart(name)
	}
	n.handOver(witnesses[:2], lines...) // a third approval could come after the handover
	n.awaitSigning(witnesses...)
	for _, name := range append(witnesses, "a") {
		n.retireKey(name)
	}

	n.stop("ann")
	n.check(os.RemoveAll(n.hosts["ann"].path("roster.now"))) // under the shipped unit it can write only in data
	files := must(filepath.Glob(n.hosts["ann"].path("data/ledger.*")))
	if len(files) == 0 {
		t.Fatal("there is no ledger to delete")
	}
	if kept, err := os.ReadFile(n.hosts["ann"].path("data/roster.now")); err != nil || must(cosign.PeekRoster(kept)).Generation != 2 {
		t.Fatalf("it has not kept the roster in office: %v", err)
	}
	// For a while after a handover, the new roster is also among the batches.
	for _, file := range append(files, must(filepath.Glob(n.hosts["ann"].path("data/batch-*")))...) {
		n.check(os.Remove(file))
	}
	n.start("ann")
	n.awaitSigning("ann")
}

// F2621. The witness has its next keys, and no other node has a key that its roster lists.
func TestAWitnessThatMissesAChangeOfAllKeysReturns(t *testing.T) {
	t.Parallel()
	witnesses := []string{"ann", "bob", "cat", "dan"}
	n := setUp(t, "a", 3, witnesses...)
	lines := []string{n.nextAuthorityKey("a")}
	for _, name := range witnesses {
		lines = append(lines, n.save(name+".line", "keygen", "next", n.as(name)))
		n.restart(name)
	}
	n.stop("ann")
	n.handOver(witnesses[1:], lines...)
	n.awaitSigning(witnesses[1:]...)
	for _, name := range append(witnesses[1:], "a") {
		n.retireKey(name)
	}
	n.start("ann")
	n.awaitSigning("ann")
}

func TestSetupAtAStaleServerKeepsALaterRoster(t *testing.T) {
	need(t)
	t.Parallel()
	first, second := testnet.New(4, 3), testnet.Generation(2, 4, 3)
	stale, recent := testlog.New(first), testlog.New(first)
	stale.Age, recent.Age = time.Hour, time.Hour
	stale.Publish()
	recent.Publish()
	recent.HandOver(second)

	root := t.TempDir()
	for _, log := range []*testlog.Log{recent, stale} {
		if out, err := output("halden", "setup", "witness", "ann", "--root", root, "--country", "NL", "--address", "192.0.2.1:7400",
			"--authorities", "192.0.2.2:7400", "--server", log.Serve(t), "--roster-id", first.Roster.ID().String()); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		if now := must(os.ReadFile(filepath.Join(root, "var/lib/halden/witness/roster.now"))); string(now) != string(second.Roster.Bytes()) {
			t.Fatalf("roster.now is not the second roster:\n%s", now)
		}
	}
}
