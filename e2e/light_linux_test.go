package e2e

import (
	"strings"
	"testing"
)

// F3876: the proof that a domain has no DS record has a TTL of 0, so the resolver needs it anew for each answer.
func TestAnUnsignedDomainResolvesWhileALightResolverIsDown(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC3", shopRecords)
		m.mock(childHost, saying("cosigned"))
		m.setUp(s, "--light")
		for _, signing := range []string{"NSEC3", "NSEC"} {
			s.publishSigned(signing, shopRecords)
			m.sh("systemctl start halden-light")
			m.awaitHead(s)
			m.restart()
			awaitText(m.t, "cosigned", m.askBelow("shop.tld."))
			m.sh("systemctl stop halden-light; sleep 3") // a TTL is counted in whole seconds
			if answer := m.askBelow("shop.tld.")(); !strings.Contains(answer, "cosigned") {
				m.t.Errorf("with %s, an unsigned domain whose delegation is cached gets\n%s", signing, answer)
			}
		}
	})
}
