package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// serveLight starts the DNS server on an earlier release's file. It trusts the zone's key, and has root hints
// that name a host. Unbound has those only if its options name the file HINTS.
func (s *site) serveLight(host, unboundOptions, bindOptions string) {
	if s.kind == "kresd" {
		s.runKresd(host)
		return
	}
	file := earlierFile(s.kind+"-light.conf", s.apex)
	hints := write(s.t, s.path("hints"), ". 60 NS own.\nown. 60 A "+host+"\n")
	if s.kind == "unbound" {
		options := fmt.Sprintf("do-not-query-localhost: yes trust-anchor-file: %q\n%s", s.key+".key", strings.Replace(unboundOptions, "HINTS", hints, 1))
		s.server = runUnbound(s.t, s.address, options, strings.ReplaceAll(file, "5300", portOf(s.primary)))
	} else {
		file = strings.Replace(file, "synth-from-dnssec", fmt.Sprintf(`zone "." { type hint; file %q; }; synth-from-dnssec`, hints), 1)
		s.server = runBIND(s.t, s.address, "dnssec-validation yes;"+bindOptions, s.anchor()+file)
	}
}

// runKresd is serveLight for Knot Resolver. Its hints and the zone's NS record name a host that it may ask.
func (s *site) runKresd(host string) {
	own, _, _ := net.SplitHostPort(s.primary)
	if s.apex != "." { // a root that delegates the zone to that host
		rootHost := strings.Replace(host, "127.54.", "127.56.", 1)
		s.serveZones(rootHost, ".", fmt.Sprintf(". 60 SOA r. h. 1 60 60 60 60\n. 60 NS r.\nr. 60 A %s\n%s 60 NS own.%[2]s\nown.%[2]s 60 A %s\n", rootHost, s.apex, host))
		host = rootHost
	}
	s.startKresd(host, s.key, strings.ReplaceAll(earlierFile("kresd-light.lua", s.apex), "127.0.0.153", own))
}

// startKresd starts Knot Resolver with one root server, a key to trust, and the text of halden's file.
func (s *site) startKresd(root, key, text string) {
	s.server = start(s.t, "kresd", "-n", "-c", write(s.t, s.path("kresd.conf"), fmt.Sprintf(`log_target("stderr") net.ipv6 = false net.listen("127.0.0.1", %s)
		cache.open(10 * MB, "lmdb://.") option("ALLOW_LOCAL", true) modules.load("hints > iterate") hints.root({ ["r."] = %q })
		trust_anchors.remove(".") trust_anchors.add_file(%q, true) dofile(%q)`, portOf(s.address), root, key+".key", write(s.t, s.path("kresd.lua"), text))), s.t.TempDir())
	awaitPort(s.t, s.address)
}

func TestNoDNSServerGoesRoundALightResolver(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "kresd", "nsd", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, kind := range []string{"unbound", "bind", "kresd"} {
		for signing, apex := range map[string]string{"NSEC": ".", "NSEC3": "tld.", "opt-out": "tld."} {
			t.Run(kind+" "+signing, func(t *testing.T) {
				t.Parallel()
				s := newLightSite(t, apex, signing, "")
				s.kind = kind
				s.neverGoesRound(t, signing)
			})
		}
	}
}

