package witness

import (
	"bytes"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Promise 6: a hidden change leaves a file that halden verify checks. That file holds the payload in
// base64, and a batch may take 256 MiB, but nothing reads evidence of over 64 MiB: not halden
// verify, and not the witness itself when it starts again.
func TestBugAChangeHiddenInALargeBatchLeavesNoEvidenceThatCanBeRead(t *testing.T) {
	if knownbug.Open(t, "F45") {
		return
	}
	for name, megabytes := range map[string]int{"control": 1, "large": 51} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w := n.nodes[0]
			padding := snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{{
				Op: snapshot.Remove, Name: testnet.Must(snapshot.ParseName("nobody.")),
				Records: []snapshot.Record{{Type: 65280, Data: make([]byte, 50_000)}},
			}}})
			batch := bytes.Repeat(padding, 20*megabytes)
			w.fetcher.Put(batch)
			hidden := altered(n.genesis, must(n.genesis.Next(batch, nil, nil)), func(s *cosign.Statement) {
				s.Snapshot = after(n.genesis, "hijacked").Snapshot.Root()
			})
			n.wantRefusal(w, n.proposal(hidden, 0), HiddenChange)
			if len(w.Evidence()) != 1 {
				t.Fatalf("it has %d pieces of evidence", len(w.Evidence()))
			}
			if _, err := cosign.ParseEvidence(w.Evidence()[0].Bytes()); err != nil {
				t.Errorf("what it serves at /evidence cannot be checked: %v", err)
			}
			n.Run(3 * cosign.Freshness)
			if n.restart(w, w.disk); len(w.Evidence()) == 0 {
				t.Error("after a restart it has no evidence at all")
			}
		})
	}
}
