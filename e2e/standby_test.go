package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// Two Knots have the same keys, and each makes signatures of its own. The first dies, and comes back behind the second.
func TestAStandbySignerTakesOverAndEveryAnswerStaysSecure(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "keymgr", "unbound", "dig")
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir first; cd first;"+rolloverTools["Knot"]+rolloverKeys(15)+"; cp -r . ../second")
	n := startUnsigned(t, t.TempDir())
	signer := func(keys string) *stockPrimary {
		return n.startServer("Knot", rolloverZone(2), knotSigning(filepath.Join(dir, keys), "manual: on")...)
	}
	offer := func(p *stockPrimary, serial int) {
		write(t, p.file, rolloverZone(serial)+fmt.Sprintln("mark. TXT", serial))
		must(0, os.Chtimes(p.file, time.Time{}, time.Unix(int64(serial), 0))) // Knot reads a file again only if its time is another
		must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
	}
	first, second := signer("first"), signer("second")
	n.followPrimaryWith(fmt.Sprintf("standby = %q\n", second.address), first.address, first.notify, primarySecret, primarySecret, primarySecret)
	r := newRollover(t, first)
	awaitText(t, "DNSKEY", r.sidecar.axfr)
	r.startValidator(filepath.Join(dir, "first/anchors"))
	defer r.keepAsking()()
	await := func(serial int) {
		t.Helper()
		awaitText(t, fmt.Sprintf(`"%d"`, serial), func() string { return dig(r.validator, "mark.", "TXT") })
	}
	offer(first, 100)
	await(100)

	first.stop(syscall.SIGKILL)
	offer(second, 200)
	await(200)

	// Knot would not start if another process had taken the number in this file.
	must(0, os.Remove(filepath.Join(filepath.Dir(first.cmd.Args[2]), "knot.pid")))
	first.process = start(t, first.cmd.Args...)
	awaitText(t, "NOERROR", func() string { return dig(first.address, ".", "SOA") })
	second.stop(syscall.SIGKILL)
	offer(first, 300)
	await(300)
}
