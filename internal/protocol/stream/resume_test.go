package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// F2088: no leader lasts for more than half of the batch.
func TestABatchArrivesThoughNoLeaderSendsItAll(t *testing.T) {
	n := newNetwork(t, 40)
	data := n.random(60 * BlockSize)
	d := n.offer(data)
	for range 4 {
		n.RunUntil(5*time.Second, func() bool { o := n.sender.offer(d); return o != nil && o.sent() >= 30 })
		n.newLeader()
	}
	if lacking := n.lacking(data, nil); len(lacking) > 0 {
		t.Errorf("after four leaders, %d witnesses lack it", len(lacking))
	}
}

// The witnesses say only how many blocks they have. One of the first has reached none of them.
func TestANewLeaderComesBackToTheBlocksThatItPassedOver(t *testing.T) {
	n := newNetwork(t, 40)
	n.tamper = func(_, _ int, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Symbol); ok && s.Block == 15 {
			return nil
		}
		return m
	}
	d := n.offer(n.random(60 * BlockSize))
	n.RunUntil(5*time.Second, func() bool { o := n.sender.offer(d); return o != nil && o.sent() >= 40 })
	n.newLeader()
	if n.tamper = nil; !n.awaitKept(d, 5*time.Second) {
		t.Error("it does not arrive")
	}
}

// The next leader takes twice [Retention] to examine the batch. A block near the end of the first one's work has reached nobody.
func TestALargeBatchGoesOnFromWhereItsLeaderDied(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 3)
	const blocks, half = 600, 300
	n.tamper = func(_, _ int, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Symbol); ok && s.Block == half-20 {
			return nil
		}
		return m
	}
	data := n.random(blocks * BlockSize)
	d := n.offer(data)
	n.RunUntil(time.Minute, func() bool { o := n.sender.offer(d); return o != nil && o.sent() >= half })
	clear(n.offered)
	n.newLeader()
	n.Run(Retention + time.Second)
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		t.Errorf("%d sends a %T for a batch that nobody offers", from, m)
		return m
	}
	n.Run(Retention)
	for _, w := range n.witnesses {
		w.Tidy()
	}
	n.tamper = nil
	n.offer(data)
	if !n.awaitKept(d, time.Minute) || n.sender.offer(d).coded > blocks*2/3 {
		t.Errorf("kept is %v, and the second leader has dealt %d of %d blocks", n.sender.Kept(d), n.sender.offer(d).coded, blocks)
	}
}

func TestAnAbandonedBatchIsForgotten(t *testing.T) {
	n := newNetwork(t, 3)
	d := n.offer(n.random(5 << 20))
	n.Run(200 * time.Millisecond)
	clear(n.offered)
	n.newLeader()
	n.Run(Retention + 6*time.Second)
	if n.witnesses[0].Tidy(); n.witnesses[0].cache.find(d) != nil {
		t.Error("a witness still holds it")
	}
}
