package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// long has 150 statements, a millisecond apart: handovers at 7 and 29, and a batch at every tenth.
var long = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(4, 3))
	for n := 1; n <= 150; n++ {
		switch {
		case n == 7 || n == 29:
			g.Handover()
		case n%10 == 0:
			g.Batch(5)
		default:
			g.Grow(1)
		}
	}
	return g
})

func openLimited(t *testing.T, fsys disk.FS, limits ledger.Limits) *ledger.Ledger {
	t.Helper()
	l, err := ledger.Open(fsys, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: limits})
	check(t, err)
	return l
}

// checkPruned requires all from the floor on, and what a new node needs from before.
func checkPruned(t *testing.T, l *ledger.Ledger) {
	t.Helper()
	g, head := long(), l.Head()
	_, err := g.Check(l)
	check(t, err)
	for n := uint64(1); n <= head.Number; n++ {
		_, err1 := l.Payload(n)
		_, err2 := l.CertificateAt(n)
		_, err3 := l.FrontierAt(n - 1)
		proof, err4 := l.ProveTree(head.Number, n)
		if n >= l.Floor() || g.Tips[n].Statement.Handover != nil {
			check(t, errors.Join(err1, err2, err3, err4, tlog.CheckTree(proof, int64(head.Number), head.Root, int64(n), g.Tips[n].Root)))
		} else if !errors.Is(err1, ledger.ErrPruned) || !errors.Is(err2, ledger.ErrPruned) {
			t.Fatalf("statement %d, below the floor of %d, gives %v and %v", n, l.Floor(), err1, err2)
		}
	}
	for generation := range head.Roster.Generation {
		testnet.Must(l.Roster(generation + 1))
	}
	if head.Number >= 29 {
		testnet.Must(l.ProveTree(29, 7))
	}
}

func publishWithFiles(t *testing.T, m *disk.Memory, l *ledger.Ledger, n uint64) {
	check(t, l.Publish(withFiles(m, long().Tips[n-1:n+1]), long().Certificates[n]))
	m.Remove(fmt.Sprint("batch-", n))
}

func TestPruningSurvivesAPowerCutAtEveryStep(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed, limits := range []ledger.Limits{{Bytes: 30_000}, {Age: 40 * time.Millisecond}, {Bytes: 30_000, Age: 25 * time.Millisecond}} {
		t.Run(fmt.Sprint(limits), func(t *testing.T) {
			t.Parallel()
			r, m := rand.New(rand.NewPCG(uint64(seed), 0)), new(disk.Memory)
			l, synced := openLimited(t, m, limits), uint64(0)
			reopen := func(m *disk.Memory) *ledger.Ledger {
				m.Crash(r)
				again := openLimited(t, m, limits)
				if checkPruned(t, again); again.Head().Number < synced || again.Floor() > l.Floor() {
					t.Fatalf("opened with %d to %d, after a sync at %d and with a floor of %d", again.Floor(), again.Head().Number, synced, l.Floor())
				}
				return again
			}
			hook := func(disk.Op) disk.Fault {
				reopen(m.Clone())
				if seed == 2 && r.IntN(20) == 0 {
					return disk.Fault(1 + r.IntN(2))
				}
				return disk.Works
			}
			for l.Head().Number < 150 {
				m.OnWrite(hook)
				publishWithFiles(t, m, l, l.Head().Number+1)
				if r.IntN(5) == 0 && l.Sync() == nil {
					synced = l.Head().Number
				}
				if m.OnWrite(nil); r.IntN(30) == 0 {
					l = reopen(m)
				}
			}
			if l.Floor() < 90 {
				t.Errorf("only %d statements were pruned", l.Floor()-1)
			}
		})
	}
}

func bytesIn(fsys disk.FS) (total int64) {
	names := testnet.Must(fsys.List())
	for n := range 200 {
		names = append(names, fmt.Sprint(disk.Archive, "batch-", n))
	}
	for _, name := range names {
		if f, err := fsys.Open(name); err == nil && name != "ledger.state" {
			total += testnet.Must(f.Size())
			f.Close()
		}
	}
	return total
}

func TestLimitsAreKept(t *testing.T) {
	m := new(disk.Memory)
	l := openLimited(t, m, ledger.Limits{})
	for n := range uint64(150) {
		publishWithFiles(t, m, l, n+1)
	}
	if checkPruned(t, l); l.Floor() != 1 || math.Abs(float64(l.Usage().Bytes-bytesIn(m))) > 500 {
		t.Errorf("without limits it keeps from %d on, and says %d of %d bytes", l.Floor(), l.Usage().Bytes, bytesIn(m))
	}

	m = new(disk.Memory)
	l = openLimited(t, m, ledger.Limits{Bytes: 30_000})
	aged := openLimited(t, new(disk.Memory), ledger.Limits{Age: 40 * time.Millisecond})
	for n := range uint64(150) {
		publishWithFiles(t, m, l, n+1)
		check(t, long().Publish(aged, n+1))
		// The index goes in volumes of 65,536 numbers, and what stays is written again after the count.
		if size := bytesIn(m) - 32*int64(l.Floor()); size > 30_000+10_000 {
			t.Fatalf("at statement %d it takes %d bytes", n+1, size)
		}
		if kept := n + 2 - aged.Floor(); kept < min(n+1, 40) || kept > 47 {
			t.Fatalf("at statement %d it keeps %d ms", n+1, kept)
		}
	}
	if _, err := m.Open(disk.Archive + "batch-10"); err == nil {
		t.Error("an old batch is still there")
	}
}

