package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestMalformedMessagesShutOut(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		lane wire.Lane
		data []byte
	}{
		"too long an extension": {wire.Datagram, append(wire.Encode(new(wire.Held)), make([]byte, wire.MaxExtension+1)...)},
		"cut short":             {wire.Stream, wire.Encode(bulk(1))[:100]},
		"empty":                 {wire.Stream, nil},
		"oversized":             {wire.Bulk, make([]byte, wire.MaxSize+1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar, honest := witness(t, 0), witness(t, 1)
			liar.Locate(honest.self, honest.Address())
			liar.SendRaw(m.lane, m.data, honest.self)
			eventually(t, "it is noticed", func() bool { return honest.Stats().Malformed > 0 })
			liar.Send(datagram(1), honest.self)
			if newTap(t).play(honest); len(honest.Inbox()) > 0 {
				t.Errorf("delivered %v", <-honest.Inbox())
			}
		})
	}
}

func TestALaterReleaseIsNotShutOut(t *testing.T) {
	t.Parallel()
	later, honest := witness(t, 0), witness(t, 1)
	later.Locate(honest.self, honest.Address())
	later.SendRaw(wire.Stream, []byte{255, 1, 2, 3}, honest.self)
	eventually(t, "the new kind is noticed", func() bool { return honest.Stats().Unknown > 0 })
	later.SendRaw(wire.Stream, append(wire.Encode(&wire.Held{Number: 7}), "a new field"...), honest.self)
	eventually(t, "the next message is heard", func() bool { return len(honest.Inbox()) > 0 })
	if held, ok := (<-honest.Inbox()).Message.(*wire.Held); !ok || held.Number != 7 || honest.Stats().Malformed > 0 {
		t.Errorf("delivered %+v, with %+v", held, honest.Stats())
	}
}

func TestFloodIsRationed(t *testing.T) {
	t.Parallel()
	liar, honest, _ := pair(t)
	began, received := time.Now(), 0
	for received < 2500 {
		for range 20 {
			liar.Send(datagram(1), honest.self)
		}
		for time.Sleep(time.Millisecond); len(honest.Inbox()) > 0; received++ {
			<-honest.Inbox()
		}
		if time.Since(began) > waitLimit {
			t.Fatal("a flood was stopped, not slowed")
		}
	}
	if allowed := 1000 + 1000*time.Since(began).Seconds(); float64(received) > allowed {
		t.Errorf("%d messages were delivered, and %.0f allowed", received, allowed)
	}
}

func TestFloodLosesOnlyItsOwn(t *testing.T) {
	t.Parallel()
	liar, n, _ := pair(t)
	honest := witness(t, 2)
	honest.Locate(n.self, n.Address())
	eventually(t, "the flood overflows", func() bool {
		for range 50 {
			liar.Send(datagram(1), n.self)
		}
		return n.inspect(liar, func(p *peer) bool { return len(p.backlog) > 30 })
	})
	honest.Send(datagram(2), n.self)
	n.await(t, honest, datagram(2))
}

func TestUnfinishedMessagesAreBounded(t *testing.T) {
	t.Parallel()
	n, now := witness(t, 0), time.Now().Add(time.Hour) // so that no real sweep frees them, however slow the machine
	for i := range len(network.Roster.Witnesses) - 1 {
		n.with(core.Witness(network.Roster, i+1), func(p *peer) {
			for serial := range uint32(12) {
				for _, frame := range shardFrames(new([]byte), serial, make([]byte, wire.MaxSize), 1200, wire.Paced)[2:] {
					p.receiveShard(frame, now)
				}
			}
			if p.held > ampleRoom {
				t.Errorf("one peer holds %d bytes", p.held)
			}
		})
	}
	if held := n.held.Load(); held < allRoom || held > allRoom+40*bareRoom {
		t.Errorf("all hold %d bytes", held)
	}
	n.withEach(func(p *peer) { p.tidy(now.Add(2 * sweepEvery)) })
	if held := n.held.Load(); held != 0 {
		t.Errorf("%d bytes were never freed", held)
	}
}

