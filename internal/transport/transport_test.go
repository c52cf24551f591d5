package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/testnet"
	"halden.example/halden/internal/wire"
)

func TestEveryLaneBothWays(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	_, port, _ := net.SplitHostPort(b.Address())
	a.Locate(b.self, "localhost:"+port) // and b learns a's address from the connection
	large := &wire.Published{Certificate: bytes.Repeat([]byte{7}, wire.MaxCertificate)}
	fitsJust := &wire.Published{Certificate: bytes.Repeat([]byte{7}, maxShard-4)}
	for _, m := range []wire.Message{datagram(1), stream(2), bulk(3), large, fitsJust} {
		a.insist(t, b, m)
		b.insist(t, a, m)
	}
	if dials := b.Stats().Dials; dials != 0 {
		t.Errorf("the answering side dialled %d times", dials)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	t.Parallel()
	strangeKey := testnet.Generation(2, 1, 1).TransportKeys[0]
	for name, who := range map[string]struct {
		self core.Peer
		key  ed25519.PrivateKey
	}{
		"unknown name":             {"mallory", strangeKey},
		"listed name, wrong key":   {"w1", strangeKey},
		"another witness's name":   {"w1", network.TransportKeys[2]},
		"a witness as a replica":   {"@127.0.0.1:1", network.TransportKeys[2]},
		"the authority as witness": {"w1", network.Authority.PrivateKey()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest, stranger := witness(t, 0), start(t, who.self, "127.0.0.1:0", who.key)
			stranger.Locate(honest.self, honest.Address())
			stranger.Keep([]core.Peer{honest.self})
			stranger.Send(stream(1), honest.self)
			eventually(t, "the stranger is told why", func() bool { return stranger.hasLogged("takes this node for a stranger") })

			honest.Locate(who.self, stranger.Address())
			honest.Keep([]core.Peer{who.self})
			honest.Send(stream(2), who.self)
			eventually(t, "dialling it fails too", func() bool { return honest.hasLogged("is not in the roster with that key") })
			if s := honest.Stats(); s.Refused == 0 || s.Connections > 0 || len(honest.Inbox())+len(stranger.Inbox()) > 0 {
				t.Errorf("something got through: %+v", s)
			}
		})
	}
}

func TestAnotherNodeAtTheAddress(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	a.Locate("w2", b.Address())
	a.Keep([]core.Peer{"w2"})
	eventually(t, "it is noticed", func() bool { return a.hasLogged(`calls itself \"w1\"`) })
}

func TestAnotherProtocol(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	config := a.identity.config(b.self)
	config.NextProtos = []string{"halden/2"}
	_, err := a.quic.Dial(context.Background(), b.socket.LocalAddr(), config, quicConfig)
	if why := refusal(err); why == nil || !strings.Contains(why.Error(), "same version of halden") {
		t.Errorf("got %v, explained as %v", err, why)
	}
}

func TestHandoverChangesWhoIsAdmitted(t *testing.T) {
	t.Parallel()
	next := testnet.Generation(2, 2, 2)
	a := start(t, "w0", "127.0.0.1:0", network.TransportKeys[0], next.TransportKeys[0])
	b := start(t, "w1", "127.0.0.1:0", network.TransportKeys[1], next.TransportKeys[1])
	retired := witness(t, 2)
	for _, n := range []*testNode{b, retired} {
		n.Locate(a.self, a.Address())
		n.insist(t, a, stream(1))
	}
	a.Admit(next.Roster)
	b.Admit(next.Roster)
	eventually(t, "the retired witness is cut off", func() bool { return retired.Stats().Connections == 0 })
	b.insist(t, a, stream(2))
}

