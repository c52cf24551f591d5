package transport

import (
	"bytes"
	"net"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestEveryLaneBothWays(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	_, port, _ := net.SplitHostPort(b.Address())
	a.Locate(b.self, "localhost:"+port) // and b answers where a's packets come from
	large := &wire.Published{Certificate: bytes.Repeat([]byte{7}, wire.MaxCertificate)}
	fitsJust := &wire.Published{Certificate: bytes.Repeat([]byte{7}, shardRoom-6)}
	for _, m := range []wire.Message{datagram(1), paced(2), stream(3), bulk(4), large, fitsJust, part(5, wire.MaxPart)} {
		a.insist(t, b, m)
		b.insist(t, a, m)
	}
}

func TestTheFirstPacketIsTheMessage(t *testing.T) {
	t.Parallel()
	a, b, _ := pair(t)
	a.Send(datagram(1), b.self)
	b.await(t, a, datagram(1))
	eventually(t, "it is counted", func() bool { return a.Stats().PacketsSent > 0 })
	if sent := a.Stats().PacketsSent + b.Stats().PacketsSent; sent != 1 {
		t.Errorf("it took %d packets", sent)
	}
}

func TestMessagesWaitForAnAddress(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	missing := []wire.Message{datagram(1), bulk(2)}
	for _, m := range missing {
		a.Send(m, b.self)
	}
	a.Locate(b.self, b.Address())
	for timeout := time.After(waitLimit); len(missing) > 0; { // long packets may overtake short ones
		select {
		case d := <-b.Inbox():
			missing = slices.DeleteFunc(missing, func(m wire.Message) bool { return d.From == a.self && reflect.DeepEqual(m, d.Message) })
		case <-timeout:
			t.Fatalf("a %T never came", missing[0])
		}
	}
}

func TestRestartsLoseNothing(t *testing.T) {
	t.Parallel()
	stays := witness(t, 0)
	for i := range uint64(4) {
		restarts := witness(t, 1) // at a new address each time
		restarts.Locate(stays.self, stays.Address())
		restarts.Send(datagram(i), stays.self)
		stays.await(t, restarts, datagram(i))
		stays.Send(paced(i), restarts.self)
		restarts.await(t, stays, paced(i))
		restarts.Close()
	}

	a, b, l := pair(t)
	a.insist(t, b, stream(1))
	b.Close()
	b = witness(t, 1)
	l.plug(1, b)
	a.Send(datagram(2), b.self) // once, and unaware
	b.await(t, a, datagram(2))
}

func TestPeerBehindARouter(t *testing.T) {
	t.Parallel()
	outside, inside := witness(t, 0), witness(t, 1)
	outside.Locate(inside.self, newTap(t).LocalAddr().String()) // what it announces leads nowhere
	inside.Locate(outside.self, outside.Address())
	inside.Keep([]core.Peer{outside.self})
	outside.insist(t, inside, datagram(1))
}

func TestOnlyKeptPathsAreHeldOpen(t *testing.T) {
	t.Parallel()
	n, kept, passing := witness(t, 0), newTap(t), newTap(t)
	n.Locate("w1", kept.LocalAddr().String())
	n.Locate("w2", passing.LocalAddr().String())
	n.Send(datagram(1), "w3")
	n.Keep([]core.Peer{"w1"})
	kept.next()
	n.withEach(func(p *peer) { p.tidy(time.Now().Add(2 * forgetAfter)) })
	kept.next()
	if sent := n.Stats().PacketsSent; sent != 2 || n.known() != 2 {
		t.Errorf("%d packets were sent, and %d peers are remembered", sent, n.known())
	}
}

func TestUnprovenAddressGetsLittle(t *testing.T) {
	t.Parallel()
	n, victim, began := witness(t, 0), newTap(t), time.Now()
	n.Locate("w1", victim.LocalAddr().String())
	for i := range uint64(200) {
		n.Send(paced(i), "w1")
		n.Send(bulk(i), "w1")
	}
	sent := float64(n.Stats().BytesSent)
	if allowed := unprovenBurst + 2*unprovenRate*(1+time.Since(began).Seconds()); sent > allowed {
		t.Errorf("%.0f bytes were sent, and %.0f allowed", sent, allowed)
	}

	a, b, _ := pair(t)
	for i := range uint64(200) { // far more than that, to an address that answers
		a.insist(t, b, paced(i))
	}
}

func TestProbe(t *testing.T) {
	t.Parallel()
	a, b := witness(t, 0), witness(t, 1)
	(&link{delay: 20 * time.Millisecond}).join(t, a, b)
	a.Probe(b.self)
	b.inspect(a, func(p *peer) bool { // a guess, to seem near
		p.emit(route{remote: a.addr()}, time.Now(), append([]byte{pongFrame}, make([]byte, len(ping{}.nonce))...))
		return true
	})
	select {
	case d := <-a.Inbox():
		if echo, ok := d.Message.(*wire.Echo); !ok || d.From != b.self || echo.RoundTrip < 40*time.Millisecond {
			t.Errorf("got %+v from %s", d.Message, d.From)
		}
	case <-time.After(waitLimit):
		t.Fatal("no echo")
	}
}

func TestPingCostsAnEchoOfItsOwnSize(t *testing.T) {
	t.Parallel()
	n := witness(t, 0)
	if _, err := find(t.Context(), n.Address()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the two are equal", func() bool { s := n.Stats(); return s.BytesSent == s.BytesReceived })
}

func TestANodeTellsItsName(t *testing.T) {
	t.Parallel()
	for _, n := range []*testNode{witness(t, 0), replica(t)} {
		eventually(t, "it has", func() bool {
			name, _ := NodeAt(t.Context(), n.Address())
			return name == n.self
		})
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

func TestOnePacketFitsTheSmallestMTU(t *testing.T) {
	t.Parallel()
	n, other := witness(t, 0), newTap(t)
	n.Locate("w1", other.LocalAddr().String())
	n.SendRaw(wire.Datagram, make([]byte, wire.OnePacket), "w1")
	if size := len(other.next()); 40+8+size != 1280 || n.Stats().PacketsSent > 1 {
		t.Errorf("a packet of %d bytes", size)
	}
}

func TestAReplicasProbesMayOverlap(t *testing.T) {
	t.Parallel()
	a, b := replica(t), replica(t)
	a.insist(t, b, stream(1))
	b.insist(t, a, stream(1))
	b.inspect(a, func(*peer) bool { // none is answered until all have left
		for range 100 {
			a.Probe(b.self)
		}
		return true
	})
	for echoes, timeout := 0, time.After(waitLimit); echoes < 100; {
		select {
		case d := <-a.Urgent():
			if _, ok := d.Message.(*wire.Echo); ok {
				echoes++
			}
		case <-timeout:
			t.Fatalf("%d were answered", echoes)
		}
	}
}
