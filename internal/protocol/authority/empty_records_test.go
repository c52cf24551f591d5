package authority_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1250: witnesses of version 6 sign no such record, so it would stop the log for good.
func TestARecordWithoutDataWaitsForTheWitnessesUpgrade(t *testing.T) {
	upgraded := false
	n := newNetwork(t, 3, func(n *network) {
		n.meddle = func() {
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if hello, ok := m.(*wire.Hello); ok && !upgraded {
					old := *hello
					old.Release.Version, m = 6, &old
				}
				return n.path(from, to, m)
			}
		}
	})
	const edit = "add a.test. APL"
	n.publishes(20, time.Minute)
	if err := n.submit(n.leader(), parseChange("empty", edit)); !errors.Is(err, authority.ErrUnavailable) {
		t.Fatalf("before the upgrade: %v", err)
	}
	n.wantVerdict("", "other", "add b.test. TXT x", false)
	upgraded = true
	n.wantVerdict("", "empty", edit, false)
}
