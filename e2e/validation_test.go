package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// A site is a resolver's machine without a guard, whose DNS server has options of its own.
type site struct {
	*hop
	log    *testlog.Log
	key    string // the path, less its ending, of the key that signs the first zone
	serial int
	// ownHost is the address of the zone's own server, unless that is on loopback.
	ownHost string
}

// atEachSite runs a test for both DNS servers, with the root and with a TLD.
func atEachSite(t *testing.T, test func(*testing.T, *site)) {
	need(t, "unbound", "named", "dig", "ldns-signzone")
	t.Parallel()
	for _, kind := range []string{"unbound", "bind"} {
		for _, apex := range []string{".", "tld."} {
			t.Run(kind+" "+apex, func(t *testing.T) {
				t.Parallel()
				test(t, newSite(t, kind, apex))
			})
		}
	}
}

func newSite(t *testing.T, kind, apex string) *site {
	s := &site{log: testlog.New(testnet.New(4, 3))}
	s.hop = &hop{t: t, kind: kind, apex: apex, dir: t.TempDir(), servers: s.log.Serve(t), address: testport.Free(), primary: testport.Free(), http: testport.Free()}
	s.key = s.newKey()
	s.publish("first", s.key)
	write(t, s.path("roster"), string(s.log.Network.Roster.Bytes()))
	s.startResolver()
	return s
}

