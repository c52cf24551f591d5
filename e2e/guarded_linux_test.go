package e2e

import (
	"crypto/sha512"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/guard"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// These stories once went wrong with a copy or a stub zone in the DNS server. Each is played after "halden setup resolver".

// addZone is [machine.addLog] for the root too, which then has the key that the machine trusts. Another zone gets a root above it.
func (m *machine) addZone(apex, signing, records string) *site {
	s := m.addLog(apex, signing, records)
	if apex == "." {
		s.key = m.root.key
		s.publishSigned(signing, records)
	} else if signing == "unsigned" {
		m.serveRoot(apex + " NS a.root.\n")
	} else {
		m.serveRoot(s.delegation())
	}
	return s
}

func (m *machine) removeRootsAnchor() {
	m.sh(map[string]string{
		"unbound": "rm /etc/unbound/unbound.conf.d/root-auto*", "bind": "sed -i /^trust-anchors/d /etc/bind/named.conf.options",
		"kresd": `echo "trust_anchors.remove('.')" >>/etc/knot-resolver/kresd.conf`, "pdns": "echo 'clearTA()' >/etc/powerdns/recursor.lua",
	}[m.kind])
}

// F2052, F1042, F2518, F2661: each zone has one thing that a DNS server misreads in a copy of its own, and comes after setup.
func TestAnswersAreRightForZonesThatACopyWouldSpoil(t *testing.T) {
	type story struct {
		signing, records, spare string
		wants                   []string // questions and their outcomes, in turn
	}
	signed := []story{
		{"NSEC", "shop.co NS ns\n!.co NS ns\n", "", []string{"zoo.co A", "NXDOMAIN ad 0"}},
		{"NSEC3", "shop.co NS ns\n$GENERATE 1-200 d$ NS ns\n", "", []string{"free.co A", "NXDOMAIN ad 0"}},
		{"opt-out", "shop.co TXT x\n$GENERATE 1-200 d$ TXT x\n", "", []string{"free.co A", "NXDOMAIN 0"}},
		{"NSEC", "alias CNAME host.kid\nhost.kid A 192.0.2.66\n", "", []string{"alias A", "NOERROR 3"}},
		{"NSEC", "twin DNAME kid\nhost.kid A 192.0.2.66\n", "", []string{"host.twin A", "NOERROR 4"}},
		{"NSEC", "", "ns.kid", []string{"kid0 A", "NXDOMAIN ad 0"}},
		{"NSEC", "shop CNAME gone\nmail.shop A 192.0.2.25\n", "", []string{"shop A", "NXDOMAIN ad 1", "mail.shop A", "NOERROR ad 1"}},
	}
	unsigned := []story{
		{"unsigned", "* A 192.0.2.80\nshop.co NS ns\n", "", []string{"free.co A", "NXDOMAIN 0"}},
		{"unsigned", "a.*.w TXT x\n", "", []string{"free.w A", "NOERROR 0"}},
		{"unsigned", "*.w TXT wild\nshop.co.w NS ns\n", "", []string{"free.co.w TXT", "NXDOMAIN 0"}},
	}
	t.Parallel()
	for name, stories := range map[string][]story{"tld. signed": signed, ". signed": signed, "tld. unsigned": unsigned, ". unsigned": unsigned} {
		t.Run(name, func(t *testing.T) {
			onEachResolver(t, func(m *machine) {
				s := m.addZone(strings.Fields(name)[0], stories[0].signing, "")
				m.serveFiles(childHost, s.below("kid"), m.signed(s.below("kid"), "", "@ NS ns\nns A "+childHost+"\nhost A 192.0.2.77\nhost A 192.0.2.78\n"))
				if name == ". unsigned" {
					m.removeRootsAnchor()
				}
				m.setUp(s, "")
				for _, c := range stories {
					s.publishSigned(c.signing, "kid NS ns.kid\nns.kid A "+childHost+"\n"+c.records)
					if c.spare != "" {
						s.log.Publish(fmt.Sprintf("add %s NSEC %s A", s.below(c.spare), s.below("ns")))
					}
					awaitText(m.t, fmt.Sprintf("from statement %d", s.log.Ledger.Head().Number), func() string { return m.sh("curl -s 127.0.0.1:9530/readyz") })
					m.restartBoth()
					for i := 0; i < len(c.wants); i += 2 {
						labels, rrtype, _ := strings.Cut(c.wants[i], " ")
						m.want(s.below(labels)+" "+rrtype, c.wants[i+1])
					}
				}
				if answer := m.dig(s.apex + " NS"); !strings.Contains(answer, "NS\t"+s.below("ns")) {
					m.t.Error(answer)
				}
			})
		})
	}
}

// F2055: Unbound's own check of a ZONEMD record has room for 64 KiB of an RRset. F2521: it also fails for a record that is set aside.
func TestADigestTakesTheZoneFromNoResolver(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		host := strings.Repeat(strings.Repeat("a", 60)+".", 3) + "child"
		records := "*.second TXT cosigned\nchild NS " + host + "\n"
		for i := range 400 {
			records += fmt.Sprintf("%s AAAA 2001:db8::%d\n", host, i)
		}
		s := m.addZone("tld.", "unsigned", records)
		m.setUp(s, "")
		edits := []string{"add new.tld. NS ns.tld.", `add new.tld. TYPE65323 \# 6 00020d020102`, "advance tld."}
		next := must(s.log.Ledger.Head().Snapshot.Apply(testlog.Changes(edits...)))
		s.log.Publish(append(edits, fmt.Sprintf("add tld. ZONEMD 2 1 1 %x", zone.Digest(next, zone.FindApex(next), sha512.New384())))...)
		awaitText(m.t, "TYPE65323", func() string { return m.dig("-p 5300 tld. AXFR") })
		m.sh("systemctl restart halden-resolver")
		m.restart()
		awaitText(m.t, "serving", m.readyz(s, 0))
		awaitText(m.t, "cosigned", m.askBelow("second.tld."))
	})
}

