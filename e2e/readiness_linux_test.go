package e2e

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/dns/zone"
)

// These tests are of /readyz behind a guard: for a light resolver, for the root, and with an operator's own options.

// restartBoth leaves neither the guard nor the DNS server anything that it has been told.
func (m *machine) restartBoth() {
	m.t.Helper()
	m.sh("systemctl stop " + resolverUnits[m.kind] + "; systemctl restart halden-guard")
	m.restart()
}

// askGuard has the guard check anew. The resolver's /readyz may repeat an earlier verdict.
func (m *machine) askGuard() string {
	out, _ := m.try("curl -sS -m 20 " + guard.DefaultHTTP + "/readyz")
	return out
}

func (m *machine) addBINDOptions(options string) {
	m.sh("sed -i '/^options/a " + options + "' /etc/bind/named.conf.options")
}

// publishLapsed publishes a zone in which the keys' signature is good, and all others have expired.
func (s *site) publishLapsed() {
	s.serial++
	text := fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h %d 1800 900 604800 3600\n@ NS ns\nns A %s\nchild NS ns\n%s", s.apex, s.serial, registryHost, must(os.ReadFile(s.key+".key")))
	s.run("dnssec-signzone", "-n", "1", "-zP", "-s", "now-30d", "-e", "now-2d", "-X", "now+7d", "-o", s.apex, write(s.t, s.path("zone"), text), s.key)
	publishSnapshot(s.log, must(zone.LoadFile(s.path("zone.signed"))))
}

func TestALightResolverIsNotReadyWhileAnyPartFails(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.setUp(s, "--light")
		for _, c := range []struct{ fault, want, repair string }{
			{"systemctl stop halden-guard", notGuarded, "systemctl start halden-guard"},
			{"systemctl stop unbound", "does not answer from it", "systemctl start unbound"},
			{
				"echo server: module-config: iterator >/etc/unbound/unbound.conf.d/off.conf; systemctl restart unbound", "does not validate",
				"rm /etc/unbound/unbound.conf.d/off.conf; systemctl restart unbound",
			},
		} {
			m.sh(c.fault)
			awaitText(m.t, c.want, m.readyz(s, 0))
			m.sh(c.repair)
			awaitText(m.t, "serving tld.", m.readyz(s, 0))
		}
		s.publishLapsed()
		awaitText(m.t, "signatures have expired", m.readyz(s, 0))
	}, "unbound")
}

// F2054
func TestNotReadyOnceTheRootsSignaturesHaveExpired(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone(".", "NSEC", shopRecords)
		m.setUp(s, "")
		s.publishLapsed()
		m.awaitHead(s)
		m.restart()
		awaitText(m.t, "signatures have expired", m.readyz(s, 0))
	}, "unbound", "bind")
}

// F1082, F1161: no file keeps the root from a forwarder that is declared.
func TestNotReadyWhileAForwarderAnswersForTheWholeZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone(".", "NSEC", shopRecords)
		m.serveFiles(forwarderHost, ".", m.signed(".", s.key, rootServers+"*.first TXT forwarded\n"))
		m.setUp(s, "--pass "+forwarderHost)
		if m.kind == "bind" {
			m.addBINDOptions("forward first; forwarders { " + forwarderHost + "; };")
		} else {
			m.forward(".")
		}
		m.restartBoth()
		awaitText(m.t, "forwarded", func() string { return m.dig("+time=2 a.first. TXT") })
		awaitText(m.t, "do not pass the guard", m.readyz(s, 0))
		for range 5 {
			if said := m.askGuard(); strings.HasPrefix(said, "guarding") {
				m.t.Fatal("the forwarder answers, and the guard says: ", said)
			}
		}
	}, "unbound", "bind")
}

