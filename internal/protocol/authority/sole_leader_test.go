package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1795: the last replica leads a set of one, and is cut off. The others come back, and publish. The first news that reaches
// it is a witness's certificate, which names no ballot. So it steps down while its own ballot is the highest that it knows.
func TestADeposedSoleLeaderDoesNotSucceedItself(t *testing.T) {
	n := newNetwork(t, 3)
	sole, others := n.leader(), n.followers()
	n.kill(others...)
	n.await(20*time.Second, "a set of one", func() bool { return sole.Status().Leading && sole.SetSize() == 1 })
	n.publishes(3, 10*time.Second)
	n.cut(sole)
	sole.paused = true
	n.start(others...)
	n.await(time.Minute, "a statement beyond its drafts", func() bool { return others[0].head() > sole.head()+cosign.Window })

	terms := sole.Status().Counters.TermsLed
	sole.paused = false
	sole.Receive(core.Peer(n.keys.Roster.Witnesses[0].Name), &wire.Published{Certificate: others[0].Ledger().Certificate()})
	for range 10 { // not by the world, which would never end the loop
		sole.Wake()
	}
	if s := sole.Status(); s.Leading || s.Counters.TermsLed != terms {
		t.Fatalf("nobody has answered it, and it has begun %d more terms; it leads: %v", s.Counters.TermsLed-terms, s.Leading)
	}
	n.drop = nil
	n.resume(sole)
	n.recovers()
}
