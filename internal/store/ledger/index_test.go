package ledger_test

import (
	"errors"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// What is not listed as a hole is not fetched again, and a replica would say that it has it.
func TestAllThatTheIndexHasLostIsAHole(t *testing.T) {
	for name, damage := range map[string]func(m *disk.Memory, index disk.File) error{
		"deleted":   func(m *disk.Memory, _ disk.File) error { return m.Remove("ledger.index.0") },
		"emptied":   func(_ *disk.Memory, index disk.File) error { return index.Truncate(0) },
		"cut short": func(_ *disk.Memory, index disk.File) error { return index.Truncate(1001) },
		"zeroed": func(_ *disk.Memory, index disk.File) error {
			_, err := index.WriteAt(make([]byte, 4096), 0)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := new(disk.Memory)
			l := openLimited(t, m, ledger.Limits{})
			check(t, errors.Join(long().Publish(l, 150), l.Sync(), l.Close()))
			if l = openLimited(t, m.Clone(), ledger.Limits{}); l.Holes(ledger.Statements) > 0 {
				t.Fatal("a sound ledger has holes")
			}
			check(t, damage(m, testnet.Must(m.Create("ledger.index.0"))))
			if l = openLimited(t, m, ledger.Limits{}); name == "zeroed" { // only a read shows that
				if _, err := l.ProveTree(150, 50); !errors.Is(err, ledger.ErrMissing) {
					t.Fatal(err)
				}
			}
			for _, lack := range []ledger.Lack{ledger.Statements, ledger.Certificates} {
				for n := uint64(1); n <= 150; n++ {
					if first, count, _ := l.Hole(lack, n, 1); l.Lacks(lack, n) && (first != n || count != 1) {
						t.Fatalf("%d is lost, and is in no hole", n)
					}
				}
			}
		})
	}
}
