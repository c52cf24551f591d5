package ledger_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// Wherever a jump starts and lands, and however far pruning then goes, each handover can be proved.
func TestHandoversThatWereJumpedOverCanBeProved(t *testing.T) {
	t.Parallel()
	g, archive := long(), openLimited(t, new(disk.Memory), ledger.Limits{})
	check(t, g.Publish(archive, 150))
	for to := uint64(60); to < 135; to++ {
		m, limits := new(disk.Memory), ledger.Limits{Age: 10 * time.Millisecond}
		l := openLimited(t, m, limits)
		check(t, g.Publish(l, to%13))
		from := l.Head()
		for _, n := range []uint64{7, 29, to} {
			if tip := g.Tips[n]; n > from.Number {
				check(t, l.AddProof(n, from.Checkpoint, testnet.Must(archive.ProveTree(n, from.Number))))
				if from = tip; n < to {
					check(t, l.AddHandover(g.Tips[n-1].Frontier, ledger.Entry{Statement: tip.Bytes, Payload: tip.Payload()}, g.Certificates[n], tip.Roster))
				}
			}
		}
		check(t, l.Jump(g.Tips[to-1].Frontier, g.Tips[to].Bytes, g.Tips[to].Snapshot, g.Certificates[to]))
		check(t, errors.Join(l.Sync(), g.Publish(l, 150), l.Sync()))
		l = openLimited(t, m, limits)
		for _, n := range []uint64{7, 29} {
			_, err1 := l.Payload(n)
			_, err2 := l.CertificateAt(n)
			_, err3 := l.ProveTree(29, n)
			proof, err4 := l.ProveTree(150, n)
			if err := errors.Join(err1, err2, err3, err4, tlog.CheckTree(proof, 150, l.Head().Root, int64(n), g.Tips[n].Root)); err != nil {
				t.Fatalf("after a jump from %d to %d, handover %d: %v", to%13, to, n, err)
			}
		}
	}
}