func (s *site) run(argv ...string) string {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = s.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", argv, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (s *site) newKey() string {
	return s.path(s.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", s.apex))
}

// publish replaces the zone by one in which a name, and all below it, has the text "cosigned". Without a key it is unsigned.
func (s *site) publish(label, key string) {
	s.serial++
	file := write(s.t, s.path("zone"), fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h %d 1800 900 604800 3600\n@ NS ns\nns A 127.0.0.9\nchild NS ns\n%s TXT cosigned\n*.%[3]s 0 TXT cosigned\n", s.apex, s.serial, label))
	if key != "" {
		s.run("ldns-signzone", "-f", file, file, key)
	}
	publishSnapshot(s.log, must(zone.LoadFile(file)))
}

// serve starts the DNS server on an earlier release's file. It trusts the first key, and has the options for its kind.
func (s *site) serve(unboundOptions, bindOptions string) {
	file := earlierFile(s.kind+".conf", s.apex)
	if file = strings.ReplaceAll(file, "5300", portOf(s.primary)); s.kind == "unbound" {
		s.server = runUnbound(s.t, s.address, fmt.Sprintf("trust-anchor-file: %q\n%s", s.key+".key", unboundOptions), file)
	} else {
		s.server = runBIND(s.t, s.address, "dnssec-validation yes;"+bindOptions, s.anchor()+file)
	}
}

func (s *site) anchor() string {
	key := must(dns.NewRR(string(must(os.ReadFile(s.key + ".key"))))).(*dns.DNSKEY)
	return fmt.Sprintf("trust-anchors { %q static-key 257 3 13 %q; };\n", s.apex, key.PublicKey)
}

// ask asks for a new name below a label.
func (s *site) ask(label string) func() string {
	return func() string {
		return dig(s.address, fmt.Sprintf("q%d.%s.%s", questions.Add(1), label, strings.TrimPrefix(s.apex, ".")), "TXT")
	}
}

// startEavesdropper counts the questions that reach an address, and answers none.
func startEavesdropper(t *testing.T, address string) *atomic.Int64 {
	conn, asked := must(net.ListenPacket("udp", address)), new(atomic.Int64)
	t.Cleanup(func() { conn.Close() })
	go func() {
		for _, _, err := conn.ReadFrom(nil); err == nil; _, _, err = conn.ReadFrom(nil) {
			asked.Add(1)
		}
	}()
	return asked
}

// F1080: witnesses cosign whatever a token publishes. Only the zone's own keys may make it secure.
func TestTheDNSServerKeepsItsTrustAnchor(t *testing.T) {
	t.Parallel()
	for _, forgery := range []string{"unsigned", "another key"} {
		t.Run(forgery, func(t *testing.T) {
			atEachSite(t, func(t *testing.T, s *site) {
				s.serve("", "")
				awaitText(t, "serving", s.ready)
				awaitText(t, "flags: qr rd ra ad; QUERY: 1, ANSWER: 1", s.ask("first"))

				s.publish("forged", map[string]string{"another key": s.newKey()}[forgery])
				awaitText(t, "but a DNS server", s.ready) // though it still has the first key in its cache
				if answer := s.ask("forged")(); strings.Contains(answer, "cosigned") {
					t.Error(answer)
				}
			})
		})
	}
}

// F1086: a TLD is validated by its DS record in the root. The denials that Unbound caches are no sign of a forwarder.
func TestUnboundValidatesATLDFromTheRoot(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-signzone")
	t.Parallel()
	s := newSite(t, "unbound", "tld.")
	ds := string(must(os.ReadFile(s.key + ".ds")))
	s.key = s.path(s.run("ldns-keygen", "-a", "ECDSAP256SHA256", "-k", "."))
	s.run("ldns-signzone", write(t, s.path("root"), ". 3600 SOA a. b. 1 1 1 1000 1\n. 3600 NS ns.tld.\ntld. 3600 NS ns.tld.\n"+ds), s.key)
	s.serve(fmt.Sprintf(`auth-zone: name: "." for-downstream: no zonefile: %q`, s.path("root.signed")), "")
	awaitText(t, "serving", s.ready)
	awaitText(t, "flags: qr rd ra ad; QUERY: 1, ANSWER: 1", s.ask("first"))
	awaitText(t, "NXDOMAIN", func() string { return dig(s.address, "a.tld.") })
	s.resolver.stop(syscall.SIGTERM)
	s.startResolver()
	awaitText(t, "serving", s.ready)

	s.publish("forged", "")
	awaitText(t, "but a DNS server", s.ready)
	if answer := s.ask("forged")(); strings.Contains(answer, "cosigned") {
		t.Error(answer)
	}
}

// F1081
func TestTheDNSServerAnswersNoStranger(t *testing.T) {
	atEachSite(t, func(t *testing.T, s *site) {
		s.serve("access-control: 127.0.0.77/32 refuse", "allow-recursion { 127.0.0.1; };")
		awaitText(t, "serving", s.ready)
		for _, how := range []string{"+rec", "+norec", "+tcp"} {
			if answer := dig(s.address, "-b", "127.0.0.77", how, s.apex, "DNSKEY"); !strings.Contains(answer, "status: REFUSED") {
				t.Error(answer)
			}
		}
	})
}

func TestBINDDoesNotFallBack(t *testing.T) {
	need(t, "named", "dig", "ldns-signzone")
	t.Parallel()
	s := newSite(t, "bind", ".")
	asked := startEavesdropper(t, "127.0.0.9:"+portOf(s.address)) // the zone names it too
	hints := fmt.Sprintf(`zone "." { type hint; file %q; };`, write(t, s.path("hints"), ". 60 NS ns.\nns. 60 A 127.0.0.9\n"))
	publishSnapshot(s.log, must(zone.Load(strings.NewReader(". 60 SOA a. b. 3 1 1 3 60\n. 60 NS ns.\nns. 60 A 127.0.0.9\n*.first. 60 TXT cosigned\n"), "zone")))
	runBIND(t, s.address, "dnssec-validation no; min-refresh-time 1; min-retry-time 1;",
		adapt(t, "../e2e/testdata/earlier/bind.conf", "5300", portOf(s.primary), "match-recursive-only yes;", "match-recursive-only yes;"+hints))
	awaitText(t, "halden_resolver_serial 3\n", func() string { return s.get("/metrics") })
	awaitText(t, "serving", s.ready)
	awaitText(t, "cosigned", s.ask("first"))
	awaitText(t, "ns.", func() string { return dig(s.address, "+short", ".", "NS") }) // now it has the root's servers in its cache
	awaitText(t, "127.0.0.9", func() string { return dig(s.address, "+short", "ns.") })
	s.resolver.stop(syscall.SIGKILL)
	if awaitText(t, "status: SERVFAIL", s.ask("first")); asked.Load() != 0 { // the copy expires after 3 s
		t.Errorf("the root servers were asked %d times", asked.Load())
	}

	// They would have been noticed: a mirror zone asks them.
	address := testport.Free()
	asked = startEavesdropper(t, "127.0.0.9:"+portOf(address))
	runBIND(t, address, "dnssec-validation yes;", fmt.Sprintf(`%s %s zone "." { type mirror; primaries port %s { 127.0.0.1; }; };`, s.anchor(), hints, portOf(s.primary)))
	awaitText(t, "true", func() string { dig(address, "+time=1", "first."); return fmt.Sprint(asked.Load() > 0) })
}

// F1087: without the zone, the machine could not look up the servers from which to get it.
func TestSetupWantsAServerThatCanBeFoundWithoutTheZone(t *testing.T) {
	need(t)
	t.Parallel()
	roster := write(t, filepath.Join(t.TempDir(), "roster"), string(testnet.New(4, 3).Roster.Bytes()))
	for _, c := range []struct {
		apex, servers string
		taken         bool
	}{
		{".", "https://a.test,https://comment.test", false},
		{"test.", "https://A.Test.:8053", false},
		{"tld.", "https://a.test", true},
		{".", "https://a.test,http://[::1]:1", true},
		{".", "https://a.test,https://listed.test", true},
	} {
		root := t.TempDir()
		os.Mkdir(root+"/etc", 0o755)
		write(t, root+"/etc/hosts", "127.0.0.1 first Listed.test # comment.test\n")
		out, err := output("halden", "setup", "resolver", "--root", root, "--roster", roster, "--zone-name", c.apex, "--server", c.servers)
		if _, absent := os.Stat(root + "/etc/halden"); c.taken != (err == nil) || c.taken != (absent == nil) || c.taken == strings.Contains(out, "by its address") {
			t.Errorf("%s for %s: %v\n%s", c.servers, c.apex, err, out)
		}
	}
}
