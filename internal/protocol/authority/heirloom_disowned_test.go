package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// F2711: the heir drops a change, and dies when its plan has reached the third replica, and its feed has not.
func TestBugALeaderThatDropsAChangeAndDiesTakesTheLaterOnesWithIt(t *testing.T) {
	if knownbug.Open(t, "F2711", "a change had a 202, and is dropped") {
		return
	}
	o := newOverwriting(t)
	old, held := o.leader(), o.drop
	o.second.Edits = append(o.second.Edits, o.change("a7").Edits...) // so it waits behind the batch
	o.must(o.offerWith(old, nil, o.second))
	o.kill(old)
	o.drop = func(from, to core.Peer, m wire.Message) bool {
		_, feeds := m.(*wire.Taken)
		return feeds || held(from, to, m)
	}
	heir := o.leader()
	o.Run(1500 * time.Millisecond)
	o.kill(heir)
	o.start(old)
	o.drop, o.unaudited = nil, true
	if o.Run(30 * time.Second); o.numberOf(o.second) == 0 {
		t.Error("a change had a 202, and is dropped, though most replicas have run that had it on disk")
	}
}
