package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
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
		if r.head() != head || r.Held() > 0 || r.CaughtUp() {
			t.Errorf("%s has %d of %d statements on one witness's word, and serves them: %t", r.peer, r.head(), head, r.Held() > 0 || r.CaughtUp())
		}
	}

	answering = n.keys.Roster.Threshold - 1
	n.Run(5 * time.Second)
	for _, r := range n.replicas {
		if !r.Stranded() || r.Current() || r.Held() != head {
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

// Only a leader sees who misses its rounds, so its successor deals symbols to witnesses that have lately died.
func TestANewLeadersFirstSegmentOutlastsDeadForwarders(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.keys, n.loss = fakebls.NewNetwork(20, 14), 0 })
	for i := range 4 {
		n.Kill(core.Witness(n.keys.Roster, i))
	}
	n.untilPhase(500 * time.Millisecond)
	n.kill(n.leader())
	n.Run(700 * time.Millisecond)
	r, next := n.leader(), n.leader().head()+uint64(n.leader().Status().Pending)+1
	var ids [][16]byte
	for range 700 {
		c := n.change(fmt.Sprintf("%x%x%x", n.Rand.Uint64(), n.Rand.Uint64(), n.Rand.Uint64()))
		r.Submit(c, func(error) {})
		ids, n.acked = append(ids, c.ID), append(n.acked, c)
	}
	n.Wake(r.peer)
	n.Run(5 * time.Second)
	for _, id := range ids {
		if number, _ := r.Receipt(id); number != next {
			t.Fatalf("a change is in statement %d, and was in time for %d", number, next)
		}
	}
}

// F1799: it heard of the higher ballot before it had fetched what that had published.
func TestALeaderThatWasCutOffDoesNotDeposeItsSuccessor(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.leader()
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == old.peer || to == old.peer }
	n.Run(6 * time.Second)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if _, claims := m.(*wire.Claim); claims && from == old.peer {
			t.Fatal("it claims the lead")
		}
		_, entries := m.(*wire.Entries)
		_, certificate := m.(*wire.Published)
		return to == old.peer && (entries || certificate || replicates(m) || !from.IsReplica())
	}
	n.Run(500 * time.Millisecond)
	n.drop = nil
	n.recovers()
}

func TestAReplicaThatWasBehindServesWhatItHeldInAnOutage(t *testing.T) {
	n := newNetwork(t, 3)
	r, had := n.followers()[0], n.head()
	n.publishes(2, 3*time.Second)
	n.kill(r)
	n.publishes(3, 4*time.Second)
	n.Run(500 * time.Millisecond)
	n.kill(n.running()...)
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 1, 7) }
	n.start(r)
	if n.Run(10 * time.Second); !r.Stranded() || r.Held() < had || r.Held() >= r.head() {
		t.Errorf("it held %d, and has %d on one witness's word; it serves up to %d: %t", had, r.head(), r.Held(), r.Stranded())
	}
}

// A thief's ballots keep it from claiming. "halden roster approve --stopped" needs its last statement.
func TestAReplicaThatDoesNotClaimHasItsHeadHeld(t *testing.T) {
	n := newNetwork(t, 2)
	n.untilPhase(500 * time.Millisecond)
	r, head := n.replicas[0], n.head()
	n.kill(n.replicas[1])
	n.startEscrowThief(&escrowThief{every: 20 * time.Millisecond})
	n.start(r)
	n.await(10*time.Second, "it to serve its last statement", func() bool { return r.Stranded() && r.Held() == head })
	n.Kill(core.Replica("thief"))
}
