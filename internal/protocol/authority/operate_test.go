package authority_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

func withRealKeys(n *network) {
	n.keys, n.crypto = testnet.New(4, 3), func() core.Crypto { return new(core.BLS) }
}

// successor drops the first witness, adds two, and names key as the authority's.
func (n *network) successor(key *cosign.AuthorityKey) *testnet.Network {
	old, more := n.keys, testnet.Generation(2, 6, 4)
	listings := slices.Concat(old.Roster.Listings()[1:], more.Roster.Listings()[4:])
	return &testnet.Network{
		Roster: testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, key.Verifier(), 4, listings))),
		Keys:   slices.Concat(old.Keys[1:], more.Keys[4:]), TransportKeys: slices.Concat(old.TransportKeys[1:], more.TransportKeys[4:]),
	}
}

func (n *network) approve(r *replica, witness, signer int, next *cosign.Roster) error {
	signature := n.keys.Keys[signer].Sign(cosign.ApprovalMessage(n.keys.Roster.ID(), next.ID()))
	return n.call(r, func(done func(error)) { r.Approve(n.keys.Roster.Witnesses[witness].Name, signature, done) })
}

func TestTheRosterAndTheAuthoritysKeyChangeWithoutAGap(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	next, r := n.successor(key), n.followers()[0]
	generation := func() uint64 { return r.Status().Generation }
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))

	if err := n.approve(r, 0, 1, next.Roster); !errors.Is(err, authority.ErrInvalid) {
		t.Errorf("an approval in another's name: %v", err)
	}
	n.must(n.approve(r, 0, 0, next.Roster))
	n.must(n.approve(r, 1, 1, next.Roster))
	n.must(n.approve(r, 1, 1, next.Roster))
	old := n.leader()
	n.kill(old)
	n.start(old)
	n.recovers()
	if h, _, err := old.Handover(); err != nil || len(h.Approved) != 2 || h.Needed != 3 {
		t.Fatalf("after a restart: %+v, %v", h, err)
	}
	n.must(n.approve(r, 3, 3, next.Roster))
	if n.publishes(5, 6*time.Second); generation() != 1 {
		t.Fatal("handed over to a roster of which too few are running")
	}

	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i := 0; i < 3; {
		n.insist(n.change("a"))
		if n.publishes(1, 1400*time.Millisecond); generation() == 2 {
			i++
		} else if n.head() > 60 {
			t.Fatal("no handover")
		}
	}
	if h, _, err := r.Handover(); h != nil || err != nil {
		t.Errorf("still proposed: %+v, %v", h, err)
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}

// F5009. Each process begins with the older version.
func TestAWithdrawnRosterKeepsItsApprovalsInAnyVersion(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	r, next := n.replicas[0], n.successor(n.keys.Authority).Roster
	propose := func(roster *cosign.Roster) error {
		return n.call(r, func(done func(error)) { r.ProposeRoster(roster, done) })
	}
	if err := propose(testnet.Generation(2, 4, 3).Roster); !errors.Is(err, authority.ErrInvalid) {
		t.Errorf("a roster that names a key which the replica lacks: %v", err)
	}
	n.must(propose(next))
	n.must(n.approve(r, 0, 0, next))
	n.must(propose(nil))
	if err := n.approve(r, 1, 1, next); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("an approval of nothing: %v", err)
	}
	n.must(propose(next))
	if h, _, _ := r.Handover(); len(h.Approved) != 1 || r.Status().Version != 7 {
		t.Errorf("approved by %v, in version %d", h.Approved, r.Status().Version)
	}
}

func TestEveryReplicaIsReplacedWhileTheLogGoesOn(t *testing.T) {
	n := newNetwork(t, 3)
	for range 3 {
		via, old, fresh := n.followers()[0], n.running()[0], n.newReplica()
		n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
		n.start(fresh)
		if n.Run(2 * time.Second); fresh.Serving() {
			t.Fatal("a replica joined by itself")
		}
		n.must(n.call(via, func(done func(error)) { via.AddReplica(string(fresh.peer[1:]), done) }))
		n.recovers()
		n.must(n.call(fresh, func(done func(error)) { fresh.RemoveReplica(string(old.peer[1:]), done) }))
		n.insist(n.change("a"))
		n.publishes(3, 4*time.Second)
		n.kill(old)
	}
	n.kill(n.leader())
	n.kill(n.followers()...)
	r := n.running()[0]
	n.Run(2 * time.Second)
	if err := n.call(r, func(done func(error)) { r.ExpelReplica(r.Address(), done) }); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("removing the last that runs: %v", err)
	}
}

func TestEvidenceIsCheckedAndKept(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	twoStamps := func(key *cosign.AuthorityKey) *wire.Evidence {
		a := key.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{1}}, cosign.Hash{1}, n.keys.Roster.ID(), 1)
		b := key.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{2}}, cosign.Hash{2}, n.keys.Roster.ID(), 1)
		return &wire.Evidence{Text: cosign.NewTwoStamps(&a, &b).Bytes()}
	}
	if r.Receive("w0", twoStamps(testnet.Generation(2, 1, 1).Authority)); len(r.Evidence()) != 0 {
		t.Fatal("kept evidence that another key signed")
	}
	r.disk.OnWrite(func(op disk.Op) disk.Fault {
		if len(r.Evidence()) > 0 {
			t.Errorf("it is served before the %s of its file", op.Kind)
		}
		return disk.Works
	})
	r.Receive("w1", twoStamps(n.keys.Authority))
	r.disk.OnWrite(nil)
	n.kill(r)
	if n.start(r); len(r.Evidence()) != 1 {
		t.Fatal("the evidence is gone")
	}
}

// It is killed between the rename of the file and the sync of the folder, and later loses its power.
func TestEvidenceThatIsFoundAtAStartIsSynced(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	stamp := func(b byte) *cosign.Stamp {
		return new(n.keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{b}}, cosign.Hash{b}, n.keys.Roster.ID(), 1))
	}
	r.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op == (disk.Op{Kind: "sync"}) {
			return disk.Lost
		}
		return disk.Works
	})
	r.Receive("w1", &wire.Evidence{Text: cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes()})
	left := r.disk.Clone()
	for _, after := range []string{"the kill", "the power cut"} {
		n.kill(r)
		r.disk = left
		if n.start(r); len(r.Evidence()) != 1 {
			t.Fatalf("the evidence is gone after %s", after)
		}
		left = r.disk.Clone()
		left.Crash(nil)
	}
}

func TestAWitnessCannotPassForAReplica(t *testing.T) {
	n := newNetwork(t, 3)
	leader, follower := n.leader(), n.followers()[0]
	var forward wire.Message
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, is := m.(*wire.Forward)
		if is {
			forward = m
		}
		return is
	}
	if n.submit(follower, n.change("a")) == nil {
		t.Fatal("acknowledged")
	}
	leader.Receive("w0", forward) // the audit would find the change in the snapshot
}

func TestEvidenceOutlastsACrashOnAFullDisk(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	stamp := func(b byte) *cosign.Stamp {
		return new(n.keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{b}}, cosign.Hash{b}, n.keys.Roster.ID(), 1))
	}
	testnet.Must(0, disk.MakeReserve(r.disk))
	r.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Name == "evidence.new" {
			return disk.Lost
		}
		return disk.Works
	})
	r.Receive("w1", &wire.Evidence{Text: cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes()})
	for range 2 {
		n.kill(r)
		if n.start(r); len(r.Evidence()) != 1 {
			t.Fatal("the evidence is gone")
		}
	}
}