// The machine takes nothing meanwhile.
func TestAnOpenSerialSkipsNoLimit(t *testing.T) {
	t.Parallel()
	n, now := idle(t), time.Now()
	data := wire.Encode(part(1, 1000))
	n.with("w1", func(p *peer) {
		p.receiveShard(shardFrames(new([]byte), 7, make([]byte, 20), 10, wire.Paced)[0], now) // one shard of two
		for i := range 20_000 {
			// A second apart, so that only the bound on memory stands in the way.
			p.receiveShard(shardFrames(new([]byte), 7, data, shardRoom, wire.Datagram)[0], now.Add(time.Duration(i)*time.Second))
			p.receiveShard(shardFrames(new([]byte), 8, data, shardRoom, wire.Datagram)[0], now.Add(time.Duration(i)*time.Second))
		}
		if waiting := len(p.backlog) * len(data); waiting == 0 || waiting > ampleRoom {
			t.Errorf("%d bytes wait for the machine", waiting)
		}
	})
}

func TestAFalseLengthTakesNoMemory(t *testing.T) {
	t.Parallel()
	n, first := idle(t), shardFrames(new([]byte), 1, make([]byte, wire.MaxSize), shardRoom, wire.Stream)[0]
	n.with("w1", func(p *peer) {
		if p.receiveShard(first, time.Now()); len(p.partial) != 1 || cap(p.partial[0].arrived) > 2*len(first) {
			t.Error("one shard took the room of its whole message")
		}
	})
}

func TestPingsAndRepeatsAreRationed(t *testing.T) {
	t.Parallel()
	repeated := shardFrames(new([]byte), 1, wire.Encode(stream(1)), shardRoom, wire.Stream)[0]
	for _, frame := range [][]byte{{pingFrame, 1}, repeated} {
		n, from, now := idle(t), newTap(t).addr(), time.Now()
		n.with("w1", func(p *peer) {
			l := newLife(now)
			for counter := range uint64(3 * witnessAllowance) {
				p.receive(sealed{nonce: binary.BigEndian.AppendUint64(l[:], counter)}, slices.Clone(frame), keyPair{}, route{remote: from}, now)
			}
		})
		if sent := n.Stats().PacketsSent; sent != witnessAllowance {
			t.Errorf("frames of kind %d drew %d packets", frame[0], sent)
		}
	}
}

func TestLiarsCannotCrowdOutTheLeader(t *testing.T) {
	t.Parallel()
	n, leader, now := witness(t, 0), replica(t), time.Now()
	data := wire.Encode(part(1, 1000))
	for i := 1; i < len(network.Roster.Witnesses); i++ {
		n.with(core.Witness(network.Roster, i), func(p *peer) {
			for serial := range uint32(witnessAllowance) {
				p.receiveShard(shardFrames(new([]byte), serial, data, shardRoom, wire.Datagram)[0], now)
			}
		})
	}
	if held := n.held.Load(); held < allRoom || held > allRoom+40*bareRoom {
		t.Errorf("the liars hold %d bytes", held)
	}
	leader.Locate(n.self, n.Address())
	leader.Send(part(2, wire.MaxPart), n.self)
	select {
	case <-n.Urgent():
	case <-time.After(waitLimit):
		t.Fatal("the leader was not heard")
	}
}

func TestOnlyAReplicasSymbolsLetWitnessesSendMore(t *testing.T) {
	t.Parallel()
	node := witness(t, 0)
	leader, other := newPeer(node.Transport, core.Replica("127.0.0.1:1")), newPeer(node.Transport, "w1")
	now := time.Now()
	allowed := func() (count int) {
		for other.allows(wire.OnePacket, now) {
			count++
		}
		return count
	}
	allowed()
	other.hand(&wire.Symbol{Pass: true}, wire.OnePacket)
	leader.hand(&wire.Symbol{}, wire.OnePacket)
	if count := allowed(); count != 0 {
		t.Errorf("%d more are allowed before any symbol is dealt", count)
	}
	leader.hand(&wire.Symbol{Pass: true}, wire.OnePacket)
	if other.allows(wire.OnePacket+1, now) || other.allows(0, now) {
		t.Error("a long message or a ping passes for a symbol")
	}
	if count, others := allowed(), len(network.Roster.Witnesses)-1; count != others {
		t.Errorf("%d more are allowed, and the group has %d other members", count, others)
	}
}
