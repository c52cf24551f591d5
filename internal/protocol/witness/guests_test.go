package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// The next roster has another authority, other keys for w0 to w3, and two newcomers.
func TestOnlyTheNewcomersOfAnApprovedRosterAreGuests(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, next, other := n.nodes[0], testnet.Generation(2, 6, 4).Roster, testnet.Generation(2, 5, 4).Roster
	n.advance(n.genesis, 1, n.nodes...)
	approved := func(file, named, signed *cosign.Roster) *wire.Approved {
		a := n.keys.Approve(signed).Approvals
		return &wire.Approved{File: w.fetcher.Put(file.Bytes()), Roster: named.ID(), Signers: a.Signers, Signature: a.Signature}
	}
	want := func(when string, guests ...string) {
		t.Helper()
		var got []string
		for _, r := range n.Admitted(w.name)[1:] {
			if r.Authority != n.keys.Roster.Authority {
				t.Errorf("%s, another authority is admitted", when)
			}
			for _, guest := range r.Witnesses {
				got = append(got, guest.Name)
			}
		}
		if !slices.Equal(got, guests) {
			t.Fatalf("%s, the guests are %q", when, got)
		}
	}
	few := approved(next, next, next)
	few.Signers = cosign.NewSet(4)
	few.Signers.Add(0)
	few.Signature = n.keys.Keys[0].Sign(cosign.ApprovalMessage(n.keys.Roster.ID(), next.ID()))
	for name, m := range map[string]*wire.Approved{
		"with too few approvals": few, "with another roster's approvals": approved(next, next, other),
		"with another roster's file": approved(next, other, other), "with an empty message": {},
	} {
		n.send(m, w)
		want(name)
	}

	n.send(approved(next, next, next), w)
	want("with the approvals", "w4", "w5")
	served := w.Status().Catchup.Served
	w.Receive("w4", &wire.AskCertificates{First: 1, Count: 1})
	if w.Status().Catchup.Served != served+1 {
		t.Error("a guest gets no certificate")
	}
	for from, member := range map[core.Peer]bool{"w4": false, "w1": true} {
		w.gossip.offsets = nil
		if w.Receive(from, w.view()); (len(w.gossip.offsets) > 0) != member {
			t.Errorf("after the gossip of %s, the clocks noted are %v", from, w.gossip.offsets)
		}
	}
	n.Run(core.Retirement / 2)
	n.send(approved(next, next, next), w)
	n.Run(core.Retirement - time.Second)
	want("while the leader repeats them", "w4", "w5")
	n.Run(5 * time.Second)
	want("after a withdrawal")
}
