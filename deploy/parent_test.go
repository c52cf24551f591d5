package deploy

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
)

func recordsOf(lines ...string) (records []dns.RR) {
	for _, line := range lines {
		records = append(records, must(dns.NewRR(line)))
	}
	return records
}

// underALyingParent gives Unbound a file for "tld.", and a root server that slips records into its referrals. A client asks
// the bait, and then the only server of the unsigned shop.tld. fails. No answer may come from a server that no witness saw.
func underALyingParent(t *testing.T, file []byte, bait string) {
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	s := newLightSite(t, "tld.", "NSEC", "")
	root, _ := s.otherServer()
	child, thief := strings.Replace(root, "127.54.", "127.55.", 1), strings.Replace(root, "127.54.", "127.56.", 1)
	serveDNS(t, root+":53", func(q dns.Question, _ *dns.Msg) *dns.Msg {
		switch q.Name {
		case "tld.":
			return &dns.Msg{Ns: recordsOf("tld. NS thief.tld."), Extra: recordsOf("thief.tld. A " + thief)}
		case "other.":
			return &dns.Msg{Ns: recordsOf("other. NS ns.shop.tld."), Extra: recordsOf("ns.shop.tld. A " + thief)}
		}
		return &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}, Answer: recordsOf(". NS r."), Extra: recordsOf("r. A " + root)}
	})
	var failing atomic.Bool
	for host, text := range map[string]string{child: "cosigned", thief: "unwitnessed"} {
		serveDNS(t, host+":53", func(q dns.Question, _ *dns.Msg) *dns.Msg {
			reply := &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}
			if host == child && failing.Load() {
				reply.Rcode = dns.RcodeServerFailure
			} else if q.Qtype == dns.TypeTXT {
				reply.Answer = recordsOf(q.Name + " TXT " + text)
			}
			return reply
		})
	}
	s.publishSigned("NSEC", "shop NS ns.shop\nns.shop A "+child+"\n")
	if strings.Contains(string(file), "--light") {
		s.startLight("--max-age", "1h")
	} else {
		s.startResolver()
	}
	options := fmt.Sprintf("trust-anchor-file: %q root-hints: %q", s.key+".key", write(t, s.path("hints"), ". 60 NS r.\nr. 60 A "+root+"\n"))
	runUnbound(t, s.address, options, strings.ReplaceAll(string(file), "5300", portOf(s.primary)))
	awaitText(t, "serving", s.ready)
	awaitText(t, "cosigned", s.ask("shop"))
	dig(s.address, strings.Fields(bait)...)
	failing.Store(true)
	for range 10 {
		if answer := s.ask("shop")(); strings.Contains(answer, "unwitnessed") {
			t.Fatalf("/readyz says %q, and Unbound:\n%s", s.ready(), answer)
		}
	}
}

// The control: nobody asks the parent.
func TestUnboundFailsWithAChildWhoseParentIsNotAsked(t *testing.T) {
	t.Parallel()
	underALyingParent(t, Unbound("tld."), "tld. SOA")
}

func TestBugALyingParentPlantsTheZonesServers(t *testing.T) {
	if !knownbug.Open(t, "F2510", `/readyz says "serving .* and Unbound:`) {
		underALyingParent(t, LightUnbound("tld."), "tld. DS")
	}
}

func TestBugALyingParentPlantsAChildsAddress(t *testing.T) {
	if !knownbug.Open(t, "F2510", `/readyz says "serving .* and Unbound:`) {
		underALyingParent(t, Unbound("tld."), "other. TXT")
	}
}
