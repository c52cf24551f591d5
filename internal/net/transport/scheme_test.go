package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A scheme is a few frames, which a dishonest witness sends in turn for as long as it likes.
// The gangs of package liar play with messages, and cannot reach these.
type scheme struct {
	frames [][]byte
	every  time.Duration
}

// drawScheme draws one against a node that is sending the message of that serial.
func drawScheme(r *rand.Rand, serial uint32, shards int) scheme {
	s := scheme{every: time.Millisecond << r.IntN(8)}
	for range 1 + r.IntN(4) {
		var frame []byte
		switch r.IntN(6) {
		case 0:
			frame = append([]byte{pingFrame}, make([]byte, r.IntN(2)*r.IntN(1000)+16)...)
		case 1:
			frame = shardFrames(new([]byte), r.Uint32(), wire.Encode(part(1, r.IntN(3000))), shardRoom, wire.Bulk)[0]
		default: // a receipt for a range of shards, or for some of it
			var has shardSet
			for i, to, step := r.IntN(shards), r.IntN(shards), 1+r.IntN(2); i != to; i = (i + 1) % shards {
				if i%step == 0 {
					has.add(i)
				}
			}
			frame = append(binary.BigEndian.AppendUint32([]byte{receiptFrame}, serial), has[:]...)
		}
		s.frames = append(s.frames, frame)
	}
	return s
}

// FuzzSchemes holds whatever a replica sends to one witness to what has been paid for: the
// message, a part of what the witness has sent itself, and its upkeep.
func FuzzSchemes(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	from, message := newTap(f).addr(), wire.Encode(part(1, wire.MaxPart))
	f.Fuzz(func(t *testing.T, seed uint64) {
		const lasts = 5 * time.Second
		r, start, received := replica(t), time.Now(), 0
		frames, l := shardFrames(new([]byte), 7, message, shardRoom, wire.Bulk), newLife(start)
		s := drawScheme(rand.New(rand.NewPCG(seed, 0)), 7, len(frames))
		r.with("w1", func(p *peer) {
			p.addr, p.proven, p.roundTrip = from, true, time.Millisecond
			p.enqueue(wire.Bulk, frames, start)
			for i := range int(lasts / s.every) {
				frame := append([]byte{}, s.frames[i%len(s.frames)]...)
				received += costOf(len(frame))
				p.receive(sealed{nonce: binary.BigEndian.AppendUint64(l[:], uint64(i))}, frame, keyPair{}, route{remote: from}, start.Add(time.Duration(i)*s.every))
			}
			p.forgotten = true // so that no real timer acts
		})
		upkeep, stats := wire.Upkeep(wire.Replicas), r.Stats()
		paid := wire.Bulk.Cost(len(message))*51/50 + received/earnedPart + int((upkeep.Sure+upkeep.Each)*(lasts+wire.UpkeepBurst).Seconds())
		if sent := int(stats.BytesSent + ipOverhead*stats.PacketsSent); sent > paid {
			t.Errorf("%d frames in turn, one every %v, drew %d bytes, and %d were paid for", len(s.frames), s.every, sent, paid)
		}
	})
}
