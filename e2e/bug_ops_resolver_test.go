package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// Promise 7: /readyz succeeds only while the server's copy was the newest within the last minute.
// If the server were not asked again after a transfer, a dead one would pass until
// the zone next changes: in the root, about half a day.
func TestBugReadyWhileTheDNSServerIsDead(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t, "unbound", "named", "dig")
	for _, kind := range []string{"unbound", "bind"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			log := testlog.New(testnet.New(4, 3))
			log.Publish(soaEdit(1), "add . NS ns.", "add ns. A 127.0.0.9", "add *.halden. TXT cosigned")
			h := &hop{t: t, kind: kind, apex: ".", dir: t.TempDir(), address: testport.Free(), primary: testport.Free(), http: testport.Free()}
			// With this age, the minute of the promise is 2 s.
			h.resolver = start(t, "halden", "resolver", "--roster", write(t, h.path("roster"), string(log.Network.Roster.Bytes())), "--data", h.path("data"),
				"--server", log.Serve(t), "--listen", h.primary, "--notify", h.address, "--http", h.http, "--max-age", "8s")
			awaitPort(t, h.primary)
			h.startServer()
			ready := func() string { log.Publish(); time.Sleep(200 * time.Millisecond); return h.ready() }
			readyAfter := func(d time.Duration) (said string) {
				for end := time.Now().Add(d); time.Now().Before(end); {
					said = ready()
				}
				return said
			}
			awaitText(t, "serving", ready)
			awaitText(t, "cosigned", ask(h.address))
			readyAfter(2 * time.Second)

			h.server.stop(syscall.SIGKILL)
			if said := readyAfter(10 * time.Second); strings.HasPrefix(said, "serving") {
				t.Errorf("the server has been dead for five times the promise's minute, and /readyz says %q", said)
			}

			log.Publish("advance .") // the control
			if said := readyAfter(4 * time.Second); strings.HasPrefix(said, "serving") {
				t.Errorf("not even a new serial shows it: %q", said)
			}
		})
	}
}

// systemd gives up on a unit that is started more than five times in 10 s, unless it is told
// otherwise. With RestartSec=1, that is any fault at the start that lasts for six seconds, such
// as a port in use. The DNS server then has no source for the root zone until a person steps in.
func TestBugNoUnitGivesUpRestarting(t *testing.T) {
	for _, unit := range []string{"halden-witness.service", "halden-authority.service", "halden-resolver.service", "halden-guard.service", "halden-anchors.service"} {
		if text := string(must(os.ReadFile("../deploy/" + unit))); !strings.Contains(text, "\nStartLimitIntervalSec=0\n") {
			t.Errorf("%s lacks StartLimitIntervalSec=0", unit)
		}
	}
}
