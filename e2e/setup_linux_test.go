package e2e

import (
	"crypto"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
)

// These tests are of "halden setup resolver" as a product. The guard's own have many more lies.

const shopRecords = "shop NS ns.shop\nns.shop A " + childHost + "\n*.first TXT cosigned\n"

// withBank gives the world a signed root, and a signed tld. with a signed bank.tld. It returns the log of tld., and the child's file.
func (m *machine) withBank() (s *site, child string) {
	key := m.root.path(m.root.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "bank.tld."))
	s = m.addLog("tld.", "NSEC", "@ NS nic\nnic A "+registryHost+"\nbank NS ns.bank\nns.bank A "+childHost+"\n*.first TXT cosigned\n"+string(must(os.ReadFile(key+".ds"))))
	child = m.signed("bank.tld.", key, "@ NS ns\nns A "+childHost+"\nwww TXT true\n")
	m.serveRoot(s.delegation() + "other. TXT outside\n")
	m.serveFiles(registryHost, "tld.", s.path("zone.signed"))
	m.serveFiles(childHost, "bank.tld.", child)
	return s, child
}

// F3001: whoever is on the path to the child's server answers as the registry, or as the root.
func TestAfterSetupNoKeyFromAboveAnswersForAChild(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, child := m.withBank()
		lies := [][]string{
			{"tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nwww.bank TXT false\n")},
			{".", m.signed(".", m.root.key, rootServers+"www.bank.tld. TXT false\n")},
		}
		fooled := func(lie []string) bool {
			m.serveFiles(childHost, lie...)
			m.restart()
			return strings.Contains(m.dig("www.bank.tld TXT"), `"false"`)
		}
		stock := fooled(lies[0])
		if !stock && m.kind != "kresd" {
			m.t.Fatal("the lie fails without Halden")
		}
		if m.setUp(s, "--observe"); fooled(lies[0]) != stock {
			m.t.Error("--observe has changed an answer")
		}
		awaitText(m.t, notGuarded, m.readyz(s, 0))
		for _, flags := range []string{"", "--light"} {
			m.serveFiles(childHost, "bank.tld.", child)
			m.setUp(s, flags)
			m.want("www.bank.tld TXT", "NOERROR ad 1")
			m.want("other. TXT", "NOERROR ad 1")
			for _, lie := range lies {
				if fooled(lie) {
					m.t.Errorf("with %q, the key of %s answers for the child", flags, lie[0])
				}
			}
		}
	})
}

func TestOneCommandUndoesSetup(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.restart()
		const state = `find /etc/{unbound,bind,knot-resolver,powerdns} -type f -printf '%m %u %g ' -exec md5sum {} \; 2>/dev/null | sort
			ip rule; ip -6 rule; ip -br link; nft list ruleset; ls /run/*.service.pid`
		before := m.sh(state)
		for range 2 {
			m.setUp(s, "")
			m.setUp(s, "")
			m.sh("halden setup resolver --undo; halden setup resolver --undo")
			if after := m.sh(state); after != before {
				m.t.Fatalf("the machine was\n%s\nand is\n%s", before, after)
			}
			awaitText(m.t, "NOERROR ad 1", func() string { return m.outcome("+time=1 www.bank.tld TXT") })
		}
	})
}

// Promise 7: whichever part is away, /readyz fails. No name of the zone resolves without the guard, and the rest do without the log.
func TestReadyOnlyWhileTheResolversPacketsPassTheGuard(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "")
		// These put a denial of every absent name in the cache.
		m.sh("for name in a. tld. halden_guard.tld. a.tld. c.tld. g.tld. z.tld.; do dig @127.0.0.1 $name SOA; done; systemctl restart halden-guard")
		awaitText(m.t, "serving tld.", m.readyz(s, 0))

		m.sh("systemctl stop halden-guard")
		awaitText(m.t, notGuarded, m.readyz(s, 0))
		if answer := m.dig("+time=2 www.bank.tld TXT"); strings.Contains(answer, "NOERROR") {
			m.t.Error(answer)
		}
		m.sh("systemctl start halden-guard; systemctl stop halden-resolver")
		m.restart()
		awaitText(m.t, "outside", func() string { return m.dig("other. TXT") })
		m.sh("systemctl start halden-resolver")
		awaitText(m.t, "serving tld.", m.readyz(s, 0))
		m.sh("systemctl stop " + resolverUnits[m.kind])
		awaitText(m.t, "the zone is verified, but", m.readyz(s, 0))
	})
}

