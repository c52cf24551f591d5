package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// docs/authority.md: "The handover waits until every replica is in touch and has the key." The
// leader asks that of the others only. A lone replica hands the log to a key that it knows does
// not sign, and a handover cannot be taken back.
func TestBugTheLogIsHandedToAKeyThatDoesNotSign(t *testing.T) {
	t.Parallel()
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

func TestTheNextKeyIsTheOneAskedForAndIsNew(t *testing.T) {
	need(t, "ssh-agent", "ssh-add", "ssh-keygen")
	t.Parallel()
	n := setUp(t, "a", 2, "w1", "w2")
	must(output("ssh-keygen", "-t", "ed25519", "-N", "", "-f", n.path("signing")))
	h := n.hosts["a"]
	n.startAgent(h)
	plain := []string{"keygen", "next", "--config", h.config()}
	inAgent, next := append(plain[:4:4], "--ssh-agent", h.path("agent")), h.path("authority.key.next")

	n.halden(plain...)
	n.refused("has another key", inAgent...)
	n.check(os.Remove(next))

	line := n.halden(inAgent...)
	for _, args := range [][]string{inAgent, plain} {
		if again := n.halden(args...); again != line {
			t.Errorf("%q printed %q after %q", args, again, line)
		}
	}
	n.check(os.Symlink(h.path("agent"), h.path("other")))
	n.refused("does not name that agent", append(plain, "--ssh-agent", h.path("other"))...)

	n.check(os.Rename(next, h.path("authority.key")))
	n.refused("that is the present key", inAgent...)
	if _, err := os.Stat(next); err == nil {
		t.Error("a refusal left a next key")
	}
}

func TestTheNextKeyIsOneOfSeveralInAnAgent(t *testing.T) {
	need(t, "ssh-agent", "ssh-add", "ssh-keygen")
	t.Parallel()
	n := setUp(t, "a", 2, "w1", "w2")
	for _, name := range []string{"signing", "second", "third"} {
		must(output("ssh-keygen", "-t", "ed25519", "-N", "", "-f", n.path(name)))
	}
	h := n.hosts["a"]
	n.startAgent(h)
	must(output("env", "SSH_AUTH_SOCK="+h.path("agent"), "ssh-add", n.path("second"), n.path("third")))
	plain := []string{"keygen", "next", "--config", h.config()}
	with := func(key string) []string {
		return append(plain[:4:4], "--ssh-agent", h.path("agent"), "--ssh-key", n.path(key+".pub"))
	}
	present := n.halden(with("signing")...)
	n.check(os.Rename(h.path("authority.key.next"), h.path("authority.key")))

	line := n.halden(with("second")...)
	if line == present {
		t.Fatal("the next key is the present one")
	}
	n.refused("that is the present key", with("signing")...)
	n.refused("has another key", with("third")...)

	// The guide goes on without the flags.
	if again := n.halden(plain...); again != line {
		t.Errorf("after the refusals the next key is %q, and was %q", again, line)
	}
	if _, said, _ := n.try(plain...); !strings.Contains(said, "only names the next key") {
		t.Errorf("of a file without a secret, it says:\n%s", said)
	}
}
