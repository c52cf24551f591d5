package node

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// No bytes make a replica take any roster but the one to which its own has handed over.
func FuzzOpenRoster(f *testing.F) {
	first := testnet.New(4, 3)
	next := first.Edited(2, func(int, *cosign.Witness) {})
	other := first.Edited(2, func(_ int, w *cosign.Witness) { w.Country = "AQ" })
	log := testlog.New(first)
	log.Publish()
	log.HandOver(next)
	proof := proveRoster(log.Ledger, 2)
	if _, err := openRoster(first.Roster, proof); err != nil {
		f.Fatal(err)
	}
	if _, err := openRoster(testnet.New(5, 4).Roster, proof); err == nil {
		f.Fatal("it takes the handover of another log")
	}
	var p provenRoster
	testnet.Must(0, wire.Unmarshal(proof, &p))
	f.Add(proof)
	f.Add(wire.Marshal(&provenRoster{p.excerpt, other.Roster.Bytes()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := openRoster(first.Roster, data); err == nil && r.ID() != next.Roster.ID() {
			t.Error("it takes another roster")
		}
	})
}
