package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// F1250: one such record at a hidden primary stopped the zone.
func TestRecordsWithoutDataGoFromAPrimaryToValidatingResolvers(t *testing.T) {
	prereq.Long(t)
	need(t, "named", "unbound", "dig", "ldns-signzone")
	t.Parallel()
	s := &site{hop: &hop{t: t, apex: ".", dir: t.TempDir()}}
	s.key = s.newKey()
	types := []string{"NULL", "APL", "TYPE65280"}
	signed := func(serial int, owner string) string {
		var records string
		for _, rrtype := range types {
			records += fmt.Sprintf("%s 0 %s \\# 0\n", owner, rrtype)
		}
		file := write(t, s.path("zone"), fmt.Sprintf(". 0 SOA a. b. %d 60 60 600 0\n. 60 NS a.\na. 60 A 127.0.0.9\n%s", serial, records))
		s.run("ldns-signzone", "-f", file, file, s.key)
		return string(must(os.ReadFile(file)))
	}
	n, bind, unbound := startNetwork(t, "--zone", write(t, s.path("first"), ". 0 SOA a. b. 1 60 60 600 0\n. 60 NS a.\n")), testport.Free(), testport.Free()
	p := n.startPrimary("BIND", signed(2, "first."))
	n.awaitLook(0, 2)
	feed := n.startResolver(testport.Free(), n.urls("authority")[:1], "--notify", bind, "--notify", unbound)
	runBIND(t, bind, "dnssec-validation yes;", s.anchor()+adapt(t, "../e2e/testdata/earlier/bind.conf", "5300", portOf(feed.address)))
	startUnbound(t, unbound, feed.address, fmt.Sprintf("trust-anchor-file: %q", s.key+".key"))
	arrive := func(owner string) {
		for _, server := range []string{bind, unbound} {
			for _, rrtype := range types {
				awaitText(t, "flags: qr rd ra ad; QUERY: 1, ANSWER: 1", func() string { return dig(server, owner, rrtype) })
			}
		}
	}
	arrive("first.")
	p.restart(signed(3, "second."))
	if arrive("second."); strings.Contains(feed.axfr(), "first.") {
		t.Error(feed.axfr())
	}
}
