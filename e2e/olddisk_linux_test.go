package e2e

import (
	"strings"
	"testing"
)

// F2673, behind the guard. The machine boots on a backup from before a name was removed, and the zone has been broken for over 600 statements.
func TestAnOldDiskBringsNoNameBackWhileTheHeadIsBroken(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		const data = "/var/lib/halden-resolver"
		s := m.addZone("tld.", "NSEC", "gone TXT here\n")
		m.setUp(s, "")
		m.want("gone.tld TXT", "NOERROR ad 1")
		m.sh("systemctl stop halden-resolver; cp -a " + data + " /run/backup; systemctl start halden-resolver")
		s.publishSigned("NSEC", "")
		m.awaitHead(s)
		m.sh("systemctl stop halden-resolver; rm -r /run/halden-resolver " + data + "; mv /run/backup " + data)

		s.log.Publish("add unsigned.tld. 60 TXT x")
		for range 620 {
			s.log.Publish()
		}
		m.sh("systemctl start halden-resolver")
		awaitText(m.t, "is broken", m.readyz(s, 0))
		m.restartBoth()
		if got := m.outcome("gone.tld TXT"); strings.HasPrefix(got, "NOERROR") {
			m.t.Errorf("the removed name is back: %s", got)
		}
	}, "bind", "unbound")
}
