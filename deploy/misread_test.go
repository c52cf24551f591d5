package deploy

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// setUp runs "halden setup resolver", and restarts the DNS server on the file that it writes.
func (s *site) setUp(signing string) {
	if s.server != nil {
		s.server.stop(syscall.SIGTERM)
	}
	s.run("halden", "setup", "resolver", "--root", ".", "--server", s.servers, "--roster", s.path("roster"))
	s.serveSigned(signing)
}

func (s *site) serveSigned(signing string) {
	if signing == "unsigned" {
		s.serve(`module-config: "iterator"`, fmt.Sprintf("validate-except { %q; };", s.apex))
	} else {
		s.serve("", "")
	}
}

func serveDNS(t *testing.T, address string, answer func(dns.Question, *dns.Msg) *dns.Msg) {
	port := must(dnsserver.Listen(address))
	t.Cleanup(port.Close)
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply := answer(request.Question[0], request)
		if reply.SetRcode(request, reply.Rcode); w.RemoteAddr().Network() == "udp" {
			reply.Truncate(1232)
		}
		w.WriteMsg(reply)
	}), nil)
}

// F2052 and F1042: each zone has one thing that Unbound misreads in a copy of its own.
func TestUnboundAnswersRightForZonesThatItWouldMisread(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "nsd", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, c := range []struct{ signing, records, spare, question, want string }{
		{"NSEC", "shop.co NS ns\n!.co NS ns\n", "", "zoo.co A", "NXDOMAIN ad 0"},
		{"NSEC3", "shop.co NS ns\n$GENERATE 1-200 d$ NS ns\n", "", "free.co A", "NXDOMAIN ad 0"},
		{"opt-out", "shop.co TXT x\n$GENERATE 1-200 d$ TXT x\n", "", "free.co A", "NXDOMAIN 0"},
		{"unsigned", "* A 192.0.2.80\nshop.co NS ns\n", "", "free.co A", "NXDOMAIN 0"},
		{"unsigned", "a.*.w TXT x\n", "", "free.w A", "NOERROR 0"},
		{"NSEC", "alias CNAME host.kid\nhost.kid A 192.0.2.66\n", "", "alias A", "NOERROR 3"},
		{"NSEC", "twin DNAME kid\nhost.kid A 192.0.2.66\n", "", "host.twin A", "NOERROR 4"},
		{"NSEC", "", "ns.kid", "kid0 A", "NXDOMAIN ad 0"},
	} {
		for _, apex := range []string{".", "tld."} {
			t.Run(fmt.Sprint(c.signing, " ", c.question, " ", apex), func(t *testing.T) {
				t.Parallel()
				s := newLightSite(t, apex, c.signing, "")
				s.kind = "unbound"
				host, _ := s.otherServer()
				s.serveZones(host, s.below("kid"), "$TTL 60\n@ SOA ns h 1 60 60 60 60\n@ NS ns\nns A "+host+"\nhost A 192.0.2.77\nhost A 192.0.2.78\n")
				if s.publishSigned(c.signing, "kid NS ns.kid\nns.kid A "+host+"\n"+c.records); c.spare != "" {
					s.log.Publish(fmt.Sprintf("add %s NSEC %s A", s.below(c.spare), s.below("ns")))
				}
				s.startResolver()
				s.setUp(c.signing)
				awaitText(t, "serving", s.ready)
				if got := s.outcome(c.question); got != c.want {
					t.Errorf("got %s, want %s", got, c.want)
				}
			})
		}
	}
}

// The record is one that Knot leaves at the glue of a released domain, and that a ZONEMD record keeps in the zone.
func TestBugASpareRecordSpoilsBINDsDenials(t *testing.T) {
	if knownbug.Open(t, "F1042", "^SERVFAIL 0$") {
		return
	}
	need(t, "named", "dig", "ldns-keygen", "dnssec-signzone")
	s := newLightSite(t, "tld.", "NSEC", "kid NS ns.kid\nns.kid A 127.0.0.9\n")
	s.kind = "bind"
	s.log.Publish("add ns.kid.tld. NSEC ns.tld. A")
	s.startResolver()
	s.setUp("NSEC")
	awaitText(t, "serving", s.ready)
	if got := s.outcome("kid0 A"); got != "NXDOMAIN ad 0" {
		t.Error(got)
	}
}

