package ledger_test

import (
	"math/rand/v2"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// BenchmarkOpen opens the root zone with five changes in each statement since it
// was saved: none, the mean, the most, and before it was ever saved.
func BenchmarkOpen(b *testing.B) {
	root, err := zone.LoadFile("../../../../shared/data/root-zone/root-2026082102.zone")
	if err != nil {
		prereq.Missing(b, "this needs the root zone in ../shared/data: %v", err)
	}
	for _, c := range []struct {
		name string
		head uint64
	}{{"never-saved", 100}, {"just-saved", 600}, {"mean", 900}, {"worst", 1199}} {
		b.Run(c.name, func(b *testing.B) {
			folder := testnet.Must(disk.OpenFolder(b.TempDir()))
			defer folder.Close()
			network, r := testnet.New(4, 3), rand.New(rand.NewPCG(1, 1))
			l := testnet.Must(ledger.Open(folder, network.Roster, ledger.Config{}))
			for batch := zone.FirstChanges(root); l.Head().Number < c.head; batch = nil {
				tip := testnet.Must(l.Head().Next(batch, ledgertest.Changes(r, 5, 500), nil))
				check(b, l.Publish([]*ledger.Tip{tip}, network.Certify(tip.Checkpoint, 1)))
			}
			check(b, l.Close())
			b.ReportAllocs()
			for b.Loop() {
				check(b, testnet.Must(ledger.Open(folder, network.Roster, ledger.Config{})).Close())
			}
		})
	}
}