func TestReadyHoweverBINDMinimises(t *testing.T) {
	t.Parallel()
	for _, apex := range []string{".", "tld."} {
		for _, options := range []string{"recursion yes;", "qname-minimization off;", "qname-minimization strict;", "max-ncache-ttl 3;"} { // the first is the default
			t.Run(apex+options, func(t *testing.T) {
				onEachResolver(t, func(m *machine) {
					s := m.addZone(apex, "NSEC", shopRecords)
					m.mock(forwarderHost, saying("forwarded"))
					m.forward(s.below("shop"))
					m.setUp(s, "")
					m.addBINDOptions(options)
					m.restartBoth()
					awaitText(m.t, "guarding", m.askGuard)
					awaitText(m.t, "serving", m.readyz(s, 0))
					// One question that has passed counts for 15 s.
					for end := time.Now().Add(18 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
						if said := m.askGuard(); strings.Contains(said, "do not pass the guard") {
							m.t.Fatal(said)
						}
					}
				}, "bind")
			})
		}
	}
}

// F2052: the zone comes to have such a name while everything runs.
func TestARunningResolverReadsAChangedZoneRight(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		const rest = "*.w TXT wild\nshop.co.w NS ns\n"
		s := m.addZone("tld.", "unsigned", rest+"co.w TXT own\n")
		m.setUp(s, "")
		m.want("a.w.tld TXT", "NOERROR 1")
		s.publishSigned("unsigned", rest+"*.later TXT there\n")
		m.awaitHead(s)
		m.want("free.co.w.tld TXT", "NXDOMAIN 0")
	}, "unbound")
}

func TestTheRootMayBeAFurtherZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		inner := m.addZone("tld.", "NSEC", shopRecords)
		m.setUp(inner, "--light")
		root := m.addZone(".", "NSEC", shopRecords+inner.delegation())
		m.setUp(root, "")
		m.sh("test -e /run/halden-resolver@_root.service.pid")
		for i, s := range []*site{inner, root} {
			awaitText(m.t, "serving "+s.apex, m.readyz(s, i))
			m.want(s.below("a.first")+" TXT", "NOERROR ad 1")
		}
	}, "unbound", "bind")
}

// underAParentWithTheZone has a signed root whose server has the zone too. It asks Knot Resolver first about the apex, and then below it.
func (m *machine) underAParentWithTheZone(ownSettings string) {
	s := m.addZone("tld.", "NSEC", "@ TXT cosigned\nwww TXT cosigned\n")
	m.serveFiles(rootHost, ".", m.signed(".", m.root.key, rootServers+s.delegation()), "tld.", s.path("zone.signed"))
	m.setUp(s, "")
	m.put("/etc/knot-resolver/kresd.conf", ownSettings+"\n"+m.sh("cat /etc/knot-resolver/kresd.conf"))
	for range 3 { // since a question of /readyz may come first
		for _, name := range []string{"tld.", "www.tld."} {
			m.restart()
			m.want(name+" TXT", "NOERROR ad 1")
		}
	}
}

func TestKnotResolverValidatesUnderAParentThatHasTheZone(t *testing.T) {
	onEachResolver(t, func(m *machine) { m.underAParentWithTheZone("") }, "kresd")
}

// F2515
func TestKnotResolverValidatesWithoutTheRootsAnchor(t *testing.T) {
	onEachResolver(t, func(m *machine) { m.underAParentWithTheZone("trust_anchors.remove('.')") }, "kresd")
}

// F2053
func TestNoCachedDenialUnderOptOutHidesANewDSRecord(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "opt-out", "")
		m.setUp(s, "--light")
		m.dig("absent.tld A")
		s.publishSigned("opt-out", "fresh NS ns\nfresh DS 1 13 2 "+strings.Repeat("ab", 32)+"\n")
		m.awaitHead(s)
		time.Sleep(2 * time.Second) // a TTL is counted in whole seconds
		m.want("fresh.tld DS", "NOERROR ad 1")
	}, "unbound")
}

