package e2e

import (
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
)

// altering answers as the server at a host does, with a change.
func (m *machine) altering(host string, change func(name string, rrtype uint16, reply *dns.Msg)) func(string, uint16) *dns.Msg {
	return func(name string, rrtype uint16) *dns.Msg {
		var conn net.Conn
		m.inWorld(func() { conn = must(net.Dial("udp", host+":53")) })
		defer conn.Close()
		q := new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(1232, true)
		reply, _, err := (&dns.Client{Timeout: waitLimit}).ExchangeWithConn(q, &dns.Conn{Conn: conn})
		if err != nil {
			return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
		}
		reply.Extra = slices.DeleteFunc(reply.Extra, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeOPT })
		change(name, rrtype, reply)
		return reply
	}
}

// Unbound validates the record with the root's key, in the reply about a bait, and does not check it again in the domain's answer.
func TestBugTheRootsKeyAnswersUnderLocalSigning(t *testing.T) {
	needMachines(t)
	if knownbug.Open(t, "F5034", "the root's key answers") {
		return
	}
	m := newMachine(t, "unbound")
	s, child := m.withBank()
	m.setUp(s, "--sign-locally")
	forged := signEach(m.root.key, "bank.tld. MX 10 false.example.")
	decoy := dns.Copy(forged[1]).(*dns.RRSIG)
	decoy.SignerName = "bank.tld."
	forged = []dns.RR{forged[0], decoy, forged[1]}

	m.serveFiles(forwarderHost, ".", m.signed(".", m.root.key, rootServers+s.delegation()+"bait. TXT x\n"), "bank.tld.", child)
	for _, host := range []string{rootHost, childHost} {
		m.nsd[host].stop(syscall.SIGTERM)
		m.mock(host, m.altering(forwarderHost, func(name string, rrtype uint16, reply *dns.Msg) {
			if name == "bait." {
				reply.Ns = append(reply.Ns, forged...)
			} else if name == "bank.tld." && rrtype == dns.TypeMX {
				reply.Answer, reply.Ns = slices.Clone(forged), nil
			}
		}))
	}
	m.restart()
	m.awaitOutcome("bait. TXT", "NOERROR ad 1")
	if answer := m.dig("bank.tld MX"); strings.Contains(answer, "false.example") {
		t.Errorf("the root's key answers for a signed domain:\n%s", answer)
	}
}

// Unbound still has the delegation, and so leaves the zone's proof out of the denial that the guard gives in the domain's place.
func TestBugARemovedDomainGetsSERVFAILBehindALightResolver(t *testing.T) {
	needMachines(t)
	if knownbug.Open(t, "F5052", "got SERVFAIL 0, want NXDOMAIN") {
		return
	}
	m := newMachine(t, "unbound")
	s := m.addZone("tld.", "NSEC", shopRecords)
	m.mock(childHost, saying("cosigned"))
	m.setUp(s, "--light")
	awaitText(t, "cosigned", m.askBelow("shop.tld."))
	s.publishSigned("NSEC", "")
	m.awaitHead(s)
	m.sh("sleep 3") // a TTL is counted in whole seconds
	awaitText(t, "status: ", func() string { return m.dig("new.shop.tld TXT") })
	if got := m.outcome("new.shop.tld TXT"); !strings.HasPrefix(got, "NXDOMAIN") {
		t.Errorf("got %s, want NXDOMAIN", got)
	}
}
