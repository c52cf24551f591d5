package catchup

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// provesUpTo requires a proof of the head from every size up to last.
func provesUpTo(t *testing.T, l *ledger.Ledger, last uint64) {
	t.Helper()
	head := l.Head()
	for n := uint64(1); n <= last; n++ {
		proof, err := l.ProveTree(head.Number, n)
		if err := errors.Join(err, tlog.CheckTree(proof, int64(head.Number), head.Root, int64(n), sample().Tips[n].Root)); err != nil {
			t.Fatalf("with a floor of %d, from %d: %v", l.Floor(), n, err)
		}
	}
}

// joined has a replica with limits jump to 225 among peers that keep everything, and then publish the rest.
func joined(t *testing.T, from uint64) *ledger.Ledger {
	w := newWorld(t, 225, 225)
	w.ledgers = little
	n := w.start(replica, sample().Tips[0].Roster, from)
	n.Reach(225, "")
	w.Wake(replica)
	if w.Run(time.Minute); n.ledger.Head().Number != 225 || n.Status().Jumps == 0 {
		t.Fatalf("it is at %d: %+v", n.ledger.Head().Number, n.Status())
	}
	testnet.Must(0, sample().Publish(n.ledger, 240))
	return n.ledger
}

func TestATrailLeadsAcrossAJump(t *testing.T) {
	for _, away := range []uint64{7, 33, 64, 101} {
		provesUpTo(t, joined(t, away), away)
	}
}

// Its peers have all the hashes now, but may be replaced in their turn.
func TestBugANewReplicaGetsTheTrail(t *testing.T) {
	if knownbug.Open(t, "F125") {
		return
	}
	provesUpTo(t, joined(t, 0), 240)
}
