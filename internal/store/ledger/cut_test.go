package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// fullOfOneSegment returns a full disk with a ledger that had no limits.
func fullOfOneSegment(t *testing.T, head uint64, saveEvery int) *smallDisk {
	d := &smallDisk{new(disk.Memory), 1 << 30}
	l := testnet.Must(ledger.Open(d, long().Tips[0].Roster, ledger.Config{SaveEvery: saveEvery}))
	for n := uint64(1); n <= head; n++ {
		publishWithFiles(t, d.Memory, l, n)
	}
	check(t, l.Sync())
	d.room = d.used()
	return d
}

// wantSince requires the handovers, and all from a number up to a head that is at least least.
func wantSince(t *testing.T, l *ledger.Ledger, first, least uint64) {
	t.Helper()
	head := l.Head().Number
	if _, err := long().Check(l); err != nil || head < least {
		t.Fatalf("it is at %d: %v", head, err)
	}
	for n := uint64(1); n <= head; n++ {
		_, err1 := l.Payload(n)
		_, err2 := l.CertificateAt(n)
		_, err3 := l.FrontierAt(n - 1)
		_, err4 := l.ProveTree(head, n)
		if err := errors.Join(err1, err2, err3, err4); err != nil && (n >= first || n == 7 || n == 29) {
			t.Fatalf("statement %d of %d: %v", n, head, err)
		}
	}
}

// The power fails at every step, and again after the next start.
func TestThinningTheNewestSegmentLosesNothingWithinTheLimits(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, saveEvery := range []int{8, 70} {
		for _, c := range []struct {
			limits ledger.Limits
			first  uint64 // the oldest that they keep when the head is at 135
		}{{ledger.Limits{Age: 20 * time.Millisecond}, 115}, {ledger.Limits{Bytes: 10_000}, 128}} {
			t.Run(fmt.Sprint(saveEvery, c.limits), func(t *testing.T) {
				t.Parallel()
				d, r, discards := fullOfOneSegment(t, 130, saveEvery), rand.New(rand.NewPCG(1, 2)), 0
				d.OnWrite(func(op disk.Op) disk.Fault {
					if op.Kind == "discard" {
						discards++
					}
					cut := &smallDisk{d.Clone(), 0} // so that it thins again, and writes nothing
					for range 2 {
						cut.Crash(r)
						l := openLimited(t, cut, c.limits)
						wantSince(t, l, c.first, 130)
						check(t, long().Publish(l, 135))
						wantSince(t, l, c.first, 135)
					}
					return disk.Works
				})
				l := openLimited(t, d, c.limits)
				check(t, errors.Join(long().Publish(l, 135), l.Sync()))
				d.OnWrite(nil)
				if wantSince(t, openLimited(t, d, c.limits), c.first, 135); discards == 0 {
					t.Error("nothing was thinned")
				}
			})
		}
	}
}

func TestAFullDiskLosesNothingToLimitsThatItIsWithin(t *testing.T) {
	d := fullOfOneSegment(t, 130, 8)
	l := openLimited(t, d, ledger.Limits{Age: time.Second, Bytes: 1 << 20})
	check(t, long().Publish(l, 150))
	wantSince(t, l, 1, 150)
}

func TestALostStateDoesNotCutOffWhatFollowsAThinnedPart(t *testing.T) {
	d, limits := fullOfOneSegment(t, 130, 8), ledger.Limits{Age: 60 * time.Millisecond}
	check(t, long().Publish(openLimited(t, d, limits), 131))
	check(t, d.Remove("ledger.state"))
	d.room = 1 << 30
	g, l := long(), openLimited(t, d, limits)
	for _, n := range []uint64{7, 29} {
		check(t, l.AddRoster(g.Tips[n].Roster, n))
	}
	check(t, l.Jump(g.Tips[131].Frontier, g.Tips[132].Bytes, g.Tips[132].Snapshot, g.Certificates[132]))
	for n := uint64(80); n <= 120; n++ {
		if _, err := l.Payload(n); err != nil {
			t.Fatal(err)
		}
	}
}

// The statements after the saved state are beyond the limit, but a start must read them to find the head.
func TestThinningLeavesTheBasesOfWhatAStartReplays(t *testing.T) {
	g, d := ledgertest.New(testnet.New(4, 3)), &smallDisk{new(disk.Memory), 1 << 30}
	g.Grow(301)
	l := testnet.Must(ledger.Open(d, g.Tips[0].Roster, ledger.Config{SaveEvery: 160}))
	check(t, errors.Join(g.Publish(l, 300), l.Sync()))
	d.room = 0
	for range 3 {
		l = testnet.Must(ledger.Open(d, g.Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Bytes: 1000}}))
		if l.Head().Number != 300 {
			t.Fatalf("it opens at %d", l.Head().Number)
		}
		if check(t, g.Publish(l, 301)); l.Floor() != 293 {
			t.Fatalf("its floor is %d", l.Floor())
		}
		d.Crash(nil)
	}
}
