package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func unreadable(name string) func(disk.Op) disk.Fault {
	return func(op disk.Op) disk.Fault {
		return map[disk.Op]disk.Fault{{Kind: "read", Name: name}: disk.Lost}[op]
	}
}

func segmentsOf(m *disk.Memory) []int {
	return disk.Numbered(testnet.Must(m.List()), "ledger.history.")
}

// The file that lists the batch of statement 10 can no longer be read when its turn comes to be deleted.
func TestAnUnreadablePrunedFileHoldsUpNoOther(t *testing.T) {
	for _, trail := range []bool{false, true} {
		m := new(disk.Memory)
		l := testnet.Must(ledger.Open(m, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Limits: ledger.Limits{Age: 40 * time.Millisecond}, Trail: trail}))
		bad := ""
		m.OnWrite(func(op disk.Op) disk.Fault {
			if op.Kind == "write" && strings.HasPrefix(op.Name, "ledger.history.") && l.Head().Number == 9 {
				bad = op.Name
			} else if op == (disk.Op{Kind: "rename", Name: "ledger.state"}) && l.Floor() > 10 {
				m.OnRead(unreadable(bad))
			}
			return disk.Works
		})
		for n := uint64(1); n <= 130; n++ {
			publishWithFiles(t, m, l, n)
		}
		_, err := m.Open(disk.Archive + "batch-10")
		if kept := slices.Contains(testnet.Must(m.List()), bad); err == nil || kept != trail || len(segmentsOf(m)) > 11 {
			t.Fatalf("with a trail: %v. It has the segments %v, and the batch gives error %v", trail, segmentsOf(m), err)
		}
		// A replica has kept the file for its hashes, and takes them once it can.
		m.OnWrite(nil)
		m.OnRead(nil)
		check(t, long().Publish(l, 150))
		checkPruned(t, l)
		if _, err := l.ProveTree(150, 11); trail && err != nil || slices.Contains(testnet.Must(m.List()), bad) {
			t.Errorf("with a trail: %v. It has the segments %v, and a proof gives error %v", trail, segmentsOf(m), err)
		}
	}
}

// The oldest file has hashes that must stay, so without it nothing can be pruned.
func TestAFileThatKeepsALedgerFromPruningIsReported(t *testing.T) {
	m := new(disk.Memory)
	var reported error
	l := testnet.Must(ledger.Open(m, long().Tips[0].Roster, ledger.Config{
		SaveEvery: 8, Limits: ledger.Limits{Age: 40 * time.Millisecond}, Damaged: func(err error) { reported = err },
	}))
	check(t, long().Publish(l, 30))
	m.OnRead(unreadable("ledger.history.0"))
	check(t, long().Publish(l, 80))
	if !errors.Is(reported, syscall.EIO) || !strings.Contains(reported.Error(), "ledger.history.0") {
		t.Errorf("the floor is at %d, and the node has heard %v", l.Floor(), reported)
	}
}

// Each save must read the newest page of the index. Without saves, nothing is deleted, and in the end nothing more is published.
func TestAFileThatKeepsALedgerFromSavingIsReported(t *testing.T) {
	m := new(disk.Memory)
	var reported error
	l := testnet.Must(ledger.Open(m, long().Tips[0].Roster, ledger.Config{SaveEvery: 8, Damaged: func(err error) { reported = err }}))
	check(t, long().Publish(l, 30))
	m.OnRead(unreadable("ledger.index.0"))
	check(t, long().Publish(l, 80))
	if !errors.Is(reported, syscall.EIO) || !strings.Contains(reported.Error(), "ledger.index.0") {
		t.Errorf("the node has heard %v", reported)
	}
}
