package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
)

func TestApprovalsAreKeptByTheRostersID(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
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
	propose(amended, "w2")
	propose(first.Roster, "w0", "w1")

	n.startWitness(first, 3)
	n.startWitness(first, 4)
	n.must(n.approve(n.leader(), 3, 3, first.Roster))
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.await(time.Minute, "an empty shelf", func() bool { _, sums := n.leader().Shelved(); return len(sums) == 0 })
}

// F5010. The next leader learns of the withdrawal only as a nonce that is struck.
func TestAWithdrawalAtALeaderThatIsCutOffKeepsTheApprovals(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	roster, old := n.successor(n.keys.Authority).Roster, n.leader()
	propose := func(r *replica, roster *cosign.Roster) error {
		return n.call(r, func(done func(error)) { r.ProposeRoster(roster, done) })
	}
	n.must(propose(old, roster))
	n.must(n.approve(old, 0, 0, roster))
	n.cut(old)
	if propose(old, nil) == nil {
		t.Fatal("the withdrawal has succeeded")
	}
	n.drop = nil
	n.recovers()
	r := n.leader()
	n.await(10*time.Second, "the withdrawal", func() bool { h, _, err := r.Handover(); return h == nil && err == nil })
	n.must(propose(r, roster))
	if h, _, err := r.Handover(); err != nil || !slices.Equal(h.Approved, []string{"w0"}) {
		t.Errorf("it should be approved by w0: %+v, %v", h, err)
	}
}
