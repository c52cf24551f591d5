package transport

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// FuzzPacket throws packets at a node, which must deliver none of them.
func FuzzPacket(f *testing.F) {
	n, other := idle(f), newTap(f)
	f.Add(append([]byte{probeByte}, make([]byte, probeSize-1)...))
	f.Add([]byte{refusalByte, versionByte, 'w'})
	f.Add(other.record(witness(f, 1), "w2", datagram(1)))
	f.Add(other.record(replica(f), "w2", stream(1)))
	f.Add(askPacket(askNonce{}))
	f.Add(append(append([]byte{introByte}, make([]byte, 16)...), wire.Marshal(&credential{name: "@x", endorsements: make([]endorsement, 1)})...))
	from := netip.MustParseAddrPort(other.LocalAddr().String())
	f.Fuzz(func(t *testing.T, packet []byte) {
		if len(packet) > 0 {
			n.receive(n.socket, bytes.Clone(packet), route{remote: from})
		}
		if len(n.Inbox())+len(n.Urgent()) > 0 || n.known() > 0 {
			t.Fatal("a packet without a key got through")
		}
	})
}

// idle returns a node that does not read its socket, so that a test can stand in for the reader.
func idle(t testing.TB) *testNode {
	n := listen(t, "w0", "127.0.0.1:0", network.TransportKeys[0])
	n.keyring.admit([]*cosign.Roster{network.Roster})
	return n
}

var shardedLanes = []wire.Lane{wire.Paced, wire.Stream}

// FuzzFrames hands a node whatever frames a dishonest peer cares to seal, each
// after its length, while it is sending that peer a message.
func FuzzFrames(f *testing.F) {
	for _, lane := range shardedLanes {
		var frames []byte
		for _, frame := range shardFrames(new([]byte), 1, wire.Encode(part(1, 300)), 100, lane) {
			frames = append(append(frames, byte(len(frame))), frame...)
		}
		f.Add(frames)
	}
	f.Add([]byte{6, receiptFrame, 0, 0, 0, 7, 3, 1, keepFrame, 2, pingFrame, 9, 2, pongFrame, 9})
	n, from := idle(f), netip.MustParseAddrPort(newTap(f).LocalAddr().String())
	f.Fuzz(func(t *testing.T, frames []byte) {
		p, now := newPeer(n.Transport, "w1"), time.Now()
		p.use(func(p *peer) {
			p.send(wire.Bulk, shardFrames(new([]byte), 7, make([]byte, 5000), 1000, wire.Bulk), now)
			nonce := append(bytes.Repeat([]byte{1}, len(life{})), make([]byte, 8)...)
			for len(frames) > 1 && frames[0] > 0 {
				size := min(int(frames[0]), len(frames)-1)
				nonce[len(nonce)-1]++
				p.receive(sealed{nonce: nonce}, bytes.Clone(frames[1:1+size]), keyPair{}, route{remote: from}, now)
				if frames = frames[1+size:]; len(p.partial) > wire.MaxInTransit || p.held > ampleRoom {
					t.Fatalf("%d messages hold %d bytes", len(p.partial), p.held)
				}
			}
			p.forgetAssemblies()
			p.forgotten = true
		})
		for len(n.Inbox()) > 0 {
			<-n.Inbox()
		}
	})
}

// FuzzShards sends a message with its shards shuffled, and as many lost as there are parities.
func FuzzShards(f *testing.F) {
	const room = 100
	for _, size := range []int{1, room, room + 1, 2*room + 1, 40 * room} {
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		for seed := range uint64(60) {
			f.Add(data, seed)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, seed uint64) {
		if len(data) > 248*room {
			return
		}
		frames := shardFrames(new([]byte), 1, data, room, shardedLanes[seed%2])
		var a assembly
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(frames)) {
			s, err := parseShard(frames[i])
			if err != nil || len(s.data) > room {
				t.Fatalf("a shard of %d bytes: %v", len(s.data), err)
			}
			a.shape = s.shape
			if a.add(s); len(a.order) == a.shards {
				break
			}
		}
		if !bytes.Equal(a.message(), data) {
			t.Fatal("another message came out")
		}
	})
}
