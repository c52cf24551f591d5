package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// The leader dies as it asks for holders, before the certificate is in the replicated log. Only one witness has heard it, a
// liar, and for some seconds the other replicas reach no other. The liar shows the certificate to a follower, which
// serves it, against promise 3. The next leader learns of it from there, and its next entry says that the statement is
// released. Then the power fails, and the unsynced ledgers lose the certificate, while the replicated log keeps that entry.
// From then on all is well, but for the liar's silence. The statement must be certified again.
func TestBugTheLogGoesOnAfterALiarHasShownAFollowerACertificate(t *testing.T) {
	if knownbug.Open(t, "F57") {
		return
	}
	for _, lies := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(900 * time.Millisecond)
			leader, number := n.leader(), n.head()+1
			var liar core.Peer
			var certificate []byte
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				p, published := m.(*wire.Published)
				if published && p.Hold && liar == "" {
					liar, certificate = to, p.Certificate
					return false
				}
				honest := func(p core.Peer) bool { return !p.IsReplica() && p != liar }
				return liar != "" && (from == leader.peer || honest(from) || honest(to) || from == liar && published)
			}
			n.await(time.Second, "a certificate", func() bool { return liar != "" })
			n.kill(leader)
			n.Run(100 * time.Millisecond)
			follower := n.followers()[0]
			if lies {
				follower.Receive(liar, &wire.Published{Certificate: certificate})
				n.Wake(follower.peer)
			}
			n.Run(5 * time.Second)
			_, err := follower.Ledger().CertificateAt(number)
			served := err == nil && follower.Serving()

			n.Kill(liar)
			for _, r := range n.running() {
				n.Kill(r.peer)
				r.disk.Crash(nil)
			}
			n.start(n.replicas...)
			n.drop = nil
			if n.Run(10 * time.Minute); n.head() <= number {
				s := n.leader().Status()
				t.Errorf("a follower served certificate %d: %v. 10 minutes after the power cut the log is at %d, with %d witnesses reachable and %d needed (serving: %v, problem: %q)",
					number, served, n.head(), s.Reachable, s.Threshold, s.Serving, s.Problem)
			}
		})
	}
}