func (s *site) neverGoesRound(t *testing.T, signing string) {
	host, dnsPort := s.otherServer()
	if s.kind == "bind" {
		s.primary = "127.0.0.153:" + dnsPort
	} else if s.kind == "kresd" {
		s.primary = strings.Replace(host, "127.54.", "127.55.", 1) + ":53"
	}
	forwarder := testport.Free()
	asked, forwarded := startEavesdropper(t, net.JoinHostPort(host, dnsPort)), startEavesdropper(t, forwarder)
	records := "@ NS own\nown A " + host + "\nfirst TXT cosigned\n*.first TXT cosigned\na.ent TXT x\nalias CNAME first\nchild NS ns\na.bare NS ns\nfourth TXT cosigned\na.*.w TXT x\n"
	s.publishSigned(signing, records)

	var lying atomic.Bool
	honest := testlog.Handler(s.log.Config())
	s.servers = testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		if honest.ServeHTTP(answer, r); lying.Load() {
			w.Write(bytes.ReplaceAll(answer.Body.Bytes(), []byte("cosigned"), []byte("tampered")))
		} else {
			w.Write(answer.Body.Bytes())
		}
	}))
	s.startLight("--max-age", "1h")
	forwardRoot := map[bool]string{true: `root-hints: "HINTS" forward-zone: name: "." forward-addr: ` + at(forwarder)}[s.apex != "."]
	s.serveLight(host, forwardRoot, fmt.Sprintf("forward only; forwarders { 127.0.0.1 port %s; };", portOf(forwarder)))
	awaitText(t, "serving", s.ready)

	wants := map[string]string{
		"first TXT": "NOERROR ad 1", "alias TXT": "NOERROR ad 2", "first A": "NOERROR ad 0", "ent A": "NOERROR ad 0", "own A": "NOERROR ad 1",
		"x.first TXT": "NOERROR ad 1", "x.first A": "NOERROR ad 0", "second A": "NXDOMAIN ad 0", "child DS": "NOERROR ad 0", "bare A": "NOERROR ad 0",
		"x.w A": "NOERROR ad 0",
	}
	if signing == "opt-out" {
		for _, question := range []string{"x.first TXT", "x.first A", "second A", "x.w A"} {
			wants[question] = "SERVFAIL 0"
		}
		s.outcome("a.bare DS") // which shows that bare exists
		// No validator takes a denial by such a span for secure.
		wants["child DS"], wants["bare A"] = "NOERROR 0", "NOERROR 0"
	}
	if s.kind == "kresd" && signing == "NSEC" { // it takes no denial by a wildcard without records, nor from Knot DNS
		wants["x.w A"] = "SERVFAIL 0"
	}
	for question, want := range wants {
		if got := s.outcome(question); got != want {
			t.Errorf("%s: got %s, want %s", question, got, want)
		}
	}
	s.publishSigned(signing, records+"second2 TXT cosigned\nx.second TXT cosigned\n") // within the span of a cached denial
	if got := s.outcome("second2 TXT"); got != "NOERROR ad 1" {
		t.Errorf("a new name: %s", got)
	}

	servers := "NS\town." // which it then has in its cache
	if s.kind == "unbound" && s.apex != "." {
		servers = "status: SERVFAIL" // since it would ask those when a child fails
	}
	awaitText(t, servers, func() string { return dig(s.address, s.apex, "NS") })
	lying.Store(true)
	awaitText(t, "SERVFAIL", func() string { return s.outcome("fourth TXT +cd") })
	s.resolver.stop(syscall.SIGKILL)
	if got := s.outcome("y.first TXT +time=3"); strings.HasPrefix(got, "NOERROR") || asked.Load()+forwarded.Load() != 0 {
		t.Errorf("without halden: %s; the zone's server was asked %d times, and the forwarder %d", got, asked.Load(), forwarded.Load())
	}
}

// outcome asks the DNS server about a name in the zone, and returns the code, whether it has validated, and how many records answer.
func (s *site) outcome(question string) string {
	words := strings.Fields(question)
	answer := dig(s.address, append([]string{s.below(words[0])}, words[1:]...)...)
	m := regexp.MustCompile(`status: (\w+).*\n;; flags: qr rd ra( ad)?.* ANSWER:( \d+)`).FindStringSubmatch(answer)
	if m == nil {
		return answer
	}
	return strings.Join(m[1:], "")
}

