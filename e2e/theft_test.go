package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/halden/cosign"
)

// The thief has the replica c, with the key and the main token. It removes the other two, and runs on throughout.
func TestTheGuideToAStolenKeyWorksAsWritten(t *testing.T) {
	t.Parallel()
	const heading = "If the key is stolen"
	need(t, "openssl")
	n := setUpAsGuided(t, "abc", "")
	a, b, stolen := n.hosts["a"], n.hosts["b"], n.hosts["c"]
	asThief := func(args ...string) {
		n.halden(append(args, "--server", stolen.url(), "--token-file", stolen.path("token"))...)
	}
	asThief("token", "add", "thiefs")
	asThief("replica", "remove", a.address, "--force")
	asThief("replica", "remove", b.address, "--force")
	asThief("submit", "--wait", "add hijacked. TXT thiefs")

	n.servers = n.servers[:2]
	for _, h := range []*host{a, b} {
		write(t, h.config(), adapt(t, h.config(), fmt.Sprintf(", %q", stolen.address), ""))
	}
	n.shell("a", n.quoted("authority.md", heading, "openssl rand -hex 32 >token"))
	block, _, _ := strings.Cut(commands("authority.md", heading)[0], "```") // its fence is indented
	n.shell("a", "SERVER=$MIRROR\n"+block)                                  // a replica that was removed serves no roster
	n.copy(a.path(n.quoted("authority.md", heading, "authority.key.next")), b.dir)
	n.copy(a.path("token"), b.dir)
	for _, name := range []string{"a", "b"} {
		n.follow(name, "systemctl restart halden-authority")
	}

	next := must(cosign.PeekRoster(must(os.ReadFile(a.path("roster.next")))))
	n.await(next.ID().String(), "roster", "proposal", "--stopped", n.server())
	for _, name := range []string{"ann", "bob"} {
		_, said, err := n.try("roster", "approve", next.ID().String(), "--stopped", n.as(name), n.server())
		if err != nil && !strings.Contains(said, "not yet safe") {
			t.Fatalf("%s cannot approve: %v\n%s", name, err, said)
		}
	}
	n.await("roster 2 is in office", "roster", "proposal", n.server())
	for _, name := range []string{"a", "b"} {
		n.follow(name, commands("authority.md", "Change the authority's key")[1])
		n.await("thiefs", "lookup", "hijacked.", "--roster", "roster", "--server", n.hosts[name].url()) // F3305: it must hear the other
	}

	n.halden("token", "add", "registrar", n.server(), "--token-file", a.path("token"))
	n.halden("submit", "--wait", "remove hijacked.", n.server(), "--token-file", "registrar.token")
	for _, file := range []string{"thiefs.token", stolen.path("token")} {
		n.refused("the token is wrong, or has been revoked", "submit", "add hijacked. TXT again", n.server(), "--token-file", file)
	}
	if listed := n.halden("replica", "list", n.server(), "--token-file", a.path("token")); strings.Contains(listed, stolen.address) {
		t.Errorf("the stolen replica is listed:\n%s", listed)
	}
}
