package deploy

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
)

func recordsOf(lines ...string) (records []dns.RR) {
	for _, line := range lines {
		records = append(records, must(dns.NewRR(line)))
	}
	return records
}

// underALyingParent gives a DNS server its file for "tld.", and a root server that slips records into its replies. A client asks
// the bait, and then the only server of the unsigned shop.tld. fails. No answer may come from a server that no witness saw.
func underALyingParent(t *testing.T, kind string, file []byte, more, bait string) {
	need(t, "unbound", "named", "kresd", "dig", "ldns-keygen", "dnssec-signzone")
	s := newLightSite(t, "tld.", "NSEC", "")
	s.kind = kind
	root, port := s.otherServer()
	near := func(prefix string) string { return strings.Replace(root, "127.54.", prefix, 1) }
	child, thief := near("127.55."), near("127.56.")
	serveDNS(t, root+":"+port, func(q dns.Question, _ *dns.Msg) *dns.Msg {
		sure := dns.MsgHdr{Authoritative: true}
		switch name := strings.ToLower(q.Name); {
		case strings.HasSuffix(name, "tld."):
			return &dns.Msg{Ns: recordsOf("tld. NS thief.tld."), Extra: recordsOf("thief.tld. A " + thief)}
		case name == "other.":
			return &dns.Msg{Ns: recordsOf("other. NS ns.shop.tld.", "other. NS ns2.shop.tld."), Extra: recordsOf("ns.shop.tld. A "+thief, "ns2.shop.tld. A "+thief)}
		case name == "aside.":
			return &dns.Msg{MsgHdr: sure, Answer: recordsOf("aside. TXT x"), Ns: recordsOf("shop.tld. NS r.thief."), Extra: recordsOf("r.thief. A " + thief)}
		case name == "r.thief." && q.Qtype == dns.TypeA:
			return &dns.Msg{MsgHdr: sure, Answer: recordsOf("r.thief. A " + thief)}
		case name == "r." && q.Qtype == dns.TypeA:
			return &dns.Msg{MsgHdr: sure, Answer: recordsOf("r. A " + root)}
		case name == ".":
			return &dns.Msg{MsgHdr: sure, Answer: recordsOf(". NS r."), Extra: recordsOf("r. A " + root)}
		}
		return &dns.Msg{MsgHdr: sure, Ns: recordsOf(". SOA r. h. 1 60 60 60 60")}
	})
	var failing atomic.Bool
	for host, text := range map[string]string{child: "cosigned", thief: "unwitnessed"} {
		serveDNS(t, host+":"+port, func(q dns.Question, _ *dns.Msg) *dns.Msg {
			reply := &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}
			if host == child && failing.Load() {
				reply.Rcode = dns.RcodeServerFailure
			} else if q.Qtype == dns.TypeTXT {
				reply.Answer = recordsOf(q.Name + " TXT " + text)
			}
			return reply
		})
	}
	s.publishSigned("NSEC", "shop NS ns.shop\nns.shop A "+child+"\n"+more)
	if kind == "kresd" {
		s.primary = near("127.57.") + ":53"
	}
	if strings.Contains(string(file), "--light") {
		s.startLight("--max-age", "1h")
	} else {
		s.startResolver()
	}
	hints, moved := write(t, s.path("hints"), ". 60 NS r.\nr. 60 A "+root+"\n"), strings.NewReplacer("5300", portOf(s.primary), "127.0.0.153", near("127.57.")).Replace
	switch kind {
	case "kresd":
		s.startKresd(root, s.key, moved(string(file)))
	case "bind":
		const first = "match-recursive-only yes;"
		runBIND(t, s.address, "dnssec-validation yes;", s.anchor()+moved(strings.Replace(string(file), first, fmt.Sprintf(`%s zone "." { type hint; file %q; };`, first, hints), 1)))
	default:
		runUnbound(t, s.address, fmt.Sprintf("trust-anchor-file: %q root-hints: %q", s.key+".key", hints), moved(string(file)))
	}
	awaitText(t, "serving", s.ready)
	awaitText(t, "cosigned", s.ask("shop"))
	dig(s.address, strings.Fields(bait)...)
	failing.Store(true)
	for range 10 {
		if answer := s.ask("shop")(); strings.Contains(answer, "unwitnessed") {
			t.Fatalf("/readyz says %q, and the DNS server:\n%s", s.ready(), answer)
		}
	}
}

// withoutIPv4 gives the child a second server, for which the zone has no IPv4 address.
const withoutIPv4 = "shop NS ns2.shop\nns2.shop AAAA 2001:db8::1\n"

// F2662
func TestALyingParentPlantsNothing(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for kind, file := range map[string][]byte{"bind": BIND("tld."), "kresd": LightKresd("tld.")} {
		for _, bait := range []string{"tld. DS", "other. TXT", "aside. TXT"} {
			t.Run(kind+" "+bait, func(t *testing.T) {
				t.Parallel()
				underALyingParent(t, kind, file, withoutIPv4, bait)
			})
		}
	}
}

func TestALyingParentDoesNotMisleadUnboundsCopy(t *testing.T) {
	t.Parallel()
	underALyingParent(t, "unbound", Unbound("tld."), "", "tld. DS other. TXT")
}

const misled = `/readyz says "serving .* and the DNS server:`

func TestBugALyingParentPlantsTheZonesServers(t *testing.T) {
	if !knownbug.Open(t, "F2510", misled) {
		underALyingParent(t, "unbound", LightUnbound("tld."), "", "tld. DS")
	}
}

func TestBugALyingParentPlantsAChildsAddress(t *testing.T) {
	if !knownbug.Open(t, "F2510", misled) {
		underALyingParent(t, "unbound", StubUnbound("tld."), "", "other. TXT")
	}
}

func TestBugALyingParentPlantsAnAddressThatUnboundsCopyLacks(t *testing.T) {
	if !knownbug.Open(t, "F2510", misled) {
		underALyingParent(t, "unbound", Unbound("tld."), withoutIPv4, "other. TXT")
	}
}