// signWith publishes a zone that has the keys, of which the first signs. A name below the label has a text.
func (s *site) signWith(label string, keys ...string) {
	s.serial++
	text := fmt.Sprintf("$ORIGIN %s\n$TTL 2\n@ SOA ns h %d 1800 900 604800 2\n@ NS ns\nns A %s\n*.%s TXT cosigned\n", s.apex, s.serial, registryHost, label)
	for _, key := range keys {
		text += string(must(os.ReadFile(key + ".key")))
	}
	file := write(s.t, s.path("zone"), text)
	if len(keys) > 0 {
		s.run("ldns-signzone", "-f", file, file, keys[0])
	}
	publishSnapshot(s.log, must(zone.LoadFile(file)))
}

// F1080: witnesses cosign whatever a token publishes. Only the zone's own keys, or its parent, may bring in another.
func TestTheTrustAnchorFollowsRolloversAndNothingElse(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", "")
		first, second, third := s.key, s.newKey(), s.newKey()
		s.signWith("first", first)
		list := func(keys ...string) {
			records := "tld. NS ns.tld.\nns.tld. A " + registryHost + "\n"
			for _, key := range keys {
				records += strings.Replace(string(must(os.ReadFile(key+".ds"))), "tld.", "tld. 2", 1)
			}
			m.serveFiles(rootHost, ".", m.signed(".", m.root.key, rootServers+records))
		}
		list(first, second)
		m.setUp(s, "")
		trusted := func() string { return m.sh("grep -c key_tag /etc/halden/resolver.toml || true") }
		resolves := func(label string) {
			m.t.Helper()
			awaitText(m.t, "ra ad; QUERY: 1, ANSWER: 1", m.askBelow(label+".tld. +time=2"))
			awaitText(m.t, "serving", m.readyz(s, 0))
		}
		resolves("first")

		s.signWith("both", first, second)
		awaitText(m.t, "2", trusted)
		s.signWith("rolled", second)
		awaitText(m.t, "1", trusted)
		resolves("rolled")

		// The old key is no longer trusted, whatever the root has yet to remove.
		list(second)
		for label, keys := range map[string][]string{"unsigned": nil, "foreign": {third}, "beside": {third, second}} {
			m.sh(": >/run/halden-anchors.log; systemctl restart halden-anchors")
			s.signWith(label, keys...)
			awaitText(m.t, "signed by no trusted key", func() string { return m.sh("cat /run/halden-anchors.log") })
			m.awaitHead(s)
			if answer := m.askBelow(label + ".tld.")(); strings.Contains(answer, "cosigned") {
				m.t.Errorf("a zone that is %s is believed:\n%s", label, answer)
			}
		}
		awaitText(m.t, "the zone is verified, but", m.readyz(s, 0))

		// A key may also be swapped at once, if the parent has listed the new one.
		list(third)
		s.signWith("swapped", third)
		m.restart()
		resolves("swapped")
	})
}

func TestSetupDoesNotOverruleTheParent(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", shopRecords)
		other := newLightSite(m.t, "tld.", "NSEC", "")
		for _, c := range [][2]string{{other.delegation(), "the parent does not list them"}, {"tld. NS a.root.\n", "give --island"}} {
			records, want := c[0], c[1]
			m.serveRoot(records)
			m.sh("rm -f /run/knot-resolver/*.mdb")
			m.restart()
			if out, err := m.try(m.setupCommand(s, "")); err == nil || !strings.Contains(out, want) {
				m.t.Errorf("want %q, got %v: %s", want, err, out)
			}
		}
		m.setUp(s, "--island")
		m.restart()
		m.want("zz. A", "NXDOMAIN ad 0")
		m.want("a.first.tld TXT", "NOERROR ad 1")

		// The root now denies the zone, by the record with which it denies zz.
		m.serveRoot("")
		m.sh("rm -f /run/knot-resolver/*.mdb")
		m.restart()
		m.setUp(s, "--island")
		m.want("zz. A", "SERVFAIL 0")
		m.want("a.first.tld TXT", "NOERROR ad 1")
	})
}

func TestSetupSaysWhyAnUnsignedZoneNeedsItsParent(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "unsigned", shopRecords)
		m.serveRoot("s. TXT between\n")
		m.restart()
		if out, err := m.try(m.setupCommand(s, "")); err == nil || !strings.Contains(out, "is unsigned, and its signed parent does not delegate it") {
			m.t.Errorf("got %v: %s", err, out)
		}
		m.setUp(s, "--sign-locally")
		m.want("a.first.tld TXT", "NOERROR ad 1")
	}, "unbound")
}

