package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// startSigning starts halden resolver on port 53 of an address of its own, and returns the anchor that it shows.
func (s *site) startSigning(flags ...string) *dns.DNSKEY {
	host, _ := s.otherServer()
	s.primary = strings.Replace(host, "127.54.", "127.55.", 1) + ":53"
	s.resolver = start(s.t, append([]string{"halden", "resolver", "--roster", s.path("roster"), "--data", s.t.TempDir(), "--server", s.servers, "--listen", s.primary}, flags...)...)
	var anchor *dns.DNSKEY
	eventually(s.t, func() error {
		m, err := dns.Exchange(new(dns.Msg).SetQuestion(s.apex, dns.TypeDNSKEY), s.primary)
		if err != nil || len(m.Answer) != 1 {
			return fmt.Errorf("no key: %v, %v", m, err)
		}
		anchor = m.Answer[0].(*dns.DNSKEY)
		return nil
	})
	return anchor
}

func (s *site) localKey() string { return write(s.t, s.path("local.key"), string(localsign.NewKey())) }

// startValidators starts each resolver that docs/local-signing.md names, with its lines from there. Their only root server is halden.
func (s *site) startValidators(anchor *dns.DNSKEY) (addresses map[string]string) {
	halden, dir := strings.TrimSuffix(s.primary, ":53"), must(os.MkdirTemp(scratch, "")) // short, for a socket
	fill := strings.NewReplacer("tld.", s.apex, "127.0.0.153", halden, "DNSKEY", "DNSKEY", "KEY", anchor.PublicKey, "/etc/powerdns", dir,
		`"DS"`, fmt.Sprintf(`"%d 13 2 %s"`, anchor.KeyTag(), anchor.ToDS(dns.SHA256).Digest))
	block := func(language string) string {
		_, rest, _ := strings.Cut(string(must(os.ReadFile("../docs/local-signing.md"))), "```"+language+"\n")
		text, _, _ := strings.Cut(rest, "```")
		return fill.Replace(text)
	}
	hints := write(s.t, dir+"/hints", ". 60 IN NS r.\nr. 60 IN A "+halden+"\n")
	addresses = map[string]string{"Unbound": testport.Free(), "BIND": testport.Free(), "PowerDNS": testport.Free()}
	runUnbound(s.t, addresses["Unbound"], fmt.Sprintf("root-hints: %q val-log-level: 2", map[bool]string{true: hints}[s.apex != "."]), block("unbound"))
	rootHints := map[bool]string{true: fmt.Sprintf(`zone "." { type hint; file %q; };`, hints)}[s.apex != "."]
	start(s.t, "named", "-g", "-4", "-n", "1", "-c", write(s.t, dir+"/named.conf", fmt.Sprintf(`options { listen-on port %s { 127.0.0.1; }; query-source address 127.0.0.1;
		dnssec-validation yes; pid-file none; session-keyfile none; directory %q; }; controls { }; %s %s`, portOf(addresses["BIND"]), dir, rootHints, block("bind"))))
	write(s.t, dir+"/halden.lua", "clearTA()\n"+block("lua"))
	write(s.t, dir+"/recursor.conf", block("ini"))
	start(s.t, "pdns_recursor", "--config-dir="+dir, "--socket-dir="+dir, "--local-address="+addresses["PowerDNS"], "--hint-file="+hints,
		"--root-nx-trust=no", "--dont-query=", "--security-poll-suffix=", "--threads=1", "--disable-syslog", "--dnssec-log-bogus", "--max-cache-entries=10000")
	for _, address := range addresses {
		awaitText(s.t, " ad;", func() string { return dig(address, s.apex, "SOA") })
	}
	return addresses
}

func askOverTCP(server, name string, rrtype uint16) *dns.Msg {
	m, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(1232, true), server)
	return must(m, err)
}

// answerOf returns the code, and the answer without TTLs and signatures.
func answerOf(m *dns.Msg) string {
	var lines []string
	for _, rr := range m.Answer {
		if rr.Header().Ttl = 0; rr.Header().Rrtype != dns.TypeRRSIG {
			lines = append(lines, strings.ToLower(rr.String()))
		}
	}
	slices.Sort(lines)
	return fmt.Sprint(dns.RcodeToString[m.Rcode], lines)
}

// A resolver goes on elsewhere after a referral, and after an alias that halden has not followed to its end.
func endsHere(m *dns.Msg, rrtype uint16) bool {
	ofType := func(rrtype uint16) func(dns.RR) bool {
		return func(rr dns.RR) bool { return rr.Header().Rrtype == rrtype }
	}
	return slices.ContainsFunc(m.Answer, ofType(rrtype)) || slices.ContainsFunc(m.Ns, ofType(dns.TypeSOA))
}

