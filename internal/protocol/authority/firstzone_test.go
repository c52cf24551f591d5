package authority_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// A hashMeter tells of each hashing.
type hashMeter func(size int)

func (m hashMeter) Charge(task core.Task, size int) {
	if task == core.Hashing {
		m(size)
	}
}
func (hashMeter) Share(data []byte) []byte           { return data }
func (hashMeter) Once(_ any, compute func() any) any { return compute() }

// F1844: a gigabyte took each new leader longer than the others wait for one, so the log never began.
func TestTheFirstZoneIsHashedBeforeAReplicaLeads(t *testing.T) {
	var atStart, running int
	n := newNetwork(t, 3, func(n *network) {
		zone := testnet.Must(n.config.Zone())
		n.meter = hashMeter(func(size int) {
			switch {
			case size != len(zone) || bytes.Contains(debug.Stack(), []byte(".Background(")):
			case len(n.running()) < len(n.replicas):
				atStart++
			default:
				running++
			}
		})
	})
	if n.publishes(2, 10*time.Second); atStart != len(n.replicas) || running > 0 {
		t.Errorf("the replicas' own threads hashed it %d times at their start, and %d times later", atStart, running)
	}
}
