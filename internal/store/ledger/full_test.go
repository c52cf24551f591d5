package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// A smallDisk refuses to let its files grow beyond so many bytes in all. Of what is discarded, it frees whole blocks.
type smallDisk struct {
	*disk.Memory
	room int64
}

var discarded [4096]byte

type smallFile struct {
	disk.File
	d *smallDisk
}

func (d *smallDisk) used() (total int64) {
	for _, name := range testnet.Must(d.List()) {
		data := testnet.Must(disk.ReadFile(d.Memory, name))
		for block := range slices.Chunk(data, len(discarded)) {
			if !strings.Contains(name, ".history.") || !bytes.Equal(block, discarded[:]) {
				total += int64(len(block))
			}
		}
	}
	return total
}

func (d *smallDisk) Create(name string) (disk.File, error) {
	f, err := d.Memory.Create(name)
	return smallFile{f, d}, err
}

func (f smallFile) WriteAt(p []byte, offset int64) (int, error) {
	if more := offset + int64(len(p)) - testnet.Must(f.Size()); more > 0 && f.d.used()+more > f.d.room {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

// The disk is full, so its operator sets a lower limit and restarts the node.
func TestAFullDiskCanBePruned(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g := ledgertest.New(testnet.New(4, 3))
	g.Grow(6)
	g.Handover()
	g.Grow(693)
	for name, free := range map[string]int64{"quite full": 0, "no room for the state": 3000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := &smallDisk{new(disk.Memory), 1 << 30}
			open := func(fsys disk.FS, age time.Duration) *ledger.Ledger {
				return testnet.Must(ledger.Open(fsys, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: age}}))
			}
			l := open(d, 620*time.Millisecond)
			check(t, errors.Join(g.Publish(l, 600), l.Sync()))
			d.room = d.used() + free

			// The power may fail at any step, and the handover must outlast that.
			r := testnet.Must(ledger.Open(d.Clone(), g.Tips[0].Roster, ledger.Config{}))
			want := testnet.Must(r.ProveTree(600, 7))
			d.OnWrite(func(disk.Op) disk.Fault {
				cut := d.Clone()
				cut.Crash(nil)
				again := open(cut, 20*time.Millisecond)
				check(t, g.Publish(again, again.Head().Number+min(1, 700-again.Head().Number)))
				_, err1 := again.Payload(7)
				_, err2 := again.FrontierAt(again.Head().Number - 8)
				proof, err3 := again.ProveTree(again.Head().Number, 7)
				if err := errors.Join(err1, err2, err3); err != nil || proof[0] != want[0] || again.Head().Number < 600 {
					t.Fatalf("after a power cut it is at %d: %v", again.Head().Number, err)
				}
				return disk.Works
			})
			l = open(d, 20*time.Millisecond)
			check(t, errors.Join(g.Publish(l, 700), l.Sync()))
			if used := d.used(); used > d.room/4 {
				t.Errorf("it still takes %d bytes of %d", used, d.room)
			}
		})
	}
}

// F2845. The disk says that it has room, as under a quota.
func TestWhatIsRecentIsPrunedOnceAQuotaIsFull(t *testing.T) {
	g, d := long(), &smallDisk{new(disk.Memory), 1 << 30}
	l := testnet.Must(ledger.Open(d, g.Tips[0].Roster, ledger.Config{
		SaveEvery: 8, Limits: ledger.Limits{Age: 20 * time.Millisecond}, LeastAge: time.Hour, Free: func() (int64, error) { return 1 << 30, nil },
	}))
	check(t, errors.Join(g.Publish(l, 100), l.Sync()))
	d.room = d.used()
	if check(t, errors.Join(g.Publish(l, 150), l.Sync())); l.Floor() == 1 {
		t.Error("it has pruned nothing")
	}
}

// The ledger has pruned before, so the saved state finds its roster among the copies that were made then.
func TestMakingRoomLeavesWhatTheSavedStateOpensWith(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for free := int64(0); free < 20_000; free += 250 {
		d := &smallDisk{new(disk.Memory), 1 << 30}
		l := openLimited(t, d, ledger.Limits{Age: 40 * time.Millisecond})
		check(t, errors.Join(long().Publish(l, 100), l.Sync()))
		d.room = d.used() + free
		l = openLimited(t, d, ledger.Limits{Age: 10 * time.Millisecond})
		check(t, long().Publish(l, 101))

		again := openLimited(t, d.Clone(), ledger.Limits{Age: 10 * time.Millisecond})
		if _, err := again.Payload(29); err != nil || again.Head().Number < 100 {
			t.Fatalf("with %d bytes free, a restart finds it at %d: %v", free, again.Head().Number, err)
		}
	}
}

