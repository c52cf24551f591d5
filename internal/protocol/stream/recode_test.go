package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// F3891: ten blocks are lost as they leave, and so are their repairs until the leader has dropped their symbols.
func TestBlocksThatAllWitnessesHaveLostAreCodedAgain(t *testing.T) {
	t.Parallel()
	for _, witnesses := range []int{1, 3} {
		n := newNetwork(t, witnesses)
		n.tamper = func(_, _ int, m wire.Message) wire.Message {
			if s, ok := m.(*wire.Symbol); ok && s.Block >= 100 && s.Block < 110 && n.sender.offers[0].gone < 110 {
				return nil
			}
			return m
		}
		data := n.random((blocksKept + 150) * BlockSize)
		kept := n.awaitKept(n.offer(data), 30*time.Second)
		if lacking := n.lacking(data, nil); !kept || len(lacking) > 0 {
			t.Errorf("of %d witnesses, %v lack the batch", witnesses, lacking)
		}
	}
}

func TestRequestsForOldBlocksCostTheLeaderLittle(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	d := n.offer(n.random((blocksKept + 100) * BlockSize))
	n.awaitKept(d, 30*time.Second)
	o := n.sender.offer(d)
	ask := func() {
		for block := -1; block <= blocksIn(d.Size); block++ {
			n.sender.Receive(n.witnesses[0].peer, &wire.Repair{Segment: d, Gaps: []wire.Gap{{Block: block}}})
		}
	}
	ask()
	if len(o.recoded) != 1 {
		t.Fatalf("it has coded %d blocks at once", len(o.recoded))
	}
	for range 3 * recodedKept {
		n.Run(recodeEvery)
		ask()
	}
	back := 0
	for _, b := range n.sender.cache.find(d).blocks[:o.gone] {
		back += min(len(b.symbols), 1)
	}
	if back != recodedKept {
		t.Errorf("it holds %d old blocks", back)
	}
}
