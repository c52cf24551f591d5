package authority_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (n *network) addAdministrator() error {
	r := n.leader()
	return n.call(r, func(done func(error)) {
		r.AddToken(orders.Token{Name: "carol", Hash: [32]byte{1}, MayOrder: true}, done)
	})
}

// saysVersion7 has the others take a replica for one of 0.7.1.
func (n *network) saysVersion7(old core.Peer) {
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if keepalive, ok := m.(*wire.Keepalive); ok && from == old {
			keepalive.Release.Version = 7
		}
		return false
	}
}

// restartWithout restarts the other replicas while one is down, and waits for longer than any version takes.
func (n *network) restartWithout(away *replica) {
	n.kill(away)
	others := n.running()
	n.kill(others...)
	n.start(others...)
	n.Run(30 * time.Second)
}

// F5005
func TestAReplicaThatMissedTheUpgradeHoldsTheVersionBack(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.saysVersion7(n.replicas[2].peer) })
	n.await(10*time.Second, "another replica to lead", func() bool {
		if old := n.replicas[2]; old.Leads() {
			n.kill(old)
			n.start(old)
		}
		return n.allServe() && (n.replicas[0].Leads() || n.replicas[1].Leads())
	})
	if err := n.addAdministrator(); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("an administrator, beside a replica of version 7: %v", err)
	}
	n.restartWithout(n.replicas[2])
	if version := n.leader().Status().Version; version != 7 {
		t.Errorf("version %d is in use", version)
	}
	if err := n.addAdministrator(); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("an administrator, while that replica is away: %v", err)
	}
	n.drop = nil
	n.start(n.replicas[2])
	n.untilNewestVersion()
	n.must(n.addAdministrator())
}

func TestAnUpgradedReplicaThatIsAwayHoldsNothingBack(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	n.restartWithout(n.replicas[2])
	if version := n.leader().Status().Version; version != wire.Version {
		t.Errorf("version %d is in use", version)
	}
}

// F5009
func TestAnAdministratorIsAddedJustAfterAStart(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addAdministrator())
}

// F5004. The other writer stands for a replica of a later release.
func TestOrdersThatCannotBeReadStopAClaim(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.must(n.addToken("a"))
	n.kill(r)
	n.startEscrowThief(&escrowThief{entries: append([][]byte{{200}}, new(orders.Orders).Entries()...)})
	n.Run(2 * time.Second)
	n.start(r)
	n.Run(20 * time.Second)
	if s := r.Status(); s.Leading || !strings.Contains(s.Problem, "cannot read") {
		t.Fatalf("it leads: %v, and its problem is %q", s.Leading, s.Problem)
	}
	n.kill(r)
	n.config.Rebuild = true
	n.start(r)
	n.publishes(2, 20*time.Second)
}