// F2660: every resolver here has root hints. F3002: Unbound also keeps a copy of the root, as RFC 8806 has it.
func TestTheRootServersHaveNoSayInACosignedRoot(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		delegation := func(host string) string { return rootServers + "tld. NS ns.tld.\nns.tld. A " + host + "\n" }
		s := m.addZone(".", "NSEC", delegation(childHost))
		unwitnessed := m.signed(".", s.key, delegation(thiefHost))
		m.serveFiles(rootHost, ".", unwitnessed)
		m.mock(childHost, saying("cosigned"))
		m.mock(thiefHost, saying("unwitnessed"))
		if m.kind == "unbound" {
			m.put("/etc/unbound/unbound.conf.d/root.conf", "auth-zone: name: . fallback-enabled: yes for-downstream: no primary: "+rootHost+"\n")
		}
		m.restart()
		awaitText(m.t, "unwitnessed", m.askBelow("tld."))
		for _, flags := range []string{"", "--light"} {
			m.setUp(s, flags)
			m.restart()
			if answer := m.askBelow("tld.")(); !strings.Contains(answer, "cosigned") {
				m.t.Error(answer)
			}
		}
		if m.kind == "unbound" { // no packet shows a copy that is in a file
			m.sh("install -m 644 " + unwitnessed + " /etc/unbound/root.zone; echo zonefile: /etc/unbound/root.zone >>/etc/unbound/unbound.conf.d/root.conf")
			m.restart()
			awaitText(m.t, notGuarded, m.readyz(s, 0))
		}
	})
}

// F2510, F2662, F2050, F2051, F2513: the root server slips records into its replies, and answers for the zone itself. A client asks
// the baits, and then the only server of the unsigned shop.tld. fails. No answer may come from a server that no witness saw.
func TestALyingParentPlantsNothing(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "unsigned", shopRecords+"shop NS ns2.shop\nns2.shop AAAA 2001:db8::1\n@ NS own\nown A "+thiefHost+"\n@ TXT cosigned\n")
		m.removeRootsAnchor()
		m.mock(rootHost, func(name string, rrtype uint16) *dns.Msg {
			sure := dns.MsgHdr{Authoritative: true}
			switch {
			case strings.HasSuffix(name, ".tld."):
				return saying("unwitnessed")(name, rrtype)
			case name == "tld.":
				return &dns.Msg{Ns: recordsOf("tld. NS thief.tld."), Extra: recordsOf("thief.tld. A " + thiefHost)}
			case name == "other.":
				return &dns.Msg{Ns: recordsOf("other. NS ns.shop.tld.", "other. NS ns2.shop.tld."), Extra: recordsOf("ns.shop.tld. A "+thiefHost, "ns2.shop.tld. A "+thiefHost)}
			case name == "aside.":
				return &dns.Msg{MsgHdr: sure, Answer: recordsOf("aside. TXT x"), Ns: recordsOf("shop.tld. NS r.thief."), Extra: recordsOf("r.thief. A " + thiefHost)}
			case name == "alias.":
				return &dns.Msg{MsgHdr: sure, Answer: recordsOf("alias. CNAME tld.", "tld. TXT unwitnessed")}
			case name == "r.thief." && rrtype == dns.TypeA:
				return &dns.Msg{MsgHdr: sure, Answer: recordsOf("r.thief. A " + thiefHost)}
			case name == "a.root." && rrtype == dns.TypeA:
				return &dns.Msg{MsgHdr: sure, Answer: recordsOf("a.root. A " + rootHost)}
			case name == "." && rrtype == dns.TypeNS:
				return &dns.Msg{MsgHdr: sure, Answer: recordsOf(". NS a.root."), Extra: recordsOf("a.root. A " + rootHost)}
			}
			return &dns.Msg{MsgHdr: sure, Ns: recordsOf(". SOA a.root. h. 1 60 60 60 60")}
		})
		var failing atomic.Bool
		m.mock(thiefHost, saying("unwitnessed"))
		m.mock(childHost, func(name string, rrtype uint16) *dns.Msg {
			if failing.Load() {
				return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
			}
			return saying("cosigned")(name, rrtype)
		})
		for _, flags := range []string{"", "--light"} {
			failing.Store(false)
			m.setUp(s, flags)
			for _, question := range []string{"alias. TXT", "tld. TXT", "a.shop.tld. TXT"} {
				if answer := m.dig(question); !strings.Contains(answer, "cosigned") || strings.Contains(answer, "unwitnessed") {
					m.t.Error(answer)
				}
			}
			m.dig("+time=2 tld. DS other. TXT aside. TXT tld. NS tld. ANY own.tld. A")
			failing.Store(true)
			for i := range 5 {
				if answer := m.dig(fmt.Sprintf("+time=2 n%d.shop.tld TXT", i)); strings.Contains(answer, "unwitnessed") {
					m.t.Fatal(answer)
				}
			}
		}
	})
}

