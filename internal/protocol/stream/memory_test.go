package stream

import (
	"crypto/ed25519"
	"runtime"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// The cache counts segments, and not their bytes. A dishonest authority can make a witness hold 128
// of up to 256 MiB, twice each, and one small offer every few seconds keeps each of them: 64 GiB.
// Here they are of 4 MiB, to spare the test's machine.
func TestBugSegmentsFillAWitnesssMemory(t *testing.T) {
	prereq.Long(t)
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	n := newNetwork(t, 1)
	w, data, before := n.witnesses[0], n.random(4<<20), heap()
	var sent []cosign.Digest
	for i := range maxSegments {
		data[0] = byte(i)
		d := cosign.DigestOf(data)
		for block := range blocksIn(d.Size) {
			symbols, root := encode(d, data, block, unpacked)
			symbols[0].Sent = n.Wall().UnixMilli()
			signature := ed25519.Sign(n.keys.Authority.PrivateKey(), signed(n.keys.Roster.Origin, symbols[0], root))
			for _, s := range symbols[:shapeOf(d.Size, block, 0).k] {
				s.Sent = symbols[0].Sent
				copy(s.Signature[:], signature)
				m, _ := wire.Decode(wire.Encode(s))
				w.Receive(leader, m)
			}
		}
		sent = append(sent, d)
		n.Run(350 * time.Millisecond) // 100 Mbit/s
		for _, d := range sent {
			w.Receive(leader, &wire.Offer{Batch: d})
		}
		w.Tidy()
	}
	if grown := heap() - before; grown > 3*cosign.MaxBatch {
		t.Errorf("the witness holds %d MiB for %d MiB of segments that no statement names", grown>>20, len(sent)*len(data)>>20)
	}
	runtime.KeepAlive(n)
}
