package transport

import (
	"testing"
	"time"
)

// A recording is doubted, and so draws a ping to wherever it came from. That must
// not use up the ping with which the replica itself would be believed.
func TestRecordingsCannotKeepReplicasApart(t *testing.T) {
	t.Parallel()
	a, b, attacker := replica(t), replica(t), newTap(t)
	meet(a, b)
	recorded, _ := parseSealed(attacker.record(a, b.self, datagram(1)))
	a.Locate(b.self, b.Address())
	// It is as if the recording came every moment for the next hour.
	for _, at := range []time.Time{time.Now(), time.Now().Add(time.Hour)} {
		b.inspect(a, func(p *peer) bool {
			frame, key := recorded.open(nil, p.sharedKeys())
			p.receive(recorded, frame, key, route{remote: attacker.addr()}, at)
			return true
		})
	}
	a.Send(stream(2), b.self)
	select {
	case <-b.Urgent():
	case <-time.After(waitLimit):
		t.Fatal("the replicas never met")
	}
}

// Whoever has drawn such a ping can pass it on to the peer, and the answer back.
func TestRecordingsCannotMoveAPeer(t *testing.T) {
	t.Parallel()
	n, attacker := witness(t, 0), newTap(t)
	old := attacker.record(witness(t, 1), n.self, datagram(1))
	other := witness(t, 1)
	n.Locate(other.self, other.Address())
	other.Locate(n.self, n.Address())
	other.insist(t, n, datagram(2))

	attacker.WriteToUDPAddrPort(old, n.addr())
	for range 20 {
		packet := make([]byte, maxPacket)
		attacker.SetReadDeadline(time.Now().Add(2 * pingEvery))
		size, from, err := attacker.ReadFromUDPAddrPort(packet)
		if err != nil {
			break
		}
		to := n
		if from == n.addr() {
			to = other
		}
		attacker.WriteToUDPAddrPort(packet[:size], to.addr())
	}
	attacker.play(n)
	attacker.play(other)
	moved := func(p *peer) bool { return p.addr == attacker.addr() }
	if n.inspect(other, moved) || other.inspect(n, moved) {
		t.Error("packets now go to the attacker")
	}
}

func TestSilentPeerIsSoughtAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	n, home, away := witness(t, 0), witness(t, 1), witness(t, 1)
	n.Locate(home.self, home.Address())
	away.Locate(n.self, n.Address())
	away.insist(t, n, datagram(1))
	eventually(t, "it is followed", func() bool { return n.inspect(away, func(p *peer) bool { return p.addr == away.addr() }) })
	away.Close()

	n.withEach(func(p *peer) { p.tidy(time.Now().Add(time.Minute)) })
	n.insist(t, home, datagram(2))
}
