package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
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