func TestANewLedgerWithLimitsDoesNotFetchThePast(t *testing.T) {
	g, l := long(), openLimited(t, new(disk.Memory), ledger.Limits{Age: time.Hour})
	check(t, errors.Join(l.AddRoster(g.Tips[7].Roster, 7), l.AddRoster(g.Tips[29].Roster, 29)))
	check(t, l.Jump(g.Tips[139].Frontier, g.Tips[140].Bytes, g.Tips[140].Snapshot, g.Certificates[140]))
	if _, err := l.Statement(100); !errors.Is(err, ledger.ErrPruned) || l.Holes(ledger.Statements) != 8 {
		t.Errorf("it lacks %d statements, and an old one gives %v", l.Holes(ledger.Statements), err)
	}
}

func TestDaysUntilFull(t *testing.T) {
	for _, c := range []struct {
		usage ledger.Usage
		want  float64
	}{
		{ledger.Usage{Bytes: 500, BytesPerDay: 100}, 10},
		{ledger.Usage{Bytes: 500, BytesPerDay: 100, MostBytes: 5000}, 10},
		{ledger.Usage{Bytes: 500, BytesPerDay: 100, MostBytes: 1400}, math.Inf(1)},
	} {
		if got := c.usage.DaysUntilFull(1000); got != c.want {
			t.Errorf("%+v lasts %v days", c.usage, got)
		}
	}
}

// The certificates are those of an ordinary day: the nearest 1,400 of 2,000, of whom 2% lose a packet.
func TestAnEmptyStatementIsCheap(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const statements = 70_000 // into a second volume of the index
	network, r, m := fakebls.NewNetwork(2000, 1400), rand.New(rand.NewPCG(1, 1)), new(disk.Memory)
	l := testnet.Must(ledger.Open(m, network.Roster, ledger.Config{Limits: ledger.Limits{Age: 30 * time.Minute}}))
	nearest, noise := r.Perm(2000), rand.NewChaCha8([32]byte{})
	c := network.Authority.Certify(network.Roster, &cosign.Stamp{}, cosign.Aggregate{})
	for n := range int64(statements) {
		tip := testnet.Must(l.Head().Next(nil, nil, nil))
		if c.Checkpoint, c.Time = tip.Checkpoint, 1_800_000_000_000+1000*n+r.Int64N(20); n < 2000 {
			c.Aggregate.Signers = cosign.NewSet(2000)
			for i, signed := 0, 0; signed < 1400; i++ {
				if r.IntN(50) > 0 {
					c.Aggregate.Signers.Add(nearest[i])
					signed++
				}
			}
		}
		noise.Read(c.Signature[:])
		noise.Read(c.Aggregate.Signature[:])
		check(t, l.Publish([]*ledger.Tip{tip}, c))
		if n+1 == 1800 {
			each, daily := bytesIn(m)/1800, l.Usage().BytesPerDay
			if t.Logf("%d bytes a statement, %d MB a day", each, daily/1e6); each > 460 || math.Abs(float64(daily)/86400-float64(each)) > 5 {
				t.Error("that is too much, or they disagree")
			}
		}
	}
	if size := bytesIn(m); size > 2100*460 {
		t.Errorf("half an hour takes %d bytes", size)
	}
}

// A shortOfFiles cannot open history while it is short, as when a process has too many files open.
type shortOfFiles struct {
	disk.FS
	short func() bool
}

func (s shortOfFiles) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, "ledger.") && s.short() {
		return nil, syscall.EMFILE
	}
	return s.FS.Open(name)
}

// Below the floor nothing is fetched again, so what pruning fails to copy is gone for good.
func TestOneFailedReadLosesNoHandover(t *testing.T) {
	for failing, opened := 1, 1; failing <= opened; failing += 7 {
		opened = 0
		fsys, limits := shortOfFiles{new(disk.Memory), func() bool { opened++; return opened == failing }}, ledger.Limits{Age: 20 * time.Millisecond}
		l, err := ledger.Open(fsys, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: limits})
		if errors.Is(err, syscall.EMFILE) {
			l = openLimited(t, fsys, limits)
		}
		for n := range uint64(70) {
			check(t, long().Publish(l, n+1))
		}
		total := opened
		opened = failing // none fails from here on
		if checkPruned(t, l); l.Floor() < 30 {
			t.Fatalf("after failure %d, only %d statements were pruned", failing, l.Floor()-1)
		}
		opened = total
	}
}

func TestALostHandoverDoesNotStopPruning(t *testing.T) {
	m := new(disk.Memory)
	l := openLimited(t, m, ledger.Limits{Age: 20 * time.Millisecond})
	for n := range uint64(100) {
		if check(t, long().Publish(l, n+1)); n == 20 {
			for segment := range 3 {
				check(t, m.Remove(fmt.Sprint("ledger.history.", segment)))
			}
		}
	}
	if l.Floor() < 60 {
		t.Errorf("only %d statements were pruned", l.Floor()-1)
	}
}
