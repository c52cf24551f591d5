package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
)

// These stories are of denials that a resolver would reuse for another name.

// F5024: the guard takes the NSEC3 records out of the referral, so the resolver asks for the DS record.
func TestAnUnsignedDomainResolvesBehindALightResolverWithNSEC3(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC3", shopRecords)
		m.mock(childHost, saying("cosigned"))
		m.setUp(s, "--light")
		m.awaitOutcome("www.shop.tld TXT", "NOERROR 1")
		m.awaitOutcome("shop.tld DS", "NOERROR ad 0")
	})
}

// F5023: the guard takes the parent's NSEC3 records out of its referrals.
func TestTheUnsignedNeighboursOfAZoneResolveUnderAParentWithNSEC3(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("co.tld.", "NSEC", shopRecords)
		key := m.root.path(m.root.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "tld."))
		m.serveRoot("tld. NS nic.tld.\nnic.tld. A " + registryHost + "\n" + string(must(os.ReadFile(key+".ds"))))
		m.mock(childHost, saying("neighbour"))
		for _, flags := range [][]string{{"-n"}, {"-n", "-p"}} { // the second has opt-out
			parent := m.signed("tld.", "", "@ NS nic\nnic A "+registryHost+"\nopen NS ns.open\nns.open A "+childHost+"\n"+s.delegation())
			m.root.run(slices.Concat([]string{"ldns-signzone", "-t", "0", "-f", parent}, flags, []string{parent, key})...)
			m.serveFiles(registryHost, "tld.", parent)
			m.setUp(s, "")
			m.restart()
			m.awaitOutcome("www.open.tld TXT", "NOERROR 1")
			m.awaitOutcome("a.first.co.tld TXT", "NOERROR ad 1")
		}
	})
}

// F5024: the registry's chain leaves out a signed domain, whose delegation stays in the log. No proof can show that.
func TestALightResolversFalseChainAnswersForNoDomain(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "--light")
		bank := regexp.MustCompile(`(?m)^(ns\.)?bank.*\n`).FindAllString(string(must(os.ReadFile(s.path("zone")))), -1)
		for record, baitsFate := range map[string]string{"* TXT false\n": "NOERROR ad 1", "": "NXDOMAIN ad 0"} {
			others := "@ NS nic\nnic A " + registryHost + "\na TXT x\n" + record
			file := m.signed("tld.", s.key, others)
			m.root.run("sh", "-c", `grep -E '^(ns\.)?bank\.' "$0" | grep -v NSEC >>"$1"`, m.signed("tld.", s.key, others+strings.Join(bank, "")), file)
			publishSnapshot(s.log, must(zone.LoadFile(file)))
			awaitText(m.t, baitsFate, func() string { return m.outcome(fmt.Sprintf("q%d.tld TXT", questions.Add(1))) })
			for answered, unanswered := 0, 0; answered < 3; {
				m.restart()
				answers := m.dig("tld. DNSKEY tld. SOA bait.tld. TXT '*.tld.' TXT a.tld. NSEC www.bank.tld. TXT")
				last := answers[max(0, strings.LastIndex(answers, "status: ")):]
				isUnanswered := !strings.Contains(last, ";www.bank.tld.") || strings.HasPrefix(last, "status: SERVFAIL")
				if isUnanswered && unanswered < 2 { // a stall may outlast the resolver's patience
					unanswered++
					continue
				}
				if answered++; isUnanswered || !strings.Contains(last, `"true"`) {
					m.t.Errorf("with the record %q, the signed domain gets:\n%s", record, last)
				}
			}
		}
	})
}

