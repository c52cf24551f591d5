package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestADiskFromBeforeAChangeOfTheKeyAsksForNoKey(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	r := n.replicas[0]
	n.kill(n.replicas...)
	n.config.Key, n.config.Later = key, n.successor(key).Roster
	n.start(r)
	if n.Run(time.Second); r.Status().Problem != "it is catching up" {
		t.Errorf("its problem is that %s", r.Status().Problem)
	}
	n.kill(r)
	n.config.Key, n.config.Later = n.keys.Authority, nil
	n.start(n.replicas...)
}
