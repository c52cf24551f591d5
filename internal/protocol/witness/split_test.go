package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

// A split is 31 witnesses, of which 12 lie: one fewer than could break promise 2. The liars keep quiet in
// gossip. No honest witness is cut off from another. The authority only keeps back addresses.
type split struct {
	*network
	honest []*node
}

// newSplit starts the witnesses anew. hidden says whether an honest one is denied the address of another, by their indexes.
func newSplit(t *testing.T, hidden func(from, whose int) bool) split {
	n := newNetwork(t, 31, 22)
	s, direct := split{n, n.nodes[:19]}, n.Path
	index := func(p core.Peer) int { return slices.IndexFunc(s.honest, func(w *node) bool { return w.name == p }) }
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch m := m.(type) {
		case *wire.Addresses:
			return direct(from, to, &wire.Addresses{Contacts: slices.DeleteFunc(slices.Clone(m.Contacts), func(c wire.Contact) bool {
				whose := index(core.Peer(c.Name))
				return index(to) >= 0 && whose >= 0 && hidden(index(to), whose)
			})})
		case *wire.Gossip, *wire.Evidence:
			if index(from) < 0 || index(to) < 0 {
				return nil, 0
			}
		}
		return direct(from, to, m)
	}
	for _, w := range n.nodes {
		w.disk = new(disk.Memory)
		n.check(Create(w.disk, string(w.name)))
		n.start(w)
	}
	n.Run(10 * time.Second)
	return s
}

func (s split) wantEvidenceWithin(limit time.Duration) {
	s.t.Helper()
	if !s.RunUntil(limit, func() bool { return slices.ContainsFunc(s.honest, func(w *node) bool { return len(w.Evidence()) > 0 }) }) {
		s.t.Errorf("honest witnesses have signed two statements at one number, and %v later none has evidence", limit)
	}
}

// The smaller half is the first 9. With the liars it is one short of the threshold.
func acrossTheHalves(from, whose int) bool { return from < 9 != (whose < 9) }

func TestBugTheAuthorityKeepsTwoViewsApart(t *testing.T) {
	t.Parallel()
	for addresses, keptBack := range map[string]bool{"given": false, "kept back while the samples are drawn": true} {
		t.Run(addresses, func(t *testing.T) {
			s := newSplit(t, func(from, whose int) bool { return keptBack && acrossTheHalves(from, whose) })
			keptBack = false
			s.Run(time.Second)
			left, right := s.honest[:9], s.honest[9:]
			s.wantPiece(left[0], s.propose(after(s.genesis, "a"), left...))
			s.wantPiece(right[0], s.propose(after(s.genesis, "b"), right...))
			s.wantEvidenceWithin(time.Minute)
		})
	}
}

// F47. No honest witness ever learns an address on the other side, so the smaller side signs nothing.
func TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart(t *testing.T) {
	t.Parallel()
	s := newSplit(t, acrossTheHalves)
	left, right := s.honest[:9], s.honest[9:]
	for range 3 {
		s.propose(after(s.genesis, "a"), left...)
		s.wantPiece(right[0], s.propose(after(s.genesis, "b"), right...))
		s.Run(time.Minute)
	}
	for _, w := range left {
		if status := w.Status(); status.Signed > 0 || status.MissingAddresses == 0 {
			t.Errorf("%s has the addresses of 21 witnesses, and needs 22: %+v", w.name, status)
		}
	}
}

// The least that two thresholds have in common is one honest witness. It may be shown no statement, have
// no address itself, and have been down while the others drew their samples.
func TestTwoSignersMeetAtTheOneWitnessThatBothKnow(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, then := range []string{"nothing more", "a successor", "a certificate"} {
		t.Run(then, func(t *testing.T) {
			const common = 18
			sampling := true
			s := newSplit(t, func(from, whose int) bool {
				if whose == common {
					return sampling || from != 0 && from != 9
				}
				return from == common || acrossTheHalves(from, whose)
			})
			sampling = false
			s.Run(time.Second)
			first := after(s.genesis, "a")
			s.wantPiece(s.honest[0], s.propose(first, s.honest[0]))
			switch then {
			case "a successor":
				s.wantPiece(s.honest[0], s.propose(after(first, "a"), s.honest[0]))
			case "a certificate":
				s.send(s.certificate(first), s.honest[0])
			}
			s.wantPiece(s.honest[9], s.propose(after(s.genesis, "b"), s.honest[9]))
			s.wantEvidenceWithin(10 * time.Minute)
		})
	}
}

// In a large roster, two lone signers may have drawn nobody in common.
func TestAStampIsPassedOnByThoseWhoWereShownNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 5, 4)
	n.lose = func(from, to core.Peer, _ wire.Message) bool { // w0 to w4 hear only their neighbours
		return !from.IsReplica() && !to.IsReplica() && max(from[1], to[1])-min(from[1], to[1]) > 1
	}
	n.wantPiece(n.nodes[0], n.propose(after(n.genesis, "a"), n.nodes[0]))
	n.wantPiece(n.nodes[4], n.propose(after(n.genesis, "b"), n.nodes[4]))
	split{n, n.nodes}.wantEvidenceWithin(time.Minute)
}

func TestAForgedStampInGossipIsNotKept(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 3)
	w, forged := n.nodes[0], n.proposal(after(n.genesis, "c"), 0).Stamp
	forged.Signature[0]++
	for i, stamp := range []cosign.Stamp{forged, n.proposal(after(n.genesis, "a"), 0).Stamp, n.proposal(after(n.genesis, "b"), 0).Stamp} {
		w.Receive(n.nodes[1+i].name, &wire.Gossip{Stamp: stamp})
	}
	n.wantEvidence(cosign.TwoStamps, w)
}