func TestConnectionsMoveToANewKeyBeforeTheOldIsDropped(t *testing.T) {
	t.Parallel()
	next := testnet.Generation(2, 2, 2)
	a, b := start(t, "w0", "127.0.0.1:0", network.TransportKeys[0], next.TransportKeys[0]), witness(t, 1)
	b.Locate(a.self, a.Address())
	b.Keep([]core.Peer{a.self})
	b.insist(t, a, stream(1))
	a.renewWithin = 100 * time.Millisecond
	b.Admit(next.Roster, network.Roster)
	a.Admit(next.Roster, network.Roster)
	eventually(t, "the new key is shown", func() (shown bool) {
		b.with(a.self, func(p *peer) { shown = p.current() != nil && p.current().key.Equal(next.TransportKeys[0].Public()) })
		return shown
	})
	b.insist(t, a, stream(2))
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	t.Parallel()
	for i := 0; i < 20; i += 2 {
		a, b := witness(t, i), witness(t, i+1)
		(&link{delay: 5 * time.Millisecond, jitter: 5 * time.Millisecond}).join(t, a, b)
		a.Send(datagram(1), b.self)
		b.Send(stream(2), a.self)
		b.await(t, a, datagram(1))
		a.await(t, b, stream(2))
		eventually(t, "one connection is left", func() bool { return a.Stats().Connections == 1 && b.Stats().Connections == 1 })
		if dials := a.Stats().Dials + b.Stats().Dials; dials > 2 {
			t.Errorf("%d dials", dials)
		}
	}
}

func TestRestartIsNoticedAtTheFirstPacket(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	eventually(t, "all is acknowledged", func() bool { return a.inspect(b, func(p *peer) bool { return p.current().acknowledged() }) })
	var old *conn
	a.inspect(b, func(p *peer) bool { old = p.current(); return true })
	b.crash()
	b = witness(t, 1)
	l.plug(1, b)
	a.Send(stream(2), b.self) // once, and into the dead connection
	b.await(t, a, stream(2))
	if cause := context.Cause(old.Context()); cause == nil || !strings.Contains(cause.Error(), "stateless reset") {
		t.Errorf("the old connection ended with %v", cause)
	}
}

func TestRestartedPeerReplacesItsConnection(t *testing.T) {
	t.Parallel()
	for _, roles := range [][2]int{{0, 1}, {1, 0}} {
		stays := witness(t, roles[0])
		for i := range uint64(4) {
			restarts := witness(t, roles[1])
			restarts.Locate(stays.self, stays.Address())
			restarts.insist(t, stays, stream(i))
			stays.Send(stream(i), restarts.self)
			restarts.await(t, stays, stream(i))
			restarts.crash()
		}
		eventually(t, "the old connections are gone", func() bool { return stays.Stats().Connections <= 1 })
	}
}

func TestCutConnectionIsRevivedWithoutStaleMessages(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	l.setCut(true, true)
	a.Send(stream(2), b.self)
	eventually(t, "the connection is mute", func() bool { return a.inspect(b, isMute) })
	a.Send(stream(3), b.self)
	eventually(t, "the message is stale", func() bool { return a.Stats().Dropped > 0 })
	l.setCut(false, false)
	a.Send(stream(4), b.self)
	for {
		select {
		case d := <-b.Inbox():
			switch d.Message.(*wire.Want).Number {
			case 3:
				t.Fatal("a stale message was sent")
			case 4:
				return
			}
		case <-time.After(patience):
			t.Fatal("the connection stayed mute")
		}
	}
}

// With its window full, QUIC sends nothing until a timer that doubles each time.
// Packets that come the other way must not be taken for a sign that all is well.
func TestFullWindowIsAbandoned(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	l.setCut(true, false)
	for i := range uint64(100) {
		a.Send(bulk(i), b.self)
	}
	eventually(t, "the connection is known to be stuck", func() bool {
		b.Send(datagram(2), a.self)
		for len(a.Inbox()) > 0 {
			<-a.Inbox()
		}
		return a.inspect(b, func(p *peer) bool { return isMute(p) && p.current().stuck() && !p.silent.IsZero() })
	})
	// The path comes back for probes first, so that QUIC's own timer cannot win.
	l.probesPass.Store(true)
	eventually(t, "a dials anew", func() bool {
		a.Send(stream(2), b.self)
		return a.Stats().Dials > 1
	})
	l.setCut(false, false)
	a.insist(t, b, stream(3))
}

func TestKeptPeerIsFoundWhenItComesUp(t *testing.T) {
	t.Parallel()
	a, b, l := pair(t)
	l.setCut(true, true)
	a.Keep([]core.Peer{b.self})
	eventually(t, "it has been probed a few times", func() bool { return a.inspect(b, func(p *peer) bool { return p.failures > 3 }) })
	if dials := a.Stats().Dials; dials != 1 {
		t.Errorf("a dead peer was dialled %d times", dials)
	}
	l.setCut(false, false)
	eventually(t, "it is connected", func() bool { return b.Stats().Connections == 1 })
}

