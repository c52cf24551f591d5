package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

var (
	changes = flag.Int("changes", 3, "how many changes to time on their way to a resolver")
	// With within the test judges the time too, which was at worst 1.09 s. It is off because a busy machine could fail it.
	// Give it on a quiet one. See journal/who-raises-the-serial.md.
	within = flag.Duration("within", 0, "fail if a change takes longer from its acknowledgement to a resolver's answer")
)

// startUnbound runs the configuration with which Unbound keeps a copy, with further server options and
// pairs of edits. It can send to nothing but loopback.
func startUnbound(t *testing.T, address, primary, options string, edits ...string) *process {
	return runUnbound(t, address, options, adapt(t, "../e2e/testdata/earlier/unbound.conf", append(edits, "127.0.0.1@5300", at(primary))...))
}

// runUnbound keeps Unbound's questions off the ports that are promised to other programs, which it would draw too.
func runUnbound(t *testing.T, address, options, clauses string) *process {
	dir := t.TempDir()
	p := start(t, "unbound", "-d", "-c", write(t, filepath.Join(dir, "unbound.conf"), fmt.Sprintf(`server:
		interface: %s
		outgoing-interface: 127.0.0.1
		outgoing-port-avoid: 0-32767
		do-ip6: no
		do-not-query-localhost: no
		username: ""
		chroot: ""
		pidfile: ""
		use-syslog: no
		directory: %q
		%s
	%s`, at(address), dir, options, clauses)))
	awaitPort(t, address)
	return p
}

// startBIND is like startUnbound.
func startBIND(t *testing.T, address, primary string, edits ...string) *process {
	return runBIND(t, address, "dnssec-validation no;", adapt(t, "../e2e/testdata/earlier/bind.conf", append(edits, "port 5300", "port "+portOf(primary))...))
}

// runBIND has the port of address stand for 53, also in the questions that BIND asks.
func runBIND(t *testing.T, address, options, statements string) *process {
	dir := t.TempDir()
	p := start(t, "named", "-g", "-4", "-n", "1", "-c", write(t, filepath.Join(dir, "named.conf"), fmt.Sprintf(`options {
		port %s;
		listen-on { 127.0.0.1; };
		query-source address 127.0.0.1;
		%s
		pid-file none;
		session-keyfile none;
		directory %q;
	};
	controls { };
	%s`, portOf(address), options, dir, statements)))
	awaitPort(t, address)
	return p
}

// A resolver keeps what it has answered, so each question is about a new name
// under a wildcard.
var questions atomic.Int64

func ask(address string) func() string {
	return func() string { return dig(address, fmt.Sprintf("q%d.halden.", questions.Add(1)), "TXT") }
}

func setAnswer(n *network, text string) { n.submit("replace *.halden. 300 TXT " + text) }

// startProxy passes requests to origin, and lets edit change the answers.
func startProxy(t *testing.T, origin string, edit func(*http.Response) error) string {
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(origin))) },
		ModifyResponse: edit,
		ErrorLog:       log.New(io.Discard, "", 0),
	})
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

func TestChangesReachUnboundThroughNginx(t *testing.T) {
	need(t, "unbound", "dig", "nginx")
	t.Parallel()
	n, unbound := startNetwork(t), testport.Free()
	s := n.startResolver(testport.Free(), []string{startNginx(t, n.urls("authority"))}, "--notify", unbound)
	startUnbound(t, unbound, s.address, "")
	awaitText(t, "every record here was cosigned", func() string { return dig(unbound, "halden.", "TXT") })

	// The zone's refresh time is half an hour, so only NOTIFY can bring these.
	var waits []time.Duration
	for i := range *changes {
		// A change waits for the next tick, so they are sent at all points between two.
		time.Sleep(time.Second * time.Duration(i) / time.Duration(*changes))
		text := fmt.Sprintf(`"change %d"`, i)
		setAnswer(n, text)
		acknowledged := time.Now()
		awaitText(t, text, ask(unbound))
		waits = append(waits, time.Since(acknowledged).Round(time.Millisecond))
	}
	slices.Sort(waits)
	t.Logf("from acknowledgement to answer: median %v, worst %v", waits[len(waits)/2], slices.Max(waits))
	if *within > 0 && slices.Max(waits) > *within {
		t.Errorf("that is over %v", *within)
	}
	n.submit("remove *.halden.")
	awaitText(t, "status: NXDOMAIN", ask(unbound))
}

