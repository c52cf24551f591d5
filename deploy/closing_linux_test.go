package deploy

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/testkit/testnet"
)

// closeAt hands the log over to a roster that closes it.
func (s *site) closeAt(at time.Time) {
	next := *s.log.Network
	next.Roster = must(succession.DraftClosing(next.Roster, at))
	s.log.HandOver(&next)
	s.log.Publish()
}

func TestAResolverReturnsToOrdinaryDNSSECWhenItsLogCloses(t *testing.T) {
	closes := func(flags string) func(*machine) {
		return func(m *machine) {
			s, _ := m.withBank()
			m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nfirst TXT own\n*.first TXT own\n"))
			m.setUp(s, flags)
			withSpare := *testnet.New(5, 4) // its first four keys are the log's
			withSpare.Roster = must(succession.Draft(s.log.Network.Roster, succession.Amendment{Listings: withSpare.Roster.Listings()[4:], Threshold: 4}))
			s.log.HandOver(&withSpare)
			s.log.Publish()
			restartEmpty := func() {
				m.sh("find /run /var/cache -name '*.mdb' -delete")
				m.restart()
			}
			logs := func() string { return m.sh("cat /run/halden-*.log") }

			s.closeAt(time.Now().Add(time.Hour))
			awaitText(m.t, "the registry is closing its log", func() string { m.askBelow("first.tld.")(); return logs() })
			awaitText(m.t, "cosigned", m.askBelow("first.tld."))
			awaitText(m.t, "serving", m.readyz(s, 0))

			s.closeAt(time.Now().Add(time.Second))
			awaitText(m.t, "CLOSED", func() string { out, _ := m.try("curl -s 127.0.0.1:9530/readyz"); return out })
			awaitText(m.t, "The log of tld. is closed, so", logs)
			if m.kind == "kresd" { // its cache outlasts a restart, and rightly keeps the cosigned wildcard for its TTL
				restartEmpty()
			}
			awaitText(m.t, `"own"`, m.askBelow("first.tld. +time=2"))

			// Nothing of Halden's is needed any more, and the parent alone says which key is the zone's.
			m.sh("systemctl stop halden-resolver halden-light")
			s.key = s.newKey()
			m.serveRoot(s.delegation())
			m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nfirst TXT rolled\n*.first TXT rolled\n"))
			restartEmpty()
			awaitText(m.t, "ra ad; QUERY: 1, ANSWER: 1", m.askBelow("first.tld. +time=2"))
			awaitText(m.t, `"rolled"`, m.askBelow("first.tld. +time=2"))

			if out, err := m.try(m.setupCommand(s, flags)); err == nil || !strings.Contains(out, "the registry closed that log") {
				m.t.Errorf("setting it up again: %v\n%s", err, out)
			}
			m.sh("halden setup resolver --undo; test ! -e /run/halden-anchors.service.pid; test ! -e /run/halden-guard.service.pid")
		}
	}
	t.Parallel()
	t.Run("guarded", func(t *testing.T) { onEachResolver(t, closes("")) })
	t.Run("light", func(t *testing.T) { onEachResolver(t, closes("--light"), "unbound") })
	t.Run("signed locally", func(t *testing.T) { onEachResolver(t, closes("--sign-locally"), "unbound") })
}
