package sim

import (
	"slices"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
)

// A succession is a change of roster in which the scenario's last witness takes
// the place of the last but one. The ledger checks approvals itself, so those
// are real BLS, and so are the rosters' keys.
type succession struct {
	keys      *testnet.Network // of every witness, under the first roster
	everyone  []cosign.Witness
	next      *cosign.Roster
	message   []byte
	approvals []cosign.Signature
}

// successions holds one for each size of storm, which every seed shares.
var successions sync.Map

func successionFor(witnesses, threshold int) *succession {
	size := [2]int{witnesses, threshold}
	if s, ok := successions.Load(size); ok {
		return s.(*succession)
	}
	keys := testnet.New(witnesses, threshold)
	s, listings, last := &succession{keys: keys, everyone: keys.Roster.Witnesses}, keys.Roster.Listings(), witnesses-1
	format := func(generation uint64, listings []cosign.Listing) []byte {
		return cosign.FormatRoster(testnet.Origin, generation, keys.Authority.Verifier(), threshold, listings)
	}
	keys.Roster = testnet.Must(cosign.ParseRoster(format(1, listings[:last])))
	s.next = testnet.Must(keys.Roster.ParseSuccessor(format(2, slices.Delete(listings, last-1, last))))
	s.message = cosign.ApprovalMessage(keys.Roster.ID(), s.next.ID())
	for _, key := range keys.Keys[:threshold] {
		s.approvals = append(s.approvals, key.Sign(s.message))
	}
	successions.Store(size, s)
	return s
}

// retires reports whether n is the witness that leaves.
func (s *succession) retires(n *node) bool { return s != nil && n.id == len(s.everyone)-2 }

// awaitsSitOuts reports whether the next roster is yet to take office, and too many of it sit out for that.
func (s *succession) awaitsSitOuts(w *world) bool {
	if s == nil {
		return false
	}
	left := len(s.next.Witnesses)
	for _, n := range w.nodes {
		m, runs := n.server.(*witness.Witness)
		if runs && !s.retires(n) && m.Ledger().Head().Roster.Generation == 1 && (n.sitsOut() || m.Status().Hindrance == witness.SittingOut) {
			left--
		}
	}
	return left < s.next.Threshold
}

// operate plays the operators, who propose and approve until it is done.
func (s *succession) operate(w *world, from time.Duration) {
	done := false
	w.every(w.zero+from, 500*time.Millisecond, func() bool {
		n := w.byName[w.replicas[w.rand.IntN(len(w.replicas))]]
		n.call(func() {
			replica := n.server.(*authority.Replica)
			if done = done || replica.Ledger().Head().Roster.ID() == s.next.ID(); done {
				return
			}
			replica.ProposeRoster(s.next, func(error) {})
			for i, approval := range s.approvals {
				replica.Approve(s.everyone[i].Name, approval, func(error) {})
			}
		})
		return !done
	})
	w.at(w.zero+w.scenario.End(), func() {
		if !done && w.storm.recovered == 0 {
			w.fail(history.Stalled, "the roster was approved, and never handed over to: the leader waits for %q", w.handoverWaitsFor())
		}
	})
}

func (w *world) handoverWaitsFor() (obstacles []string) {
	for _, name := range w.replicas {
		if r, runs := w.byName[name].server.(*authority.Replica); runs && r.Status().Leading {
			obstacles = r.Status().Handover.WaitsFor
		}
	}
	return obstacles
}
