package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// F2552: of two untyped adds, one gives its TTL. Only the next leader fills in the other's, since it drops a removal before them.
func TestNoSumIsGivenThatThePublishedChangeWouldNotAnswer(t *testing.T) {
	n := newNetwork(t, 3)
	leader, token := n.leader(), tokenOf("a7")
	n.must(n.addToken("a7"))
	n.must(n.confirm(leader, parseChange("first", "add a7.test. 86400 NS a.example.")))
	n.holdBatch()
	n.must(n.offerWith(leader, &token, parseChange("removal", "remove a7.test. NS")))
	add := snapshot.Change{ID: snapshot.ChangeID("add"), Edits: testnet.Must(zone.ParseOpenEdits(strings.NewReader("add a7.test. NS b.example.\nadd b.test. NS b.example.")))}
	add.Edits[1].Records[0].TTL = 60
	s := testnet.Must(authority.NewSubmission(core.Work{}, add, false))
	s.Early = true
	var answer error
	leader.Take(s, func(err error) { answer = err })
	n.must(n.revoke("a7"))
	n.Run(5 * time.Second)
	n.kill(leader)
	n.drop = nil
	n.awaitPublished(add, 20*time.Second)
	n.acked = append(n.acked, parseChange("add", "add a7.test. 86400 NS b.example.\nadd b.test. 60 NS b.example."))
	if answer == authority.ErrPending && n.leader().Supplanted(add.ID, s.Sum()) {
		t.Error("it was said to be waiting, and is denied by its sum")
	}
	n.must(n.confirm(n.leader(), add))
}
