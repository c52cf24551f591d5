package e2e

import (
	"strings"
	"testing"
)

// These stories are of zones to which no chain of trust leads, or none that the guard accepts.

// F5046
func TestAZoneResolvesBetweenItsFirstSigningAndItsDSRecord(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "unsigned", shopRecords)
		m.setUp(s, "")
		s.publishSigned("NSEC", shopRecords)
		m.awaitHead(s)
		m.restart()
		m.want("a.first.tld TXT", "NOERROR 1")

		// Once the parent has listed a key, it may no longer deny that.
		m.serveRoot(s.delegation())
		m.restart()
		m.sh("systemctl restart halden-anchors")
		awaitText(m.t, "is now", func() string { return m.sh("cat /run/halden-anchors.log") })
		m.sh("! grep island /etc/halden/guard.toml")
		awaitText(m.t, "NOERROR ad 1", func() string { return m.outcome("b.first.tld TXT") })
	}, "unbound", "kresd")
}

// F5041
func TestAZoneBelowAnUnsignedParentNeedsIsland(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("co.tld.", "NSEC", shopRecords)
		m.serveRoot("tld. NS nic.tld.\nnic.tld. A " + thiefHost + "\n")
		m.serveFiles(thiefHost, "tld.", m.signed("tld.", "", "@ NS nic\nnic A "+thiefHost+"\nother TXT x\n"+s.delegation()))
		m.restart()
		if out, err := m.try(m.setupCommand(s, "")); err == nil || !strings.Contains(out, "give --island") {
			m.t.Errorf("%v: %s", err, out)
		}
		awaitText(m.t, "NOERROR 1", func() string { return m.outcome("other.tld TXT") })
		m.setUp(s, "--island")
		m.want("other.tld TXT", "NOERROR 1")
		m.want("a.first.co.tld TXT", "NOERROR ad 1")
	}, "unbound")
}
