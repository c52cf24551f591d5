package transport

import (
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
		"unknown kind": {wire.Datagram, []byte{255, 1, 2, 3}},
		"cut short":    {wire.Stream, wire.Encode(bulk(1))[:100]},
		"empty":        {wire.Stream, nil},
		"oversized":    {wire.Bulk, make([]byte, wire.MaxSize+1)},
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
		if time.Since(began) > patience {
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
	n, now := witness(t, 0), time.Now()
	for i := range len(network.Roster.Witnesses) - 1 {
		n.with(core.Witness(network.Roster, i+1), func(p *peer) {
			for serial := range uint32(12) {
				p.receiveShard(shardFrames(new([]byte), serial, make([]byte, wire.MaxSize), 1200, wire.Paced)[0], now)
			}
			if p.held > amplyAssembled {
				t.Errorf("one peer holds %d bytes", p.held)
			}
		})
	}
	if held := n.assembling.Load(); held > allAssembled+amplyAssembled {
		t.Errorf("all hold %d bytes", held)
	}
	n.withEach(func(p *peer) { p.tidy(now.Add(2 * sweepEvery)) })
	if held := n.assembling.Load(); held != 0 {
		t.Errorf("%d bytes were never freed", held)
	}
}