// F2052: Unbound is set up for a plain zone. Then a name beside a wildcard is emptied, and an alias leads into glue.
func TestUnboundAnswersRightForAZoneThatChangedAfterSetup(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	const rest = "*.w TXT wild\nshop.co.w NS ns\n"
	s := newLightSite(t, "tld.", "unsigned", rest+"co.w TXT own\n")
	s.kind = "unbound"
	host, _ := s.otherServer()
	s.serveZones(host, s.below("kid"), "$TTL 60\n@ SOA ns h 1 60 60 60 60\n@ NS ns\nns A "+host+"\nhost A 192.0.2.77\nhost A 192.0.2.78\n")
	s.startResolver()
	s.setUp("unsigned")
	awaitText(t, "serving", s.ready)
	s.publishSigned("unsigned", rest+"*.later TXT there\nkid NS ns.kid\nns.kid A "+host+"\nalias CNAME host.kid\nhost.kid A 192.0.2.66\n")
	awaitText(t, "serial 2", s.ready)
	awaitText(t, "there", s.ask("later"))
	if got := s.outcome("free.co.w TXT") + ", " + s.outcome("alias A"); got != "NXDOMAIN 0, NOERROR 3" {
		t.Error(got)
	}
}

// F2052: it is still fed.
func TestNotReadyWhileUnboundHasACopy(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, ".", "unsigned", "*.first TXT cosigned\n")
	s.kind = "unbound"
	s.startResolver()
	s.server = startOlderUnbound(t, 7, s.address, s.primary, `module-config: "iterator"`)
	awaitText(t, "cosigned", s.ask("first"))
	awaitText(t, `run "halden setup resolver" again`, s.ready)
	s.publishSigned("unsigned", "*.later TXT there\n")
	awaitText(t, "there", s.ask("later"))
	s.setUp("unsigned")
	awaitText(t, "serving", s.ready)
}

// Unbound would turn to the servers that those records name.
func TestBugUnboundFailsForTheZonesOwnNSRecords(t *testing.T) {
	if knownbug.Open(t, "F2661", "^SERVFAIL 0$") {
		return
	}
	need(t, "unbound", "dig", "ldns-signzone")
	s := newSite(t, "unbound", "tld.")
	s.serve("", "")
	awaitText(t, "serving", s.ready)
	if answer := dig(s.address, s.apex, "NS"); strings.Contains(answer, "status: SERVFAIL") {
		t.Error("SERVFAIL 0")
	} else if !strings.Contains(answer, "NS\tns.tld.") {
		t.Error(answer)
	}
}

// An Unbound that asks is answered through an outage for as long as a copy of its own would last. A BIND beside it takes transfers.
func TestUnboundsStubOutlastsTheMaximumAge(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "dig")
	t.Parallel()
	n, unbound, bind, http := startNetwork(t), testport.Free(), testport.Free(), testport.Free()
	n.submit("--wait", "replace . 60 SOA a. b. 2 10 10 20 60", "add *.halden. TXT witnessed")
	s := n.startResolver(testport.Free(), n.urls("witness"), "--notify", unbound, "--notify", bind, "--max-age", "8s", "--http", http)
	startUnbound(t, unbound, s.address, "")
	startBIND(t, bind, s.address)
	awaitText(t, "serving", func() string { return (&hop{http: http}).get("/readyz") })
	n.stop(syscall.SIGTERM)
	awaitText(t, "status: SERVFAIL", s.soa)
	awaitText(t, "witnessed", ask(unbound))
	if said := (&hop{http: http}).get("/readyz"); strings.Contains(said, "NOT SERVING") && strings.Contains(ask(unbound)(), "witnessed") {
		t.Errorf("Unbound is answered, and /readyz says %s", said)
	}
	awaitText(t, "status: SERVFAIL", ask(unbound))
	awaitText(t, "NOT SERVING", func() string { return (&hop{http: http}).get("/readyz") })
	n.start()
	awaitText(t, "witnessed", ask(unbound))
}

func TestAnswersFromAWholeCopyAreThoseOfStockServers(t *testing.T) {
	prereq.Long(t)
	need(t, "nsd", "knotd", "named", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	onDrawnZones(t, func(s *site, names []string) {
		z, prover := s.log.Ledger.Head().Snapshot, new(light.Prover)
		shape := (*zone.Shape)(nil).Next(z)
		serveDNS(s.t, s.primary, func(q dns.Question, request *dns.Msg) *dns.Msg {
			return must(prover.Answer(z, shape, must(snapshot.ParseName(q.Name)), q.Qtype, request.IsEdns0().Do()))
		})
		s.compareWithin(func(*snapshot.Snapshot, gist, gist, string) string { return "" }, names, comparedTypes)
	})
}

// F2518: the NXDOMAIN for an alias is about its target, and says nothing of the names below the alias.
func TestUnboundKeepsTheNamesBelowADanglingAlias(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	s := newLightSite(t, "tld.", "NSEC", "shop CNAME gone\nmail.shop A 192.0.2.25\n")
	s.kind = "unbound"
	s.startResolver()
	s.setUp("NSEC")
	awaitText(t, "serving", s.ready)
	if got := s.outcome("shop A") + ", " + s.outcome("mail.shop A"); got != "NXDOMAIN ad 1, NOERROR ad 1" {
		t.Error(got)
	}
}
