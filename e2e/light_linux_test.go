package e2e

import (
	"strings"
	"testing"
	"time"
)

// F3876: the proof that a domain has no DS record has a TTL of 0, so the resolver needs it anew for each answer.
func TestAnUnsignedDomainResolvesWhileALightResolverIsDown(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC3", shopRecords)
		m.mock(childHost, saying("cosigned"))
		m.setUp(s, "--light")
		for _, signing := range []string{"NSEC3", "NSEC"} {
			s.publishSigned(signing, shopRecords)
			answer, hasStalled := m.askWhileLightIsDown(s)
			for again := 0; again < 3 && hasStalled && !strings.Contains(answer, "cosigned"); again++ {
				answer, hasStalled = m.askWhileLightIsDown(s)
			}
			if !strings.Contains(answer, "cosigned") {
				m.t.Errorf("with %s, an unsigned domain whose delegation is cached gets\n%s", signing, answer)
			}
		}
	})
}

// askWhileLightIsDown asks a cold DNS server once, stops the light resolver, and returns the next answer. It also reports whether
// a step took long enough for the guard or the DNS server to give up.
func (m *machine) askWhileLightIsDown(s *site) (answer string, hasStalled bool) {
	m.sh("systemctl start halden-light")
	m.awaitHead(s)
	m.restart()
	began := time.Now()
	awaitText(m.t, "cosigned", m.askBelow("shop.tld."))
	hasStalled = time.Since(began) > 300*time.Millisecond // which the guard allows for the zone's SOA record

	m.sh("systemctl stop halden-light; sleep 3") // a TTL is counted in whole seconds
	began = time.Now()
	answer = m.askBelow("shop.tld.")()
	return answer, hasStalled || time.Since(began) > time.Second
}
