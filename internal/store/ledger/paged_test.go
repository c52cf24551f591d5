package ledger_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// growing has 60 statements. Its snapshot passes 4 KiB by small changes, has a batch at 21, and ends at 40 kB.
var growing = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(4, 3))
	g.Busy(20, 2)
	g.Batch(100)
	g.Busy(39, 3)
	return g
})

var paged = ledger.Config{SaveEvery: 16, Large: 4 << 10}

func openWith(t testing.TB, fsys disk.FS, config ledger.Config) *ledger.Ledger {
	t.Helper()
	l, err := ledger.Open(fsys, growing().Tips[0].Roster, config)
	check(t, err)
	return l
}

// follow is [ledgertest.Log.Publish] for a node that makes its own snapshots.
func follow(l *ledger.Ledger, to uint64) error {
	for g := growing(); l.Head().Number < to; {
		next := g.Tips[l.Head().Number+1]
		tip, err := l.Head().Extend(next.Bytes, next.Payload())
		if err == nil {
			err = l.Publish([]*ledger.Tip{tip}, g.Certificates[tip.Number])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetch jumps, with a snapshot that comes in parts.
func fetch(l *ledger.Ledger, to uint64) error {
	const parts = 8
	g := growing()
	a := testnet.Must(l.NewAssembler(g.Tips[to].Snapshot.Root(), parts))
	for i := range parts {
		if err := a.Add(i, g.Tips[to].Snapshot.Part(i, parts)); err != nil {
			return err
		}
	}
	return l.Jump(g.Tips[to-1].Frontier, g.Tips[to].Bytes, a.Snapshot(), g.Certificates[to])
}

// expectRecords reads the whole snapshot of a head that is at least that far.
func expectRecords(t *testing.T, l *ledger.Ledger, least uint64) {
	t.Helper()
	head := l.Head()
	want := growing().Tips[head.Number]
	if head.Number < least || head.Checkpoint != want.Checkpoint || !bytes.Equal(head.Snapshot.AsChange([16]byte{}), want.Snapshot.AsChange([16]byte{})) {
		t.Fatalf("the head, %d, is wrong or before %d", head.Number, least)
	}
}

func pageFiles(m *disk.Memory) []string {
	return slices.DeleteFunc(testnet.Must(m.List()), func(name string) bool { return !strings.HasPrefix(name, "ledger.pages.") })
}

func TestPagesThroughACrashAtEveryWrite(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range uint64(4) {
		r, m := rand.New(rand.NewPCG(seed, 2)), new(disk.Memory)
		l, synced := openWith(t, m, paged), uint64(0)
		m.OnWrite(func(disk.Op) disk.Fault {
			cut := m.Clone()
			cut.Crash(r)
			expectRecords(t, openWith(t, cut, paged), synced)
			return []disk.Fault{disk.Works, disk.Lost, disk.Hidden}[max(0, r.IntN(30)-27)*int(seed%2)]
		})
		for l.Head().Number < 60 {
			switch to := min(l.Head().Number+1+r.Uint64N(4), 60); r.IntN(8) {
			case 0:
				check(t, fetch(l, to))
			case 1, 2, 3:
				if l.Sync() == nil {
					synced = l.Head().Number
				}
			default:
				check(t, follow(l, to))
			}
		}
		m.OnWrite(nil)
		check(t, l.Sync())
		m.Crash(r)
		if expectRecords(t, openWith(t, m, paged), 60); len(pageFiles(m)) == 0 {
			t.Fatal("the snapshot is not in pages")
		}
	}
}

// Releases up to a1858023 wrote every snapshot whole, as this one writes those that are small.
func TestAWholeSnapshotMovesIntoPages(t *testing.T) {
	old := new(disk.Memory)
	l := openWith(t, old, ledger.Config{SaveEvery: 16, Large: math.MaxInt / 4})
	check(t, errors.Join(follow(l, 50), l.Sync()))
	if state := testnet.Must(disk.ReadFile(old, "ledger.state")); !bytes.HasPrefix(state[4:], []byte("halden-ledger/v2\n")) || len(pageFiles(old)) > 0 {
		t.Fatal("a small snapshot is not stored as it used to be")
	}
	r := rand.New(rand.NewPCG(1, 3))
	old.OnWrite(func(disk.Op) disk.Fault {
		cut := old.Clone()
		cut.Crash(r)
		expectRecords(t, openWith(t, cut, paged), 50)
		return disk.Works
	})
	full := old.Clone()
	full.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	expectRecords(t, openWith(t, full, paged), 50)

	l = openWith(t, old, paged)
	check(t, errors.Join(follow(l, 51), l.Sync()))
	if size := len(testnet.Must(disk.ReadFile(old, "ledger.state"))); size > 4<<10 || l.Head().Snapshot.Rebased().Loose() > 0 {
		t.Errorf("after one statement, the state still takes %d bytes, or the snapshot some memory", size)
	}
	expectRecords(t, openWith(t, old, paged), 51)
}

func TestADamagedPageIsFetchedAgain(t *testing.T) {
	t.Parallel()
	sound := new(disk.Memory)
	l := openWith(t, sound, paged)
	check(t, errors.Join(fetch(l, 40), follow(l, 45), l.Sync()))
	for _, name := range pageFiles(sound) {
		for _, running := range []bool{false, true} {
			m, config, heard := sound.Clone(), paged, 0
			config.Damaged = func(error) { heard++ }
			rot := func() {
				if f, err := m.Open(name); err == nil { // or else opening has deleted it
					check(t, errors.Join(f.Discard(0, math.MaxInt32), f.Sync()))
				}
			}
			if !running {
				rot()
			}
			l := openWith(t, m, config)
			rot()
			err := snapshot.CatchDamage(func() error {
				if l.Head().Number < 45 {
					return nil // it has found the damage while it opened
				}
				defer expectRecords(t, l, 45)
				return follow(l, 50)
			})
			if _, lost := errors.AsType[*snapshot.DamageError](err); lost != (heard == 1) || !lost && err != nil {
				t.Fatalf("%s: the node hears of damage %d times, and gets error %v", name, heard, err)
			}
			l = openWith(t, m, config)
			expectRecords(t, l, 0)
			check(t, errors.Join(fetch(l, 55), follow(l, 60), l.Sync()))
			m.Crash(nil)
			if expectRecords(t, openWith(t, m, config), 60); slices.Contains(pageFiles(m), "ledger.pages.suspect") {
				t.Fatal("every start will read all of the snapshot")
			}
		}
	}
}

func TestTheScrubFindsADamagedPage(t *testing.T) {
	m := new(disk.Memory)
	l := openWith(t, m, paged)
	check(t, errors.Join(fetch(l, 60), l.Sync()))
	l = openWith(t, m, paged)
	testnet.Must(testnet.Must(m.Open(pageFiles(m)[0])).WriteAt([]byte("rot"), 100))
	err := snapshot.CatchDamage(func() error {
		for passed := time.Duration(0); passed < 72*time.Hour; passed += time.Minute {
			l.ScrubSlowly(time.Unix(1, 0).Add(passed))
		}
		return nil
	})
	if err == nil {
		t.Error("it is not found in three days")
	}
}

func TestOldVersionsOfALargeSnapshotAreLetGo(t *testing.T) {
	l := openWith(t, new(disk.Memory), paged)
	check(t, follow(l, 60))
	if l.SnapshotAt(50) != nil || l.SnapshotAt(57) == nil {
		t.Error("the recent snapshots are not bounded by their memory, or are too few")
	}
}
