package e2e

import "testing"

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
			m.sh("sleep 1.5") // if a stall has kept the guard from reading the SOA record, it tries again with the next referral
			awaitText(m.t, "cosigned", m.askBelow("shop.tld."))
			m.sh("systemctl stop halden-light; sleep 3") // a TTL is counted in whole seconds
			// A stall may outlast the resolver's patience. Without the kept proof, no question at all is answered.
			awaitText(m.t, "cosigned", m.askBelow("shop.tld."))
		}
	})
}
