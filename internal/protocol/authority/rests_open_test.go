package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

func TestBugReplacedReplicasBesiegeALeaderThatLacksTheirNextKey(t *testing.T) {
	if knownbug.Open(t, "F2440", "the leader is taken for a thief") {
		return
	}
	n := newNetwork(t, 3)
	old, head, listed := n.running(), n.head(), n.config.Replicas
	n.kill(old...)
	n.config.Rebuild = true
	n.moveTo(1, new(disk.Memory))
	n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	n.config.Rebuild, n.config.Replicas = false, listed
	n.config.NextKey = testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{1}), testnet.Origin))
	n.start(old...)
	if n.Run(20 * time.Second); old[0].Besieged() {
		t.Error("the leader is taken for a thief")
	}
}