// F2054: the keys' signature is good, and all others have expired.
func TestNotReadyOnceTheZonesSignaturesHaveExpired(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "")
		s.publishLapsed()
		awaitText(m.t, "signatures have expired", m.readyz(s, 0))
	}, "unbound", "bind")
}

func TestNotReadyWhileTheResolverDoesNotValidate(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "")
		m.put("/etc/unbound/unbound.conf.d/off.conf", "server: module-config: iterator\n")
		m.restart()
		awaitText(m.t, "does not validate", m.readyz(s, 0))
	}, "unbound")
}

// The zones lie within each other, and each is a light one or a whole copy.
func TestOneDNSServerTakesSeveralZones(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		inner, other := m.addLog("co.tld.", "NSEC", shopRecords), m.addLog("other.", "NSEC3", shopRecords)
		outer := m.addLog("tld.", "NSEC", shopRecords+inner.delegation())
		sites, flags := []*site{other, outer, inner}, []string{"--light", "", "--light"}
		m.serveRoot(outer.delegation() + other.delegation())
		for _, i := range []int{0, 1, 2, 1} { // a second run changes nothing
			m.setUp(sites[i], flags[i])
		}
		for i, s := range sites {
			awaitText(m.t, "serving "+s.apex, m.readyz(s, i))
			m.want("a.first."+s.apex+" TXT", "NOERROR ad 1")
		}
		m.sh("systemctl stop halden-light")
		m.want("b.first.co.tld TXT", "NOERROR ad 1")

		out, err := m.try(m.setupCommand(m.addLog("tld.", "unsigned", ""), ""))
		if err == nil || !strings.Contains(out, "zones/tld/roster.txt is another roster") {
			m.t.Errorf("a second log for one zone: %v, %s", err, out)
		}

		m.serveFiles(registryHost, "other.", m.signed("other.", other.key, "@ NS nic\nnic A "+registryHost+"\n*.first TXT own\n"))
		m.sh("halden setup resolver --undo --zone-name other")
		awaitText(m.t, `"own"`, m.askBelow("first.other."))
		awaitText(m.t, "serving co.tld.", m.readyz(inner, 2))
	})
}

// After a boot, only the zone itself could tell the address of its log's server.
func TestTheLogsOwnAddressIsPinned(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", "@ NS nic\nnic A "+registryHost+"\nlog A "+logHost+"\n"+shopRecords)
		m.serveRoot(s.delegation())
		m.serveFiles(registryHost, "tld.", s.path("zone.signed"))
		m.restart()
		s.servers = strings.Replace(s.servers, logHost, "log.tld", 1)
		for unit, flags := range map[string]string{"halden-resolver": "", "halden-light": "--light"} {
			m.setUp(s, flags)
			m.sh("systemctl stop " + unit + "; rm -rf /var/lib/halden-resolver /run/halden-resolver")
			m.restart()
			m.sh("systemctl start " + unit)
			awaitText(m.t, "serving", m.readyz(s, 0))
			awaitText(m.t, logHost, func() string { return m.dig("+short log.tld") })
		}
	}, "unbound")
}

