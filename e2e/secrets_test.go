package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/testkit/testport"
)

func (h *host) replicaStatus() (s node.ReplicaStatus) {
	if response, err := http.Get(h.url() + "/status"); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(&s)
	}
	return s
}

// leaderAmong waits for one of some replicas to lead.
func (n *byHand) leaderAmong(names string) (leader *host) {
	n.t.Helper()
	eventually(n.t, func() error {
		for _, name := range names {
			if leader = n.hosts[string(name)]; leader.replicaStatus().Leading {
				return nil
			}
		}
		return fmt.Errorf("none of %s leads", names)
	})
	return leader
}

// trusting runs halden in the network's folder, with what certify has returned.
func (n *byHand) trusting(env string, args ...string) (string, error) {
	cmd := exec.Command("halden", args...)
	cmd.Dir, cmd.Env = n.dir, append(os.Environ(), env)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (n *byHand) startAgent(h *host) *process {
	socket := h.path("agent")
	os.Remove(socket)
	agent := start(n.t, "ssh-agent", "-D", "-a", socket)
	eventually(n.t, func() error {
		add := exec.Command("ssh-add", n.path("signing"))
		add.Env = append(os.Environ(), "SSH_AUTH_SOCK="+socket)
		return add.Run()
	})
	return agent
}

// It follows "Keep the key in an ssh-agent" in docs/keys.md.
func TestTheKeyMovesToAgentsThatThenHangAndDie(t *testing.T) {
	need(t, "ssh-agent", "ssh-add", "ssh-keygen")
	t.Parallel()
	n, agents := setUp(t, "abc", 2, "w1", "w2"), map[*host]*process{}
	must(output("ssh-keygen", "-t", "ed25519", "-N", "", "-f", n.path("signing")))
	var line string
	for _, name := range []string{"a", "b", "c"} {
		h := n.hosts[name]
		agents[h] = n.startAgent(h)
		line = n.save("next.line", "keygen", "next", "--config", h.config(), "--ssh-agent", h.path("agent"), "--ssh-key", n.path("signing.pub"))
		n.restart(name)
	}
	n.handOver([]string{"w1", "w2"}, line)
	n.awaitSigning("w1", "w2")
	for h := range agents {
		n.retireKey(h.name)
		if text := string(must(os.ReadFile(h.path("authority.key")))); strings.Contains(text, "PRIVATE") {
			t.Fatalf("%s still holds a secret", h.name)
		}
	}

	// A change of this size travels in signed blocks.
	publish := func(name string) {
		n.halden("submit", "--token-file", "token", n.server(), "--wait", fmt.Sprintf(`add %s. TYPE65280 \# 4000 %s`, name, strings.Repeat("00", 4000)))
		n.await("65280", "lookup", name+".", "--roster", "roster", n.server())
	}
	publish("first")
	hung := n.leaderAmong("abc")
	agents[hung].cmd.Process.Signal(syscall.SIGSTOP)
	defer agents[hung].cmd.Process.Signal(syscall.SIGCONT)
	publish("second")
	others := strings.ReplaceAll("abc", hung.name, "")
	dead := n.leaderAmong(others)
	agents[dead].stop(syscall.SIGKILL)
	publish("third")
	last := n.leaderAmong(strings.ReplaceAll(others, dead.name, ""))
	awaitText(t, "ssh-agent", func() string { return hung.replicaStatus().Problem })
	n.refused("ssh-add", "doctor", n.as(dead.name))

	// An agent that is started again needs no restart of its replica.
	n.startAgent(dead)
	agents[last].stop(syscall.SIGKILL)
	publish("fourth")
	n.leaderAmong(dead.name)
}

// certify writes a new self-signed certificate for 127.0.0.1, and returns how to trust it.
func (n *byHand) certify(h *host) (env string) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	chain := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	trusted := n.path(rand.Text())
	n.check(errors.Join(
		os.WriteFile(h.path("tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600),
		os.WriteFile(h.path("tls.crt"), chain, 0o644), os.WriteFile(trusted, chain, 0o644)))
	return "SSL_CERT_FILE=" + trusted
}

func TestTokensOverTLS(t *testing.T) {
	t.Parallel()
	n, address := setUp(t, "abc", 1, "w1"), testport.Free()
	a := n.hosts["a"]
	trust, secure := n.certify(a), "--server=https://"+address
	write(t, a.config(), string(must(os.ReadFile(a.config())))+fmt.Sprintf("\n[https]\nlisten = %q\ncertificate = \"tls.crt\"\nkey = \"tls.key\"\n", address))
	n.restart("a")
	expect := func(want string, ok bool, args ...string) {
		t.Helper()
		if out, err := n.trusting(trust, args...); (err == nil) != ok || !strings.Contains(out, want) {
			t.Errorf("%q: want %q, have %v: %s", args, want, err, out)
		}
	}
	as := func(token, server string, args ...string) []string {
		return append([]string{"submit", "--token-file", token, server, "--wait"}, args...)
	}

	expect("birch.token", true, "token", "add", "birch", "--only", "birch.,river.", secure)
	expect("all.token", true, "token", "add", "all", secure)
	expect("birch. river.", true, "token", "list", secure)
	expect("published", true, as("birch.token", secure, "--key=k", "add c.nic.birch. A 192.0.2.7")...)
	expect("published", true, as("all.token", secure, "--key=k", "add cedar. NS ns.example.")...) // its keys are its own
	expect("may not edit cedar.", false, as("birch.token", secure, "remove birch. DS", "remove cedar.")...)
	expect("may not edit xbirch.", false, as("birch.token", secure, "add xbirch. NS ns.example.")...)
	expect("may not edit .", false, as("birch.token", secure, "advance .", "advance .")...)
	expect("cannot force", false, as("birch.token", secure, "--force", "remove birch.")...)
	expect("needs the main token", false, "token", "add", "mine", "--token-file", "all.token", secure)
	expect("needs the main token", false, "replica", "list", "--token-file", "all.token", secure)
	expect("--plain-http", false, as("all.token", "--server=http://192.0.2.1:7480", "remove birch.")...)
	for _, want := range []string{`"a change is submitted" token=birch key=k id=`, `names="c.nic.birch. ."`, `"a change is refused" token=birch`} {
		awaitText(t, want, a.log)
	}

	// A token is revoked at one replica, and is gone at all.
	n.copy(n.path("birch.token"), n.path("stolen"))
	expect("is revoked", true, "token", "revoke", "birch", secure)
	for _, server := range n.servers {
		expect("revoked", false, as("stolen", "--server="+server, "remove birch.")...)
	}

	// Neither a new certificate nor a new main token needs a restart.
	trust = n.certify(a)
	n.check(os.WriteFile(a.path("token"), []byte(rand.Text()), 0o600))
	eventually(t, func() error {
		_, err := n.trusting(trust, "token", "list", "--token-file", a.path("token"), secure)
		return err
	})
	expect("the token is wrong", false, "token", "list", secure)
	expect("published", true, as("all.token", secure, "remove cedar.")...)
}
