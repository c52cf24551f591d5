package deploy

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
)

// serveZones has NSD serve pairs of a zone's name and its text, at port 53 of a host.
func (s *site) serveZones(host string, pairs ...string) {
	config := fmt.Sprintf(`server: ip-address: %s username: "" pidfile: "" database: "" zonelistfile: "" xfrdfile: "" xfrdir: %q
		remote-control: control-enable: no`, host, s.dir)
	for i := 0; i < len(pairs); i += 2 {
		config += fmt.Sprintf("\nzone: name: %q zonefile: %q", pairs[i], write(s.t, s.path(fmt.Sprint(host, "-", i)), pairs[i+1]))
	}
	start(s.t, "nsd", "-d", "-c", write(s.t, s.path(host+".conf"), config))
	awaitPort(s.t, host+":53")
}

// F2050: a client has asked for the zone's NS records, in each way that there is. Then a child's server
// fails, and Unbound looks for its delegation again. It must not do so at the zone's own server.
func TestUnboundAsksOnlyHaldenWhenAChildFails(t *testing.T) {
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, question := range [][]string{{"tld.", "NS"}, {"tld.", "ANY"}, {"top.tld.", "NS"}} {
		t.Run(fmt.Sprint(question), func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", "NSEC", "")
			s.kind = "unbound"
			host, _ := s.otherServer()
			childHost := strings.Replace(host, "127.54.", "127.55.", 1)
			var failing atomic.Bool
			child := &dns.Server{PacketConn: must(net.ListenPacket("udp", childHost+":53")), Handler: dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
				reply := new(dns.Msg).SetRcode(request, dns.RcodeServerFailure)
				if !failing.Load() {
					reply.Rcode, reply.Authoritative, reply.Answer = dns.RcodeSuccess, true, []dns.RR{must(dns.NewRR(request.Question[0].Name + " A " + childHost))}
				}
				w.WriteMsg(reply)
			})}
			go child.ActivateAndServe()
			t.Cleanup(func() { child.PacketConn.Close() })
			asked := startEavesdropper(t, host+":53")
			s.publishSigned("NSEC", "@ NS own\nown A "+host+"\ntop CNAME @\nshop NS ns.shop\nns.shop A "+childHost+"\n")
			s.startLight("--max-age", "1h")
			s.serveLight(host, `root-hints: "HINTS" do-not-query-address: 127.0.0.9`, "")
			awaitText(t, "serving", s.ready)
			awaitText(t, "NOERROR 1", func() string { return s.outcome("first.shop A") })

			s.outcome("own A")
			dig(s.address, question...)
			failing.Store(true)
			if got := s.outcome("second.shop A"); got != "SERVFAIL 0" || asked.Load() != 0 {
				t.Errorf("the zone's own server was asked %d times, and the answer is %s", asked.Load(), got)
			}
		})
	}
}

func TestALightResolverIsNotReadyWithUnboundsOldFile(t *testing.T) {
	need(t, "unbound", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "")
	s.startLight("--max-age", "1h")
	runUnbound(t, s.address, "", strings.NewReplacer("5300", portOf(s.primary), "edns-client-string", "#").Replace(string(LightUnbound(s.apex))))
	awaitText(t, "may turn to the zone's own servers", s.ready)
}

// F2051: one server has the root, the zone's parent and an unwitnessed copy of the zone.
func TestKnotResolverTakesNothingOfTheZoneFromItsParentsServer(t *testing.T) {
	need(t, "kresd", "nsd", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, apex := range []string{"tld.", "co.tld."} {
		for trust, signing := range map[string]string{"a DS record": "NSEC", "an anchor": "NSEC", "none": "unsigned"} {
			for _, whole := range []bool{false, true} {
				t.Run(fmt.Sprint(apex, " ", trust, " whole names ", whole), func(t *testing.T) {
					t.Parallel()
					s := newLightSite(t, apex, signing, "@ TXT unwitnessed\nwww TXT unwitnessed\n")
					host, _ := s.otherServer()
					own := strings.Replace(host, "127.54.", "127.55.", 1)
					root, rival, want := fmt.Sprintf(". 60 SOA r. h. 1 60 60 60 60\n. 60 NS r.\nr. 60 A %s\n%s 60 NS r.\n", host, apex), "zone", "ra; "
					if signing != "unsigned" {
						root, rival, want = root+string(must(os.ReadFile(s.key+".ds"))), "zone.signed", "ra ad; "
					}
					anchor := s.key
					if trust != "an anchor" { // Knot Resolver stumbles over the signatures of a root for which it has no anchor
						anchor = s.path(s.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "."))
						root = s.run("ldns-signzone", "-f", "-", write(t, s.path("root"), root), anchor) + "\n"
					}
					s.serveZones(host, ".", root, apex, string(must(os.ReadFile(s.path(rival)))))
					s.publishSigned(signing, "@ TXT cosigned\nwww TXT cosigned\n")
					s.primary = own + ":53"
					s.startLight("--max-age", "1h")
					s.startKresd(host, anchor, fmt.Sprintf(`option("NO_MINIMIZE", %v) `, whole)+strings.Replace(string(LightKresd(apex)), `"127.0.0.153"`, `"`+own+`"`, 1))
					for _, name := range []string{apex, s.below("www")} {
						if answer := dig(s.address, "+time=10", name, "TXT"); !strings.Contains(answer, "cosigned") || !strings.Contains(answer, want) {
							t.Error(answer)
						}
					}
				})
			}
		}
	}
}

