package transport

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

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
			newTap(t).play(stranger)
			if s := honest.Stats(); s.Refused == 0 || s.Peers+stranger.Stats().Peers > 0 || len(honest.Inbox())+len(honest.Urgent())+len(stranger.Inbox()) > 0 {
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
	n, other := witness(t, 0), newTap(t)
	packet := other.record(n, "w1", datagram(1))
	other.play(n, []byte{refusalByte, versionByte + 1})
	if !n.hasLogged("same version of halden") {
		t.Error("a refusal by another version was not explained")
	}
	packet[0]++
	other.WriteToUDPAddrPort(packet, n.addr())
	if got := other.next(); got[0] != refusalByte || got[1] != versionByte || len(got) > len(packet) {
		t.Errorf("a packet of another version was answered with %x", got)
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
		n.Send(datagram(1), a.self)
		a.await(t, n, datagram(1))
	}
	a.Admit(next.Roster)
	b.Admit(next.Roster)
	retired.Send(datagram(2), a.self)
	if newTap(t).play(a); len(a.Inbox()) > 0 {
		t.Error("a retired witness was heard")
	}
	b.Send(datagram(3), a.self)
	a.await(t, b, datagram(3))
}

// Whichever of its keys the peer holds or knows of, the first packet gets through.
func TestNewKeyLosesNothing(t *testing.T) {
	t.Parallel()
	next := testnet.Generation(2, 2, 2)
	a := start(t, "w0", "127.0.0.1:0", network.TransportKeys[0], next.TransportKeys[0])
	a.Admit(next.Roster, network.Roster)
	behind, ahead := witness(t, 2), start(t, "w1", "127.0.0.1:0", next.TransportKeys[1])
	ahead.Admit(next.Roster)
	for _, n := range []*testNode{behind, ahead} {
		a.Locate(n.self, n.Address())
		a.Send(datagram(1), n.self)
		n.await(t, a, datagram(1))
		n.Send(datagram(2), a.self)
		a.await(t, n, datagram(2))
	}
}

// The peer has restarted since, and so knows neither the old key nor the node's address.
func TestANodeThatMissedItsChangeOfKeysIsHeard(t *testing.T) {
	t.Parallel()
	next := network.Edited(2, func(i int, w *cosign.Witness) {
		if i == 0 {
			w.TransportKey = testnet.Generation(2, 2, 2).Roster.Witnesses[0].TransportKey
		}
	})
	a, b := start(t, "w0", "127.0.0.1:0", network.TransportKeys[0], testnet.Generation(2, 2, 2).TransportKeys[0]), witness(t, 1)
	b.Admit(next.Roster)
	a.Locate(b.self, b.Address())
	a.Send(datagram(1), b.self)
	b.await(t, a, datagram(1))
	b.Send(datagram(2), a.self)
	a.await(t, b, datagram(2))
}

// Two nodes that have always used the old keys shut the old roster out at different times.
func TestRetiringAKeyLosesNothing(t *testing.T) {
	t.Parallel()
	next := testnet.Generation(2, 2, 2)
	a := start(t, "w0", "127.0.0.1:0", network.TransportKeys[0], next.TransportKeys[0])
	b := start(t, "w1", "127.0.0.1:0", network.TransportKeys[1], next.TransportKeys[1])
	new(link).join(t, a, b)
	exchange := func(n uint64) {
		a.Send(datagram(n), b.self)
		b.await(t, a, datagram(n))
		b.Send(datagram(n), a.self)
		a.await(t, b, datagram(n))
	}
	exchange(1)
	a.Admit(next.Roster, network.Roster)
	b.Admit(next.Roster, network.Roster)
	exchange(2)
	b.Admit(next.Roster)
	exchange(3)
}

func TestForgedAndReplayedPackets(t *testing.T) {
	t.Parallel()
	a, b, c, attacker := witness(t, 0), witness(t, 1), witness(t, 2), newTap(t)
	packet := attacker.record(a, b.self, datagram(1))
	for i := range packet {
		forged := slices.Clone(packet)
		forged[i] ^= 0x10
		attacker.play(b, forged, packet[:i])
	}
	attacker.play(a, packet) // reflected
	attacker.play(c, packet)
	for _, n := range []*testNode{a, b, c} {
		if s := n.Stats(); len(n.Inbox()) > 0 || s.Malformed > 0 || n != a && n.known() > 0 {
			t.Errorf("%s was taken in: %+v", n.self, s)
		}
	}
	if attacker.play(b, packet, packet); len(b.Inbox()) != 1 {
		t.Errorf("the genuine packet was delivered %d times", len(b.Inbox()))
	}
}

func TestEarlierLifeMustProveItself(t *testing.T) {
	t.Parallel()
	n, attacker := witness(t, 0), newTap(t)
	old := attacker.record(witness(t, 1), n.self, datagram(1))
	// The next life is of a clock that is far ahead, and the last of one put right.
	fast, last := witness(t, 1), witness(t, 1)
	fast.inspect(n, func(p *peer) bool { p.life = newLife(time.Now().Add(time.Hour)); return true })
	future := attacker.record(fast, n.self, datagram(2))
	attacker.play(n, future)
	n.await(t, fast, datagram(2))

	last.Locate(n.self, n.Address())
	last.insist(t, n, datagram(3))
	attacker.play(n, old, future)
	for len(n.Inbox()) > 0 {
		if d := <-n.Inbox(); !reflect.DeepEqual(d.Message, datagram(3)) {
			t.Errorf("a recording was delivered: %+v", d.Message)
		}
	}
	n.Send(datagram(4), last.self) // and not to where the recordings came from
	last.await(t, n, datagram(4))
}

func TestReplicasTakeNoRecordingAfterARestart(t *testing.T) {
	t.Parallel()
	a, b, attacker := replica(t), replica(t), newTap(t)
	meet(a, b)
	recorded := attacker.record(a, b.self, datagram(1))
	attacker.play(b, recorded) // to a replica that has never heard of a
	a.Locate(b.self, b.Address())
	a.Send(stream(2), b.self)
	for i := range 2 {
		select {
		case d := <-b.Urgent():
			if !reflect.DeepEqual(d.Message, stream(uint64(2+i))) {
				t.Fatalf("got %+v", d.Message)
			}
		case <-time.After(waitLimit):
			t.Fatal("the replicas never met")
		}
		attacker.play(b, recorded)
		a.Send(stream(3), b.self)
	}
}

func TestWindow(t *testing.T) {
	var w window
	seen, base := map[uint64]bool{}, uint64(0)
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		if base += random.Uint64N(3); random.IntN(5000) == 0 {
			base += random.Uint64N(5000)
		}
		counter := base + random.Uint64N(1500)
		mustAdmit := !seen[counter] && counter+960 > w.highest
		if admitted := w.admit(counter); admitted && seen[counter] || mustAdmit && !admitted {
			t.Fatalf("counter %d, highest %d: admitted is %v", counter, w.highest, admitted)
		} else if admitted {
			seen[counter] = true
		}
	}
}
