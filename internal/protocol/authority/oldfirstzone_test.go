package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
)

// F2651
func TestAnExpiredFirstZoneStopsNoRebuild(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	n.must(n.confirm(n.leader(), n.change("a")))
	first := n.config.Zone
	n.config.Zone = func() ([]byte, error) { return zone.FirstChanges(testzone.Sign(testzone.New(20), 1)), nil }
	n.rebuild()
	n.config.Zone = first // from which the snapshots are checked
	n.publishes(2, 10*time.Second)
}
