package deploy

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
)

// misreadZone is one for which setup gives Unbound a stub zone.
const misreadZone = "* TXT wild\n"

// F2660: an Unbound that has root hints may include the file that setup wrote earlier.
func TestSetupGivesAnUnboundWithRootHintsNoStubZone(t *testing.T) {
	need(t, "unbound-checkconf", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, ".", "unsigned", misreadZone)
	must(0, os.MkdirAll(s.path("etc/halden"), 0o755))
	must(0, os.MkdirAll(s.path("etc/unbound/unbound.conf.d"), 0o755))
	file := write(t, s.path("etc/halden/unbound.conf"), string(must(os.ReadFile("testdata/unbound/version-7.conf"))))
	write(t, s.path("etc/unbound/unbound.conf"), fmt.Sprintf(`server: username: "" chroot: "" root-hints: %q include: %q`, write(t, s.path("hints"), ". 60 NS r.\nr. 60 A 127.0.0.9\n"), file))
	for _, flag := range []string{"--unbound=false", "--unbound", "--light"} {
		out, err := output("halden", "setup", "resolver", "--root", s.dir, "--server", s.servers, "--roster", s.path("roster"), flag)
		if err == nil || !strings.Contains(out, "remove the line root-hints") || !bytes.Contains(must(os.ReadFile(file)), []byte("auth-zone:")) {
			t.Errorf("%s: %v, %s", flag, err, out)
		}
	}
}

// startStub starts halden resolver, and an Unbound that asks it, with further options.
func (s *site) startStub(options string) {
	s.startResolver()
	runUnbound(s.t, s.address, options, strings.ReplaceAll(string(StubUnbound(s.apex)), "5300", portOf(s.primary)))
}

// With root hints, Unbound ignores a stub zone for the root.
func TestBugRootHintsSendUnboundToTheRootServers(t *testing.T) {
	if knownbug.Open(t, "F2660", "the root servers were asked") {
		return
	}
	need(t, "unbound", "dig", "ldns-keygen")
	s := newLightSite(t, ".", "unsigned", misreadZone)
	host, port := s.otherServer()
	asked := startEavesdropper(t, host+":"+port)
	s.startStub(fmt.Sprintf("root-hints: %q", write(t, s.path("hints"), ". 60 NS root.\nroot. 60 A "+host+"\n")))
	awaitText(t, "true", func() string {
		return fmt.Sprint(strings.Contains(dig(s.address, "+time=1", "a.", "TXT"), "wild") || asked.Load() > 0)
	})
	if asked.Load() != 0 {
		t.Error("the root servers were asked")
	}
}

// Unbound would turn to the servers that those records name.
func TestBugUnboundFailsForTheZonesOwnNSRecords(t *testing.T) {
	if knownbug.Open(t, "F2661", "^SERVFAIL$") {
		return
	}
	need(t, "unbound", "dig", "ldns-keygen")
	s := newLightSite(t, "tld.", "unsigned", misreadZone)
	s.startStub("")
	awaitText(t, "serving", s.ready)
	if answer := dig(s.address, s.apex, "NS"); strings.Contains(answer, "status: SERVFAIL") {
		t.Error("SERVFAIL")
	} else if !strings.Contains(answer, "NS\tns.tld.") {
		t.Error(answer)
	}
}

// F2671
func TestUnboundsRateLimitSparesHalden(t *testing.T) {
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	for _, apex := range []string{".", "tld."} {
		s := newLightSite(t, apex, "unsigned", misreadZone)
		s.startStub("ratelimit: 1")
		awaitText(t, "serving", s.ready)
		for i := range 100 {
			if reply, err := dns.Exchange(new(dns.Msg).SetQuestion(s.below(fmt.Sprint("n", i)), dns.TypeTXT), s.address); err == nil && reply.Rcode != dns.RcodeSuccess {
				t.Fatal(reply)
			}
		}
	}
}