func TestATamperingCacheGetsNothingThrough(t *testing.T) {
	need(t, "unbound", "dig")
	t.Parallel()
	n := startNetwork(t)
	var tampered atomic.Int64
	cache := startProxy(t, n.urls("authority")[0], func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("honest")) {
			tampered.Add(1)
		}
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("honest"), []byte("forged"))))
		return err
	})
	follow := func(servers ...string) (*sidecar, string) {
		unbound := testport.Free()
		s := n.startResolver(testport.Free(), servers, "--notify", unbound)
		startUnbound(t, unbound, s.address, "")
		return s, unbound
	}
	setAnswer(n, "before")
	alone, aloneUnbound := follow(cache)
	_, mixedUnbound := follow(cache, n.urls("witness")[0])
	awaitText(t, "before", ask(aloneUnbound))
	awaitText(t, "before", ask(mixedUnbound))

	// One honest server in the list is enough.
	setAnswer(n, "honest")
	eventually(t, func() error {
		switch answer := ask(mixedUnbound)(); {
		case strings.Contains(answer, "forged"):
			t.Fatalf("a forgery got through:\n%s", answer)
		case !strings.Contains(answer, "honest"):
			return fmt.Errorf("no failing over:\n%s", answer)
		}
		return nil
	})
	// Without one, a resolver keeps what it had, and a new one gets nothing.
	// The cache's replica may be behind the witness, and a new resolver would rightly take the zone from before.
	awaitText(t, "honest", func() string { return n.lookup("*.halden.") })
	late, lateUnbound := follow(cache)
	awaitText(t, "server passed over", alone.log)
	awaitText(t, "does not hash to", late.log)
	if all := ask(aloneUnbound)() + alone.axfr(); !strings.Contains(all, "before") || strings.Contains(all, "forged") || tampered.Load() < 2 {
		t.Errorf("after %d forgeries:\n%s", tampered.Load(), all)
	}
	awaitText(t, "status: SERVFAIL", late.soa)
	awaitText(t, "status: SERVFAIL", ask(lateUnbound))
}

func TestUnboundDoesNotFallBack(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig")
	t.Parallel()
	// Root hints have no port, so the fake root server needs port 53.
	host := fmt.Sprintf("127.53.%d.%d", os.Getpid()>>8&255, os.Getpid()&255)
	root, err := net.ListenPacket("udp", host+":53")
	if err != nil {
		prereq.Missing(t, "this needs the right to listen on port 53: %v", err)
	}
	defer root.Close()
	var asked atomic.Int64
	go func() {
		for _, _, err := root.ReadFrom(nil); err == nil; _, _, err = root.ReadFrom(nil) {
			asked.Add(1)
		}
	}()
	hints := fmt.Sprintf("root-hints: %q", write(t, filepath.Join(t.TempDir(), "hints"), ". 60 NS root.\nroot. 60 A "+host+"\n"))

	n, unbound, primary := startNetwork(t), testport.Free(), testport.Free()
	n.submit("--wait", "replace . 60 SOA a. b. 2 1 1 3 60", "add *.halden. TXT witnessed") // it expires after 3 s
	startUnbound(t, unbound, primary, hints)
	awaitText(t, "status: SERVFAIL", ask(unbound))
	s := n.startResolver(primary, n.urls("witness"), "--notify", unbound)
	awaitText(t, "witnessed", ask(unbound))
	s.stop(syscall.SIGKILL)
	awaitText(t, "status: SERVFAIL", ask(unbound))
	if asked.Load() != 0 {
		t.Errorf("the root servers were asked %d times", asked.Load())
	}

	// They would have been noticed.
	unbound = testport.Free()
	startUnbound(t, unbound, primary, hints, "fallback-enabled: no", "fallback-enabled: yes", "stub-zone:\n    name: \".\"", "")
	dig(unbound, "+time=1", "halden.")
	eventually(t, func() error {
		if asked.Load() == 0 {
			return fmt.Errorf("the fake root server hears nothing, even with fall-back")
		}
		return nil
	})
}

