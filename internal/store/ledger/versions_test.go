package ledger_test

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// F5088: each statement has a few kilobytes, and copies the whole zone.
func TestOldVersionsAreBoundedByWhatShortEditsReallyCopy(t *testing.T) {
	const zone, statements = 15 << 20, 10
	g := ledgertest.New(testnet.New(4, 3))
	g.RewriteLargeNames(zone, statements)
	l := testnet.Must(ledger.Open(new(disk.Memory), g.Tips[0].Roster, ledger.Config{}))
	check(t, g.Publish(l, g.Head().Number))
	kept := 0
	for _, tip := range g.Tips {
		if l.SnapshotAt(tip.Number) != nil {
			kept++
		}
	}
	if kept != 5 {
		t.Errorf("%d versions of 15 MiB are kept, and four fit beside the head", kept)
	}
	if replaced := l.Replaced(); replaced < (statements-1)*zone {
		t.Errorf("readers of old versions are held to %d replaced bytes", replaced)
	}
}
