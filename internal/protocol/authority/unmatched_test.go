package authority_test

import (
	"testing"
	"time"
)

// A leader is cut off with a statement that no other replica has, and crashes. The others go on
// for longer than a rebuild reads back, and then lose their disks.
func TestARebuildConfirmsNothingOfAStatementThatWasNeverPublished(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	old, rest, c := n.leader(), n.followers(), n.change("a")
	n.untilPhase(750 * time.Millisecond)
	n.cut(old)
	n.offer(old, c)
	n.Run(300 * time.Millisecond)
	n.kill(old)
	n.drop = nil
	n.Run(62 * time.Minute)

	head := n.head()
	n.wipe(rest...)
	n.config.Rebuild = true
	n.start(n.replicas...)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	if number := n.numberOf(c); number != 0 {
		t.Errorf("its receipt names statement %d", number)
	}
	n.recovers()
	n.must(n.confirm(n.leader(), c)) // the audit looks for it in the log
}
