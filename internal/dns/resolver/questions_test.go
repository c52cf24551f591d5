package resolver

import (
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func exchange(network, address string, request *dns.Msg) *dns.Msg {
	reply, _, err := (&dns.Client{Net: network, Timeout: time.Minute}).Exchange(request, address)
	return must(reply, err)
}

func question(name string, rrtype uint16) *dns.Msg { return new(dns.Msg).SetQuestion(name, rrtype) }

func TestAnyResolverIsAnswered(t *testing.T) {
	t.Parallel()
	log := newLog()
	log.Publish("add child. NS ns.child.", "add ns.child. A 192.0.2.1")
	whole := run(t, configFor(t, log, log.Serve(t)))
	whole.reaches(2)
	for _, address := range []string{whole.Addr(), runLight(t, configFor(t, log, log.Serve(t))).Addr()} {
		for _, network := range []string{"udp", "tcp"} {
			if m := exchange(network, address, question("A.", dns.TypeTXT)); !m.Authoritative || len(m.Answer) != 1 {
				t.Errorf("no answer: %v", m)
			}
			if m := exchange(network, address, question(".", dns.TypeSOA)); !m.Authoritative || len(m.Answer) != 1 {
				t.Errorf("no SOA record: %v", m)
			}
			if m := exchange(network, address, question("www.child.", dns.TypeSOA)); m.Authoritative || len(m.Ns) != 1 || len(m.Extra) != 1 {
				t.Errorf("no referral: %v", m)
			}
		}
	}
}

func TestASecondaryCannotRefreshFromAnOldZone(t *testing.T) {
	t.Parallel()
	log := newLog()
	r := run(t, configFor(t, log, log.Serve(t)))
	r.reaches(1)
	log.Age = 2 * time.Hour
	r.reaches(log.Publish().Number)
	if m := exchange("udp", r.Addr(), question(".", dns.TypeSOA)); m.Rcode != dns.RcodeServerFailure {
		t.Errorf("a secondary got %v", m)
	}
	if m := exchange("udp", r.Addr(), question(".", dns.TypeSOA).SetEdns0(1232, true)); len(m.Answer) != 1 {
		t.Errorf("a resolver got %v", m)
	}
}

func addUnboundsMark(request *dns.Msg) {
	edns := request.IsEdns0()
	edns.Option = append(edns.Option, &dns.EDNS0_LOCAL{Code: dns.EDNS0LOCALSTART, Data: []byte(unboundsMark)})
}

// F2050, F2053: an Unbound with an earlier release's stub zone has no guard, and would use both in place of asking.
func TestAWholeCopyKeepsServersAndDenialsFromAStubZonesCache(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.PublishBatch(snapshot.AppendChange(nil, snapshot.Change{Edits: snapshot.Diff(snapshot.Empty(), testzone.Sign(testzone.New(1), 1))}), nil)
	r := run(t, configFor(t, log, log.Serve(t)))
	r.reaches(1)
	for _, marked := range []bool{false, true} {
		ask := func(name string, rrtype uint16) *dns.Msg {
			request := question(name, rrtype).SetEdns0(1232, true)
			if marked {
				addUnboundsMark(request)
			}
			return exchange("udp", r.Addr(), request)
		}
		if m := ask("test.", dns.TypeNS); (len(m.Answer) == 0) != marked {
			t.Errorf("marked %v: %v", marked, m)
		}
		m := ask("absent.test.", dns.TypeA)
		soa := slices.IndexFunc(m.Ns, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA })
		if soa < 0 || (m.Ns[soa].Header().Ttl == 0) != marked {
			t.Errorf("marked %v: %v", marked, m)
		}
	}
}
