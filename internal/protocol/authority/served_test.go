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

// Promise 3: a certificate is served only once over a quarter of the witnesses have it on disk. Relays drop the
// announcements. Just as a third statement is served, every replica loses its disk and every witness its power.
func TestServedCertificatesOutlastEveryReplicasDisk(t *testing.T) {
	const witnesses, threshold = 20, 14
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(witnesses, threshold) })
	n.untilPhase(700 * time.Millisecond)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		p, published := m.(*wire.Published)
		return published && !p.Hold && !to.IsReplica()
	}
	leader := n.leader()
	first := leader.head() + 1
	n.publishes(3, 5*time.Second)
	last := leader.head()
	served := map[uint64][]byte{}
	for number := first; number <= last; number++ {
		served[number] = bytes.Clone(testnet.Must(leader.Ledger().CertificateAt(number)))
	}

	n.wipe(n.replicas...)
	for i, w := range n.keys.Roster.Witnesses {
		n.Kill(core.Peer(w.Name))
		n.witnessDisks[i].Crash(nil)
		n.runWitness(n.keys, i, n.witnessDisks[i])
	}
	for number := first; number <= last; number++ {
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
	n.await(30*time.Second, "the log to go on", func() bool { return n.head() > last })
	leader = n.leader()
	for number := first; number <= last; number++ {
		n.await(10*time.Second, fmt.Sprint("the certificate that was served as ", number), func() bool {
			leader.Want(number)
			again, err := leader.Ledger().CertificateAt(number)
			return err == nil && bytes.Equal(again, served[number])
		})
	}
}
