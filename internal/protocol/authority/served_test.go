package authority_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// untilNewestVersion stops between two ticks.
func (n *network) untilNewestVersion() {
	n.await(15*time.Second, "the newest version", func() bool { return n.leader().Status().Version == wire.Version })
	n.untilPhase(700 * time.Millisecond)
}

func isHeld(m wire.Message) bool { _, held := m.(*wire.Held); return held }

// givesCertificate reports whether m takes a certificate to a witness.
func givesCertificate(to core.Peer, m wire.Message) bool {
	_, published := m.(*wire.Published)
	return published && !to.IsReplica()
}

func (n *network) cutWitnessesPower() {
	for i, w := range n.keys.Roster.Witnesses {
		n.Kill(core.Peer(w.Name))
		n.witnessDisks[i].Crash(nil)
		n.runWitness(n.keys, i, n.witnessDisks[i])
	}
}

// Promise 3: all certificates but the newest are on the disks of over a quarter of the witnesses, and every statement lasts.
// Relays drop the announcements. Just as a statement is served, every replica loses its disk and every witness its power.
func TestServedCertificatesOutlastEveryReplicasDisk(t *testing.T) {
	const witnesses, threshold = 20, 14
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(witnesses, threshold) })
	n.untilNewestVersion()
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		return givesCertificate(to, m) && !m.(*wire.Published).Hold
	}
	leader := n.leader()
	first := leader.head() + 1
	n.publishes(20, 25*time.Second) // over two windows
	newest := leader.Ledger().Head()
	served := map[uint64][]byte{}
	for number := first; number < newest.Number; number++ {
		served[number] = bytes.Clone(testnet.Must(leader.Ledger().CertificateAt(number)))
	}

	n.wipe(n.replicas...)
	n.cutWitnessesPower()
	for number := first; number < newest.Number; number++ {
		holders := 0
		for _, w := range n.witnesses {
			held, err := w.Ledger().CertificateAt(number)
			if err == nil && bytes.Equal(held, served[number]) {
				holders++
			}
		}
		if holders <= witnesses/4 {
			t.Errorf("certificate %d was served, and is on the disks of only %d witnesses", number, holders)
		}
	}

	n.drop = nil
	n.start(n.replicas...)
	n.await(30*time.Second, "the log to go on", func() bool { return n.head() > newest.Number })
	leader = n.leader()
	for number := first; number < newest.Number; number++ {
		n.await(10*time.Second, fmt.Sprint("the certificate that was served as ", number), func() bool {
			leader.Want(number)
			again, err := leader.Ledger().CertificateAt(number)
			return err == nil && bytes.Equal(again, served[number])
		})
	}
	if root := testnet.Must(leader.Ledger().RootAt(newest.Number)); root != newest.Root {
		t.Errorf("statement %d was served, and has been replaced", newest.Number)
	}
}

// Only two witnesses ever say that they hold a certificate.
func TestHowManyCertificatesAreServedUntilWitnessesHoldOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                string
		replicas, slowDisks int
		served              uint64
	}{
		{"three replicas", 3, 0, 1},
		{"two of three sync it", 3, 1, 1},
		{"one of three syncs it", 3, 2, 0},
		{"two of five sync it", 5, 3, 0},
		{"a sole replica", 1, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNetwork(t, c.replicas)
			n.untilNewestVersion()
			for _, r := range n.followers()[:c.slowDisks] {
				r.syncTime = 4 * time.Second
			}
			head := n.head()
			n.drop = func(from, _ core.Peer, m wire.Message) bool { return isHeld(m) && from != "w0" && from != "w1" }
			n.Run(3 * time.Second)
			if served := n.head() - head; served != c.served {
				t.Fatalf("%d certificates were served, and %d should be", served, c.served)
			}
			n.drop = nil
			for _, r := range n.replicas {
				r.syncTime = 0
			}
			n.publishes(3, 1500*time.Millisecond)
		})
	}
}

// A replica of the release before takes every head for held.
func TestNoCertificateIsServedUnheldInTheOlderVersion(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(900 * time.Millisecond)
	head := n.head()
	n.drop = func(_, _ core.Peer, m wire.Message) bool { return isHeld(m) }
	n.Run(900 * time.Millisecond)
	if s := n.leader().Status(); s.Version != wire.Oldest || s.Head != head {
		t.Fatalf("in version %d, the head has gone from %d to %d", s.Version, head, s.Head)
	}
}

func TestASuccessorHasTheHeadHeldBeforeItServesMore(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	unheld := n.head() + 1
	n.drop = func(_, _ core.Peer, m wire.Message) bool { return isHeld(m) && m.(*wire.Held).Number == unheld }
	n.publishes(1, time.Second)
	n.Run(50 * time.Millisecond)
	n.kill(n.leader())
	n.Run(2500 * time.Millisecond)
	if n.head() != unheld {
		t.Fatalf("statement %d is served, and nobody is known to hold %d", n.head(), unheld)
	}
	n.drop = nil
	n.publishes(3, 2*time.Second)
}

// A claim waits for the head that the orders name. Here that certificate is lost with the replicas' disks.
func TestOrdersRestOnNoCertificateThatOnlyReplicasHave(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	n.drop = func(_, to core.Peer, m wire.Message) bool { return givesCertificate(to, m) }
	n.publishes(1, time.Second)
	n.must(n.addToken("a"))
	n.wipe(n.replicas...)
	n.drop = nil
	n.start(n.replicas...)
	n.await(15*time.Second, "the log to go on", func() bool { return n.allServe() && n.head() > 0 })
	n.hasTokens("a")
}

// Rule 15. The last replica has heard that a statement is served, but its certificate has died with the other two.
func TestALastReplicaHasALostCertificateMadeAgain(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	leader, other, last := n.leader(), n.followers()[0], n.followers()[1]
	number := n.head() + 1
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Beat, *wire.Keepalive, *wire.Echo:
			return false
		case *wire.Plan:
			return to == last.peer && m.Head < number
		}
		return to == last.peer || givesCertificate(to, m)
	}
	n.publishes(1, time.Second)
	served := leader.Ledger().Head()
	n.Run(900 * time.Millisecond)
	if last.head() >= number || last.Published() != number {
		t.Fatalf("the last replica has %d, and knows of %d", last.head(), last.Published())
	}
	n.kill(leader, other)
	n.drop = nil
	n.await(15*time.Second, "the log to go on", func() bool { return last.head() > number })
	if root := testnet.Must(last.Ledger().RootAt(number)); root != served.Root {
		t.Errorf("statement %d was served, and has been replaced", number)
	}
}
