package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F1701. A leader without a policy takes a batch with a wrong signature, which shows whether the next verifies it.
func TestTheSignaturesOfAnInheritedBatchAreVerifiedOnlyAfterADroppedChange(t *testing.T) {
	for name, dropped := range map[string]bool{"all is inherited": false, "an earlier change is dropped": true} {
		t.Run(name, func(t *testing.T) {
			plain, keys := testzone.New(300), []byte{1}
			var versions []*snapshot.Snapshot
			for i := range uint32(3) {
				versions, plain = append(versions, testzone.SignWithoutDigest(plain, testzone.Expiry-i, keys, 1)), testzone.Edit(plain, "advance test.")
			}
			earlier := snapshot.Change{ID: snapshot.ChangeID("earlier"), Edits: snapshot.Diff(versions[0], versions[1])}
			wrong := snapshot.Change{ID: snapshot.ChangeID("wrong")}
			for name, records := range testzone.Edit(versions[2], "advance test.").All() {
				wrong.Edits = append(wrong.Edits, snapshot.Edit{Op: snapshot.Remove, Name: name}, snapshot.Edit{Op: snapshot.Add, Name: name, Records: records})
			}
			n := newNetwork(t, 3, beginningWith(versions[0]), func(n *network) { n.config.Policy.Off = true })
			leader, token := n.leader(), tokenOf("signer")
			token.Scope = nil
			n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
			n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Have); return is }
			n.must(n.offerWith(leader, &token, earlier))
			if n.must(n.offerWith(leader, nil, wrong)); dropped {
				n.must(n.revoke("signer"))
			}
			n.kill(n.replicas...)
			n.config.Policy.Off, n.drop = false, nil
			n.start(n.replicas...)
			if n.publishes(10, 20*time.Second); (n.numberOf(wrong) == 0) != dropped {
				t.Fatalf("the batch is in statement %d", n.numberOf(wrong))
			}
			if dropped {
				return
			}
			n.acked = append(n.acked, earlier, wrong)
			if fault := n.leader().Status().ZoneFault; !strings.Contains(fault, "SOA") {
				t.Errorf("the leader says of its zone: %q", fault)
			}
		})
	}
}
