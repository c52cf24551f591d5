package authority_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// Every witness prunes. The operator adds a replica, and removes the old one as soon as that is allowed.
func TestReplacingAReplicaLosesNoHistory(t *testing.T) {
	n := newNetwork(t, 1)
	for i, w := range n.keys.Roster.Witnesses {
		c := witness.Config{
			Roster: n.keys.Roster, FS: new(disk.Memory), Signer: fakebls.SignerOf(w), TransportKey: n.keys.TransportKeys[i],
			Replicas: n.config.Replicas, Address: w.Name, Ledger: ledger.Config{SaveEvery: 50, Limits: ledger.Limits{Age: time.Minute}},
		}
		n.must(witness.Create(c.FS, w.Name))
		n.Kill(core.Peer(w.Name))
		n.Start(core.Peer(w.Name), n.crypto(), func(env core.Env) core.Machine { return testnet.Must(witness.New(env, c)) })
	}
	n.await(30*time.Minute, "600 statements", func() bool { return n.head() >= 600 })

	old, fresh := n.replicas[0], n.newReplica()
	n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
	n.start(fresh)
	n.must(n.call(old, func(done func(error)) { old.AddReplica(string(fresh.peer[1:]), done) }))
	n.recovers()
	for tries := 0; ; tries++ {
		err := n.call(old, func(done func(error)) { old.RemoveReplica(string(old.peer[1:]), done) })
		if !errors.Is(err, authority.ErrConflict) || tries == 300 {
			n.must(err)
			break
		}
		n.Run(time.Second)
	}
	n.publishes(3, 10*time.Second)
	n.kill(old)
	n.Run(3 * time.Minute)
	if _, err := fresh.Ledger().CertificateAt(1); err != nil || fresh.Ledger().Holes(ledger.Statements) > 0 {
		t.Errorf("%d statements are gone for good: %v", fresh.Ledger().Holes(ledger.Statements), err)
	}
}
