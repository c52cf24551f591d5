package transport

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// 500 liars have each been sent a long answer, and confirm none of it for 8 s. Then they confirm all
// that comes, every 10 ms. That is 70 MB, which the pacer took to have left long ago.
func TestAnswersThatWereHeldBackLeaveSlowly(t *testing.T) {
	t.Parallel()
	r, from, start := replica(t), newTap(t).addr(), time.Now()
	answer := shardFrames(new([]byte), 7, wire.Encode(part(1, 160<<10)), shardRoom, wire.Bulk)
	liars := func(do func(*peer)) {
		for i := range 500 {
			r.with(core.Peer(fmt.Sprint("liar", i)), do)
		}
	}
	liars(func(p *peer) {
		p.id, p.addr, p.proven, p.roundTrip = idOf("w1"), from, true, time.Millisecond // w1's key seals for all
		p.timer, p.dueAt = time.NewTimer(time.Hour), start                             // so that no real timer acts
		p.enqueue(wire.Bulk, answer, start)
	})
	before := r.Stats()
	for step := range time.Duration(100) {
		liars(func(p *peer) {
			if !p.outbox.empty() {
				p.receiveReceipt(append(binary.BigEndian.AppendUint32(nil, 7), p.bulk.parcels[0].sent[:]...), start.Add(8*time.Second+step*time.Second/100))
			}
		})
	}
	after := r.Stats()
	bytes := int64(after.BytesSent - before.BytesSent + ipOverhead*(after.PacketsSent-before.PacketsSent))
	if bytes > 1e6 || bytes < 250e3 || r.Unpaced() < bytes {
		t.Errorf("%d bytes left in a second, and the pacer is told of %d", bytes, r.Unpaced())
	}
}

// However fast a stranger asks, it draws little, the pacer is told of all of it, and others are still answered.
func TestThePacerIsToldWhatStrangersDraw(t *testing.T) {
	t.Parallel()
	n, packets := forgeries(t)
	before, began := n.Stats(), time.Now()
	for range 20_000 {
		for _, packet := range [][]byte{packets["an ask"], packets["nobody"], packets["a made-up replica"]} {
			n.receive(n.socket, packet, discard)
		}
	}
	after, seconds := n.Stats(), 2+time.Since(began).Seconds() // so much can be saved up
	bytes := int64(after.BytesSent - before.BytesSent + ipOverhead*(after.PacketsSent-before.PacketsSent))
	if bytes == 0 || float64(bytes) > seconds*500e3 || n.Unpaced() < bytes {
		t.Errorf("the stranger drew %d bytes in %.1f s, and the pacer is told of %d", bytes, seconds, n.Unpaced())
	}
	n.socket.intros.SetBurst(0)
	answered := 0
	for i := range byte(100) {
		if n.socket.mayIntroduce(netip.AddrFrom4([4]byte{192, 0, 2, i})) {
			answered++
		}
	}
	if answered < 75 {
		t.Errorf("%d of 100 others were answered", answered)
	}
}
