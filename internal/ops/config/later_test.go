package config

import (
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

func TestKeysAreFoundInTheLaterRoster(t *testing.T) {
	n, second := Node{Roster: filepath.Join(t.TempDir(), "roster")}, testnet.Generation(2, 4, 3)
	testnet.Must(AdvanceRoster(n.LaterRosterFile(), second.Roster))
	later := testnet.Must(n.ReadLaterRoster(second.Roster))
	listed := &WitnessKey{Name: later.Witnesses[1].Name, Signing: second.Keys[1], Transport: second.TransportKeys[1]}
	other := &WitnessKey{Name: listed.Name, Signing: second.Keys[2], Transport: listed.Transport}
	if ListedIn(later, []*WitnessKey{other, listed}) != listed {
		t.Error("the listed key is not the one that is found")
	}
}