func TestBINDThroughAnOutage(t *testing.T) {
	prereq.Long(t)
	need(t, "named", "dig")
	t.Parallel()
	n, bind := startNetwork(t), testport.Free()
	s := n.startResolver(testport.Free(), n.urls("authority")[:1], "--notify", bind, "--max-age", "6s")
	setAnswer(n, "first")
	named := startBIND(t, bind, s.address)
	awaitText(t, "first", ask(bind))
	setAnswer(n, "second")
	awaitText(t, "second", ask(bind))

	n.stop(syscall.SIGTERM)
	awaitText(t, "status: SERVFAIL", s.soa)
	awaitText(t, "second", ask(bind)) // until the SOA's expire time, or a restart
	named.stop(syscall.SIGTERM)
	startBIND(t, bind, s.address)
	awaitText(t, "status: SERVFAIL", ask(bind))
	// Only this outage is judged. A network that stalls as the resolver starts gives it a first zone that has all but expired.
	outage := func() string {
		log := s.log()
		return log[max(strings.LastIndex(log, "the zone is up to date"), 0):]
	}
	awaitText(t, "past the maximum age", outage)
	if warning, _, _ := strings.Cut(outage(), "past the maximum age"); !strings.Contains(warning, "growing old") {
		t.Error("there was no warning first")
	}
	n.start()
	awaitText(t, "second", ask(bind))
}

func TestRootZonesPassThrough(t *testing.T) {
	zones := rootZones(t)
	need(t, "unbound", "dig", "ldns-verify-zone")
	t.Parallel()
	n := startNetwork(t)
	s := n.startResolver(testport.Free(), n.urls("witness"))
	anchor := write(t, filepath.Join(t.TempDir(), "anchor"),
		". IN DS 20326 8 2 E06D44B80B8F1D39A95C0B0D7C65D08458E880409BBC683457104237C7F8EC8D\n")
	var valid string
	for _, path := range zones {
		serial := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(path), "root-"), ".zone")
		if difference := n.submit("--zone", path, "--dry-run"); !strings.Contains(difference, "\n+ . 86400 IN SOA a.root-servers.net. nstld.verisign-grs.com. "+serial) {
			t.Errorf("the dry run does not show the new SOA record:\n%.500s", difference)
		}
		if out := n.submit("--zone", path); !strings.Contains(out, "is published in statement") {
			t.Error(out)
		}
		awaitText(t, serial, s.soa)
		// A serial starts with its date, and signatures last for over a week.
		valid = must(time.Parse("20060102", serial[:8])).AddDate(0, 0, 2).Format("20060102150405")
		verify := func(zone string) (string, error) {
			return output("ldns-verify-zone", "-ZZ", "-t", valid, "-k", anchor, write(t, filepath.Join(t.TempDir(), "zone"), zone))
		}
		zone := s.axfr()
		if out, err := verify(zone); err != nil {
			t.Errorf("%s: %v\n%s", serial, err, out)
		}
		// Only ZONEMD covers glue.
		if _, err := verify(strings.Replace(zone, "198.41.0.4", "198.41.0.5", 1)); err == nil {
			t.Errorf("%s verifies with an address changed", serial)
		}
	}
	sinceFirst := "IXFR=" + strings.Fields(string(must(os.ReadFile(zones[0]))))[6]
	dig(s.address, ".", sinceFirst) // the first after a start is whole
	if ixfr := dig(s.address, ".", sinceFirst); strings.Count(ixfr, "\tSOA\t") != 4 {
		t.Errorf("not an incremental transfer:\n%.500s", ixfr)
	}

	unbound := testport.Free()
	startUnbound(t, unbound, s.address, "trust-anchor-file: "+strconv.Quote(anchor)+"\nval-override-date: "+strconv.Quote(valid))
	awaitText(t, "flags: qr rd ra ad;", func() string { return dig(unbound, fmt.Sprintf("q%d.", questions.Add(1)), "A") })
	awaitText(t, "flags: qr rd ra ad;", func() string { return dig(unbound, "org.", "DS") })

	if out := n.submit("--dry-run", "remove org."); !strings.Contains(out, "the zone is signed") || strings.Contains(out, " SOA a.") {
		t.Errorf("a change by hand would break the SOA's signature:\n%s", out)
	}
}