// forward has the DNS server send the names at or below one to the forwarder.
func (m *machine) forward(name string) {
	m.sh(fmt.Sprintf(map[string]string{
		"unbound": `echo 'forward-zone: name: %s forward-addr: %s' >/etc/unbound/unbound.conf.d/forward.conf`,
		"bind":    `echo 'zone "%s" { type forward; forward only; forwarders { %s; }; };' >>/etc/bind/named.conf.local`,
		"kresd":   `echo "policy.add(policy.suffix(policy.STUB('%[2]s'), {todname('%[1]s')}))" >>/etc/knot-resolver/kresd.conf`,
		"pdns":    `echo forward-zones-recurse=%s=%s >/etc/powerdns/recursor.d/forward.conf`,
	}[m.kind], name, forwarderHost))
}

// F1254
func TestAForwardZoneAnswersOnlyIfItIsDeclared(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "unsigned", shopRecords)
		m.mock(childHost, saying("cosigned"))
		asked := m.mock(forwarderHost, saying("forwarded"))
		m.forward("shop.tld.")
		m.setUp(s, "")
		if answer := m.dig("+cd a.shop.tld TXT"); strings.Contains(answer, "forwarded") || asked.Load() != 0 {
			m.t.Errorf("the forwarder was asked %d times:\n%s", asked.Load(), answer)
		}
		for _, flags := range []string{"--pass " + forwarderHost, ""} { // a later run remembers it
			m.setUp(s, flags)
			awaitText(m.t, "forwarded", func() string { return m.dig("+cd b.shop.tld TXT") })
		}
	})
}

// F1082: the resolver forwards everything. F2671: Unbound also limits the questions that it asks.
func TestAForwarderForEverythingGetsNoQuestionOfTheZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", shopRecords)
		m.mock(childHost, saying("cosigned"))
		m.mock(forwarderHost, func(name string, rrtype uint16) *dns.Msg {
			if strings.HasSuffix(name, ".tld.") {
				m.t.Errorf("the forwarder was asked about %s", name)
			}
			return saying("forwarded")(name, rrtype)
		})
		if m.kind == "bind" {
			m.addBINDOptions("forward only; forwarders { " + forwarderHost + "; };")
		} else {
			m.forward(".")
		}
		m.setUp(s, "--island --pass "+forwarderHost) // which shows no DS record
		awaitText(m.t, "forwarded", func() string { return m.dig("+cd other. TXT") })
		m.want("a.shop.tld TXT", "NOERROR 1")
		if m.kind == "unbound" {
			m.put("/etc/unbound/unbound.conf.d/limit.conf", "server: ratelimit: 1\n")
			m.restart()
		}
		if answers := m.dig("+short $(echo n{1..50}.first.tld.' TXT')"); strings.Count(answers, "cosigned") != 50 {
			m.t.Error(answers)
		}
	}, "unbound", "bind")
}

