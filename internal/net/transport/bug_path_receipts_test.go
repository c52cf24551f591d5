package transport

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// A fickleWitness holds a roster key, answers pings, and writes its own receipts.
type fickleWitness struct {
	*testNode // only seals and opens: it does not read its socket
	wire      tap
	victim    core.Peer
	at        netip.AddrPort
	longest   atomic.Pointer[shape] // the last long message of which it has seen a shard
}

func newFickleWitness(t testing.TB, n *testNode, victim core.Peer, at netip.AddrPort) *fickleWitness {
	f := &fickleWitness{testNode: n, wire: newTap(t), victim: victim, at: at}
	go func() {
		for packet := make([]byte, 1500); ; {
			size, err := f.wire.Read(packet)
			if err != nil {
				return
			}
			s, _ := parseSealed(packet[:size])
			_, keys := f.keyring.lookUp(s.sender)
			frame, _ := s.open(nil, keys)
			if shard, err := parseShard(frame); err == nil && shard.lane.Resent() && shard.shards > 16 {
				f.longest.Store(&shard.shape)
			} else if len(frame) > 0 && frame[0] == pingFrame {
				frame[0] = pongFrame
				f.say(frame)
			}
		}
	}()
	return f
}

func (f *fickleWitness) say(frame []byte) {
	f.with(f.victim, func(p *peer) {
		p.seal([][]byte{frame}, time.Now(), func(packet []byte, _ int) { f.wire.WriteToUDPAddrPort(packet, f.at) })
	})
}

// confirmHalf says that the first or the second half of the message is here, and the other is not.
func (f *fickleWitness) confirmHalf(second bool) {
	s := f.longest.Load()
	if s == nil {
		return
	}
	var has shardSet
	for i := range s.shards {
		if i >= s.shards/2 == second {
			has.add(i)
		}
	}
	f.say(append(binary.BigEndian.AppendUint32([]byte{receiptFrame}, s.serial), has[:]...))
}

// A receipt is believed even where it lists less than the last, is charged to no allowance, and
// has what it leaves out sent again at once. So a witness that was sent one long answer, such as
// a part of a snapshot, can confirm its halves in turn. Each receipt of 94 bytes then draws a
// whole window, over 100 KB, which no budget and no pacer counts, and which the socket's only
// reader seals and sends itself.
func TestBugReceiptsThatTakeBackDrawAMessageWithoutEnd(t *testing.T) {
	if knownbug.Open(t, "F54") {
		return
	}
	for name, takeBack := range map[string]bool{"control, the same half each time": false, "the halves in turn": true} {
		t.Run(name, func(t *testing.T) {
			leader, n := replica(t), idle(t)
			meet(leader, n)
			liar := newFickleWitness(t, n, leader.self, leader.addr())
			leader.Locate(liar.self, liar.wire.LocalAddr().String())
			leader.Send(part(1, wire.MaxPart), liar.self) // once
			eventually(t, "a shard has come", func() bool { return liar.longest.Load() != nil })

			const receipts = 500 // a witness may send 1,000 messages a second
			began := time.Now()
			for i := range receipts {
				liar.confirmHalf(takeBack && i%2 == 1)
				time.Sleep(2 * time.Millisecond)
			}
			s := leader.Stats()
			t.Logf("in %v the leader received %d bytes and sent %d", time.Since(began).Round(time.Millisecond), s.BytesReceived, s.BytesSent)
			if s.BytesSent > 10*wire.MaxSize {
				t.Errorf("one message of %d KB and %d receipts drew %d MB", wire.MaxSize>>10, receipts, s.BytesSent>>20)
			}
		})
	}
}