// otherServer returns an address that no other test has, with the port at which the DNS server would ask it.
func (s *site) otherServer() (host, port string) {
	own := must(strconv.Atoi(portOf(s.address)))
	if host = fmt.Sprintf("127.54.%d.%d", own>>8, own&255); s.kind == "bind" {
		return host, portOf(s.address)
	} else if os.Geteuid() != 0 {
		prereq.Missing(s.t, "this needs the right to listen on port 53")
	}
	return host, "53"
}

func TestALightResolverRidesOutADayWithoutAStatement(t *testing.T) {
	need(t, "dig", "ldns-keygen")
	t.Parallel()
	for age, want := range map[time.Duration][2]string{
		23 * time.Hour:             {"127.0.0.9", "growing old"},
		24*time.Hour + time.Second: {"status: SERVFAIL", "the limit is 24h0m0s"},
	} {
		s := newLightSite(t, ".", "unsigned", "")
		s.log.Age = age
		s.log.Publish()
		s.startLight()
		awaitText(t, want[0], func() string { return dig(s.primary, "ns.") })
		awaitText(t, want[1], s.ready)
	}
}

// It has a roster of 2,000, and is flooded with questions, first with an honest server and then with one that sends all it may.
func TestALightResolverStaysUnder48MiB(t *testing.T) {
	prereq.Long(t)
	need(t, "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "")
	s.log = testlog.New(testnet.New(2000, 1400))
	write(t, s.path("roster"), string(s.log.Network.Roster.Bytes()))
	s.publishSigned("NSEC3", "")
	var held []string // more than it may keep
	for i := range 10_000 {
		held = append(held, fmt.Sprintf("add held%d.tld. TXT %0250d", i, i))
	}
	s.log.Publish(held...)
	honest, junk := testlog.Handler(s.log.Config()), make([]byte, 255<<10)
	s.servers = testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "junk") {
			honest.ServeHTTP(w, r)
			return
		}
		w.Write(junk)
		time.Sleep(200 * time.Millisecond)
	}))
	s.startLight("--max-age", "1h")
	for _, flood := range []struct {
		label               string
		askers, each, rcode int
	}{{"name", 100, 30, dns.RcodeNameError}, {"held", 500, 20, dns.RcodeSuccess}, {"junk", 700, 1, dns.RcodeServerFailure}} {
		var askers sync.WaitGroup
		var asked, answered atomic.Int64
		for range flood.askers {
			askers.Go(func() {
				for range flood.each {
					question := new(dns.Msg).SetQuestion(s.below(fmt.Sprint(flood.label, asked.Add(1)-1)), dns.TypeA).SetEdns0(4096, true)
					if m, _, err := (&dns.Client{Timeout: 6 * time.Second}).Exchange(question, s.primary); err == nil && m.Rcode == flood.rcode {
						answered.Add(1)
					}
				}
			})
			time.Sleep(time.Millisecond)
		}
		askers.Wait()
		status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", s.resolver.cmd.Process.Pid)))
		peak := must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))
		if t.Logf("%d answers for a %s, and at most %d KiB", answered.Load(), flood.label, peak); peak > 48<<10 || answered.Load() == 0 {
			t.Fail()
		}
	}
}

// All of the program's file can count as a light resolver's memory. If it can run a template, the linker keeps every method, which is 3 MiB.
func TestTheProgramRunsNoTemplate(t *testing.T) {
	need(t)
	program := must(os.ReadFile(must(exec.LookPath("halden"))))
	if bytes.Contains(program, []byte("text/template.(*state).evalField")) {
		t.Error(`halden runs a template: "go build -ldflags=-dumpdep ./cmd/halden" shows where`)
	}
}

func TestLightAnswersPassThroughNginx(t *testing.T) {
	need(t, "nginx", "dig", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "a/b?c TXT cosigned\n")
	s.servers = startNginx(t, []string{s.servers, s.log.Serve(t), s.log.Serve(t)})
	s.startLight("--max-age", "1h")
	awaitText(t, "cosigned", func() string { return dig(s.primary, "a/b?c.tld.", "TXT") })
}