// F2053, F2364: a light resolver has not seen the whole chain of denials, so the denial of one name must not answer for another.
func TestNoCachedDenialHidesANameOfALightResolver(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", "a TXT x\n")
		m.setUp(s, "--light")
		m.dig("tld. SOA")
		m.want("fresh.tld A", "NXDOMAIN ad 0")
		added := "a TXT x\n"
		for i := range 5 {
			added += fmt.Sprintf("fresh%d NS ns\nfresh%[1]d DS 1 13 2 %s\n", i, strings.Repeat("ab", 32))
		}
		s.publishSigned("NSEC", added)
		m.awaitHead(s)
		time.Sleep(2 * time.Second) // a TTL is counted in whole seconds
		for i := range 5 {
			m.outcome(fmt.Sprintf("typo%d.tld A", i))
			m.want(fmt.Sprintf("fresh%d.tld DS", i), "NOERROR ad 1")
		}
	})
}

// F2364: the operator's own file has Unbound keep every record for an hour.
func TestAnUnboundWithALeastTTLDeniesNoDSRecordFromAnotherNamesDenial(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", "a TXT x\n")
		m.put("/etc/unbound/unbound.conf.d/least.conf", "server: cache-min-ttl: 3600\n")
		m.setUp(s, "--light")
		m.dig("tld. SOA fake.tld. A a.tld. NSEC")
		s.publishSigned("NSEC", fmt.Sprintf("a TXT x\nfresh NS ns\nfresh DS 1 13 2 %s\n", strings.Repeat("ab", 32)))
		m.awaitHead(s)
		time.Sleep(2 * time.Second) // a TTL is counted in whole seconds
		m.want("fresh.tld DS", "NOERROR ad 1")
	}, "unbound")
}

// F2364: the operator's setting comes after setup's, or is one that setup leaves alone.
func TestALightResolverIsNotReadyWhileDenialsAreKept(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.setUp(s, "--light")
		m.sh(map[string]string{
			"unbound": "echo 'server: cache-min-ttl: 10' >>/etc/unbound/unbound.conf",
			"bind":    "sed -i '/^options/a min-cache-ttl 10; min-ncache-ttl 10;' /etc/bind/named.conf.options",
			"kresd":   "echo 'cache.min_ttl(10)' >>/etc/knot-resolver/kresd.conf",
			"pdns":    "echo minimum-ttl-override=10 >>/etc/powerdns/recursor.d/own.conf",
		}[m.kind])
		m.restart()
		awaitText(m.t, "keeps denials past their TTL", m.readyz(s, 0))
	})
}

// F2517: nothing shows that co.tld. exists until a name below it has been asked for.
func TestALightResolverOfAnOptOutZoneAnswersRightOrNotAtAll(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		records := "shop.co NS child\nchild A " + childHost + "\n"
		for i := range 200 { // so that no proof shows shop.co by chance
			records += fmt.Sprintf("n%d NS ns.example.\n", i)
		}
		s := m.addZone("tld.", "opt-out", records+"gone NS child\n")
		m.mock(childHost, saying("cosigned"))
		if said := m.setUp(s, "--light"); !strings.Contains(said, "SERVFAIL") {
			m.t.Errorf("setup does not tell of the limit: %s", said)
		}
		m.want("a.shop.co.tld TXT", "NOERROR 1")
		for i := range 30 {
			if got := m.outcome(fmt.Sprintf("absent%d.tld A", i)); !strings.HasPrefix(got, "SERVFAIL") {
				m.t.Error("an absent name gets ", got)
			}
		}
		m.want("a.gone.tld TXT", "NOERROR 1")
		s.publishSigned("opt-out", records)
		m.awaitHead(s)
		awaitText(m.t, "SERVFAIL", m.askBelow("gone.tld."))
		m.want("b.shop.co.tld TXT", "NOERROR 1")
		awaitText(m.t, "serving", m.readyz(s, 0))
		if metrics := m.sh("curl -sS " + guard.DefaultHTTP + "/metrics"); !strings.Contains(metrics, "log_failures_total 0") {
			m.t.Error(metrics)
		}
	})
}

// No packet shows a name for which the resolver answers by itself.
func TestBugReadyWhileTheOperatorAnswersForSomeNames(t *testing.T) {
	needMachines(t)
	if knownbug.Open(t, "F1254", "a local zone answers, and /readyz says: serving") {
		return
	}
	m := newMachine(t, "unbound")
	s := m.addZone("tld.", "unsigned", shopRecords)
	m.setUp(s, "")
	m.put("/etc/unbound/unbound.conf.d/local.conf", "server: local-zone: shop.tld. redirect local-data: 'shop.tld. TXT local'\n")
	m.restart()
	awaitText(t, "local", m.askBelow("shop.tld."))
	for range 100 {
		if said := m.readyz(s, 0)(); strings.HasPrefix(said, "serving") {
			t.Fatalf("a local zone answers, and /readyz says: %s", said)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
