package e2e

import (
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// F2520: a resolver that is run by hand, with nothing in its environment. It gets a /dev/shm of its own, which outlasts it.
func TestARestartInAnOutageKeepsTheZoneButNoOldDiskDoes(t *testing.T) {
	need(t, "dig", "ldns-keygen", "unshare")
	t.Parallel()
	if out, err := output("unshare", "-rm", "true"); err != nil {
		prereq.Missing(t, "this machine gives no mount namespaces: %v: %s", err, out)
	}
	s, memory := newLightSite(t, "tld.", "unsigned", "name TXT first\n"), t.TempDir()
	restart := func(servers string) {
		if s.resolver != nil {
			s.resolver.stop(syscall.SIGTERM)
		}
		s.resolver = start(t, "unshare", "-rm", "sh", "-ec", `mount --bind "$0" /dev/shm; unset HALDEN_MIRROR; exec "$@"`, memory,
			"halden", "resolver", "--roster", s.path("roster"), "--data", s.path("data"), "--server", servers, "--listen", s.primary, "--http", s.http)
		awaitPort(t, s.http)
	}
	ask := func() string { return dig(s.primary, "name.tld.", "TXT") }
	const nobody = "http://127.0.0.1:1"
	restart(s.servers)
	awaitText(t, "first", ask)
	s.resolver.stop(syscall.SIGTERM)
	s.run("cp", "-a", "data", "backup")

	s.publishSigned("unsigned", "name TXT second\n")
	restart(s.servers)
	awaitText(t, "second", ask)
	restart(nobody)
	awaitText(t, "second", ask)

	s.resolver.stop(syscall.SIGTERM)
	s.run("sh", "-ec", "rm -r data; mv backup data")
	restart(nobody)
	awaitText(t, "no verified zone", s.ready)
	if answer := ask(); !strings.Contains(answer, "SERVFAIL") {
		t.Errorf("from an old disk:\n%s", answer)
	}
}
