package witness

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A batch may take 256 MiB, and a file of evidence 64 MiB, in base64.
func TestBugAWitnessServesEvidenceThatNobodyCanRead(t *testing.T) {
	if knownbug.Open(t, "F45") {
		return
	}
	for name, megabytes := range map[string]int{"control: 5 MB": 5, "52 MB": 52} {
		t.Run(name, func(t *testing.T) {
			var c snapshot.Change
			for i := range megabytes * 20 {
				c.Edits = append(c.Edits, snapshot.Edit{
					Op: snapshot.Add, Name: testnet.Must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{{Type: 10, Data: make([]byte, 50_000)}},
				})
			}
			n := newNetwork(t, 1, 1)
			w, batch := n.nodes[0], snapshot.AppendChange(nil, c)
			n.send(&wire.Offer{Batch: w.fetcher.Put(batch)}, w)
			n.send(n.proposal(altered(n.genesis, must(n.genesis.Next(batch, nil, nil)), func(s *cosign.Statement) { s.Snapshot[0]++ }), 0), w)
			if n.Run(2 * time.Second); len(w.Evidence()) == 0 {
				t.Fatal("a hidden change left no evidence")
			}
			if _, err := cosign.ParseEvidence(w.Evidence()[0].Bytes()); err != nil {
				t.Errorf("halden verify cannot read what the witness serves: %v", err)
			}
		})
	}
}
