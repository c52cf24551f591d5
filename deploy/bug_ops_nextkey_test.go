package deploy

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// docs/authority.md: "The handover waits until every replica is in touch and has the key." The
// leader asks that of the others only. A lone replica hands the log to a key that it knows does
// not sign, and a handover cannot be taken back.
func TestBugTheLogIsHandedToAKeyThatDoesNotSign(t *testing.T) {
	if knownbug.Open(t, "F65") {
		return
	}
	need(t, "ssh-agent", "ssh-add", "ssh-keygen")
	for name, replicas := range map[string]string{"three": "abc" /* the control */, "one": "a"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := setUp(t, replicas, 2, "w1", "w2")
			must(output("ssh-keygen", "-t", "ed25519", "-N", "", "-f", n.path("signing")))
			var line string
			for _, name := range replicas {
				h := n.hosts[string(name)]
				agent := n.startAgent(h)
				line = n.save("next.line", "keygen", "next", "--config", h.config(), "--ssh-agent", h.path("agent"))
				n.restart(h.name)
				agent.stop(syscall.SIGKILL) // as at a reboot, after which an agent has no keys
			}
			id := n.propose(line)
			for _, name := range replicas {
				awaitText(t, "ssh-agent", func() string { return n.hosts[string(name)].replicaStatus().Problem })
			}
			n.approve(id, "w1", "w2")

			time.Sleep(10 * time.Second)
			before := must(n.hosts["w1"].status()).Head
			time.Sleep(10 * time.Second)
			if said := n.halden("roster", "proposal", n.server()); strings.Contains(said, "roster 2 is in office") {
				t.Errorf("%sand %d statements were published in 10 s", said, must(n.hosts["w1"].status()).Head-before)
			}
		})
	}
}