func TestStockResolversValidateEveryLocallySignedAnswer(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "pdns_recursor", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	onDrawnZones(t, func(s *site, names []string) {
		flags := []string{"--sign-with", s.localKey()}
		if s.apex == "." {
			flags = append(flags, "--light")
		}
		validators, outcomes := s.startValidators(s.startSigning(flags...)), map[int]int{}
		for _, name := range names {
			aliased := s.hasAliasAtOrAbove(name)
			for _, rrtype := range []uint16{dns.TypeTXT, dns.TypeMX, dns.TypeDS, dns.TypeDNSKEY} {
				ours := askOverTCP(s.primary, name, rrtype)
				s.checkShortLived(ours)
				if !endsHere(ours, rrtype) || name == s.apex && rrtype == dns.TypeDS {
					continue
				}
				outcomes[ours.Rcode]++
				for kind, address := range validators {
					if kind == "PowerDNS" && aliased { // 4.8 fails for some of those under the zone's own signatures too
						continue
					}
					if theirs := askOverTCP(address, name, rrtype); !theirs.AuthenticatedData || answerOf(theirs) != answerOf(ours) {
						s.t.Errorf("%s gives\n%v\nfor\n%v", kind, theirs, ours)
						return
					}
				}
			}
		}
		if outcomes[dns.RcodeSuccess] < 50 {
			s.t.Errorf("only %v were compared", outcomes)
		}
	})
}

func (s *site) hasAliasAtOrAbove(name string) bool {
	return slices.ContainsFunc(dns.Split(name), func(at int) bool { return len(askOverTCP(s.primary, name[at:], dns.TypeCNAME).Answer) > 0 })
}

// checkShortLived fails if anything in a reply could be replayed after five minutes.
func (s *site) checkShortLived(m *dns.Msg) {
	for _, rr := range slices.Concat(m.Answer, m.Ns, m.Extra) {
		signature, _ := rr.(*dns.RRSIG)
		if rr.Header().Rrtype != dns.TypeOPT && rr.Header().Ttl > 300 || signature != nil && (int64(signature.Expiration) > time.Now().Unix()+300 || signature.OrigTtl > 300) {
			s.t.Fatalf("this lasts too long: %v", rr)
		}
	}
}

// F3001. The server of one signed child answers with the registry's key. Without local signing, that is taken for secure.
func TestUnderLocalSigningTheRegistrysKeyAnswersForNoChild(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "pdns_recursor", "nsd", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, how := range []string{"whole", "light", "not at all"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", "NSEC", "")
			s.addChildren("NSEC")
			flags := map[string][]string{"whole": {"--sign-with", s.localKey()}, "light": {"--light", "--sign-with", s.localKey()}}[how]
			s.checkChildren(s.startValidators(s.startSigning(flags...)), flags != nil)
		})
	}
}

// addChildren delegates a signed child, an unsigned one, and one whose server answers with the key of the registry.
func (s *site) addChildren(signing string) {
	honest, _ := s.otherServer()
	forger := strings.Replace(honest, "127.54.", "127.56.", 1)
	zoneOf := func(apex, records string) string {
		return fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h 1 1800 900 604800 300\n@ NS ns\nns A %s\n%s\n", apex, honest, records)
	}
	signed := func(apex, key, records string) string {
		file := write(s.t, s.path(apex+"zone"), zoneOf(apex, records)+string(must(os.ReadFile(key+".key"))))
		s.run("dnssec-signzone", "-n", "1", "-z", "-o", apex, file, key)
		return string(must(os.ReadFile(file + ".signed")))
	}
	delegation := func(child, host string) (key, records string) {
		key = (&site{hop: &hop{t: s.t, apex: child, dir: s.dir}}).newKey()
		ds := must(dns.NewRR(string(must(os.ReadFile(key + ".key"))))).(*dns.DNSKEY).ToDS(dns.SHA256)
		return key, fmt.Sprintf("%s NS ns.%[1]s\nns.%[1]s A %s\n%v\n", child, host, ds)
	}
	shopKey, shop := delegation("shop.tld.", honest)
	_, bank := delegation("bank.tld.", forger)
	s.publishSigned(signing, shop+bank+"plain NS ns.plain\nns.plain A "+honest+"\n")
	s.serveZones(honest, "shop.tld.", signed("shop.tld.", shopKey, "www TXT own"), "plain.tld.", zoneOf("plain.tld.", "www TXT own"))
	s.serveZones(forger, "tld.", signed("tld.", s.key, "www.bank TXT forged"))
}

func (s *site) checkChildren(validators map[string]string, signedLocally bool) {
	for kind, address := range validators {
		for name, secure := range map[string]bool{"www.shop.tld.": true, "www.plain.tld.": false} {
			if m := askOverTCP(address, name, dns.TypeTXT); m.AuthenticatedData != secure || !strings.Contains(answerOf(m), `"own"`) {
				s.t.Errorf("%s: %v", kind, m)
			}
		}
		m := askOverTCP(address, "www.bank.tld.", dns.TypeTXT)
		if signedLocally && m.Rcode != dns.RcodeServerFailure || !signedLocally && kind == "Unbound" && !m.AuthenticatedData {
			s.t.Errorf("%s: %v", kind, m)
		}
	}
}