func TestOnlyUnkeptConnectionsClose(t *testing.T) {
	t.Parallel()
	hub, keeper, kept, passing := witness(t, 0), witness(t, 1), witness(t, 2), witness(t, 3)
	for _, n := range []*testNode{keeper, kept, passing} {
		n.Locate(hub.self, hub.Address())
		n.insist(t, hub, stream(1))
		if n == kept {
			keeper.Keep([]core.Peer{hub.self})
			hub.Keep([]core.Peer{kept.self})
		}
	}
	eventually(t, "the idle connection closes", func() bool { return passing.Stats().Connections == 0 })
	time.Sleep(sweepAllEvery + sweepEvery)
	if s := hub.Stats(); s.Connections != 2 || s.Dials+keeper.Stats().Dials+kept.Stats().Dials != 2 {
		t.Errorf("a kept connection was closed: %+v", s)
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
		if q := p.queues[wire.Bulk]; q.bytes > maxQueuedBytes {
			t.Errorf("%d bytes are queued", q.bytes)
		}
		return true
	})
	if a.Stats().Dropped == 0 {
		t.Error("nothing was dropped")
	}
}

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
			liar, honest, _ := pair(t)
			liar.Keep([]core.Peer{honest.self})
			eventually(t, "it is connected", func() bool { return honest.Stats().Connections == 1 })
			liar.SendRaw(m.lane, m.data, honest.self)
			eventually(t, "it is refused", func() bool { s := honest.Stats(); return s.Malformed > 0 && s.Refused > 0 })
			if len(honest.Inbox()) > 0 {
				t.Errorf("delivered %v", <-honest.Inbox())
			}
		})
	}
}

func TestFloodIsRationed(t *testing.T) {
	t.Parallel()
	liar, honest, _ := pair(t)
	began, received := time.Now(), 0
	liar.insist(t, honest, stream(0))
	for received < 1500 {
		for range 200 {
			liar.Send(stream(1), honest.self)
		}
		for range 50 {
			select {
			case <-honest.Inbox():
				received++
			case <-time.After(patience):
				t.Fatal("a flood was stopped, not slowed")
			}
		}
	}
	if allowed := 1000 + 500*time.Since(began).Seconds() + 2; float64(received) > allowed {
		t.Errorf("%d messages were delivered, and %.0f allowed", received, allowed)
	}
}

func TestProbe(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	(&link{delay: 20 * time.Millisecond}).join(t, a, b)
	a.echoed(nonce{1}) // a guess
	a.Probe(b.self)
	select {
	case d := <-a.Inbox():
		if echo, ok := d.Message.(*wire.Echo); !ok || d.From != b.self || echo.RoundTrip < 40*time.Millisecond {
			t.Errorf("got %+v from %s", d.Message, d.From)
		}
	case <-time.After(patience):
		t.Fatal("no echo")
	}
	eventually(t, "the echo is counted", func() bool { return b.Stats().BytesSent > 0 })
	if s := b.Stats(); s.Connections != 0 || s.BytesSent != s.BytesReceived {
		t.Errorf("a probe should cost one echo of its own size: %+v", s)
	}
}

func TestAddressFamilies(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ listen, host, caller string }{
		{":0", "127.0.0.1", "127.0.0.1:0"},
		{"0.0.0.0:0", "127.0.0.1", ":0"},
		{":0", "::1", "[::1]:0"},
	} {
		probe, err := net.ListenPacket("udp", c.caller)
		if err != nil {
			t.Logf("this machine cannot use %s: %v", c.caller, err)
			continue
		}
		probe.Close()
		a, b := start(t, "w0", c.caller, network.TransportKeys[0]), start(t, "w1", c.listen, network.TransportKeys[1])
		_, port, _ := net.SplitHostPort(b.Address())
		a.Locate(b.self, net.JoinHostPort(c.host, port))
		a.insist(t, b, stream(1))
		b.insist(t, a, stream(2))
	}
}
