package deploy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// F2364: the operator's own file has Unbound keep every record for a minute.
func TestBugAnUnboundWithALeastTTLDeniesADSRecordFromAnotherNamesDenial(t *testing.T) {
	if knownbug.Open(t, "F2364", `the new DS record gets NXDOMAIN`) {
		return
	}
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	s := newLightSite(t, "tld.", "NSEC", "a TXT x\n")
	s.kind = "unbound"
	host, _ := s.otherServer()
	s.startLight("--max-age", "1h")
	s.serveLight(host, `root-hints: "HINTS" cache-min-ttl: 60`, "")
	awaitText(t, "serving", s.ready)
	dig(s.address, "tld.", "SOA")
	if got := s.outcome("fake A"); got != "NXDOMAIN ad 0" {
		t.Fatal(got)
	}
	s.publishSigned("NSEC", fmt.Sprintf("a TXT x\nfresh NS ns\nfresh DS 1 13 2 %s\n", strings.Repeat("ab", 32)))
	time.Sleep(2 * time.Second)
	if got := s.outcome("fresh DS"); got != "NOERROR ad 1" {
		t.Errorf("the new DS record gets %s", got)
	}
}