// F2053: a denial of one name is in Unbound's cache, and covers another that is then added.
func TestUnboundDeniesNoDSRecordFromAnotherNamesDenial(t *testing.T) {
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, signing := range []string{"NSEC", "opt-out"} {
		t.Run(signing, func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", signing, "")
			s.kind = "unbound"
			host, _ := s.otherServer()
			s.startLight("--max-age", "1h")
			s.serveLight(host, `root-hints: "HINTS"`, "")
			awaitText(t, "serving", s.ready)
			s.outcome("absent A")
			s.publishSigned(signing, "fresh NS ns\nfresh DS 1 13 2 "+strings.Repeat("ab", 32)+"\n")
			time.Sleep(time.Second) // Unbound counts a TTL in whole seconds
			if got := s.outcome("fresh DS"); got != "NOERROR ad 1" {
				t.Error(got)
			}
		})
	}
}

// F2364: the same, while denials in another part of the zone keep the SOA record in the cache.
func TestABusyUnboundDeniesNoDSRecordFromAnotherNamesDenial(t *testing.T) {
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	s := newLightSite(t, "tld.", "NSEC", "a TXT x\n")
	s.kind = "unbound"
	host, _ := s.otherServer()
	s.startLight("--max-age", "1h")
	s.serveLight(host, `root-hints: "HINTS"`, "")
	awaitText(t, "serving", s.ready)
	s.outcome("fresh A")
	added := "a TXT x\n"
	for i := range 5 {
		added += fmt.Sprintf("fresh%d NS ns\nfresh%[1]d DS 1 13 2 %s\n", i, strings.Repeat("ab", 32))
	}
	s.publishSigned("NSEC", added)
	time.Sleep(time.Second)
	for i := range 5 { // so that some pair falls within one of Unbound's seconds
		s.outcome(fmt.Sprintf("typo%d A", i))
		if got := s.outcome(fmt.Sprintf("fresh%d DS", i)); got != "NOERROR ad 1" {
			t.Error(got)
		}
	}
}

// F2054: the keys' signature is good, and all others have expired.
func TestNotReadyOnceTheZonesSignaturesHaveExpired(t *testing.T) {
	need(t, "dnssec-signzone")
	atEachSite(t, func(t *testing.T, s *site) {
		s.serve("", "")
		awaitText(t, "serving", s.ready)
		s.server.stop(syscall.SIGTERM)
		text := fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h 2 1800 900 604800 3600\n@ NS ns\nns A 127.0.0.9\nchild NS ns\n%s", s.apex, must(os.ReadFile(s.key+".key")))
		s.run("dnssec-signzone", "-n", "1", "-zP", "-s", "now-30d", "-e", "now-2d", "-X", "now+7d", "-o", s.apex, write(t, s.path("zone"), text), s.key)
		publishSnapshot(s.log, must(zone.LoadFile(s.path("zone.signed"))))
		awaitText(t, " 2 1800 ", func() string { return dig(s.primary, s.apex, "SOA") })
		s.serve("", "")
		awaitText(t, "signatures have expired", s.ready)
	})
}

// F2055: Unbound's own check of a ZONEMD record has room for 64 KiB of an RRset, with the owner before each record.
func TestUnboundKeepsASoundCopyWithALargeRRset(t *testing.T) {
	need(t, "unbound", "dig", "ldns-signzone")
	t.Parallel()
	s := newSite(t, "unbound", "tld.")
	host := strings.Repeat(strings.Repeat("a", 60)+".", 3) + "child"
	text := "$ORIGIN tld.\n$TTL 3600\n@ SOA ns h 2 1800 900 604800 3600\n@ NS ns\nns A 127.0.0.9\n*.second TXT cosigned\nchild NS " + host + "\n"
	for i := range 400 {
		text += fmt.Sprintf("%s AAAA 2001:db8::%d\n", host, i)
	}
	s.run("ldns-signzone", "-z", "1:1", write(t, s.path("zone"), text), s.key)
	publishSnapshot(s.log, must(zone.LoadFile(s.path("zone.signed"))))
	s.serve("", "")
	awaitText(t, "cosigned", s.ask("second"))
}

