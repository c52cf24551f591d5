package transport

import (
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// forgeries returns a replica that does not read its socket, and a packet of each kind
// that a stranger can send it.
func forgeries(t testing.TB) (*testNode, map[string][]byte) {
	address, other := freeAddress(), replica(t)
	n := listen(t, core.Replica(address), address, network.Authority.PrivateKey())
	n.keyring.admit([]*cosign.Roster{network.Roster})
	meet(n, other)
	claim := func(name core.Peer) []byte {
		sender := idOf(name)
		return slices.Concat([]byte{versionByte}, make([]byte, nonceEnd-1), sender[:], make([]byte, 17))
	}
	madeUp := credential{name: "@x", endorsements: make([]endorsement, maxEndorsements)}
	return n, map[string][]byte{
		"nobody": claim("nobody"), "a witness": claim("w1"), "a made-up replica": claim("@x"), "a replica": claim(other.self),
		"a credential":      slices.Concat([]byte{introByte}, make([]byte, len(askNonce{})), wire.Marshal(&madeUp)),
		"a refusal":         append([]byte{refusalByte, versionByte}, other.self...),
		"an ask":            askPacket(askNonce{}),
		"a page":            append([]byte{pageByte}, make([]byte, pageAt)...),
		"an ask for a page": append([]byte{askPageByte}, make([]byte, pageAt+pageSize-1)...),
	}
}

var discard = route{remote: netip.MustParseAddrPort("127.0.0.1:9")}

// Deriving a key or verifying a signature allocates, so this also shows that neither is done.
func TestStrangersLeaveNothingBehind(t *testing.T) {
	n, packets := forgeries(t)
	for _, limiter := range []interface{ SetBurst(int) }{n.socket.replies, n.socket.intros, n.inquiries, n.unasked} {
		limiter.SetBurst(0)
	}
	for name, packet := range packets {
		if allocs := testing.AllocsPerRun(1000, func() { n.receive(n.socket, packet, discard) }); allocs > 0 {
			t.Errorf("a packet that claims to be %s makes %v allocations", name, allocs)
		}
	}
	if n.known() > 1 || len(n.keyring.secrets) > 2 || len(n.keyring.replicas) > 1 {
		t.Errorf("%d peers and %d secrets are kept", n.known(), len(n.keyring.secrets))
	}
}

func BenchmarkStranger(b *testing.B) {
	n, packets := forgeries(b)
	for name, packet := range packets {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				n.receive(n.socket, packet, discard)
			}
		})
	}
}

// The main socket's reader is stuck and its queue is full, which is the worst that a flood can do.
func TestReplicasHaveTheirOwnSocketAndReader(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("it needs all of 127/8")
	}
	a, b, flood := replica(t), replica(t), newTap(t)
	a.insist(t, b, stream(1))
	b.insist(t, a, stream(1))

	w := witness(t, 0)
	w.insist(t, b, datagram(1))
	stuck, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	go b.with(w.self, func(*peer) { close(stuck); <-release })
	<-stuck
	w.Send(datagram(2), b.self)
	for range 2 * socketBuffer / 1000 {
		flood.WriteToUDPAddrPort(make([]byte, 1000), b.addr())
	}
	for i := range uint64(100) {
		a.Send(datagram(i), b.self) // each only once
		select {
		case <-b.Urgent():
		case <-time.After(waitLimit):
			t.Fatalf("message %d was lost in the flood", i)
		}
	}
}

func TestASecondNodeCannotShareAReplicasPort(t *testing.T) {
	t.Parallel()
	a := replica(t)
	a.insist(t, replica(t), stream(1))
	if second, err := Listen(Config{Self: a.self, Listen: a.Address()}); err == nil {
		second.Close()
		t.Error("it could")
	}
}