// stopValidating has the DNS server give a client that asks for no DNSSEC whatever it is told.
func (m *machine) stopValidating() {
	m.sh(map[string]string{
		"unbound": "echo server: val-permissive-mode: yes >/etc/unbound/unbound.conf.d/zzz.conf",
		"bind":    "sed -i 's/dnssec-validation yes/dnssec-validation no/' /etc/bind/named.conf.options",
		"kresd":   `echo "trust_anchors.remove('.') trust_anchors.remove('tld.')" >>/etc/knot-resolver/kresd.conf`,
		"pdns":    "echo dnssec=process >/etc/powerdns/recursor.d/zzz.conf",
	}[m.kind])
}

// F5028
func TestNotReadyWhileTheResolverTakesABrokenSignature(t *testing.T) {
	t.Parallel()
	for _, apex := range []string{".", "tld."} {
		t.Run(apex, func(t *testing.T) {
			onEachResolver(t, func(m *machine) {
				s := m.addZone(apex, "NSEC", shopRecords)
				m.setUp(s, "")
				m.stopValidating()
				m.restartBoth()
				awaitText(m.t, "a broken signature", m.readyz(s, 0))
			})
		})
	}
}

func TestNotReadyWhileNoQuestionOverTCPPassesTheGuard(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.setUp(s, "")
		m.sh(`nft 'add table inet own; add chain inet own out { type filter hook output priority 0; }
			add rule inet own out meta skuid unbound tcp dport 53 reject with tcp reset'`)
		m.restartBoth()
		awaitText(m.t, "over TCP do not pass the guard", m.readyz(s, 0))
		m.sh("nft delete table inet own")
		m.restart()
		awaitText(m.t, "serving", m.readyz(s, 0))
	}, "unbound")
}

// keepLong gives the DNS server a minimum TTL of an hour, or the highest that it takes.
func (m *machine) keepLong() {
	if m.kind == "bind" {
		m.addBINDOptions("min-cache-ttl 90; min-ncache-ttl 90;")
		return
	}
	m.sh(map[string]string{
		"unbound": "echo server: cache-min-ttl: 3600 >/etc/unbound/unbound.conf.d/zzy.conf",
		"kresd":   "echo 'cache.min_ttl(3600)' >>/etc/knot-resolver/kresd.conf",
		"pdns":    "echo minimum-ttl-override=3600 >/etc/powerdns/recursor.d/zzy.conf",
	}[m.kind])
}

func (m *machine) questionsToLog() int {
	count := m.sh("curl -sS " + guard.DefaultHTTP + `/metrics | awk '/^halden_guard_questions_total{to="log"}/ { printf $2 }'`)
	return must(strconv.Atoi(count))
}

// F5513: the guard stays ready only while its questions come back to it.
func TestAResolverWithAMinimumTTLIsReady(t *testing.T) {
	t.Parallel()
	for _, apex := range []string{".", "tld."} {
		t.Run(apex, func(t *testing.T) {
			onEachResolver(t, func(m *machine) {
				s := m.addZone(apex, "NSEC", shopRecords)
				m.setUp(s, "")
				m.keepLong()
				m.restartBoth()
				awaitText(m.t, "guarding", m.askGuard)
				m.awaitOutcome(s.below("halden_guard")+" A", "NXDOMAIN")
				before := m.questionsToLog()
				eventually(m.t, func() error {
					said := m.askGuard()
					if !strings.HasPrefix(said, "guarding") || m.questionsToLog() < before+3 {
						return fmt.Errorf("the resolver answers the guard from its cache: %s", said)
					}
					return nil
				})
			})
		})
	}
}

// F5028: a client asks for the name with which the guard's begin, and the resolver keeps its denial.
func TestNotReadyWhileAResolverWithAMinimumTTLTakesABrokenSignature(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.setUp(s, "")
		m.keepLong()
		m.stopValidating()
		m.restartBoth()
		m.awaitOutcome("halden_guard_forged.tld TXT", "NXDOMAIN")
		eventually(m.t, func() error {
			said := m.askGuard()
			if strings.HasPrefix(said, "guarding") {
				m.t.Fatal("the resolver does not validate, and the guard is ready")
			}
			if !strings.Contains(said, "passed on a record with a broken signature") {
				return errors.New(said)
			}
			return nil
		})
	}, "unbound", "pdns")
}
