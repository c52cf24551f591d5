package ledger_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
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
	"halden.example/halden/snapshot"
)

// forge returns bytes that read as a record of history.
func forge(kind byte, number uint64, body []byte) []byte {
	rest := append(binary.AppendUvarint(binary.AppendUvarint([]byte{kind}, number), uint64(len(body))), body...)
	return append(binary.BigEndian.AppendUint32(nil, disk.Checksum(rest)), rest...)
}

// logWith returns a log like [long], whose statement 50 gives a name that data.
func logWith(data []byte) *ledgertest.Log {
	g := ledgertest.New(testnet.New(4, 3))
	for n := 1; n <= 150; n++ {
		switch {
		case n == 7 || n == 29:
			g.Handover()
		case n == 50:
			records := []snapshot.Record{{Type: 65280, TTL: 60, Data: data}}
			edit := snapshot.Edit{Op: snapshot.Replace, Name: testnet.Must(snapshot.ParseName("forger.")), Records: records}
			g.Change(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{edit}}))
		case n%10 == 0:
			g.Batch(5)
		default:
			g.Grow(1)
		}
	}
	return g
}

// Whoever owns a name chooses bytes of a payload. A power cut during thinning, or damage, then takes the start of its record.
func TestAPayloadCannotPassForRecords(t *testing.T) {
	const hashes = 3
	for name, forged := range map[string][]byte{
		"hashes far beyond the log": slices.Concat(forge(hashes, 1<<16, make([]byte, 32)), forge(hashes, 1<<56, make([]byte, 32))),
		"another hash for the log":  forge(hashes, 41, bytes.Repeat([]byte{1}, 32)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, m := logWith(slices.Concat([]byte("damage"), forged)), new(disk.Memory)
			open := func(age time.Duration) *ledger.Ledger {
				return testnet.Must(ledger.Open(m, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: age}, Trail: true}))
			}
			l := open(800 * time.Millisecond)
			check(t, errors.Join(g.Publish(l, 140), l.Sync()))
			at := bytes.Index(testnet.Must(disk.ReadFile(m, "ledger.history.0")), []byte("damage"))
			testnet.Must(testnet.Must(m.Open("ledger.history.0")).WriteAt(make([]byte, 6), int64(at)))

			l = open(20 * time.Millisecond)
			check(t, g.Publish(l, 150))
			for n := uint64(1); n <= 150; n++ {
				if _, err := l.ProveTree(150, n); err != nil || l.Floor() < 100 {
					t.Fatalf("with a floor of %d, from %d: %v", l.Floor(), n, err)
				}
			}
		})
	}
}

// A flakyIndex may fail to open the index.
type flakyIndex struct {
	disk.FS
	fails func() bool // or nil
}

func (d *flakyIndex) Open(name string) (disk.File, error) {
	if d.fails != nil && strings.HasPrefix(name, "ledger.index.") && d.fails() {
		return nil, syscall.EIO
	}
	return d.FS.Open(name)
}

// The disk fills up at any number, with or without earlier pruning. The power fails during thinning, reads fail,
// and each start has another limit.
func TestThinningAgainAndAgain(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	g, thinned := long(), 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, d := rand.New(rand.NewPCG(seed, 0)), &smallDisk{new(disk.Memory), 1 << 30}
			flaky := &flakyIndex{FS: d}
			open := func(ms int) *ledger.Ledger {
				flaky.fails = nil
				return testnet.Must(ledger.Open(flaky, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: time.Duration(ms) * time.Millisecond}, Trail: seed%2 == 0}))
			}
			l, synced := open([]int{60, 90, 300, 800}[r.IntN(4)]), 70+r.Uint64N(60)
			for n := uint64(1); n <= synced; n++ {
				publishWithFiles(t, d.Memory, l, n)
			}
			check(t, l.Sync())
			for range 4 {
				d.room = d.used() + r.Int64N(2)*r.Int64N(20_000)
				l = open(5 + r.IntN(50))
				var cut *disk.Memory
				d.OnWrite(func(op disk.Op) disk.Fault {
					if op.Kind == "discard" {
						thinned++
					}
					if cut == nil && (r.IntN(30) == 0 || op.Kind == "discard" && r.IntN(4) == 0) {
						cut = d.Clone()
					}
					return disk.Works
				})
				flaky.fails = func() bool { return r.IntN(100) == 0 }
				check(t, g.Publish(l, l.Head().Number+1+r.Uint64N(4)))
				if cut == nil {
					cut = d.Clone()
				}
				cut.Crash(r)
				d.Memory = cut
			}
			d.room = 1 << 30
			if l = open(5); l.Head().Number < synced {
				t.Fatalf("it opens at %d, after a sync at %d", l.Head().Number, synced)
			}
			check(t, g.Publish(l, 150))
			checkPruned(t, l)
		})
	}
	if thinned == 0 {
		t.Error("nothing was thinned")
	}
}

// A segment with copies from an earlier pruning is thinned, and the node stops before it has saved. It starts on a disk
// that is full again, so it thins what is left, and one read of the index may fail then.
func TestASecondThinningFindsWhatTheFirstHasLeft(t *testing.T) {
	t.Parallel()
	limits := ledger.Limits{Age: 10 * time.Millisecond}
	for _, before := range []time.Duration{40 * time.Millisecond, 800 * time.Millisecond} {
		d := &smallDisk{new(disk.Memory), 1 << 30}
		check(t, long().Publish(openLimited(t, d, ledger.Limits{Age: before}), 90))
		l := openLimited(t, d, ledger.Limits{Age: 200 * time.Millisecond})
		check(t, errors.Join(long().Publish(l, 140), l.Sync()))
		d.room = 0
		check(t, long().Publish(openLimited(t, d, limits), 141))
		for failing := 1; failing < 400; failing += 7 {
			again, opens := &smallDisk{d.Clone(), 0}, 0
			flaky := &flakyIndex{FS: again}
			l = openLimited(t, flaky, limits)
			flaky.fails = func() bool { opens++; return opens == failing }
			check(t, long().Publish(l, 141))
			l = openLimited(t, again.Memory, limits)
			check(t, long().Publish(l, 150))
			checkPruned(t, l)
		}
	}
}
