package authority_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A threadMeter notes the most bytes of changes that a replica has applied at once on its own thread.
type threadMeter struct{ most int }

func (*threadMeter) Share(data []byte) []byte           { return data }
func (*threadMeter) Once(_ any, compute func() any) any { return compute() }

func (m *threadMeter) Charge(task core.Task, size int) {
	if task == core.Applying && size > m.most {
		stack := make([]byte, 64<<10)
		if !strings.Contains(string(stack[:runtime.Stack(stack, false)]), "Background") {
			m.most = size
		}
	}
}

// Three batches edit the same names, and all wait at once. So each was prepared before the one ahead of it was applied.
func TestBatchesThatHaveQueuedAreNotAppliedOnAReplicasThread(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			meter := new(threadMeter)
			n := newNetwork(t, 3, func(n *network) { n.meter, n.loss = meter, 0 })
			n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
			var batches []snapshot.Change
			for i := range 3 {
				var text strings.Builder
				for name := range 4000 {
					fmt.Fprintf(&text, "add n%d.test. 60 TXT %d%s\n", name, i, strings.Repeat("x", 100))
				}
				batches = append(batches, parseChange(fmt.Sprint("batch ", i), text.String()))
				n.must(n.submit(n.leader(), batches[i]))
				// A small change to one of those names keeps the batches from going as one.
				n.must(n.submit(n.leader(), parseChange(fmt.Sprint("between ", i), fmt.Sprintf("add n0.test. 60 TXT between%d\n", i))))
			}
			if restart {
				n.kill(n.replicas...)
				n.start(n.replicas...)
				n.await(time.Minute, "the senders to repeat their changes", n.repeatLost)
			}
			n.drop = nil
			n.await(time.Minute, "the last batch", func() bool { return n.numberOf(batches[2]) != 0 })
			if n.numberOf(batches[1]) == n.numberOf(batches[2]) {
				t.Fatal("the batches went as one")
			}
			if size := len(snapshot.AppendChange(nil, batches[0])); meter.most > size/10 {
				t.Errorf("a replica stood still for %d bytes of a batch of %d", meter.most, size)
			}
		})
	}
}
