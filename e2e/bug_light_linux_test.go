package e2e

import (
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
)

// The proof that a domain has no DS record has a TTL of 0, so the resolver needs it anew for each answer.
func TestBugAnUnsignedDomainFailsWhileALightResolverIsDown(t *testing.T) {
	needMachines(t)
	if knownbug.Open(t, "F3876", "an unsigned domain whose delegation is cached gets") {
		return
	}
	m := newMachine(t, "unbound")
	s := m.addZone("tld.", "NSEC", shopRecords)
	m.mock(childHost, saying("cosigned"))
	m.setUp(s, "--light")
	awaitText(t, "cosigned", m.askBelow("shop.tld."))
	m.sh("systemctl stop halden-light; sleep 3") // a TTL is counted in whole seconds
	if answer := m.askBelow("shop.tld.")(); !strings.Contains(answer, "cosigned") {
		t.Errorf("an unsigned domain whose delegation is cached gets\n%s", answer)
	}
}
