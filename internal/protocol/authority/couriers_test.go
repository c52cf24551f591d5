package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// cutFromNine cuts the replicas off from nine witnesses of twenty, which leaves too few keepers.
func (n *network) cutFromNine() {
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && n.seated(to, 0, 9) || to.IsReplica() && n.seated(from, 0, 9)
	}
}

func TestTicksAreOnTimeWhileRelaysReachWhomNoReplicaDoes(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, knownTwenty)
	n.publishes(3, 5*time.Second)
	n.untilPhase(700 * time.Millisecond)
	n.cutFromNine()
	first := n.head()
	n.Run(1300 * time.Millisecond)
	for tick := range uint64(80) {
		if n.Run(time.Second); n.head() <= first+tick {
			t.Fatalf("tick %d has waited for 2 s", tick)
		}
	}
}

func TestACourierCannotMakeUpAnAnswer(t *testing.T) {
	for name, forge := range map[string]func(*wire.Kept){
		"its signature":     func(m *wire.Kept) { m.Signature[0]++ },
		"its nonce":         func(m *wire.Kept) { m.Nonce++ },
		"another's":         func(m *wire.Kept) { m.Keeper = (m.Keeper + 1) % 9 },
		"one of no witness": func(m *wire.Kept) { m.Keeper = 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty)
			n.untilPhase(700 * time.Millisecond)
			number, forged := n.head()+1, 0
			n.cutFromNine()
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if honest, ok := m.(*wire.Kept); ok && to.IsReplica() {
					kept := *honest
					forge(&kept)
					m, forged = &kept, forged+1
				}
				return n.path(from, to, m)
			}
			n.Run(5 * time.Second)
			if _, stamped := n.stamped[number]; stamped || forged == 0 {
				t.Errorf("stamped: %v, after %d forgeries", stamped, forged)
			}
			n.drop = nil
			n.publishes(3, 5*time.Second)
		})
	}
}

func TestReplicasRestartWhileOnlyCouriersReachAThreshold(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*network, ...*replica){"with their disks": (*network).kill, "without, so that they are outbid": (*network).wipe} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty)
			n.cutFromNine()
			n.publishes(3, 6*time.Second)
			stop(n, n.replicas...)
			n.start(n.replicas...)
			n.publishes(12, 30*time.Second)
		})
	}
}

// The answers then leave out every draft.
func TestACourierThatAltersAClaimBringsNoAnswerThatCounts(t *testing.T) {
	n := newNetwork(t, 1, knownTwenty)
	n.cutFromNine()
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if p, ok := m.(*wire.PassClaim); ok && !from.IsReplica() {
			p = new(*p)
			p.Published += 100
			m = p
		}
		return n.path(from, to, m)
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	if n.Run(15 * time.Second); n.replicas[0].Status().Leading {
		t.Error("the claim has ended")
	}
}

// Two replicas are cut off from the third, and from all but six witnesses. The third goes on alone.
func TestNoCourierDeposesALeaderThatPublishes(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	far := n.followers()[0]
	cut := func(a, b core.Peer) bool {
		return a.IsReplica() && a != far.peer && (b == far.peer || n.seated(b, 6, 20))
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return cut(from, to) || cut(to, from) }
	n.Run(20 * time.Second)
	if n.publishes(3, 4*time.Second); n.leader() != far || far.Status().Counters.TermsLed != 1 {
		t.Error("the third has lost the lead")
	}
}