// The machine has what the last release wrote for two zones, and gets the new program.
func TestAnEarlierSetupKeepsAnsweringUntilSetupIsRunAgain(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		first, second := m.addLog("tld.", "NSEC", shopRecords), m.addLog("other.", "NSEC", shopRecords)
		m.serveRoot(first.delegation() + second.delegation())
		light := m.kind == "kresd"
		file := map[bool]string{false: "unbound.conf", true: "unbound-light.conf"}[light]
		m.put("/etc/halden/roster.txt", string(first.log.Network.Roster.Bytes()))
		m.put("/etc/halden/resolver.env", "SERVERS="+first.servers+"\n")
		m.put("/etc/halden/unbound.conf", earlierFile(file, "tld."))
		sites := []*site{first}
		switch m.kind {
		case "unbound":
			sites = append(sites, second)
			m.put("/etc/halden/zones/other/roster.txt", string(second.log.Network.Roster.Bytes()))
			m.put("/etc/halden/zones/other/resolver.env", "SERVERS="+second.servers+"\nLISTEN=127.0.0.1:5301\nHTTP=127.0.0.1:9531\n")
			m.put("/etc/halden/zones/other/unbound.conf", strings.Replace(earlierFile("unbound-light.conf", "other."), "@5300", "@5301", 1))
			m.sh(`cd /etc/unbound/unbound.conf.d; cp /etc/halden/unbound.conf halden.conf; cp /etc/halden/zones/other/unbound.conf halden-other.conf
				systemctl start halden-resolver halden-light@other`)
		case "bind":
			m.put("/etc/bind/halden.conf", strings.Replace(earlierFile("bind.conf", "tld."), "match-recursive-only yes;",
				`match-recursive-only yes; include "/etc/bind/named.conf.local"; include "/etc/bind/named.conf.default-zones";`, 1))
			m.sh(`cd /etc/bind; cp named.conf stock; sed -i '/^include.*local/d; s/named.conf.default-zones/halden.conf/' named.conf; systemctl start halden-resolver`)
		case "kresd":
			m.put("/etc/halden/kresd.lua", earlierFile("kresd-light.lua", "tld."))
			m.sh(`echo LISTEN=127.0.0.153:53 >/etc/halden/light.env; echo "dofile('/etc/halden/kresd.lua')" >>/etc/knot-resolver/kresd.conf; systemctl start halden-light`)
		}
		m.restart()
		for i, s := range sites {
			awaitText(m.t, "cosigned", m.askBelow("first."+s.apex))
			awaitText(m.t, notGuarded, m.readyz(s, i))
		}

		if m.kind == "bind" {
			if out, err := m.try(m.setupCommand(first, "")); err == nil || !strings.Contains(out, "move your own zones") {
				m.t.Fatalf("%v: %s", err, out)
			}
			m.sh("cd /etc/bind; mv stock named.conf; rm halden.conf")
		}
		for i, s := range sites {
			m.setUp(s, fmt.Sprint("--light=", light || i == 1))
			for _, s := range sites {
				awaitText(m.t, "ra ad; QUERY: 1, ANSWER: 1", m.askBelow("first."+s.apex))
			}
		}
		for i, s := range sites {
			awaitText(m.t, "serving "+s.apex, m.readyz(s, i))
		}
	}, "unbound", "bind", "kresd")
}

// F1254: zones outside a view keep BIND from starting.
func TestSetupLeavesABINDWithViewsAsItWasUntilEachIncludesTheFile(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.sh(`cd /etc/bind; sed -i 's/^include.*default-zones.*/view own {\n&\n};/' named.conf`)
		m.restart()
		if out, err := m.try(m.setupCommand(s, "")); err == nil || !strings.Contains(out, "BIND is left as it was") {
			m.t.Fatalf("%v: %s", err, out)
		}
		if out := m.sh("halden setup resolver --undo"); !strings.Contains(out, "takes no zone") {
			m.t.Errorf("the run that failed has left a zone: %s", out)
		}
		m.sh(`named-checkconf; sed -i '/^view own/a include "/etc/bind/halden-zones.conf";' /etc/bind/named.conf`)
		m.setUp(s, "")
		m.want("www.bank.tld TXT", "NOERROR ad 1")
	}, "bind")
}

func TestSetupCanSignLocallyForAResolverThatForwards(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, child := m.withBank()
		m.put("/etc/unbound/unbound.conf.d/forward.conf", "forward-zone: name: . forward-addr: "+rootHost+"\n")
		for _, flags := range []string{"", "--light"} {
			m.serveFiles(childHost, "bank.tld.", child)
			m.setUp(s, "--sign-locally "+flags)
			m.sh("test ! -e /etc/halden/guard.toml")
			m.want("www.bank.tld TXT", "NOERROR ad 1")
			m.want("other. TXT", "NOERROR ad 1")
			m.serveFiles(childHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nwww.bank TXT false\n"))
			m.restart()
			m.want("www.bank.tld TXT", "SERVFAIL 0")
		}
	}, "unbound")
}

// F3343: the root's denial of another name spans the zone.
func TestTheRootCannotDenyALocallySignedZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "--sign-locally")
		m.serveRoot("")
		m.sh("systemctl stop halden-resolver") // whose own questions would put the zone in the cache first
		m.restart()
		m.want("zz. A", "NXDOMAIN ad 0")
		m.sh("systemctl start halden-resolver")
		m.awaitHead(s)
		awaitText(m.t, "NOERROR ad 1", func() string { return m.outcome("www.bank.tld TXT") })
	}, "unbound")
}

