package transport

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// confirmedPair returns two nodes that are ready for express packets.
func confirmedPair(t *testing.T) (a, b *testNode, l *link) {
	a, b, l = pair(t)
	a.Keep([]core.Peer{b.self})
	a.insist(t, b, stream(0))
	b.insist(t, a, stream(0))
	return a, b, l
}

func TestProposalsBypassQUIC(t *testing.T) {
	t.Parallel()
	a, b, _ := confirmedPair(t)
	streamed := func() (at time.Time) {
		a.inspect(b, func(p *peer) bool { at = p.current().streamed; return true })
		return at
	}
	before := streamed()
	for _, size := range []int{1, 2000, 20_000, 30_000} {
		a.insist(t, b, &wire.Proposal{Changes: bytes.Repeat([]byte{9}, size)})
		if bypassed := streamed().Equal(before); bypassed != (size < maxShards*maxShard) {
			t.Errorf("%d bytes: bypassed is %v", size, bypassed)
		}
	}
}

func TestExpressPacketFindsARestartedPeer(t *testing.T) {
	t.Parallel()
	a, b, l := confirmedPair(t)
	b.crash()
	b = witness(t, 1)
	l.plug(1, b)
	smallest := &wire.Held{Number: 2}
	a.Send(smallest, b.self) // once, and under keys that are gone
	b.await(t, a, smallest)
}

func TestForgedAndReplayedPackets(t *testing.T) {
	t.Parallel()
	a, b, _ := confirmedPair(t)
	var packet []byte
	var remote netip.AddrPort
	b.inspect(a, func(p *peer) bool { remote = p.current().remote; return true })
	a.inspect(b, func(p *peer) bool {
		fragment := fragments(wire.Encode(datagram(1)))
		packet = make([]byte, expressHead+len(fragment[0])+tagSize)
		p.current().express(fragment, packet, time.Now())
		return true
	})
	b.await(t, a, datagram(1))

	b.receive(slices.Clone(packet), remote)
	a.receive(slices.Clone(packet), remote) // reflected
	for i := 1; i < len(packet); i++ {
		forged := slices.Clone(packet)
		forged[i] ^= 0x10
		b.receive(forged, remote)
	}
	for _, n := range []*testNode{a, b} {
		for len(n.Inbox()) > 0 {
			if d := <-n.Inbox(); wire.LaneOf(d.Message) == wire.Datagram {
				t.Errorf("%s took %+v", n.self, d)
			}
		}
	}
	if b.Stats().Malformed > 0 {
		t.Error("the honest sender was blamed")
	}
}

func TestFloodLosesOnlyItsOwn(t *testing.T) {
	t.Parallel()
	liar, n, _ := confirmedPair(t)
	honest := witness(t, 2)
	honest.Locate(n.self, n.Address())
	honest.insist(t, n, stream(0))
	n.insist(t, honest, stream(0))
	eventually(t, "the flood overflows", func() bool {
		for range 50 {
			liar.Send(datagram(1), n.self)
		}
		return n.inspect(liar, func(p *peer) bool { return len(p.backlog) > 30 })
	})
	honest.Send(datagram(2), n.self)
	n.await(t, honest, datagram(2))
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

// FuzzFragments sends a message with its fragments shuffled and one of them lost,
// and then hands the assembler the message itself as if it were fragments.
func FuzzFragments(f *testing.F) {
	for _, size := range []int{1, maxShard, maxShard + 1, 2*maxShard + 1, maxShards * maxShard} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		f.Add(data, uint64(size))
	}
	f.Add([]byte{0, 2, 0, 8, 1, 2, 3, 4, 2, 2, 0, 8, 5, 6, 7, 8}, uint64(0))
	f.Fuzz(func(t *testing.T, data []byte, seed uint64) {
		if len(data) == 0 || len(data) > maxShards*maxShard {
			return
		}
		var as assembler
		var got [][]byte
		all := fragments(data)
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(all))
		if len(all) > 3 {
			order = order[seed%2:]
		}
		for _, i := range order {
			if whole, err := as.add(uint64(100+i), all[i], time.Time{}); err != nil || expressHead+len(all[i])+tagSize > packetSize {
				t.Fatalf("a fragment of %d bytes: %v", len(all[i]), err)
			} else if whole != nil {
				got = append(got, whole)
			}
		}
		if len(got) != 1 || !bytes.Equal(got[0], data) {
			t.Fatalf("%d messages came out", len(got))
		}
		for fragment := range slices.Chunk(data, 8) {
			if as.add(uint64(fragment[0])+seed%2, fragment, time.Time{}); len(as) > maxAssemblies {
				t.Fatal("too many assemblies")
			}
		}
	})
}
