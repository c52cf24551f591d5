package e2e

import (
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

func serveDNS(t *testing.T, address string, answer func(dns.Question, *dns.Msg) *dns.Msg) {
	serveDNSAt(t, must(dnsserver.Listen(address)), answer)
}

func serveDNSAt(t *testing.T, port *dnsserver.Port, answer func(dns.Question, *dns.Msg) *dns.Msg) {
	t.Cleanup(port.Close)
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		reply := answer(request.Question[0], request)
		if reply.SetRcode(request, reply.Rcode); w.RemoteAddr().Network() == "udp" {
			reply.Truncate(1232)
		}
		w.WriteMsg(reply)
	}), nil)
}

// An Unbound that asks is answered through an outage for as long as a copy of its own would last. A BIND beside it takes transfers.
func TestUnboundsStubOutlastsTheMaximumAge(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "dig")
	t.Parallel()
	n, unbound, bind, http := startNetwork(t), testport.Free(), testport.Free(), testport.Free()
	n.submit("--wait", "replace . 60 SOA a. b. 2 10 10 20 60", "add *.halden. TXT witnessed")
	s := n.startResolver(testport.Free(), n.urls("witness"), "--notify", unbound, "--notify", bind, "--max-age", "8s", "--http", http)
	runUnbound(t, unbound, "", adapt(t, "../e2e/testdata/earlier/unbound-stub.conf", "127.0.0.1@5300", at(s.address)))
	startBIND(t, bind, s.address)
	awaitText(t, "serving", (&hop{http: http}).ready)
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