// publishUnderChain publishes some records, signed, with the chain of denials of a zone that has others.
func (m *machine) publishUnderChain(s *site, records, others string, flags ...string) {
	s.serial++
	sign := func(records string) string {
		file := write(m.t, m.t.TempDir()+"/zone", fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h %d 1800 900 604800 300\n@ NS nic\nnic A %s\n%s", s.apex, s.serial, registryHost, records))
		m.root.run(slices.Concat([]string{"ldns-signzone", "-f", file}, flags, []string{file, s.key})...)
		return file
	}
	const isChain = `$4 ~ /^NSEC3?$/ || $4 == "RRSIG" && $5 ~ /^NSEC3?$/`
	zoneFile := m.root.run("awk", "FNR == NR && !("+isChain+") || FNR != NR && ("+isChain+")", sign(records), sign(others))
	publishSnapshot(s.log, must(zone.LoadFile(write(m.t, m.t.TempDir()+"/zone", zoneFile+"\n"))))
	m.awaitHead(s)
}

// F5422: the registry's chain calls a name above a signed domain an unsigned delegation, or has a wildcard do so.
func TestALightResolversFalseChainMakesNoDomainUnsigned(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.mock(childHost, saying("false"))
		m.setUp(s, "--light")
		m.awaitOutcome("www.shop.tld TXT", "NOERROR 1") // so the path's answer does arrive
		digest := strings.Repeat("ab", 32) + "\n"
		host, ds := "host A "+childHost+"\n", " DS 1 13 2 "+digest
		deep := host + "bank.co NS host\nbank.co" + ds + "bait.co NS host\n"
		for title, c := range map[string]struct {
			records, others string
			flags           []string
		}{
			"NSEC":     {deep, deep + "co NS host\n", nil},
			"NSEC3":    {deep, host + "co NS host\n", []string{"-n", "-t", "0"}},
			"opt-out":  {deep, host, []string{"-n", "-t", "0", "-p"}},
			"odd DS":   {deep + "co DS 1 200 2 " + digest, deep + "co TXT x\n", nil},
			"wildcard": {deep + "* TXT x\n", host + "* NS host\n", nil},
		} {
			m.publishUnderChain(s, c.records, c.others, c.flags...)
			for _, baits := range []string{"", "tld. SOA co.tld. A www.bait.co.tld. TXT co.tld. DS"} {
				m.restart()
				answers := outcomeIn.FindAllStringSubmatch(m.dig("tld. DNSKEY "+baits+" www.bank.co.tld TXT"), -1)
				if last := answers[len(answers)-1][1]; last != "SERVFAIL" {
					m.t.Errorf("%s, after the baits %q: an unsigned answer becomes %s", title, baits, last)
				}
			}
		}

		// Unbound answers DS questions from a wildcard in its cache, whatever its settings.
		wildcard := host + "* TXT x\n* DS 2 13 2 " + digest
		m.publishUnderChain(s, wildcard+"bank NS host\nbank"+ds, wildcard)
		m.restart()
		if answers := m.dig("+noall +answer tld. DNSKEY '*.tld.' DS bait.tld. A bank.tld. DS"); regexp.MustCompile(`bank.tld.*DS\s2 13`).MatchString(answers) {
			m.t.Errorf("the wildcard's DS record counts for a domain:\n%s", answers)
		}
	})
}

// F5424: the registry's chain leaves out the name above a delegation.
func TestAFalseChainDeniesNoDeepDomainBehindALightResolver(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", shopRecords)
		m.mock(childHost, saying("cosigned"))
		m.setUp(s, "--light")
		host := "host A " + childHost + "\n"
		deep := host + "shop.co NS host\n"
		for _, flags := range [][]string{nil, {"-n", "-t", "0"}} {
			m.publishUnderChain(s, deep, deep, flags...)
			m.restart()
			m.awaitOutcome("www.shop.co.tld TXT", "NOERROR 1")

			m.publishUnderChain(s, deep, host, flags...)
			for _, baits := range []string{"", "co.tld. A co.tld. NS co.tld. DS"} {
				m.restart()
				answers := m.dig("tld. DNSKEY " + baits + " www.shop.co.tld TXT")
				last := answers[max(0, strings.LastIndex(answers, "status: ")):]
				if strings.HasPrefix(last, "status: NXDOMAIN") && strings.Contains(last, ";www.shop.co.tld.") {
					m.t.Errorf("with %v, after the baits %q, the domain is denied", flags, baits)
				}
				m.awaitOutcome("www.shop.co.tld TXT", "SERVFAIL 0") // no record of the chain says whether it is signed
			}
		}
	})
}

