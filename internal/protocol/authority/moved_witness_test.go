package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// returnAndLoseADisk has one of four witnesses stay away for 5 s, in which it may move. Soon after its return, another loses its disk.
func returnAndLoseADisk(t *testing.T, moves bool) {
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(4, 3) })
	n.Run(5 * time.Second)
	n.Kill(core.Witness(n.keys.Roster, 0))
	folder := n.witnessDisks[0].Clone()
	if moves {
		file := testnet.Must(witness.Export(folder))
		folder = new(disk.Memory)
		n.must(witness.Import(folder, file))
	}
	n.Run(5 * time.Second)
	n.runWitness(n.keys, 0, folder)
	n.Run(5 * time.Second)
	n.knownWipeWitness(1)
	n.Run(3 * time.Second)
	head := n.head()
	if n.Run(2 * time.Minute); n.head() == head {
		t.Errorf("two minutes later the log is still at %d", head)
	}
}

func TestTheLogOutlastsARestartAndALostDisk(t *testing.T) {
	returnAndLoseADisk(t, false)
}

func TestBugAMoveAndALostDiskStopTheLog(t *testing.T) {
	if !knownbug.Open(t, "F2480", "two minutes later the log is still at") {
		returnAndLoseADisk(t, true)
	}
}

// eraseTheLastCertificates moves all witnesses without their ledgers, while the replicas go back by three statements.
func eraseTheLastCertificates(t *testing.T, orderMeanwhile bool) {
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(4, 3) })
	n.Run(5 * time.Second)
	n.must(n.addToken("alice"))
	n.Run(2 * time.Second)
	old := n.backUpAll()
	n.Run(3 * time.Second)
	if orderMeanwhile {
		n.must(n.addToken("bob"))
	}
	head := n.head()
	var moved []*disk.Memory
	for i := range 4 {
		n.Kill(core.Witness(n.keys.Roster, i))
		folder := new(disk.Memory)
		n.must(witness.Import(folder, testnet.Must(witness.Export(n.witnessDisks[i].Clone()))))
		moved = append(moved, folder)
	}
	n.restoreAll(old)
	for i, folder := range moved {
		n.runWitness(n.keys, i, folder)
	}
	n.Run(2 * time.Minute)
	if n.head() <= head {
		t.Errorf("two minutes later the log has not passed %d", head)
	}
}

func TestTheLogOutlastsThreeErasedCertificates(t *testing.T) {
	eraseTheLastCertificates(t, false)
}

func TestBugAnOrderAfterErasedCertificatesStopsTheLog(t *testing.T) {
	if !knownbug.Open(t, "F3322", "two minutes later the log has not passed") {
		eraseTheLastCertificates(t, true)
	}
}
