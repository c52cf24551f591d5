package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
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
	t.Parallel()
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

// Six witnesses of twenty are the fewest that can hold a certificate.
func TestReplicasThatReachFewWitnessesClaimByCouriers(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && n.seated(to, 6, 20) || to.IsReplica() && n.seated(from, 6, 20)
	}
	n.publishes(3, 15*time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.publishes(cosign.Window, 30*time.Second)
}

// Two replicas reach 13 of the 20 witnesses, and are cut off from a third that reaches all.
func TestALeaderByCouriersLetsInOneThatCanDoMore(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, what := range []string{"a batch", "an order"} {
		t.Run(what, func(t *testing.T) {
			for seed := range uint64(6) {
				n := newSeeded(t, seed+1, 3, knownTwenty)
				n.publishes(8, 30*time.Second)
				far := n.replicas[0]
				if far == n.leader() {
					far = n.replicas[1]
				}
				cut := func(a, b core.Peer) bool {
					return a.IsReplica() && a != far.peer && (b == far.peer || n.seated(b, 13, 20))
				}
				n.drop = func(from, to core.Peer, _ wire.Message) bool { return cut(from, to) || cut(to, from) }
				if seed%2 == 1 { // the third comes only once the two have settled
					n.kill(far)
					n.Run(15 * time.Second)
					n.start(far)
				}
				n.publishes(3, 15*time.Second)
				batch := n.largeChange("b")
				n.await(40*time.Second, what, func() bool {
					return slices.ContainsFunc(n.replicas, func(r *replica) bool {
						if n.Run(100 * time.Millisecond); what == "a batch" {
							return n.confirm(r, batch) == nil
						}
						return n.call(r, func(done func(error)) { r.AddToken(tokenOf("alice"), done) }) == nil
					})
				})
				terms := far.Status().Counters.TermsLed
				if n.publishes(88, 90*time.Second); !far.Status().Leading || far.Status().Counters.TermsLed != terms {
					t.Errorf("with seed %d, the third has lost the lead again", seed+1)
				}
				n.drop = nil
				n.recovers()
			}
		})
	}
}

// F2605: two replicas reach no witness, nor each other. Each makes a majority with the third, which reaches all, and restarts.
func TestTwoBlindReplicasLetInTheOneThatReachesAll(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := newSeeded(t, seed+1, 3)
		sound := n.replicas[seed%3]
		n.drop = func(from, to core.Peer, _ wire.Message) bool {
			return from != sound.peer && to != sound.peer && (from.IsReplica() || to.IsReplica())
		}
		n.Run(10 * time.Second)
		head := n.head()
		n.kill(sound)
		n.Run(time.Duration(seed) * time.Second)
		n.start(sound)
		n.await(15*time.Second, "the log to go on", func() bool { return sound.head() > head+5 })
		n.drop = nil
		n.recovers()
	}
}

// F2803: one replica is dead, and the leader reaches no witness. The third reaches too few for a threshold, but enough to go on by couriers.
func TestABlindLeaderGivesWayToOneThatNeedsCouriers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := newSeeded(t, seed+1, 3)
		blind, other := n.leader(), n.followers()[0]
		n.kill(n.followers()[1])
		n.Run(time.Duration(seed) * time.Second)
		cut := func(a, b core.Peer) bool {
			return a == blind.peer && !b.IsReplica() || a == other.peer && n.seated(b, 3, 7)
		}
		n.drop = func(from, to core.Peer, _ wire.Message) bool { return cut(from, to) || cut(to, from) }
		n.publishes(3, 20*time.Second)
		n.publishes(28, 30*time.Second)
		n.drop = nil
		n.recovers()
	}
}

// F2810: the leader and a standby reach no witness. The third reaches them all and that standby, but not the leader.
func TestABlindStandbyDoesNotKeepABlindLeaderInOffice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := newSeeded(t, seed+1, 3)
		leader, sound := n.leader(), n.followers()[seed%2]
		cut := func(a, b core.Peer) bool {
			return a.IsReplica() && a != sound.peer && !b.IsReplica() || a == sound.peer && b == leader.peer
		}
		n.drop = func(from, to core.Peer, _ wire.Message) bool { return cut(from, to) || cut(to, from) }
		n.publishes(3, 10*time.Second)
		n.publishes(28, 30*time.Second)
		n.drop = nil
		n.recovers()
	}
}

// The time between two ticks is no sign that the log stands still.
func TestOneCutLinkLeavesTheLeadAloneAtALongInterval(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Interval = 4 * time.Second })
	leader, far := n.leader(), n.followers()[0]
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == leader.peer && to == far.peer || from == far.peer && to == leader.peer
	}
	if n.Run(time.Minute); far.Status().Counters.TermsLed != 0 {
		t.Errorf("the standby has led %d times", far.Status().Counters.TermsLed)
	}
	n.unaudited = true // the audit takes more statements than come in its time
}

// F2810: as with the blind standby above, but the sound replica still hears the leader, which does not hear it.
func TestABlindLeaderThatIsStillHeardDoesNotKeepTheLead(t *testing.T) {
	n := newNetwork(t, 3)
	leader, sound := n.leader(), n.followers()[0]
	blind := func(a, b core.Peer) bool { return a.IsReplica() && a != sound.peer && !b.IsReplica() }
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return blind(from, to) || blind(to, from) || from == sound.peer && to == leader.peer
	}
	head := n.head()
	if n.Run(30 * time.Second); n.head() < head+3 {
		t.Error("the log has stood still for 30 s, though a replica reaches every witness")
	}
	n.drop = nil
	n.recovers()
}
