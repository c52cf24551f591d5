package authority_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
)

// servedFulls returns the full certificates that any replica serves.
func (n *network) servedFulls() map[uint64][]byte {
	served := map[uint64][]byte{}
	for _, r := range n.running() {
		for number := range r.head() + 1 {
			if c := r.Full().Certificate(number); c != nil {
				served[number] = c
			}
		}
	}
	return served
}

// servesAgain waits until every replica gives those very certificates. Meanwhile none may deny one, or give another.
func (n *network) servesAgain(served map[uint64][]byte, limit time.Duration) {
	n.t.Helper()
	n.await(limit, "the full certificates", func() bool {
		all := true
		for _, r := range n.running() {
			for number, want := range served {
				got := r.Full().Certificate(number)
				if got == nil && !r.Full().MayCome(number) || got != nil && !bytes.Equal(got, want) {
					n.t.Fatalf("%s denies the full certificate of %d, or gives another", r.peer, number)
				}
				all = all && got != nil
			}
		}
		return all
	})
}

// justAfterAFull runs until a replica serves one more, and returns all that are served.
func (n *network) justAfterAFull() map[uint64][]byte {
	before := len(n.servedFulls())
	n.await(3*time.Second, "a full certificate", func() bool { return len(n.servedFulls()) > before })
	return n.servedFulls()
}

func (n *network) loseAllReplicas() {
	n.wipe(n.replicas...)
	n.config.Rebuild = true
	n.start(n.replicas...)
}

// Two replicas of five go silent just as they serve a full certificate that only one of the rest has got.
func TestAFullCertificateThatOthersServeIsNotDenied(t *testing.T) {
	n := newNetwork(t, 5)
	n.Run(15 * time.Second) // no replica is filling any more
	served, two := n.serveAtTwoOfFive()
	n.kill(two...)
	n.drop = nil
	n.servesAgain(served, 20*time.Second)
}

// serveAtTwoOfFive runs until two replicas serve a full certificate. A third has only voted for it, and the rest know nothing.
func (n *network) serveAtTwoOfFive() (served map[uint64][]byte, two []*replica) {
	two, voter := []*replica{n.leader(), n.followers()[0]}, n.followers()[1]
	n.justAfterAFull()
	n.Run(100 * time.Millisecond)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, full := m.(*wire.Full)
		return full && to != two[0].peer && to != two[1].peer && (to != voter.peer || from != two[0].peer || !m.(*wire.Full).Vote)
	}
	return n.justAfterAFull(), two
}

// With one replica left, most replicas never sync a full certificate, and every client with a policy would stop.
func TestAReplicaThatGoesOnAloneServesFullCertificates(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"the leader", "a standby"} {
		for _, replicas := range []int{2, 3, 5} {
			t.Run(fmt.Sprint(survivor, " of ", replicas), func(t *testing.T) {
				n := newNetwork(t, replicas)
				n.Run(5 * time.Second)
				served, all := n.justAfterAFull(), append(n.followers(), n.leader())
				if survivor == "the leader" {
					slices.Reverse(all)
				}
				n.kill(all[1:]...)
				next := n.head() + 3
				n.await(time.Minute, "its statements", func() bool { return all[0].head() >= next })
				n.await(2*time.Second, "its own", func() bool { return all[0].Full().Certificate(next) != nil })
				for number := uint64(1); number < next; number++ {
					n.await(4*time.Second, "those that were left open", func() bool { return all[0].Full().Certificate(number) != nil })
				}
				n.servesAgain(served, time.Second)
				served = n.servedFulls()
				n.start(all[1:]...)
				n.servesAgain(served, 20*time.Second)
			})
		}
	}
}

func TestFullCertificatesGoOnAfterTheLossOfAllTheReplicasDisks(t *testing.T) {
	n := newNetwork(t, 3)
	n.Run(5 * time.Second)
	n.loseAllReplicas()
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
	n.fullsFlow(4 * time.Second)
}

// fullsFlow requires the next statement to get a full certificate.
func (n *network) fullsFlow(limit time.Duration) {
	n.t.Helper()
	number := n.head() + 1
	n.await(limit, "a full certificate", func() bool { return n.servedFulls()[number] != nil })
}

// A quarter of the witnesses are dead. Then a leader dies with one open.
func TestFullCertificatesGoOnWithoutAQuarterOfTheWitnesses(t *testing.T) {
	n := newNetwork(t, 3, withWitnesses(8))
	n.Kill(core.Witness(n.keys.Roster, 0))
	n.Kill(core.Witness(n.keys.Roster, 1))
	n.fullsFlow(4 * time.Second)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full }
	n.Run(3 * time.Second)
	n.kill(n.leader())
	n.drop = nil
	open := n.head() - 1
	n.await(15*time.Second, "the one that was open", func() bool { return n.servedFulls()[open] != nil })
}

func withWitnesses(size int) func(*network) {
	return func(n *network) { n.keys = fakebls.NewNetwork(size, (size*7+9)/10) }
}

func TestWitnessesKeepNoFullCertificates(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Deposit, *wire.Search:
			t.Errorf("%s is sent a %T", to, m)
		}
		return false
	}
	n.kill(n.leader())
	n.fullsFlow(10 * time.Second)
}

// F2811: no standby that runs can save one.
func TestFullCertificatesComeThoughTheStandbysDisksAreFull(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string]int{"both are full": 0, "one is full, and one dead": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, standbys := n.leader(), n.followers()
			n.kill(standbys[:dead]...)
			for _, r := range standbys[dead:] {
				r.refuse("write", "")
			}
			n.Run(6 * time.Second)
			for range 10 {
				number := n.head()
				n.await(3*time.Second, "a full certificate", func() bool { return leader.Full().Certificate(number) != nil })
				n.publishes(1, 2*time.Second)
			}
			served := n.servedFulls()
			for _, r := range standbys {
				r.disk.OnWrite(nil)
			}
			n.start(standbys[:dead]...)
			n.servesAgain(served, time.Minute)
		})
	}
}
