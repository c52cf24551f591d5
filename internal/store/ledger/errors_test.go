package ledger_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// Reads, writes and syncs fail, pages are dropped, the process is killed and the power is cut.
// Nothing that was synced may be lost, and nothing pruned before its time.
func TestErrorsAreNotDamage(t *testing.T) {
	t.Parallel()
	config := ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: 40 * time.Millisecond}}
	seeds := uint64(30)
	if testing.Short() {
		seeds = 3
	}
	for seed := range prereq.Seeds(3, seeds) {
		r, m, odds := rand.New(rand.NewPCG(seed, 0)), new(disk.Memory), []int{10, 60, 400}[seed%3]
		failing := func(faults ...disk.Fault) func(disk.Op) disk.Fault {
			return func(disk.Op) disk.Fault {
				if r.IntN(odds) > 0 {
					return disk.Works
				}
				return faults[r.IntN(len(faults))]
			}
		}
		reopen := func() *ledger.Ledger {
			l, err := ledger.Open(m, long().Tips[0].Roster, config)
			if err != nil {
				m.OnRead(nil)
				l = openLimited(t, m, config.Limits)
			}
			return l
		}
		for l, synced := reopen(), uint64(0); l.Head().Number < 150; {
			m.OnRead(failing(disk.Lost))
			m.OnWrite(failing(disk.Lost, disk.Hidden, disk.Dropped))
			publishWithFiles(t, m, l, l.Head().Number+1)
			if r.IntN(3) == 0 && l.Sync() == nil {
				synced = l.Head().Number
			}
			m.OnWrite(nil)
			switch r.IntN(20) {
			case 0:
				m.Crash(r)
				l = reopen()
			case 1:
				l = reopen()
				m.DropPages()
			case 2:
				m.DropPages()
			default:
				continue
			}
			m.OnRead(nil)
			if checkPruned(t, l); l.Head().Number < synced || l.Floor() > max(l.Head().Number, 41)-40+1 {
				t.Fatalf("seed %d: it has %d to %d, after a sync at %d", seed, l.Floor(), l.Head().Number, synced)
			}
		}
	}
}

func TestADiskThatCannotSyncDoesNotFillTheMemory(t *testing.T) {
	g, m := ledgertest.New(testnet.New(4, 3)), new(disk.Memory)
	g.Busy(60, 1000) // 12 MB
	l := testnet.Must(ledger.Open(m, g.Network.Roster, ledger.Config{}))
	m.OnWrite(func(op disk.Op) disk.Fault { return map[string]disk.Fault{"sync": disk.Dropped}[op.Kind] })
	if l.Sync() == nil || g.Publish(l, 60) == nil {
		t.Fatal("it takes all that it is given")
	}
	m.OnWrite(nil)
	check(t, errors.Join(g.Publish(l, 60), l.Sync()))
	m.Crash(nil)
	l = testnet.Must(ledger.Open(m, g.Network.Roster, ledger.Config{}))
	if incomplete, err := g.Check(l); l.Head().Number != 60 || incomplete > 0 || err != nil {
		t.Errorf("opened at %d, with %d incomplete, error %v", l.Head().Number, incomplete, err)
	}
}

// With its state damaged, and too much history to read it all again, a ledger starts from nothing and jumps.
func TestALostStateDoesNotGiveUpRetainedHistory(t *testing.T) {
	g, m := ledgertest.New(testnet.New(4, 3)), new(disk.Memory)
	g.Grow(141)
	config := ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: 100 * time.Millisecond}}
	l := testnet.Must(ledger.Open(m, g.Network.Roster, config))
	check(t, errors.Join(g.Publish(l, 140), l.Sync(), disk.WriteFile(m, "ledger.state", []byte("rot"))))
	floor := l.Floor()

	l = testnet.Must(ledger.Open(m, g.Network.Roster, config))
	check(t, l.Jump(g.Tips[140].Frontier, g.Tips[141].Bytes, g.Tips[141].Snapshot, g.Certificates[141]))
	if _, err := l.CertificateAt(100); err != nil || l.Floor() < floor {
		t.Errorf("it kept statements from %d on, and now from %d on: %v", floor, l.Floor(), err)
	}
}

type forbidden struct{ disk.FS }

func (forbidden) Open(string) (disk.File, error)   { return nil, fs.ErrPermission }
func (forbidden) Create(string) (disk.File, error) { return nil, fs.ErrPermission }

func TestNobodyIsToldToDeleteAnotherUsersLedger(t *testing.T) {
	_, err := ledger.Open(forbidden{new(disk.Memory)}, testnet.New(4, 3).Roster, ledger.Config{})
	if err == nil || strings.Contains(err.Error(), "delete") || !strings.Contains(err.Error(), "give that file to the user") {
		t.Errorf("got %v", err)
	}
}
