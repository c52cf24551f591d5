package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// With the same world, relays that learn how long a round takes send fewer reports
// than relays that never do, and the rounds are no longer.
func TestNearGroupsAreReportedAtLeisure(t *testing.T) {
	const witnesses, rounds = 400, 20
	play := func(told bool) (reports int, wait time.Duration) {
		n := newNetwork(t, witnesses, Shape{}, twelveCities(witnesses))
		n.tamper = func(_ int, _ core.Peer, m wire.Message) wire.Message {
			if r, ok := m.(*wire.Report); ok && len(r.Signers) > 0 {
				reports++
			}
			return m
		}
		n.announces = told
		for range rounds {
			wait += n.publish()
		}
		return reports, wait / rounds
	}
	eager, eagerWait := play(false)
	lazy, lazyWait := play(true)
	t.Logf("%d reports and %v, against %d and %v", lazy, lazyWait, eager, eagerWait)
	if lazy > eager*9/10 || lazyWait > eagerWait+3*time.Millisecond {
		t.Error("want a tenth fewer reports, and no longer a wait")
	}
}
