package deploy

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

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

// misreadLater sets Unbound up for a zone that it reads right, and then empties a name beside a wildcard.
func misreadLater(t *testing.T) *site {
	need(t, "unbound", "named", "dig", "ldns-keygen")
	const rest = "*.w TXT wild\nshop.co.w NS ns\n"
	s := newLightSite(t, "tld.", "unsigned", rest+"co.w TXT own\n")
	s.kind = "unbound"
	s.startResolver()
	s.setUp("unsigned")
	awaitText(t, "serving", s.ready)
	s.publishSigned("unsigned", rest+"*.later TXT there\n")
	awaitText(t, "there", s.ask("later"))
	return s
}

func TestBugUnboundMisreadsAZoneThatChangedAfterSetup(t *testing.T) {
	if knownbug.Open(t, "F2052", "^NOERROR 1$") {
		return
	}
	if got := misreadLater(t).outcome("free.co.w TXT"); got != "NXDOMAIN 0" {
		t.Error(got)
	}
}

// F2052
func TestNotReadyUntilSetupTakesAMisreadCopyFromUnbound(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := misreadLater(t)
	awaitText(t, "Unbound misreads", s.ready)
	for _, s.kind = range []string{"unbound", "bind"} {
		s.setUp("unsigned")
		awaitText(t, "wild", s.ask("w"))
		awaitText(t, "serving", s.ready)
		if got := s.outcome("free.co.w TXT"); got != "NXDOMAIN 0" {
			t.Error(s.kind, got)
		}
	}

	s.publishSigned("unsigned", "")
	s.setUp("unsigned")
	if file := must(os.ReadFile(s.path("etc/halden/unbound.conf"))); string(file) != string(StubUnbound(s.apex)) {
		t.Errorf("setup has gone back to:\n%s", file)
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
	runUnbound(t, unbound, "", adapt(t, "unbound/halden-stub.conf", "127.0.0.1@5300", at(s.address)))
	startBIND(t, bind, s.address)
	awaitText(t, "serving", func() string { return (&hop{http: http}).get("/readyz") })
	n.stop(syscall.SIGTERM)
	awaitText(t, "status: SERVFAIL", s.soa)
	awaitText(t, "witnessed", ask(unbound))
	awaitText(t, "status: SERVFAIL", ask(unbound))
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

// Small zones are drawn. Unbound must read right each copy in which halden sees no fault.
func TestUnboundReadsRightEachCopyThatItIsSent(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound")
	t.Parallel()
	d, dir, address := drawer{rand.New(rand.NewPCG(1, 0))}, t.TempDir(), testport.Free()
	name := func() string { return strings.TrimSuffix(d.some(3, "a.", "a.", "b.", "*."), ".") }
	var clauses string
	var zones []*snapshot.Snapshot
	for i := range 600 {
		text, owners := fmt.Sprintf("$ORIGIN z%d.\n$TTL 60\n@ SOA x. x. 1 60 60 600 60\n@ NS x.\n", i), map[string]bool{}
		for range 4 {
			if owner, record := name(), d.some(1, "TXT x", "TXT y", "NS x.", "CNAME "+name(), "DNAME "+name()); !owners[owner] && !(owner[0] == '*' && record[0] == 'N') {
				text, owners[owner] = text+owner+" "+record+"\n", true
			}
		}
		zones = append(zones, must(zone.Load(strings.NewReader(text), "zone")))
		clauses += fmt.Sprintf("auth-zone: name: z%d. for-downstream: no zonefile: %q\n", i, write(t, fmt.Sprint(dir, "/", i), text))
	}
	runUnbound(t, address, `module-config: "iterator"`, clauses+`auth-zone: name: "." for-downstream: no`)
	outcomes := map[string]int{}
	for _, z := range zones {
		shape, wrong := (*zone.Shape)(nil).Next(z), ""
		for range 30 {
			question := d.some(1, "", "", "q.") + name() + "." + zone.FindApex(z).String()
			right := must(new(light.Prover).Answer(z, shape, must(snapshot.ParseName(question)), dns.TypeTXT, false))
			must(0, right.Unpack(must(right.Pack())))
			got, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(question, dns.TypeTXT), address)
			for _, rr := range must(got, err).Answer {
				rr.Header().Ttl = 60 // it may have aged in the cache
			}
			// A referral or a loop of aliases leads nowhere.
			if got.Rcode != dns.RcodeServerFailure && len(right.Answer) < 5 && fmt.Sprint(got.Rcode, got.Answer) != fmt.Sprint(right.Rcode, right.Answer) {
				wrong = fmt.Sprintf("%v\nand not\n%v", got, right)
			}
		}
		sent := shape.MisleadsUnbound() == nil
		if outcomes[fmt.Sprint("sent ", sent, ", wrong ", wrong != "")]++; sent && wrong != "" {
			t.Fatal(wrong, string(must(os.ReadFile(dir+"/"+strings.Trim(zone.FindApex(z).String(), "z.")))))
		}
	}
	if t.Log(outcomes); outcomes["sent true, wrong false"] < 50 || outcomes["sent false, wrong true"] < 50 {
		t.Error("too few zones of one kind were drawn")
	}
}

// F2518: the NXDOMAIN for an alias is about its target, and says nothing of the names below the alias.
func TestUnboundsCopyKeepsTheNamesBelowADanglingAlias(t *testing.T) {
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
