package transport

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestResentMessagesArriveOnceOverABadLink(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	(&link{loss: 0.1, delay: 5 * time.Millisecond, jitter: 10 * time.Millisecond}).join(t, a, b)
	a.inspect(b, func(p *peer) bool { p.bulk.staleAfter = waitLimit; return true })
	missing := map[uint64]wire.Message{}
	for i, size := range []int{1, 1300, 9000, wire.MaxPart, 40, 70_000, 9000, 9000, 1, 9000, 9000, 9000} {
		missing[uint64(i)] = part(uint64(i), size)
		a.Send(missing[uint64(i)], b.self)
	}
	for timeout := time.After(waitLimit); len(missing) > 0; {
		select {
		case d := <-b.Inbox():
			n := d.Message.(*wire.Part).Head
			if !reflect.DeepEqual(d.Message, missing[n]) {
				t.Fatalf("message %d came twice, or changed", n)
			}
			delete(missing, n)
		case <-timeout:
			t.Fatalf("%d are missing: %+v", len(missing), a.Stats())
		}
	}
	eventually(t, "the sender rests", func() bool { return a.inspect(b, func(p *peer) bool { return p.empty() && p.dueAt.IsZero() }) })
	if held := b.held.Load(); held != 0 || len(b.Inbox()) > 0 {
		t.Errorf("%d bytes and %d messages are left over", held, len(b.Inbox()))
	}
}

func TestCutLeavesNoStaleMessages(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	l.setCut(true, true)
	a.Send(stream(2), b.self)
	eventually(t, "the message is stale", func() bool { return a.inspect(b, func(p *peer) bool { return p.empty() }) })
	a.Send(stream(3), b.self) // once, and still into the cut
	l.setCut(false, false)
	select {
	case d := <-b.Inbox():
		if !reflect.DeepEqual(d.Message, stream(3)) {
			t.Fatalf("got %+v", d.Message)
		}
	case <-time.After(waitLimit):
		t.Fatal("the path stayed mute")
	}
}

// Packets that come the other way must not be taken for a sign that all is well.
func TestWindowClosesInAOneWayCutAndOpensAfter(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	l.setCut(true, false)
	for i := range uint64(100) {
		a.Send(bulk(i), b.self)
	}
	eventually(t, "the window is closed", func() bool {
		b.Send(datagram(2), a.self)
		for len(a.Inbox()) > 0 {
			<-a.Inbox()
		}
		return a.inspect(b, func(p *peer) bool { return p.bulk.window == narrowest })
	})
	l.setCut(false, false)
	a.Send(stream(3), b.self)
	b.await(t, a, stream(3))
	a.insist(t, b, bulk(200))
}

func TestRestartInMidMessage(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	l := (&link{delay: 100 * time.Millisecond}).join(t, a, b)
	m := part(1, wire.MaxPart)
	a.Send(m, b.self)
	eventually(t, "a part has arrived", func() bool {
		return a.inspect(b, func(p *peer) bool { return p.empty() || p.bulk.parcels[0].arrived.has(0) })
	})
	b.Close()
	b = witness(t, 1)
	l.plug(1, b)
	if !a.inspect(b, func(p *peer) bool { return p.empty() }) {
		b.await(t, a, m)
	}
}

func TestStalledPeerHoldsUpNobody(t *testing.T) {
	t.Parallel()
	a, stalled, other := witness(t, 0), witness(t, 1), witness(t, 2)
	a.Locate(stalled.self, stalled.Address())
	a.Locate(other.self, other.Address())
	const sent = 3000
	for i := range uint64(sent) {
		a.Send(bulk(i), stalled.self)
		a.Send(datagram(i), stalled.self)
	}
	a.insist(t, other, stream(1))
	a.inspect(stalled, func(p *peer) bool {
		if q := p.bulk; q.bytes > maxQueuedBytes {
			t.Errorf("%d bytes are queued", q.bytes)
		}
		return true
	})
	if a.Stats().Dropped == 0 {
		t.Error("nothing was dropped")
	}
}

func TestPeersThatNeverConfirmPinLittle(t *testing.T) {
	t.Parallel()
	n, deaf := replica(t), newTap(t).LocalAddr().String()
	for i := range network.Roster.Witnesses {
		liar := core.Witness(network.Roster, i)
		n.Locate(liar, deaf)
		for range 100 {
			n.Send(part(1, 40<<10), liar)
		}
	}
	if queued := n.queued.Load(); queued > allQueuedBytes+40*(48<<10) {
		t.Errorf("%d bytes are queued", queued)
	}
}

// One who has seen an earlier message, but none of this one, cannot confirm it.
func TestReceiptsCannotBeGuessed(t *testing.T) {
	t.Parallel()
	n := witness(t, 0)
	n.Send(bulk(1), "w1")
	n.Send(bulk(2), "w1")
	n.with("w1", func(p *peer) {
		seen := serialOf(p.bulk.parcels[0].frames[0])
		for guess := range uint32(10) {
			p.receiveReceipt(append(binary.BigEndian.AppendUint32(nil, seen+guess), 0xff), time.Now())
		}
		if len(p.bulk.parcels) != 1 {
			t.Errorf("%d messages are still unconfirmed", len(p.bulk.parcels))
		}
	})
}
