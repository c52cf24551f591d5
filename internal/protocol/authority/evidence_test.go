package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

func TestEvidenceThatTheDiskRefusesOutlastsTheProcess(t *testing.T) {
	n := newNetwork(t, 1, func(n *network) { n.config.Mirror = new(disk.Memory) })
	r := n.replicas[0]
	stamp := func(b byte) *cosign.Stamp {
		return new(n.keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{b}}, cosign.Hash{b}, n.keys.Roster.ID(), 1))
	}
	r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	r.Receive("w1", &wire.Evidence{Text: cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes()})
	for range 2 {
		n.kill(r)
		r.disk.OnWrite(nil)
		if n.start(r); len(r.Evidence()) != 1 {
			t.Fatal("the evidence is gone")
		}
		n.config.Mirror = nil // the disk has it now
	}
}

func TestAReplicaThatWasAddedHearsOfEvidence(t *testing.T) {
	n := newNetwork(t, 1)
	for range 2 {
		r := n.newReplica()
		n.config.Replicas = append(slices.Clip(n.config.Replicas), r.peer)
		n.start(r)
		n.add(n.leader(), r)
	}
	early, late := n.replicas[1], n.replicas[2]
	n.Run(30 * time.Second)
	n.kill(late)
	var stamps [2]cosign.Stamp
	for i := range stamps {
		root := cosign.Hash{byte(i)}
		stamps[i] = n.keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: root}, root, n.keys.Roster.ID(), 1)
	}
	n.witnesses[core.Witness(n.keys.Roster, 0)].Receive(core.Witness(n.keys.Roster, 1), &wire.Evidence{Text: cosign.NewTwoStamps(&stamps[0], &stamps[1]).Bytes()})
	n.await(time.Second, "the evidence", func() bool { return len(early.Evidence()) > 0 })
	n.Run(5 * time.Second)
	n.start(late)
	n.await(30*time.Second, "the evidence at a replica that was down", func() bool { return len(late.Evidence()) > 0 })
}

func TestProofAgainstARetiredKeyKeepsOutNoneAgainstTheNext(t *testing.T) {
	n, next := proposeNewKey(t)
	r := n.replicas[0]
	accuse := func(key *cosign.AuthorityKey, roster *cosign.Roster, number uint64, kept int) {
		t.Helper()
		stamp := func(b byte) *cosign.Stamp {
			return new(key.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: number, Root: cosign.Hash{b}}, cosign.Hash{b}, roster.ID(), 1))
		}
		r.Receive(core.Witness(roster, 1), &wire.Evidence{Text: cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes()})
		if n.Run(time.Second); len(r.Evidence()) != kept {
			t.Errorf("after the proof at %d it keeps %d", number, len(r.Evidence()))
		}
	}
	accuse(n.keys.Authority, n.keys.Roster, 1000, 1)
	n.changeTheKeyAt(r, next)
	for _, number := range []uint64{1000, 1001} {
		accuse(n.config.NextKey.(*cosign.AuthorityKey), next.Roster, number, 2)
	}
}
