package authority_test

import (
	"testing"

	"halden.example/halden/cosign"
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