// F2056: halden is away until Unbound has given it up. The option only makes that take less than five minutes.
func TestUnboundAsksALightResolverThatIsBack(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "")
	runUnbound(t, s.address, "infra-cache-max-rtt: 14000", strings.Replace(string(LightUnbound(s.apex)), "5300", portOf(s.primary), 1))
	for i := range 90 {
		go dns.Exchange(new(dns.Msg).SetQuestion(s.below(fmt.Sprint("n", i)), dns.TypeA), s.address)
		time.Sleep(500 * time.Millisecond)
	}
	s.startLight("--max-age", "1h")
	awaitText(t, "serving", func() string { s.log.Publish(); return s.ready() })
}

// F2513: the parent's server has a copy of the zone, and follows an alias of its own into that.
func TestKnotResolverFollowsNoParentsAliasIntoTheZone(t *testing.T) {
	need(t, "kresd", "nsd", "dig", "ldns-keygen", "ldns-signzone")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "@ TXT unwitnessed\n")
	host, _ := s.otherServer()
	own := strings.Replace(host, "127.54.", "127.55.", 1)
	s.serveZones(host, ".", ". 60 SOA r. h. 1 60 60 60 60\n. 60 NS r.\nr. 60 A "+host+"\ntld. 60 NS r.\nalias. 60 CNAME tld.\n", s.apex, string(must(os.ReadFile(s.path("zone")))))
	s.publishSigned("unsigned", "@ TXT cosigned\n@ MX 1 cosigned.\n")
	s.primary = own + ":53"
	s.startLight("--max-age", "1h")
	unrelated := s.path(s.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "elsewhere."))
	s.startKresd(host, unrelated, strings.Replace(string(LightKresd(s.apex)), `"127.0.0.153"`, `"`+own+`"`, 1))
	for _, question := range []string{"alias. TXT", "tld. TXT", "alias. TXT", "alias. MX", "tld. MX", "alias. MX"} {
		if answer := dig(s.address, strings.Fields("+time=10 "+question)...); !strings.Contains(answer, "cosigned") || strings.Contains(answer, "unwitnessed") {
			t.Error(answer)
		}
	}
}

// F2515: the root is signed and has no anchor, and a question must first look up its server's address.
func TestKnotResolverValidatesUnderASignedParentWithoutAnAnchor(t *testing.T) {
	prereq.Long(t)
	need(t, "kresd", "nsd", "dig", "ldns-keygen", "ldns-signzone", "dnssec-signzone")
	t.Parallel()
	for _, name := range []string{"tld.", "www.tld."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", "NSEC", "@ TXT cosigned\nwww TXT cosigned\n")
			host, _ := s.otherServer()
			own := strings.Replace(host, "127.54.", "127.55.", 1)
			root := write(t, s.path("root"), ". 60 SOA r. h. 1 60 60 60 60\n. 3600 NS r.\nr. 5 A "+host+"\ntld. 5 NS r.\n"+string(must(os.ReadFile(s.key+".ds"))))
			s.serveZones(host, ".", s.run("ldns-signzone", "-f", "-", root, s.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "."))+"\n", s.apex, string(must(os.ReadFile(s.path("zone.signed")))))
			s.primary = own + ":53"
			s.startLight("--max-age", "1h")
			s.startKresd(host, s.key, strings.Replace(string(LightKresd(s.apex)), `"127.0.0.153"`, `"`+own+`"`, 1))
			time.Sleep(9 * time.Second) // the address that priming has fetched expires
			if answer := dig(s.address, "+time=10", name, "TXT"); !strings.Contains(answer, "cosigned") || !strings.Contains(answer, "ra ad;") {
				t.Error(answer)
			}
		})
	}
}

// F2667: Unbound doubles its wait for a silent server, by default up to two minutes.
func TestUnboundSoonAsksAResolverThatWasLongAway(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "unbound-control", "dig", "ldns-keygen")
	t.Parallel()
	s, control := newLightSite(t, "tld.", "unsigned", ""), filepath.Join(t.TempDir(), "s")
	server := runUnbound(t, s.address, fmt.Sprintf("remote-control: control-enable: yes control-interface: %q", control), strings.Replace(string(StubUnbound(s.apex)), "5300", portOf(s.primary), 1))
	wait := regexp.MustCompile(`tld\. .* rto (\d+)`)
	longest := 0
	for i := range 100 {
		go dns.Exchange(new(dns.Msg).SetQuestion(s.below(fmt.Sprint("n", i)), dns.TypeA), s.address)
		time.Sleep(500 * time.Millisecond)
		if m := wait.FindStringSubmatch(s.run("unbound-control", "-c", server.cmd.Args[3], "dump_infra")); m != nil {
			longest = max(longest, must(strconv.Atoi(m[1])))
		}
	}
	if longest == 0 || longest > 14000 {
		t.Errorf("Unbound waits for up to %d ms", longest)
	}
}
