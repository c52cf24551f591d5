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