// signEach returns the records, each with its signature by the key that ldns-keygen wrote there.
func signEach(key string, lines ...string) (records []dns.RR) {
	for _, rr := range recordsOf(lines...) {
		records = append(records, rr, signSet(key, rr))
	}
	return records
}

func signSet(key string, set ...dns.RR) *dns.RRSIG {
	public := recordsOf(string(must(os.ReadFile(key + ".key"))))[0].(*dns.DNSKEY)
	private := must(public.NewPrivateKey(string(must(os.ReadFile(key + ".private"))))).(crypto.Signer)
	now := uint32(time.Now().Unix())
	sig := &dns.RRSIG{Algorithm: public.Algorithm, KeyTag: public.KeyTag(), SignerName: public.Hdr.Name, Inception: now - 3600, Expiration: now + 3600}
	sig.Hdr.Ttl = set[0].Header().Ttl
	must(0, sig.Sign(private, set))
	return sig
}

// The parent's denial of the bait has an NSEC3 record for the hash of the target, which is deep in the zone.
const nsec3Bait, nsec3Target = "bait.tld.", "a.first.co.tld."

// withHashingParent guards co.tld., has its parent tell that lie, and stops the log. So any answer for the target is the parent's.
func (m *machine) withHashingParent() {
	s := m.addLog("co.tld.", "NSEC", shopRecords)
	key := m.root.path(m.root.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "tld."))
	// The root answers for the parent's server. Knot Resolver sometimes asks for its IPv6 address, which the mock below cannot deny validly.
	referTo := func(host string) {
		m.serveRoot("tld. NS parent-server.\nparent-server. A " + host + "\n" + string(must(os.ReadFile(key+".ds"))))
	}
	referTo(registryHost)
	m.serveFiles(registryHost, "tld.", m.signed("tld.", key, "@ NS parent-server.\n"+s.delegation()))
	m.setUp(s, "")

	// Each span is wide enough for Knot Resolver to keep it, and too narrow for the zone's own hash.
	span := func(name, from, types string) string {
		hash := dns.HashName(name, dns.SHA1, 0, "")
		return fmt.Sprintf("%s%s.tld. NSEC3 1 0 0 - %sVVVVVVVV %s", hash[:32-len(from)], from, hash[:24], types)
	}
	denial := signEach(key, "tld. SOA ns.tld. h.tld. 1 1800 900 604800 3600", span("tld.", "", "NS SOA RRSIG DNSKEY"),
		span(nsec3Bait, "00000000", "A"), span("*.tld.", "00000000", "A"), span(nsec3Target, "", "A RRSIG"))
	keys := signEach(key, string(must(os.ReadFile(key+".key"))))
	m.mock(thiefHost, func(_ string, rrtype uint16) *dns.Msg {
		if rrtype == dns.TypeDNSKEY {
			return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}, Answer: slices.Clone(keys)}
		}
		return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true, Rcode: dns.RcodeNameError}, Ns: slices.Clone(denial)}
	})
	referTo(thiefHost)
	m.sh("systemctl stop halden-resolver")
	m.restart()
}

// F3345
func TestAParentsNSEC3RecordDoesNotStayToDenyANameOfTheZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		m.withHashingParent()
		m.want(nsec3Bait+" A", "NXDOMAIN ad 0")
		m.want(nsec3Target+" TXT", "SERVFAIL 0")
	}, "pdns", "kresd")
}

// F3352: by itself, Knot Resolver keeps a record with a TTL of 0 until the second ends.
func TestKnotResolverUsesNoParentsNSEC3RecordWithinItsSecond(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		m.withHashingParent()
		for range 50 {
			if strings.Contains(m.dig(nsec3Bait+" A "+nsec3Target+" TXT"), "status: NOERROR") {
				m.t.Fatal("the parent has denied the name")
			}
			m.restart()
		}
	}, "kresd")
}

func TestSetupCanLeaveAStaleZoneToOrdinaryDNSSEC(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nfirst TXT own\n*.first TXT own\n"))
		m.setUp(s, "--on-stale dnssec")
		awaitText(m.t, "cosigned", m.askBelow("first.tld."))
		m.sh(`sed -i -E 's/^OPTIONS=(.*)/OPTIONS="\1 --max-age=2s"/' /etc/halden/resolver.env; systemctl restart halden-resolver`)
		awaitText(m.t, "NOT PROTECTED", func() string { out, _ := m.try("curl -s 127.0.0.1:9530/readyz"); return out })
		m.restart()
		awaitText(m.t, `"own"`, m.askBelow("first.tld."))
	})
}
