package transport

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// 500 liars, each of which has been sent one long answer, do one thing 20 times a second. The
// replica's pacer leaves 10 Mbit/s for all that it does not know of, and detours have half.
func TestLiarsDrawLittleOfWhichNoMachineKnows(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(serial uint32) []byte{
		"pings":      func(uint32) []byte { return append([]byte{pingFrame}, make([]byte, 16)...) },
		"long pings": func(uint32) []byte { return append([]byte{pingFrame}, make([]byte, 1000)...) },
		"empty receipts": func(serial uint32) []byte {
			return append(binary.BigEndian.AppendUint32([]byte{receiptFrame}, serial), 0)
		},
		"repeats": func(uint32) []byte {
			return shardFrames(new([]byte), 1, wire.Encode(new(wire.Held)), shardRoom, wire.Stream)[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, from, start := replica(t), newTap(t).addr(), time.Now()
			answer, l := shardFrames(new([]byte), 7, wire.Encode(part(1, 24<<10)), shardRoom, wire.Bulk), newLife(start)
			var before Stats
			for step := range uint64(9 * 20) {
				if step == 4*20 {
					before = r.Stats()
				}
				now := start.Add(time.Duration(step) * time.Second / 20)
				for i := range 500 {
					r.with(core.Peer(fmt.Sprint("liar", i)), func(p *peer) {
						if step == 0 {
							p.id, p.addr, p.proven, p.roundTrip = idOf("w1"), from, true, time.Millisecond // w1's key seals for all
							p.timer, p.dueAt = time.NewTimer(time.Hour), start                             // so that no real timer acts
							p.enqueue(wire.Bulk, answer, now)
						}
						p.receive(sealed{nonce: binary.BigEndian.AppendUint64(l[:], step)}, draw(7), keyPair{}, route{remote: from}, now)
					})
				}
			}
			after := r.Stats()
			bytes := after.BytesSent - before.BytesSent + ipOverhead*(after.PacketsSent-before.PacketsSent)
			if mbit := float64(bytes) * 8 / 5e6; mbit > 5.5 || before.BytesSent == 0 {
				t.Errorf("the liars drew %.1f Mbit/s", mbit)
			}
		})
	}
}
