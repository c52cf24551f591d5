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

// Promise 3: a certificate is served only once over a quarter of the witnesses have it on disk.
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
	for number := first; number <= newest.Number; number++ {
		served[number] = bytes.Clone(testnet.Must(leader.Ledger().CertificateAt(number)))
	}

	n.wipe(n.replicas...)
	n.cutWitnessesPower()
	for number := first; number <= newest.Number; number++ {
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
	for number := first; number <= newest.Number; number++ {
		n.await(10*time.Second, fmt.Sprint("the certificate that was served as ", number), func() bool {
			leader.Want(number)
			again, err := leader.Ledger().CertificateAt(number)
			return err == nil && bytes.Equal(again, served[number])
		})
	}
}

// Only two witnesses ever say that they hold a certificate.
func TestNothingIsServedUntilWitnessesHoldItsCertificate(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			n.untilNewestVersion()
			head := n.head()
			n.drop = func(from, _ core.Peer, m wire.Message) bool { return isHeld(m) && from != "w0" && from != "w1" }
			c := n.change("a")
			n.commit(n.leader(), c)
			n.Run(3 * time.Second)
			if n.head() != head || n.numberOf(c) != 0 {
				t.Fatal("served a certificate that only two witnesses hold")
			}
			n.drop = nil
			n.publishes(3, 1500*time.Millisecond)
		})
	}
}

// Two replicas fail, with their packets in flight, at the moment when they serve a certificate. The third has heard nothing of it.
func TestAServedCertificateOutlastsItsSite(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	leader, other, last := n.leader(), n.followers()[0], n.followers()[1]
	number := n.head() + 1
	n.cut(last)
	n.RunUntil(2*time.Second, func() bool { return leader.head() == number })
	served := bytes.Clone(testnet.Must(leader.Ledger().CertificateAt(number)))
	holders := 0
	for _, w := range n.witnesses {
		if held, _ := w.Ledger().CertificateAt(number); bytes.Equal(held, served) {
			holders++
		}
	}
	if holders < 3 {
		t.Errorf("only %d witnesses could give the certificate", holders)
	}
	n.kill(leader, other)
	n.drop = nil
	n.await(15*time.Second, "the certificate that was served", func() bool {
		last.Want(number)
		again, _ := last.Ledger().CertificateAt(number)
		return last.head() > number && bytes.Equal(again, served)
	})
}

// F5390. The two others run 0.8.0, and say that a statement is served. They fail before any witness has its certificate.
func TestAnUpgradedReplicaHasACertificateThatDiedWithOlderOnesMadeAgain(t *testing.T) {
	n := newNetwork(t, 3)
	leader, other, last := n.leader(), n.followers()[0], n.followers()[1]
	var number uint64
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Keepalive:
			if from != last.peer {
				m.Release.Version = 8
			}
		case *wire.Beat:
			_, isStamped := n.stamped[number]
			if isStamped {
				m.Head = number
			}
		case *wire.Plan:
			return to == last.peer && len(m.Pending) > 0 && m.Pending[0].Certificate != nil && number != 0
		}
		return number != 0 && (givesCertificate(to, m) || to == last.peer && is[*wire.Entries](m))
	}
	n.untilPhase(700 * time.Millisecond)
	number = n.head() + 1
	n.Run(800 * time.Millisecond)
	if last.head() >= number || last.Published() != number {
		t.Fatalf("the last replica has %d, and knows of %d", last.head(), last.Published())
	}
	n.kill(leader, other)
	n.drop = nil
	n.await(15*time.Second, "the log to go on", func() bool { return last.head() > number })
}

// Witnesses serve a certificate as soon as they are given it. No standby has heard of this one.
func TestASuccessorGivesNoHeadBeforeWhatItHasAdopted(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	old, number := n.leader(), n.head()+1
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, plans := m.(*wire.Plan)
		return plans && len(p.Pending) > 0 && p.Pending[0].Certificate != nil || !from.IsReplica() && to.IsReplica() && to != old.peer
	}
	n.await(2*time.Second, "a witness to serve it", func() bool { return n.witnesses["w0"].Ledger().Head().Number == number })
	n.silenceWitnesses()
	n.kill(old)
	for range 100 {
		for _, r := range n.running() {
			r.ConfirmHead(func(err error) {
				if err == nil && r.head() < number {
					t.Errorf("%s gave statement %d as the newest, after %d was served", r.peer, r.head(), number)
				}
			})
			n.Wake(r.peer)
		}
		n.Run(20 * time.Millisecond)
	}
	n.drop = nil
	n.recovers()
}