// F5423: a whole copy bears these records, since its chain is sound without them.
func TestNoSpareRecordSpeaksForADomain(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		digest := strings.Repeat("ab", 32) + "\n"
		records := "host A " + childHost + "\na TXT x\nbank.co NS host\nbank.co DS 1 13 2 " + digest
		s := m.addZone("tld.", "NSEC3", records)
		file := string(must(os.ReadFile(s.path("zone.signed"))))
		for _, rr := range signEach(s.key, "tld. NSEC z.tld. NS SOA RRSIG NSEC DNSKEY") {
			file += rr.String() + "\n"
		}
		publishSnapshot(s.log, must(zone.LoadFile(write(m.t, s.path("spare"), file))))
		m.mock(childHost, saying("false"))
		m.setUp(s, "")
		m.awaitOutcome("a.tld TXT", "NOERROR ad 1")
		m.restart()
		const answer = "www.bank.co.tld TXT"
		m.dig("tld. SOA tld. DNSKEY tld. NSEC")
		m.want(answer, "SERVFAIL 0")

		odd := records + "co DS 1 200 2 " + digest
		m.publishUnderChain(s, odd, odd)
		m.restart()
		m.want(answer, "SERVFAIL 0")
	})
}

// F5425: the registry adds an SOA record above its zone.
func TestNoOtherApexLetsTheRegistryAnswerForADomain(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "--light")
		m.awaitOutcome("www.bank.tld TXT", "NOERROR ad 1")
		m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nwww.bank TXT false\n"))
		sound := must(zone.LoadFile(s.path("zone.signed")))
		publishSnapshot(s.log, testzone.Edit(sound, "add . SOA a.root. h.root. 7 1800 900 604800 3600"))
		port := m.sh(". /etc/halden/resolver.env; LISTEN=${LISTEN:-:5300}; printf %s ${LISTEN#*:}")
		awaitText(m.t, "ANSWER: 0", func() string { return m.dig("-p " + port + " +norec +dnssec tld. SOA") })
		m.restart()
		m.want("www.bank.tld TXT", "SERVFAIL 0")
	})
}

// F5032
func TestARemovedNameEndsThoughUnboundServesExpiredAnswers(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addZone("tld.", "NSEC", "gone 1 TXT x\n")
		m.put("/etc/unbound/unbound.conf.d/stale.conf", "server: serve-expired: yes\n")
		m.setUp(s, "--light")
		m.awaitOutcome("gone.tld TXT", "NOERROR ad 1")
		s.publishSigned("NSEC", "")
		m.awaitOutcome("gone.tld TXT", "NXDOMAIN")
	}, "unbound")
}

// N51: the record that denies the root server's IPv6 address denies the island too. Knot Resolver asks for that address
// with one question in twenty.
func TestKnotResolverDoesWithoutAnAddressThatTheGuardRefuses(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		const names = 300
		var records, asked string
		for i := range names {
			records += fmt.Sprintf("n%d. TXT x\n", i)
			asked += fmt.Sprintf(" n%d. TXT", i)
		}
		s := m.addLog("tld.", "NSEC", shopRecords)
		m.serveRoot(records)
		m.restart()
		m.setUp(s, "--island")
		// A pause of the machine may fail some questions of one round.
		var failed []int
		for range 2 {
			m.restart()
			failed = append(failed, strings.Count(m.dig(asked), "status: SERVFAIL"))
		}
		if slices.Min(failed) > 0 {
			m.t.Errorf("in each round, some of %d names fail: %v", names, failed)
		}
		m.awaitOutcome("n0. TXT", "NOERROR ad 1")
	}, "kresd")
}
