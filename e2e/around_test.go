package e2e

import (
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/deploy"
	"halden.example/halden/internal/testkit/prereq"
)

// serveZones has NSD serve pairs of a zone's name and its text, at port 53 of a host.
func (s *site) serveZones(host string, pairs ...string) {
	config := fmt.Sprintf(`server: ip-address: %s username: "" pidfile: "" database: "" zonelistfile: "" xfrdfile: "" xfrdir: %q
		remote-control: control-enable: no`, host, prereq.MemoryFolder(s.t))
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

// stubFile is the shipped file for Unbound, in the form that needs no guard.
func (s *site) stubFile() string {
	zone := deploy.Zone{Name: s.apex, SignerPort: must(strconv.Atoi(portOf(s.primary)))}
	return string(deploy.Resolver{Zones: []deploy.Zone{zone}}.Files()["unbound.conf"])
}

// F2056: halden is away until Unbound has given it up. The option only makes that take less than five minutes.
func TestUnboundAsksALightResolverThatIsBack(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "")
	runUnbound(t, s.address, "infra-cache-max-rtt: 14000", s.stubFile())
	for i := range 90 {
		go dns.Exchange(new(dns.Msg).SetQuestion(s.below(fmt.Sprint("n", i)), dns.TypeA), s.address)
		time.Sleep(500 * time.Millisecond)
	}
	s.startLight("--max-age", "1h")
	awaitText(t, "serving", func() string { s.log.Publish(); return s.ready() })
}

// F2667: Unbound doubles its wait for a silent server, by default up to two minutes.
func TestUnboundSoonAsksAResolverThatWasLongAway(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "unbound-control", "dig", "ldns-keygen")
	t.Parallel()
	s, control := newLightSite(t, "tld.", "unsigned", ""), filepath.Join(t.TempDir(), "s")
	server := runUnbound(t, s.address, fmt.Sprintf("remote-control: control-enable: yes control-interface: %q", control), s.stubFile())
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