// The only segment that is beyond the new limit holds the rosters, and hashes that must stay.
func TestBugAFullDiskCanBePrunedByOneSegment(t *testing.T) {
	d := &smallDisk{new(disk.Memory), 1 << 30}
	l := openLimited(t, d, ledger.Limits{Age: 800 * time.Millisecond})
	check(t, errors.Join(long().Publish(l, 140), l.Sync()))
	d.room = d.used()
	l = openLimited(t, d, ledger.Limits{Age: 20 * time.Millisecond})
	if err := errors.Join(long().Publish(l, 150), l.Sync()); err != nil {
		t.Errorf("with %d of 150 statements beyond its limit: %v", l.Floor()-1, err)
	}
}

// The power fails at every step of thinning that segment, and the node is started again on a disk that is still full.
func TestThinningLeavesAllThatMustStay(t *testing.T) {
	t.Parallel()
	d, r, limits := &smallDisk{new(disk.Memory), 1 << 30}, rand.New(rand.NewPCG(1, 2)), ledger.Limits{Age: 20 * time.Millisecond}
	l := openLimited(t, d, ledger.Limits{Age: 800 * time.Millisecond})
	for n := uint64(1); n <= 140; n++ {
		publishWithFiles(t, d.Memory, l, n)
	}
	check(t, l.Sync())
	d.room = d.used()
	finish := func(d *smallDisk) {
		l := openLimited(t, d, limits)
		check(t, errors.Join(long().Publish(l, 150), l.Sync()))
		d.room = 1 << 30
		l = openLimited(t, d, limits)
		for _, n := range []uint64{7, 29} {
			_, err1 := l.Payload(n)
			_, err2 := l.CertificateAt(n)
			_, err3 := l.ProveTree(150, n)
			if err := errors.Join(err1, err2, err3); err != nil {
				t.Fatal(err)
			}
		}
	}
	discards := 0
	d.OnWrite(func(op disk.Op) disk.Fault {
		if op.Kind == "discard" {
			discards++
		}
		cut := &smallDisk{d.Clone(), d.room}
		cut.Crash(r)
		finish(cut)
		return disk.Works
	})
	if finish(d); discards == 0 {
		t.Error("nothing was thinned")
	}
}

// It had no limit before, so all of its history is in the segment that is being written.
func TestBugAFullDiskCanBePrunedWithinItsOnlySegment(t *testing.T) {
	d := &smallDisk{new(disk.Memory), 1 << 30}
	l := openLimited(t, d, ledger.Limits{})
	check(t, errors.Join(long().Publish(l, 100), l.Sync()))
	d.room = d.used()
	l = openLimited(t, d, ledger.Limits{Age: 20 * time.Millisecond})
	if err := errors.Join(long().Publish(l, 150), l.Sync()); err != nil {
		t.Errorf("with %d of 150 statements pruned: %v", l.Floor()-1, err)
	}
}

// F3013. What the disk has refused was another file, and no statement comes until there is room.
func TestALogThatStandsStillIsPruned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before ledger.Limits
		free   int64
	}{
		"in one segment, with no room":          {},
		"in one segment, with a little room":    {free: 500},
		"in one segment, with room for a state": {free: 20_000},
		"in several, with no room":              {before: ledger.Limits{Age: 400 * time.Millisecond}},
		"in several, with room for a state":     {before: ledger.Limits{Age: 400 * time.Millisecond}, free: 20_000},
	} {
		d, limits := &smallDisk{new(disk.Memory), 1 << 30}, ledger.Limits{Age: 20 * time.Millisecond}
		l := openLimited(t, d, c.before)
		check(t, errors.Join(long().Publish(l, 150), l.Sync()))
		full := d.used()
		d.room = full + c.free
		standStill := func(d *smallDisk) {
			l := openLimited(t, d, limits)
			for range 3 {
				l.Collect()
			}
			_, err1 := l.Payload(29)
			_, err2 := l.Payload(150)
			_, err3 := l.ProveTree(150, 7)
			if err := errors.Join(err1, err2, err3); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if used := d.used(); used > full*2/3 {
				t.Fatalf("%s: it still takes %d bytes of %d", name, used, full)
			}
		}
		d.OnWrite(func(disk.Op) disk.Fault {
			cut := &smallDisk{d.Clone(), d.room}
			cut.Crash(nil)
			standStill(cut)
			return disk.Works
		})
		standStill(d)
	}
}

// Replicas that have lost their disks need it, and the log stands still until they have it.
func TestALogThatStandsStillKeepsWhatIsRecent(t *testing.T) {
	d := new(disk.Memory)
	l := openLimited(t, d, ledger.Limits{})
	check(t, errors.Join(long().Publish(l, 150), l.Sync()))
	l = testnet.Must(ledger.Open(d, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Bytes: 1}, LeastAge: 50 * time.Millisecond}))
	for range 3 {
		l.Collect()
	}
	if floor := l.Floor(); floor < 90 || floor > 101 {
		t.Errorf("its oldest statement is %d, and those from 101 on are recent", floor)
	}
}
