package catchup

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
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

// The only replica that has the hashes is down at first. After a while it is replaced, and the power fails.
func TestANewReplicaGetsTheTrail(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, old := range map[string]ledger.Config{"from a trail": little, "from history": {}} {
		t.Run(name, func(t *testing.T) {
			const newcomer = core.Peer("@newcomer")
			w, roster := prunedWorld(t, 240), sample().Tips[0].Roster
			w.Kill(replica)
			n := w.start(newcomer, roster, 0)
			n.Reach(240, "")
			w.Wake(newcomer)
			w.Run(30 * time.Second)
			if _, err := n.ledger.ProveTree(240, 33); !errors.Is(err, ledger.ErrPruned) {
				t.Fatalf("it has not jumped: %v", err)
			}
			w.ledgers = old
			w.start(replica, roster, 240)
			w.Run(2 * time.Minute)
			provesUpTo(t, n.ledger, 240)

			testnet.Must(0, n.ledger.Sync())
			w.Kill(newcomer)
			n.disk.Crash(nil)
			w.ledgers = little
			n = w.startOn(n.disk, newcomer, roster, 240)
			w.Run(time.Minute)
			w.Kill(replica)
			w.startOn(n.disk.Clone(), replica, roster, 240)
			w.start(self, roster, 33)
			w.reach(240, 10*time.Minute)
		})
	}
}

func TestAReplicaTakesOnlyTheHashesThatItLacks(t *testing.T) {
	w := newWorld(t, 0, 0)
	w.ledgers = little
	n := w.start("@newcomer", sample().Tips[0].Roster, 240)
	w.Run(time.Second)
	for _, index := range []int64{math.MinInt64, -1, 0, 64, 1 << 40, math.MaxInt64} {
		n.Receive(replica, &wire.AskHashes{Indexes: []int64{index}})
		n.Receive(replica, &wire.Hashes{List: []wire.StoredHash{{Index: index, Hash: tlog.Hash{1}}}})
	}
	provesUpTo(t, n.ledger, 240)
}

// The trail has no checksum. Damage must neither stay, nor be handed on in place of a sound copy.
func TestADamagedTrailIsMendedFromAnothers(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, damage := range [][2]int{{64, 1}, {66, 1}, {125, 1}, {32, 16}} { // the first hash, and how many
		w, roster := prunedWorld(t, 240), sample().Tips[0].Roster
		n := w.start("@other", roster, 240)
		index := int64(damage[0])
		f := testnet.Must(n.disk.Create("ledger.hashes.0"))
		testnet.Must(f.WriteAt(bytes.Repeat([]byte{1}, damage[1]*tlog.HashSize), index*tlog.HashSize))
		testnet.Must(0, f.Close())
		if hash, ok := n.ledger.StoredHash(index); ok && bytes.Count(hash[:], []byte{1}) == tlog.HashSize {
			t.Errorf("it would hand on hash %d", index)
		}
		w.Run(2 * time.Minute)
		provesUpTo(t, n.ledger, 240)
	}
}
