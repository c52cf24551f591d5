package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testport"
)

// Knot leaves an NSEC record at the glue of a domain that is released. It is published only if a digest covers it, and
// either way the zone goes on, and the resolver transfers what was cosigned.
func TestAHoldAndAReleaseStopNoZone(t *testing.T) {
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	spare := regexp.MustCompile(`ns\.shop\.\s+\d+\s+IN\s+NSEC`).MatchString
	for digest, stays := range map[string]bool{"none": false, "zonemd-sha384": true} {
		t.Run(digest, func(t *testing.T) {
			t.Parallel()
			const glue = "ns.shop. A 192.0.2.7\n"
			n := startNetwork(t, "--interval", "200ms")
			p := n.startPrimary("Knot", exampleWith(2, glue), "zonefile-load: difference",
				"zonefile-load: difference-no-serial, journal-content: all, dnssec-signing: on, zonemd-generate: "+digest)
			s := n.startResolver(testport.Free(), n.urls("witness"))
			awaitText(t, "192.0.2.7", s.axfr)
			for i, mark := range []string{"released", "later"} {
				write(t, p.file, exampleWith(2, glue+"shop. NS ns.shop.\nmark. TXT "+mark))
				must(0, os.Chtimes(p.file, time.Time{}, time.Unix(int64(i+1), 0))) // Knot reads a file again only if its time is another
				must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
				awaitText(t, fmt.Sprintf("%q", mark), s.axfr)
			}
			p.killReplicas()
			n.awaitLook(0, int(soaSerial(p.address))) // the version is known for the published one
			signed := must(output("dig", "@127.0.0.1", "-p", portOf(p.address), "-y", "hmac-sha256:halden:"+primarySecret, ".", "AXFR", "+noall", "+answer", "+onesoa"))
			if !spare(signed) || spare(n.lookup("ns.shop.")) != stays || spare(s.axfr()) != stays {
				t.Errorf("the record is at Knot: %v, in the log: %v, in the transfer: %v", spare(signed), spare(n.lookup("ns.shop.")), spare(s.axfr()))
			}
			if out := n.submit("--zone", write(t, filepath.Join(t.TempDir(), "zone"), signed)); !strings.Contains(out, "published already") {
				t.Errorf("by hand, Knot's zone is another: %s", out)
			}
		})
	}
}
