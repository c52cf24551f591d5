package authority_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
)

func TestApprovalsAreKeptByTheRostersID(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	n.await(time.Minute, "the newest version", func() bool { return n.leader().Status().Version == wire.Version })
	first := n.successor(n.keys.Authority)
	amended := first.Edited(2, func(_ int, w *cosign.Witness) { w.Country = "SE" }).Roster
	propose := func(roster *cosign.Roster, approved ...string) {
		t.Helper()
		r := n.leader()
		n.must(n.call(r, func(done func(error)) { r.ProposeRoster(roster, done) }))
		if h, _, err := r.Handover(); roster != nil && (err != nil || !slices.Equal(h.Approved, approved)) {
			t.Fatalf("it should be approved by %v: %+v, %v", approved, h, err)
		}
	}
	propose(first.Roster)
	n.must(n.approve(n.leader(), 0, 0, first.Roster))
	n.must(n.approve(n.leader(), 1, 1, first.Roster))
	propose(amended)
	n.must(n.approve(n.leader(), 2, 2, amended))
	propose(nil)

	old := n.leader()
	n.kill(old)
	n.start(old)
	n.recovers()
	n.await(time.Minute, "the newest version", func() bool { return n.leader().Status().Version == wire.Version })
	propose(amended, "w2")
	propose(first.Roster, "w0", "w1")

	n.startWitness(first, 3)
	n.startWitness(first, 4)
	n.must(n.approve(n.leader(), 3, 3, first.Roster))
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.await(time.Minute, "an empty shelf", func() bool { _, sums := n.leader().Shelved(); return len(sums) == 0 })
}

// A replica of version 7 could not read such orders.
func TestNoAdministratorIsAddedBeforeVersion8(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	add := func(done func(error)) {
		r.AddToken(orders.Token{Name: "carol", Hash: [32]byte{1}, MayOrder: true}, done)
	}
	if err := n.call(r, add); !errors.Is(err, authority.ErrConflict) || r.Status().Version != 7 {
		t.Errorf("in version %d: %v", r.Status().Version, err)
	}
	n.await(time.Minute, "the newest version", func() bool { return r.Status().Version == wire.Version })
	n.must(n.call(r, add))
}
