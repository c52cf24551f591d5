package client_test

import (
	"net/http"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
)

// A batch may take 256 MiB. A witness that is shown a hidden change in one keeps and serves
// what [cosign.NewHiddenChange] makes, whatever its size.
func TestBugLargeEvidenceCannotBeReadAndHidesTheRest(t *testing.T) {
	prereq.Long(t)
	skipIfShort(t)
	for name, kilobytes := range map[string]int{"control: a batch of 20 MB": 20_000, "a batch of 52 MB": 52_000} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := logOf(1)
				parent, batch := log.Ledger.Head(), changeOfKilobytes(kilobytes, 1)
				statement := (&cosign.Statement{
					Origin: parent.Origin, Number: 2, History: parent.Root, Snapshot: cosign.Hash{1}, Roster: network.Roster.ID(), Batch: cosign.DigestOf(batch),
				}).Bytes()
				stamp := func(leaf cosign.Hash) *cosign.Stamp {
					at := cosign.Checkpoint{Origin: parent.Origin, Number: 2, Root: parent.Frontier.Append(leaf).Root()}
					return new(network.Authority.Stamp(at, leaf, network.Roster.ID(), time.Now().UnixMilli()))
				}
				held := []*cosign.Evidence{
					cosign.NewTwoStamps(stamp(cosign.Hash{1}), stamp(cosign.Hash{2})),
					cosign.NewHiddenChange(stamp(cosign.LeafHash(statement)), statement, batch, parent.Bytes, cosign.Frontier{}, parent.Snapshot),
				}
				for _, e := range held {
					if err := network.Roster.CheckEvidence(e); err != nil {
						t.Fatal(err)
					}
					if _, err := cosign.ParseEvidence(e.Bytes()); err != nil {
						t.Errorf("a witness would keep this evidence, and halden verify cannot read it: %v", err)
					}
				}
				config := log.Config()
				config.Evidence = func() []*cosign.Evidence { return held }
				c := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, HTTP: &http.Client{Transport: direct{testlog.Handler(config)}}}))
				if view := c.Survey(t.Context())[0]; len(view.Evidence) != 2 {
					t.Errorf("the server holds two files of evidence, one of them of %d bytes, and a survey finds %d: %v", len(held[0].Bytes()), len(view.Evidence), view.Err)
				}
			})
		})
	}
}
