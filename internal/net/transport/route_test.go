package transport

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// second is an address of this machine from which the kernel sends nothing of its own accord.
var second = netip.MustParseAddr("127.0.0.2")

func needManyAddresses(t testing.TB) {
	if runtime.GOOS != "linux" {
		prereq.Missing(t, "only Linux has all of 127/8")
	}
}

// portOnAll returns a port that listens on every address of those versions of IP, and its number.
func portOnAll(t testing.TB, network string) (*port, uint16) {
	udp := testnet.Must(net.ListenUDP(network, nil))
	number := udp.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	p := testnet.Must(openPort(udp, ofWitness))
	t.Cleanup(func() { p.Close() })
	return p, number
}

// source returns where the next packet comes from.
func (c tap) source() netip.Addr {
	c.SetReadDeadline(time.Now().Add(waitLimit))
	_, from, _ := c.ReadFromUDPAddrPort(make([]byte, maxPacket))
	return from.Addr()
}

func TestAPortAnswersFromTheAddressThatWasAsked(t *testing.T) {
	needManyAddresses(t)
	t.Parallel()
	for _, network := range []string{"udp4", "udp"} {
		p, number := portOnAll(t, network)
		caller := newTap(t)
		for i := range 40 { // more than a port has buffers
			asked := netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + i)})
			caller.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(asked, number))
			packet, from, _ := p.read()
			p.write(packet, 1, route{unmap(from.remote), from.local.Unmap()})
			if got := caller.source(); got != asked {
				t.Fatalf("with %s it was asked at %v, and answered from %v", network, asked, got)
			}
		}
		p.write([]byte{1}, 1, route{caller.addr(), netip.MustParseAddr("192.0.2.1")})
		if got := caller.source(); got != caller.addr().Addr() {
			t.Errorf("with %s, a packet from an address that the machine has lost came from %v", network, got)
		}
	}
}

// F3016.
func TestANodeAnswersFromTheAddressThatWasAsked(t *testing.T) {
	needManyAddresses(t)
	t.Parallel()
	r, w := start(t, core.Replica("floating.invalid:7400"), ":0", network.Authority.PrivateKey()), witness(t, 0)
	meet(r, w)
	for name, packet := range map[string][]byte{
		"a probe":           append([]byte{probeByte}, make([]byte, probeSize)...),
		"an ask":            askPacket(askNonce{}),
		"a stranger's word": append([]byte{versionByte}, make([]byte, 100)...),
		"a witness's word":  newTap(t).record(w, r.self, stream(1)),
	} {
		caller := newTap(t)
		caller.WriteToUDPAddrPort(packet, netip.AddrPortFrom(second, r.addr().Port()))
		if got := caller.source(); got != second {
			t.Errorf("the answer to %s came from %v", name, got)
		}
	}
}

// twoWays joins a and b by two links, as if each had a name with two addresses. They begin with the link that it returns.
func twoWays(t *testing.T, a, b *testNode) *link {
	meet(a, b)
	addresses := map[*testNode][]netip.AddrPort{}
	var l *link
	for range 2 {
		l = new(link).join(t, a, b)
		for n, other := range map[*testNode]*testNode{a: b, b: a} {
			n.with(other.self, func(p *peer) {
				addresses[n] = append(addresses[n], p.addr)
				p.addresses = addresses[n]
			})
		}
	}
	return l
}

// F3015.
func TestARouteThatFailsIsReplaced(t *testing.T) {
	t.Parallel()
	for name, caller := range map[string]*testNode{"a witness": witness(t, 0), "a replica": replica(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := replica(t)
			l := twoWays(t, caller, r)
			caller.insist(t, r, datagram(1))
			r.insist(t, caller, datagram(2))
			l.setCut(true, true)
			caller.insist(t, r, datagram(3))
			r.insist(t, caller, datagram(4))
		})
	}
}

// The other address leads nowhere, as IPv6 often does, and the replica has nothing to say.
func TestASearchLeavesMessagesOnTheirRoute(t *testing.T) {
	t.Parallel()
	w, r, nowhere := witness(t, 0), replica(t), newTap(t)
	l := twoWays(t, w, r)
	l.setCut(false, true)
	w.with(r.self, func(p *peer) {
		p.addresses = []netip.AddrPort{p.addr, nowhere.addr()}
		for step := range 3 {
			p.search(time.Now().Add(time.Duration(step) * replicaPatience))
		}
	})
	nowhere.next()
	w.Send(datagram(1), r.self)
	r.await(t, w, datagram(1))
}

func TestOfTwoReplicasOnlyOneFollowsTwiceInARow(t *testing.T) {
	t.Parallel()
	a, b, now := replica(t), replica(t), time.Now()
	follows := func(n, other *testNode, after time.Duration) bool {
		return n.inspect(other, func(p *peer) bool {
			p.movedAt, p.pings, p.pingedElsewhere = now, nil, time.Time{}
			p.cameFrom(discard, now.Add(after))
			return len(p.pings) > 0
		})
	}
	if follows(a, b, 0) == follows(b, a, 0) {
		t.Error("both move, or neither does")
	}
	if !follows(a, b, settleFor) || !follows(b, a, settleFor) {
		t.Error("one never moves again")
	}
}

// BenchmarkPort times a packet's way out of one port and into another.
func BenchmarkPort(b *testing.B) {
	needManyAddresses(b)
	for name, local := range map[string]netip.Addr{"from any address": {}, "from a chosen address": second} {
		b.Run(name, func(b *testing.B) {
			sender, _ := portOnAll(b, "udp")
			receiver, number := portOnAll(b, "udp")
			packet, to := make([]byte, packetSize), route{netip.AddrPortFrom(second, number), local}
			for b.Loop() {
				sender.write(packet, len(packet), to)
				receiver.read()
			}
		})
	}
}
