package authority_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

var storms = flag.Int("storms", 30, "how many seeds TestStormsBeyondThePromise plays")

// Here any number of replicas lose their disks or get old ones, while they are cut
// off from each other. Changes that only wait may be lost that way. But no number is stamped
// twice, and once the storm is over the replicas must publish one log again, without an operator.
func TestStormsBeyondThePromise(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1095}
	for seed := range uint64(prereq.Seeds(3, *storms)) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeeded(t, seed, 3+2*int(seed%3/2))
			backups := map[*replica]*disk.Memory{}
			for step := range 25 {
				// Without edits, so that the audit need not know which are lost. They still make statements differ.
				for _, r := range n.running() {
					r.Submit(snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(step - n.Rand.IntN(4)))}, func(error) {})
					n.Wake(r.peer)
				}
				r := n.replicas[n.Rand.IntN(len(n.replicas))]
				if r.Replica == nil {
					n.start(r)
					continue
				}
				switch n.Rand.IntN(8) {
				case 0, 1:
					backups[r] = r.disk.Clone()
				case 2, 3:
					n.untilPhase(700 * time.Millisecond)
					if n.kill(r); backups[r] != nil {
						r.disk = backups[r].Clone()
					}
					n.start(r)
				case 4:
					n.untilPhase(700 * time.Millisecond)
					n.wipe(r)
				case 5:
					n.kill(r)
				case 6:
					n.drop = func(from, to core.Peer, _ wire.Message) bool {
						return from.IsReplica() && to.IsReplica() && (from == r.peer || to == r.peer)
					}
				case 7:
					n.drop = nil
				}
				n.Run(time.Duration(n.Rand.Int64N(int64(2 * time.Second))))
			}
			n.drop = nil
			for _, r := range n.replicas {
				if r.Replica == nil {
					n.start(r)
				}
			}
			n.Run(5 * time.Second)
			n.recovers()
			n.insist(n.change("a"))
		})
	}
}
