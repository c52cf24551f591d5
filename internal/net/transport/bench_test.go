package transport

import (
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// harsh returns a link like those of the public scenarios.
func harsh(roundTrip time.Duration) *link {
	return &link{loss: 0.01, delay: roundTrip / 2, jitter: 10 * time.Millisecond}
}

// BenchmarkBatch sends 1.6 MB on the Bulk lane of a harsh link, and times small
// messages meanwhile.
func BenchmarkBatch(b *testing.B) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			from, to := witness(b, 0), witness(b, 1)
			harsh(roundTrip).join(b, from, to)
			var delays []time.Duration
			for b.Loop() {
				delays = append(delays, transfer(from, to, 200)...)
			}
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "ms-small-p50")
			b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "ms-small-p99")
		})
	}
}

// transfer moves that many chunks, and returns the delays of small messages.
func transfer(from, to *testNode, chunks int) (delays []time.Duration) {
	const window = 32
	for i := range min(window, chunks) {
		from.Send(bulk(uint64(i)), to.self)
	}
	ticker := time.NewTicker(25 * time.Millisecond)
	defer ticker.Stop()
	for received := 0; received < chunks; {
		select {
		case <-ticker.C:
			from.Send(datagram(uint64(time.Now().UnixNano())), to.self)
		case d := <-to.Inbox():
			if small, ok := d.Message.(*wire.Held); ok {
				delays = append(delays, time.Since(time.Unix(0, int64(small.Number))))
			} else if received++; received+window <= chunks {
				from.Send(bulk(uint64(received)), to.self)
			}
		}
	}
	return delays
}

// BenchmarkHeal cuts a busy link, and times the first answer after the cut ends.
func BenchmarkHeal(b *testing.B) {
	for _, cut := range []time.Duration{5 * time.Second, 45 * time.Second, 100 * time.Second} {
		b.Run(cut.String(), func(b *testing.B) {
			waits := make([]time.Duration, 20)
			var pairs sync.WaitGroup
			for i := range waits {
				leader, relay := witness(b, 2*i), witness(b, 2*i+1)
				l := harsh(200*time.Millisecond).join(b, leader, relay)
				leader.insist(b, relay, stream(0))
				pairs.Go(func() { waits[i] = heal(leader, relay, l, cut+time.Duration(i)*50*time.Millisecond) })
			}
			pairs.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "ms-p50")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "ms-worst")
		})
	}
}

// heal asks once a second, and returns the time from the end of a cut until an
// answer to a question that is not stale.
func heal(leader, relay *testNode, l *link, cut time.Duration) time.Duration {
	l.setCut(true, true)
	healed := time.Now().Add(cut)
	time.AfterFunc(cut, func() { l.setCut(false, false) })
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			leader.Send(&wire.Proposal{Stamp: cosign.Stamp{Time: now.UnixMilli()}, Statement: make([]byte, 700)}, relay.self)
		case d := <-relay.Inbox():
			if m, ok := d.Message.(*wire.Proposal); ok && time.Since(time.UnixMilli(m.Stamp.Time)) < 4*time.Second {
				relay.Send(datagram(1), leader.self)
			}
		case <-leader.Inbox():
			return time.Since(healed)
		}
	}
}

// BenchmarkMeeting times what one end pays before it can talk to a new peer.
func BenchmarkMeeting(b *testing.B) {
	k := newKeyring("w0", network.TransportKeys[:1])
	k.admit([]*cosign.Roster{network.Roster})
	for b.Loop() {
		clear(k.secrets)
		clear(k.shared)
		k.lookUp(idOf("w1"))
	}
}
