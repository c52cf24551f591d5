package ledger_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func openTrailed(fsys disk.FS, limits ledger.Limits) *ledger.Ledger {
	return testnet.Must(ledger.Open(fsys, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: limits, Trail: true}))
}

// unprovable counts the sizes below the floor from which l has no proof. A wrong one fails the test.
func unprovable(t *testing.T, l *ledger.Ledger) (count int) {
	t.Helper()
	head := l.Head()
	for n := uint64(1); n < l.Floor(); n++ {
		if proof, err := l.ProveTree(head.Number, n); errors.Is(err, ledger.ErrPruned) {
			count++
		} else {
			check(t, errors.Join(err, tlog.CheckTree(proof, int64(head.Number), head.Root, int64(n), long().Tips[n].Root)))
		}
	}
	return count
}

func TestTheTrailOutlastsPowerCutsAndErrors(t *testing.T) {
	t.Parallel()
	limits := ledger.Limits{Age: 20 * time.Millisecond}
	for seed := range uint64(20) {
		r, m := rand.New(rand.NewPCG(seed, 0)), new(disk.Memory)
		for l := openTrailed(m, limits); l.Head().Number < 120; {
			cut := (*disk.Memory)(nil)
			m.OnWrite(func(disk.Op) disk.Fault {
				if cut == nil && r.IntN(40) == 0 {
					cut = m.Clone()
				} else if r.IntN(40) == 0 {
					return disk.Fault(1 + r.IntN(3))
				}
				return disk.Works
			})
			check(t, long().Publish(l, l.Head().Number+1))
			if m.OnWrite(nil); cut != nil {
				cut.Crash(r)
				m, l = cut, openTrailed(cut, limits)
			}
		}
		l := openTrailed(m, limits)
		check(t, long().Publish(l, 150))
		if n := unprovable(t, l); n > 0 || l.Floor() < 100 {
			t.Errorf("seed %d: no proof from %d of %d sizes", seed, n, l.Floor()-1)
		}
	}
}

func TestADamagedTrailGivesNoWrongProof(t *testing.T) {
	m := new(disk.Memory)
	l := openTrailed(m, ledger.Limits{Age: 20 * time.Millisecond})
	check(t, long().Publish(l, 150))
	testnet.Must(testnet.Must(m.Open("ledger.hashes.0")).WriteAt([]byte("damage"), tlog.StoredHashIndex(0, 50)*tlog.HashSize))
	if n := unprovable(t, l); n != 1 {
		t.Errorf("no proof from %d sizes", n)
	}
}

func TestTheTrailIsLaidOnAFullDisk(t *testing.T) {
	d := &smallDisk{new(disk.Memory), 1 << 30}
	l := openTrailed(d, ledger.Limits{Age: 800 * time.Millisecond})
	check(t, errors.Join(long().Publish(l, 140), l.Sync()))
	d.room = d.used()
	l = openTrailed(d, ledger.Limits{Age: 20 * time.Millisecond})
	check(t, errors.Join(long().Publish(l, 150), l.Sync()))
	if n := unprovable(t, l); n > 0 || l.Floor() < 100 {
		t.Errorf("no proof from %d of %d sizes", n, l.Floor()-1)
	}
}

func TestNoLimitInBytesDeletesAHash(t *testing.T) {
	l := openTrailed(new(disk.Memory), ledger.Limits{Bytes: 2000})
	for n := uint64(1); n <= 150; n++ {
		check(t, long().Publish(l, n))
	}
	if n := unprovable(t, l); n > 0 || l.Floor() < 100 {
		t.Errorf("no proof from %d of %d sizes", n, l.Floor()-1)
	}
	if u := l.Usage(); u.Bytes < 64*int64(l.Floor()-1) || u.MostBytes < 2e9 {
		t.Errorf("its usage leaves out the hashes, or those of the year ahead: %+v", u)
	}
}
