package transport

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// apart returns two witnesses that reach a replica, and not each other.
func apart(t *testing.T) (a, b, r *testNode) {
	a, b, l := pair(t)
	l.setCut(true, true)
	r = replica(t)
	for _, w := range []*testNode{a, b} {
		w.insist(t, r, datagram(1))
		r.insist(t, w, datagram(1))
	}
	return a, b, r
}

func TestASampleGoesByWayOfAReplica(t *testing.T) {
	t.Parallel()
	a, b, r := apart(t)
	ask, answer := &wire.AskPending{Nonce: 1}, &wire.Pending{Nonce: 1, Certificate: make([]byte, 3*wire.OnePacket)}
	a.Send(ask, b.self)
	if newTap(t).play(r); r.Stats().Detoured > 0 {
		t.Error("the first try took a detour")
	}
	a.Send(ask, b.self)
	b.await(t, a, ask)
	b.Send(answer, a.self)
	a.await(t, b, answer)

	a.Send(paced(1), b.self) // which a replica could supply itself
	a.Send(&wire.Gossip{Published: 2}, b.self)
	if d := <-b.Inbox(); wire.KindOf(d.Message).Name != "Gossip" || len(r.Inbox()) > 0 {
		t.Errorf("got %+v", d)
	}
}

func TestAReplicaCannotForgeOrRepeatADetour(t *testing.T) {
	t.Parallel()
	a, b, r := apart(t)
	frame := slices.Concat([]byte{detourFrame}, b.id[:], newTap(t).record(a, b.self, datagram(2)))
	forged := slices.Clone(frame)
	forged[len(forged)-1]++
	r.inspect(b, func(p *peer) bool { p.emit(p.route(), time.Now(), forged, frame, frame); return true })
	b.await(t, a, datagram(2))
	if newTap(t).play(b); len(b.Inbox()) > 0 {
		t.Errorf("got %+v too", <-b.Inbox())
	}
}

func TestDetoursAreRationed(t *testing.T) {
	t.Parallel()
	a, b, r := apart(t)
	now := time.Now()
	frame := slices.Concat([]byte{detourFrame}, b.id[:], make([]byte, 500-costOf(1+len(b.id))))
	r.with(b.self, func(p *peer) { p.proven = true })
	for range 5000 {
		r.passOn(a.self, frame, now)
	}
	if passed := r.Stats().Detoured; float64(passed)*500 != wire.DetourBurst.Seconds()*(wire.Detours.Sure+wire.Detours.Each) {
		t.Errorf("%d were passed on at once", passed)
	}
}
