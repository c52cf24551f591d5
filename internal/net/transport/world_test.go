package transport

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// waitLimit is how long a test waits for something that must happen.
const waitLimit = 30 * time.Second

var network = testnet.New(40, 21)

// A testNode is a transport and what it has logged.
type testNode struct {
	*Transport
	mu     sync.Mutex
	logged strings.Builder
}

func (n *testNode) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.logged.Write(p)
}

func (n *testNode) hasLogged(text string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Contains(n.logged.String(), text)
}

func start(t testing.TB, self core.Peer, address string, keys ...ed25519.PrivateKey) *testNode {
	n := listen(t, self, address, keys...)
	n.Admit(network.Roster)
	return n
}

// listen takes keys for the authority's, if self is a replica.
func listen(t testing.TB, self core.Peer, address string, keys ...ed25519.PrivateKey) *testNode {
	c := Config{Self: self, Keys: keys, Listen: address}
	for _, key := range keys {
		c.Authority = append(c.Authority, crypto.Signer(key))
	}
	n := open(t, c)
	eventually(t, "it has a credential", func() bool {
		own := n.credential.Load()
		return own == nil || !slices.Contains(own.endorsements, endorsement{})
	})
	return n
}

func open(t testing.TB, c Config) *testNode {
	n := new(testNode)
	c.Log = slog.New(slog.NewTextHandler(n, nil))
	var err error
	if n.Transport, err = Listen(c); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func witness(t testing.TB, i int) *testNode {
	return start(t, core.Peer(fmt.Sprint("w", i)), "127.0.0.1:0", network.TransportKeys[i])
}

// freeAddress returns one that is this caller's alone: 127/8 has plenty.
func freeAddress() string {
	c, err := net.ListenPacket("udp", fmt.Sprintf("127.99.%d.%d:0", rand.N(256), 1+rand.N(254)))
	if err != nil {
		c = testnet.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	}
	defer c.Close()
	return c.LocalAddr().String()
}

func replica(t testing.TB) *testNode { return replicaWith(t, network.Authority.PrivateKey()) }

func replicaWith(t testing.TB, keys ...ed25519.PrivateKey) *testNode {
	address := freeAddress()
	return start(t, core.Replica(address), address, keys...)
}

// meet gives each of two nodes the other's credential, if it has one, without a packet.
func meet(a, b *testNode) {
	for from, to := range map[*testNode]*testNode{a: b, b: a} {
		if c := from.credential.Load(); c != nil {
			to.keyring.offer(*c, time.Now())
		}
	}
}

func (n *testNode) addr() netip.AddrPort { return netip.MustParseAddrPort(n.Address()) }

// A link stands between two nodes, and treats their packets as it is told to.
type link struct {
	cut           [2]atomic.Bool // what the first node sends, and the second
	to            [2]atomic.Pointer[netip.AddrPort]
	loss          float64
	delay, jitter time.Duration
}

// join makes a and b know each other by way of l.
func (l *link) join(t testing.TB, a, b *testNode) *link {
	var sockets [2]*net.UDPConn // where each node seems to be
	for i, n := range []*testNode{a, b} {
		sockets[i] = testnet.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		sockets[i].SetReadBuffer(4 << 20)
		t.Cleanup(func() { sockets[i].Close() })
		l.plug(i, n)
	}
	for to := range sockets {
		go func() {
			for {
				packet := make([]byte, 1500)
				n, err := sockets[to].Read(packet)
				if err != nil {
					return
				}
				forward := func() { sockets[1-to].WriteToUDPAddrPort(packet[:n], *l.to[to].Load()) }
				switch {
				case l.cut[1-to].Load(), rand.Float64() < l.loss:
				case l.delay == 0:
					forward()
				default:
					time.AfterFunc(l.delay+rand.N(l.jitter+1), forward)
				}
			}
		}()
	}
	a.Locate(b.self, sockets[1].LocalAddr().String())
	b.Locate(a.self, sockets[0].LocalAddr().String())
	return l
}

// plug puts n at one end of the link.
func (l *link) plug(end int, n *testNode) {
	address := n.addr()
	l.to[end].Store(&address)
}

func (l *link) setCut(first, second bool) { l.cut[0].Store(first); l.cut[1].Store(second) }

func pair(t testing.TB) (a, b *testNode, l *link) {
	a, b = witness(t, 0), witness(t, 1)
	return a, b, new(link).join(t, a, b)
}

// One message for each lane, numbered n.
func datagram(n uint64) wire.Message { return &wire.Held{Number: n} }
func paced(n uint64) wire.Message    { return &wire.Chunk{Index: int(n), Data: make([]byte, 8<<10)} }
func stream(n uint64) wire.Message   { return &wire.AskEntries{First: n} }
func bulk(n uint64) wire.Message     { return part(n, 8<<10) }

func part(n uint64, size int) wire.Message {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return &wire.Part{Call: wire.Call{Head: n}, Data: data}
}

// await returns once n has received m from that peer, and discards all before it.
func (n *testNode) await(t testing.TB, from *testNode, m wire.Message) {
	t.Helper()
	for timeout := time.After(waitLimit); ; {
		var d Delivery
		select {
		case d = <-n.Inbox():
		case d = <-n.Urgent():
		case <-timeout:
			t.Fatalf("%s never got a %T from %s\n%+v\n%+v", n.self, m, from.self, n.Stats(), from.Stats())
		}
		if d.From == from.self && reflect.DeepEqual(d.Message, m) {
			return
		}
	}
}

// insist sends m as a machine would, again and again, until it has arrived.
func (n *testNode) insist(t testing.TB, to *testNode, m wire.Message) {
	t.Helper()
	done := make(chan struct{})
	defer close(done)
	go func() {
		for {
			n.Send(m, to.self)
			select {
			case <-done:
				return
			case <-time.After(time.Second):
			}
		}
	}()
	to.await(t, n, m)
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// inspect looks at what n knows of another node.
func (n *testNode) inspect(other *testNode, look func(*peer) bool) (ok bool) {
	n.with(other.self, func(p *peer) { ok = look(p) })
	return ok
}

func (n *testNode) known() (peers int) {
	n.withEach(func(*peer) { peers++ })
	return peers
}

// A tap is a bare socket, which sees what is sent to it and can send anything.
type tap struct{ *net.UDPConn }

func newTap(t testing.TB) tap {
	c := testnet.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	c.SetReadBuffer(4 << 20)
	t.Cleanup(func() { c.Close() })
	return tap{c}
}

func (c tap) addr() netip.AddrPort { return netip.MustParseAddrPort(c.LocalAddr().String()) }

func (c tap) next() []byte {
	packet := make([]byte, 1500)
	c.SetReadDeadline(time.Now().Add(waitLimit))
	return packet[:testnet.Must(c.Read(packet))]
}

// record returns the packet in which n sends m to a peer.
func (c tap) record(n *testNode, to core.Peer, m wire.Message) []byte {
	n.Locate(to, c.LocalAddr().String())
	n.Send(m, to)
	for {
		if packet := c.next(); packet[0] == versionByte {
			return packet
		}
	}
}

// play sends packets, and returns once n has dealt with them.
func (c tap) play(n *testNode, packets ...[]byte) {
	probe := append([]byte{probeByte}, make([]byte, probeSize-1)...)
	for _, packet := range append(packets, probe) {
		c.WriteToUDPAddrPort(packet, n.addr())
	}
	for c.next()[0] != echoByte {
	}
}
