package dev

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

func TestOnlyACrowdOfWitnessesGivesWay(t *testing.T) {
	replica := config.Member{Role: "authority", Dir: t.TempDir(), Argv: []string{"sleep", "3600"}}
	witness := replica
	witness.Role = "witness"
	for witnesses, want := range map[int]bool{DefaultWitnesses: false, 101 + 4*runtime.NumCPU(): true} {
		group := testnet.Must(startGroup(slices.Insert(slices.Repeat([]config.Member{witness}, witnesses), 0, replica)))
		for i, pid := range group.pids {
			if got := testnet.Must(unix.SchedGetAttr(pid, 0)).Policy == unix.SCHED_BATCH; got != (want && i > 0) {
				t.Errorf("with %d witnesses, node %d gives way: %v", witnesses, i, got)
			}
		}
		group.stop()
	}
}
