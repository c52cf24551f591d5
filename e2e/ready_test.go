package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// Promise 7: /readyz succeeds only while the server's copy was the newest within the last
// minute, and BIND is judged by its serial. BIND takes a whole transfer and then refuses a zone
// with a wildcard NS record. While it has an older copy that is noticed. Once it has been
// restarted it has no zone at all, answers SERVFAIL to everything, and must not pass for up to date.
func TestBugReadyWhileBINDHasNoZone(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t, "named", "dig")
	log := testlog.New(testnet.New(4, 3))
	log.Publish(soaEdit(1), "add . NS ns.", "add ns. A 127.0.0.9", "add nl. NS ns.", "add *.halden. TXT cosigned")
	h := &hop{t: t, kind: "bind", apex: ".", dir: t.TempDir(), address: testport.Free(), primary: testport.Free(), http: testport.Free()}
	// With this age, the minute of the promise is 2 s.
	h.resolver = start(t, "halden", "resolver", "--roster", write(t, h.path("roster"), string(log.Network.Roster.Bytes())), "--data", h.path("data"),
		"--server", log.Serve(t), "--listen", h.primary, "--notify", h.address, "--http", h.http, "--max-age", "8s")
	h.startServer()
	ready := func() string { log.Publish(); time.Sleep(200 * time.Millisecond); return h.ready() }
	awaitText(t, "serving", ready)
	awaitText(t, "cosigned", ask(h.address))

	// A token for the whole zone may send this.
	edits := []string{"add *.nl. NS ns.", "advance ."}
	if err := (gate.Policy{}).Check(log.Ledger.Head().Snapshot, testlog.Changes(edits...)); err != nil {
		t.Log("the gate refuses it:", err)
	}
	log.Publish(edits...)
	eventually(t, func() error { // the control
		if said := ready(); strings.HasPrefix(said, "serving") {
			return syscall.EAGAIN
		}
		return nil
	})

	h.server.stop(syscall.SIGTERM)
	h.startServer()
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		ready()
	}
	if answer, said := ask(h.address)(), ready(); strings.Contains(answer, "status: SERVFAIL") && strings.HasPrefix(said, "serving") {
		t.Errorf("BIND has had no root zone for 10 s, and answers SERVFAIL; /readyz says %q", said)
	}
}

// Unbound takes a whole transfer, and then finds that it cannot use the zone.
func TestNotReadyWhileUnboundRefusesTheZone(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig")
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Publish(soaEdit(1), "add . NS ns.", "add ns. A 127.0.0.9", "add *.halden. TXT cosigned")
	h := newHop(t, log, log.Serve(t), "unbound", ".")
	ready := func() string { log.Publish(); return h.ready() }
	awaitText(t, "serving", ready)

	h.server.stop(syscall.SIGTERM)
	awaitText(t, "does not answer", ready)
	h.server = startUnbound(t, h.address, h.primary, `trust-anchor: ". DS 1 13 2 `+strings.Repeat("ab", 32)+`"`, "zonemd-check: no", "zonemd-check: yes\n zonemd-reject-absence: yes")
	awaitText(t, "ZONEMD verification failed", h.server.log)
	for range 30 {
		if said := ready(); strings.HasPrefix(said, "serving") {
			t.Fatalf("/readyz says %q, and Unbound:\n%s", said, ask(h.address)())
		}
		time.Sleep(100 * time.Millisecond)
	}
}
