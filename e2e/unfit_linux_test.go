package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
)

// F5518: the signature covers both DS records. BIND cannot read the unfit one, from any server.
func TestADomainResolvesBesideAnUnfitDSRecord(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		const bank = "\x04bank\x03tld\x00"
		s, _ := m.withBank()
		m.setUp(s, "")
		signed := must(zone.LoadFile(s.path("zone.signed")))
		var sound *dns.DS
		var edits []string
		for _, r := range signed.Lookup(bank) {
			if r.Type == dns.TypeDS {
				sound = must(zone.RR(bank, r)).(*dns.DS)
			} else if r.Covers() == dns.TypeDS {
				edits = append(edits, "remove "+zone.Text(bank, r))
			}
		}
		unfit := *sound
		unfit.Digest = strings.Repeat("ab", 20)
		aside := fmt.Sprintf(`add bank.tld. %d TYPE65323 \# 24 %04x0d02%s`, unfit.Hdr.Ttl, unfit.KeyTag, unfit.Digest)
		newer := signSet(s.key, sound, &unfit)
		publishSnapshot(s.log, testzone.Edit(signed, append(edits, aside, "add "+newer.String())...))
		awaitText(m.t, fmt.Sprint("statement ", s.log.Ledger.Head().Number), func() string { return m.sh("curl -sS -m 20 127.0.0.1:9530/readyz || true") })
		m.restart()
		if m.kind == "bind" {
			m.awaitOutcome("www.bank.tld TXT", "SERVFAIL")
		} else {
			m.awaitOutcome("www.bank.tld TXT", "NOERROR ad 1")
		}
		m.awaitOutcome("a.first.tld TXT", "NOERROR ad 1")

		m.nsd[childHost].stop(syscall.SIGTERM)
		m.mock(childHost, saying("false"))
		m.restart()
		if answer := m.dig("www.bank.tld TXT"); strings.Contains(answer, `"false"`) {
			m.t.Errorf("the domain counts as unsigned:\n%s", answer)
		}
	})
}
