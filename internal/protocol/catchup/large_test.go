package catchup

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// largeWorld has self jump over a first batch of 3 MB.
func largeWorld(t *testing.T) *world {
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Batch(15_000)
	g.Grow(far + 1)
	w := worldOf(t, g, 0, g.Head().Number)
	w.reach(g.Head().Number, 10*time.Second)
	return w
}

func TestALargeBatchGoesFromFileToFile(t *testing.T) {
	w := largeWorld(t)
	batch := w.log.Tips[1].Statement.Batch
	held := func() bool {
		for p, n := range w.nodes {
			if n.fetcher.Get(batch) != nil {
				t.Fatalf("%s holds it in memory", p)
			}
		}
		return !w.nodes[self].ledger.Lacks(ledger.Statements, 1)
	}
	if !w.RunUntil(time.Minute, held) || batch.Size <= ledger.LargeBatch {
		t.Fatalf("%d bytes did not come", batch.Size)
	}
	if w.mend(); cosign.DigestOf(testnet.Must(disk.ReadFile(w.nodes[self].disk, disk.Archive+"batch-1"))) != batch {
		t.Error("it is not in the archive")
	}
}

func TestALargeBatchThatIsDamagedIsNotServedButFetchedAgain(t *testing.T) {
	w := largeWorld(t)
	near := w.nodes["w1"]
	testnet.Must(testnet.Must(near.disk.Open("ledger.history.0")).WriteAt([]byte("rot"), 1<<20))
	w.mend()
	if _, err := near.ledger.Payload(1); err != nil || near.Status().Filled == 0 {
		t.Errorf("%+v, error %v", near.Status(), err)
	}
}
