package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

func TestSkimmingChecksEveryPayloadAndTheLastSnapshot(t *testing.T) {
	g := ledgertest.New(testnet.New(4, 3))
	g.Busy(4, 10)
	l := testnet.Must(ledger.Open(new(disk.Memory), g.Network.Roster, ledger.Config{}))
	var entries []ledger.Entry
	for _, tip := range g.Tips[1:] {
		entries = append(entries, ledger.Entry{Statement: tip.Bytes, Payload: tip.Changes})
	}
	swapped, hidden, last := slices.Clone(entries), slices.Clone(entries), *g.Head().Statement
	swapped[0].Payload, swapped[1].Payload = entries[1].Payload, entries[0].Payload
	last.Snapshot[0]++
	hidden[3].Statement = last.Bytes()
	if _, err := l.Skim(swapped); err == nil {
		t.Error("it took payloads in another order")
	}
	if _, err := l.Skim(hidden); !errors.Is(err, ledger.ErrHiddenChange) {
		t.Errorf("a false snapshot: %v", err)
	}
	if _, err := l.Skim(entries[1:]); !errors.Is(err, ledger.ErrFork) {
		t.Errorf("a gap: %v", err)
	}
	testnet.Must(0, l.Publish(testnet.Must(l.Skim(entries)), g.Certificates[4]))
	if _, err := g.Check(l); err != nil || l.Head().Snapshot.Root() != g.Head().Snapshot.Root() || l.SnapshotAt(3) != nil {
		t.Errorf("at %d: %v", l.Head().Number, err)
	}
}
