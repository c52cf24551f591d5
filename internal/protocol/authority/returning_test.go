package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1797: no claim can end in an outage, so no leader says that the replica has caught up.
func TestAReplicaThatRestartsInAnOutageServesWhatIsHeld(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(500 * time.Millisecond)
	head := n.head()
	answering := 1
	n.drop = func(from, _ core.Peer, _ wire.Message) bool {
		i, listed := n.keys.Roster.Index(string(from))
		return listed && i >= answering
	}
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	for _, r := range n.replicas {
		if r.head() != head || r.Stranded() || r.CaughtUp() {
			t.Errorf("%s has %d of %d statements on one witness's word, and serves them: %t", r.peer, r.head(), head, r.Stranded() || r.CaughtUp())
		}
	}

	answering = n.keys.Roster.Threshold - 1
	n.Run(5 * time.Second)
	for _, r := range n.replicas {
		if !r.Stranded() || r.Current() || r.head() != head {
			t.Errorf("%s has %d of %d statements; it serves those: %t, and as the newest: %t", r.peer, r.head(), head, r.Stranded(), r.Current())
		}
	}

	n.drop = nil
	n.recovers()
	for _, r := range n.replicas {
		if r.Stranded() {
			t.Errorf("%s is stranded beside a leader", r.peer)
		}
	}
}

// F1798: they met each other before they met the leader, and were a majority.
func TestReplicasThatReturnDoNotDeposeASoleLeader(t *testing.T) {
	n := newNetwork(t, 3)
	leader, others := n.leader(), n.followers()
	n.wipe(others...)
	n.publishes(5, 10*time.Second)
	n.cut(leader)
	// Both read the first zone at once, which takes a second.
	read := n.config.Zone
	n.config.Zone = func() ([]byte, error) {
		n.config.Zone = func() ([]byte, error) {
			n.Run(time.Second)
			return read()
		}
		n.start(others[1])
		return read()
	}
	n.start(others[0])
	n.Run(200 * time.Millisecond)
	n.drop = nil
	n.recovers()
	for _, r := range others {
		if terms := r.Status().Counters.TermsLed; terms > 0 {
			t.Errorf("%s has led %d times", r.peer, terms)
		}
	}
}
