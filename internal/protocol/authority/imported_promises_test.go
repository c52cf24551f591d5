package authority_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

const apexEdits = "add test. 3600 SOA ns.test. admin.test. 1 1800 900 604800 86400\nadd test. 3600 NS ns.example.\n"

func uvarints(all ...int) (data []byte) {
	for _, n := range all {
		data = binary.AppendUvarint(data, uint64(n))
	}
	return data
}

func withLength(data []byte) []byte { return append(uvarints(len(data)), data...) }

func changeOfVersion5(c snapshot.Change) []byte {
	data := snapshot.AppendChange(nil, c)
	f := intake.FingerprintOf(data)
	return slices.Concat([]byte{1}, f.ID[:], f.Sum[:], withLength(data), uvarints(0, 0, 0, 0))
}

// writeVersion5 gives some replicas a log of version 5 with those entries.
func (n *network) writeVersion5(replicas []*replica, entries ...[]byte) {
	n.config.Zone = func() ([]byte, error) { return nil, nil }
	record := uvarints(1, 0, 0, 1, len(entries))
	for _, e := range entries {
		record = slices.Concat(record, uvarints(1, 0), withLength(e))
	}
	for _, r := range replicas {
		log, _, err := disk.OpenLog(r.disk, "raft", 32<<10)
		n.must(err)
		n.must(log.Rewrite(disk.Seal("halden-raft/v1", make([]byte, 6)), record))
	}
}

// Version 5 has acknowledged a change that today's gate would refuse. The power may fail just as the first leader has begun.
func TestAChangeThatVersion5AcknowledgedIsPublished(t *testing.T) {
	t.Parallel()
	first, mixed := parseChange("first", apexEdits+"add shop.test. 86400 NS ns1.example.\n"), parseChange("mixed", "add shop.test. 60 NS ns2.example.\n")
	for _, cut := range []bool{false, true} {
		n := newSeeded(t, 1, 3, func(n *network) {
			n.writeVersion5(n.replicas[:1], changeOfVersion5(first))
			n.writeVersion5(n.replicas[1:], changeOfVersion5(first), changeOfVersion5(mixed))
			if !cut {
				return
			}
			plans := 0
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if _, ok := m.(*wire.Plan); ok {
					plans++
				}
				_, backlog := m.(*wire.Chunk)
				return backlog && plans > 0
			}
			n.meddle = func() {
				n.await(time.Minute, "the first plan", func() bool { return plans > 0 })
				n.Run(200 * time.Millisecond)
				n.kill(n.replicas...)
				n.drop = nil
				n.start(n.replicas[0])
				n.Run(20 * time.Second)
				n.start(n.replicas[1:]...)
			}
		})
		n.expect(first, nil)
		n.expect(mixed, nil)
		n.awaitPublished(mixed, 5*time.Second)
	}
}

// Version 5 has stamped two statements, of which no witness that answers knows. The network fails the test at a second stamp.
func TestStatementsThatVersion5IssuedAreTheOnlyOnesAtTheirNumbers(t *testing.T) {
	changes := []snapshot.Change{parseChange("first", apexEdits), parseChange("second", "add a.test. 60 TXT a\n")}
	n := newNetwork(t, 3, func(n *network) {
		var entries [][]byte
		tip := ledger.Genesis(n.keys.Roster)
		for i, c := range changes {
			tip = testnet.Must(tip.Next(nil, snapshot.AppendChange(nil, c), nil))
			issue := slices.Concat([]byte{2}, uvarints(i+1, 0), withLength(tip.Bytes), uvarints(0, 1, i+1, 0, 0, 0))
			entries, n.stamped[tip.Number] = append(entries, changeOfVersion5(c), issue), cosign.LeafHash(tip.Bytes)
		}
		n.writeVersion5(n.replicas[:1], entries[0])
		n.writeVersion5(n.replicas[1:], entries...)
	})
	for i, c := range changes {
		if n.expect(c, nil); n.numberOf(c) != uint64(i+1) {
			t.Errorf("change %d is in statement %d", i+1, n.numberOf(c))
		}
	}
}

// One replica has missed an order under version 5. The other two die in the first claim, once it has seen the ballot.
func TestAnOldFolderOfVersion5DoesNotLeadAlone(t *testing.T) {
	first := parseChange("first", apexEdits)
	n := newNetwork(t, 3, func(n *network) {
		fresh := tokenOf("fresh")
		order := slices.Concat([]byte{10, 0}, withLength([]byte(fresh.Name)), fresh.Hash[:], uvarints(len(fresh.Scope)))
		for _, name := range fresh.Scope {
			order = append(order, withLength([]byte(name))...)
		}
		n.writeVersion5(n.replicas[:2], changeOfVersion5(first), order)
		n.writeVersion5(n.replicas[2:], changeOfVersion5(first))
		promised := false
		n.drop = func(from, _ core.Peer, m wire.Message) bool {
			_, standing := m.(*wire.Standing)
			promised = promised || standing && from == n.replicas[2].peer
			_, answer := m.(*wire.Promise)
			return answer
		}
		n.meddle = func() {
			n.await(time.Minute, "the first claim", func() bool { return promised })
			n.kill(n.replicas[:2]...)
			n.drop = nil
			n.Run(30 * time.Second)
			n.start(n.replicas[:2]...)
		}
	})
	n.expect(first, nil)
	n.hasTokens("fresh")
}
