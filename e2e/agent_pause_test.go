package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// startAgentThatTakes runs a real ssh-agent, each of whose answers is held up for so long, and
// returns its pid. Like one that waits for an HSM, it does nothing else meanwhile. It runs in the
// background so that it writes nothing but answers.
func (n *byHand) startAgentThatTakes(h *host, each time.Duration) (pid int) {
	socket := h.path("agent")
	tracer := start(n.t, "strace", "-f", "-o", os.DevNull, "-e", "trace=write", "-e", fmt.Sprint("inject=write:delay_enter=", each.Microseconds()),
		"ssh-agent", "-s", "-a", socket)
	eventually(n.t, func() error {
		_, after, _ := strings.Cut(tracer.log(), "SSH_AGENT_PID=")
		_, err := fmt.Sscanf(after, "%d;", &pid)
		return err
	})
	n.t.Cleanup(func() { syscall.Kill(pid, syscall.SIGKILL) })
	add := exec.Command("ssh-add", n.path("signing"))
	add.Env = append(os.Environ(), "SSH_AUTH_SOCK="+socket)
	n.check(add.Run())
	return pid
}

// docs/keys.md: a signer is in trouble if it takes over 500 ms, and the replica "comes back
// by itself when the agent does". An ssh-agent signs one thing at a time. After a pause, the
// leader asks it for a new stamp for each pending statement every second, and throws away any
// that took longer than that. The queue that this makes never drains.
func TestBugTheLogResumesAfterARealAgentHasPaused(t *testing.T) {
	if prereq.Long(t); testing.Short() {
		t.Skip("it runs networks of processes for over a minute")
	}
	t.Parallel()
	need(t, "ssh-agent", "ssh-add", "ssh-keygen", "strace")
	for _, c := range []struct {
		replicas string
		each     time.Duration
	}{{"a", 100 * time.Millisecond} /* the control */, {"a", 300 * time.Millisecond}, {"abc", 400 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.replicas, "-", c.each), func(t *testing.T) {
			t.Parallel()
			n, agents := setUp(t, c.replicas, 2, "w1", "w2"), map[*host]int{}
			must(output("ssh-keygen", "-t", "ed25519", "-N", "", "-f", n.path("signing")))
			var line string
			for _, name := range c.replicas {
				h := n.hosts[string(name)]
				agents[h] = n.startAgentThatTakes(h, c.each)
				line = n.save("next.line", "keygen", "next", "--config", h.config(), "--ssh-agent", h.path("agent"))
				n.restart(h.name)
			}
			n.handOver([]string{"w1", "w2"}, line)
			n.awaitSigning("w1", "w2")
			during := func(d time.Duration) uint64 {
				before := must(n.hosts["w1"].status()).Head
				time.Sleep(d)
				return must(n.hosts["w1"].status()).Head - before
			}
			t.Log("statements in the 10 s before:", during(10*time.Second))

			// All agents pause. Only the leader's comes back.
			leader := n.leaderAmong(c.replicas)
			for _, agent := range agents {
				syscall.Kill(agent, syscall.SIGSTOP)
			}
			time.Sleep(10 * time.Second)
			syscall.Kill(agents[leader], syscall.SIGCONT)

			t.Log("statements in the next 30 s:", during(30*time.Second))
			if got := during(30 * time.Second); got < 15 {
				t.Errorf("from 30 to 60 s after the agent came back, %d statements were published; its replica says: %s", got, leader.replicaStatus().Problem)
			}
		})
	}
}
