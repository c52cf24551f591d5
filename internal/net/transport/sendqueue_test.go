package transport

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// stallQueue makes n's queue stand still until the function that it returns is called.
func stallQueue(n *testNode) (resume func()) {
	resumed := make(chan struct{})
	n.queue.add(func() { <-resumed })
	return func() { close(resumed) }
}

func introduced(t *testing.T, a, b *testNode) {
	meet(a, b)
	a.Locate(b.self, b.Address())
	a.insist(t, b, datagram(1000))
}

func TestABurstDoesNotHoldItsSenderUpAndKeepsItsOrder(t *testing.T) {
	t.Parallel()
	leader, w := replica(t), witness(t, 0)
	introduced(t, leader, w)
	resume := stallQueue(leader)
	for i := range uint64(100) {
		leader.Send(datagram(i), w.self)
	}
	if waiting := leader.queue.pending.Load(); waiting <= 100 {
		t.Errorf("only %d calls wait", waiting)
	}
	resume()
	for i := range uint64(100) {
		w.await(t, leader, datagram(i))
	}
}

func TestOnlyTheFirstSendsOfABurstGoDirectly(t *testing.T) {
	t.Parallel()
	q, now := new(sendQueue), time.Now()
	if q.count(directSends, now) || !q.count(1, now) {
		t.Error("the queue does not begin after the direct sends")
	}
	if q.count(1, now.Add(2*burstTime)) {
		t.Error("a lone message is queued")
	}
}

// A beat must not wait behind a burst. A probe must, and its echo may prove only what was sent before it.
func TestOfWhatGoesToAReplicaOnlyProbesWaitInTheQueue(t *testing.T) {
	t.Parallel()
	leader, standby := replica(t), replica(t)
	introduced(t, leader, standby)
	introduced(t, standby, leader)
	resume := stallQueue(leader)
	leader.Probe(standby.self)
	probed := time.Now()
	leader.insist(t, standby, datagram(1))
	resumed := time.Now()
	resume()
	for timeout := time.After(waitLimit); ; {
		select {
		case d := <-leader.Urgent():
			echo, is := d.Message.(*wire.Echo)
			if !is {
				continue
			}
			if echo.Left.After(probed) || echo.Left.Add(echo.RoundTrip).Before(resumed) {
				t.Errorf("the probe was made by %v and held until %v, but its echo is %+v", probed, resumed, echo)
			}
			return
		case <-timeout:
			t.Fatal("no echo came")
		}
	}
}
