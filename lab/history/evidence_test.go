package history

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAForkJustAfterAChangeOfKeyTakesTheOldRostersCertificate(t *testing.T) {
	next, log := testnet.Generation(2, 3, 2), cosign.Frontier{}.Append(cosign.Hash{1})
	statement := (&cosign.Statement{Origin: testnet.Origin, Number: 2, History: cosign.Hash{2}, Roster: next.Roster.ID()}).Bytes()
	leaf := cosign.LeafHash(statement)
	stamp := next.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: log.Append(leaf).Root()}, leaf, next.Roster.ID(), start)
	c := checker{log: []replayed{{roster: network.Roster}, {roster: next.Roster}, {roster: next.Roster}}}
	for signers, holds := range map[int]bool{4: true, 3: false} {
		before := network.CertifyBy(cosign.Checkpoint{Origin: testnet.Origin, Number: 1, Root: log.Root()}, start, 0, signers)
		file := cosign.NewFork(&stamp, statement, log, nil, before.Bytes()).Bytes()
		if err := c.openEvidence(file); (err == nil) != holds {
			t.Errorf("with %d signers: %v", signers, err)
		}
	}
}
