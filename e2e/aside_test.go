package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// F1274 and F1042: Knot signs records that no witness would. The zone goes on, both resolvers load it, and only
// the names with those records fail, without becoming insecure. Once the records are corrected, they are secure.
func TestARegistrantsUnfitRecordCostsOnlyItsName(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "named", "unbound", "dig")
	t.Parallel()
	for chain, policy := range map[string]string{"NSEC": "nsec3: off", "NSEC3": "nsec3: on, nsec3-salt-length: 0, nsec3-opt-out: on", "ZONEMD": "nsec3: off"} {
		t.Run(chain, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			settings := knotSigning(dir, policy)
			if chain == "ZONEMD" {
				settings[len(settings)-1] = "zonemd-generate: zonemd-sha384, " + settings[len(settings)-1]
			}
			r := newRollover(t, startUnsigned(t, dir).startPrimary("Knot", rolloverZone(2), settings...))
			awaitText(t, chain, r.sidecar.axfr)
			awaitText(t, "DNSKEY", r.sidecar.axfr)
			key := regexp.MustCompile(`(?m)^.*\sDNSKEY\s+257 3 13 (.*)$`).FindStringSubmatch(r.sidecar.axfr())
			startUnbound(t, r.validator, r.sidecar.address, fmt.Sprintf("trust-anchor: %q\nval-bogus-ttl: 1", ". DNSKEY 257 3 13 "+key[1]))
			bind := testport.Free()
			runBIND(t, bind, "dnssec-validation yes; min-refresh-time 1; max-refresh-time 1; min-retry-time 1; max-retry-time 1; servfail-ttl 0;",
				fmt.Sprintf(`trust-anchors { . static-key 257 3 13 %q; }; %s`, key[1], adapt(t, "../e2e/testdata/earlier/bind.conf", "5300", portOf(r.sidecar.address))))

			hash := dns.HashName("d1.", dns.SHA1, 0, "") + "."
			offer := func(serial, digest int, alias string) {
				ds := fmt.Sprintf(`DS \# %d 00020d02%0*d`, 4+digest, 2*digest, 2)
				write(t, r.file, rolloverZone(serial)+fmt.Sprintf("new. NS ns.\nnew. %s\nd2. %[1]s\n%s CNAME d3.\nmark%d. TXT here\n", ds, alias, serial))
				must(0, os.Chtimes(r.file, time.Time{}, time.Unix(int64(serial), 0))) // Knot reads a file again only if its time is another
				must(output("knotc", "-c", r.cmd.Args[2], "zone-reload"))
				for _, validator := range []string{r.validator, bind} {
					awaitText(t, "here", func() string { return dig(validator, fmt.Sprint("mark", serial, "."), "TXT") })
				}
			}
			want := func(text string, questions ...string) {
				t.Helper()
				for _, validator := range []string{r.validator, bind} {
					for _, question := range questions {
						awaitText(t, text, func() string { return dig(validator, strings.Fields(question)...) })
					}
				}
			}
			const secure = "flags: qr rd ra ad; QUERY: 1, ANSWER: "
			offer(100, 20, hash)
			offer(200, 20, hash) // a later version passes too
			want(secure+"1", "d1. DS", "d3. DS")
			want("SERVFAIL", "new. DS", "d2. DS")
			if chain == "NSEC3" {
				want("SERVFAIL", hash+" CNAME")
			}
			awaitText(t, "set aside", r.replicas[0].log)
			offer(300, 32, "alias.")
			want(secure+"1", "new. DS", "alias. CNAME")
			want(secure+"2", "d2. DS")
		})
	}
}
