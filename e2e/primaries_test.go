package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

const primarySecret = "c2l4dGVlbiBieXRlcyBvciBtb3JlLCBmb3IgYSB0ZXN0"

// stockPrimaries has for each server its command, its configuration, and what its log says of a whole transfer.
var stockPrimaries = map[string]struct{ command, config, whole string }{
	"Knot": {"knotd -c", `
server: {rundir: DIR, listen: 127.0.0.1@PORT, udp-workers: 1, tcp-workers: 1, background-workers: 1}
database: {storage: DIR}
log: [target: stderr, any: info]
key: [id: halden, algorithm: hmac-sha256, secret: SECRET]
remote: [id: r, address: 127.0.0.1@NOTIFY, key: halden]
acl: [id: r, key: halden, action: transfer]
zone: [domain: ., file: DIR/zone, notify: r, acl: r, zonefile-load: difference, zonefile-sync: -1]
`, "AXFR, outgoing"},
	"BIND": {"named -g -n 1 -c", `
key halden { algorithm hmac-sha256; secret "SECRET"; }; controls { };
options { directory "DIR"; pid-file none; session-keyfile none; listen-on port PORT { 127.0.0.1; }; listen-on-v6 { none; };
	recursion no; dnssec-validation no; check-integrity no; notify explicit; notify-delay 0; };
zone "." { type primary; file "zone"; ixfr-from-differences yes; allow-transfer { key halden; }; also-notify { 127.0.0.1 port NOTIFY key halden; }; };
`, "AXFR"},
	"NSD": {"nsd -d -V 2 -c", `
server: ip-address: 127.0.0.1@PORT username: "" database: "" zonesdir: "DIR" pidfile: "" xfrdfile: "" zonelistfile: "DIR/list" xfrdir: "MEMORY"
remote-control: control-enable: no
key: name: halden algorithm: hmac-sha256 secret: "SECRET"
zone: name: "." zonefile: "zone" provide-xfr: 127.0.0.1 halden notify: 127.0.0.1@NOTIFY halden create-ixfr: yes store-ixfr: yes
`, "axfr for"},
}

// knotBlocks spells out the sections above, since Knot reads no YAML on one line.
var knotBlocks = strings.NewReplacer(" {", "\n    ", " [", "\n  - ", ", ", "\n    ", "}", "", "]", "")

// A stockPrimary is a running DNS server that the replicas follow. Only the first hears its NOTIFY.
type stockPrimary struct {
	*process
	n             *network
	file, address string
	notify        []string // where the replicas listen
	replicas      []*process
}

// startServer starts one that nobody follows yet, with pairs of strings replaced in its configuration.
func (n *network) startServer(server, first string, pairs ...string) *stockPrimary {
	stock, dir := stockPrimaries[server], n.t.TempDir()
	p := &stockPrimary{n: n, file: write(n.t, filepath.Join(dir, "zone"), first), address: testport.Free(), notify: []string{testport.Free(), testport.Free(), testport.Free()}}
	config := strings.NewReplacer(pairs...).Replace(stock.config)
	if server == "Knot" {
		config = knotBlocks.Replace(config)
	}
	config = strings.NewReplacer("DIR", dir, "MEMORY", prereq.MemoryFolder(n.t), "PORT", portOf(p.address), "NOTIFY", portOf(p.notify[0]), "SECRET", primarySecret).Replace(config)
	p.process = start(n.t, append(strings.Fields(stock.command), write(n.t, filepath.Join(dir, "conf"), config))...)
	awaitText(n.t, "NOERROR", func() string { return dig(p.address, ".", "SOA") })
	return p
}

func (n *network) startPrimary(server, first string, pairs ...string) *stockPrimary {
	p := n.startServer(server, first, pairs...)
	p.replicas = n.followPrimary(p.address, p.notify, primarySecret, primarySecret, primarySecret)
	return p
}

// startBelieved is like startPrimary, with replicas that believe its IXFR.
func (n *network) startBelieved(server, first string, pairs ...string) *stockPrimary {
	p := n.startServer(server, first, pairs...)
	p.replicas = n.followPrimaryWith("believe_ixfr = true\n", p.address, p.notify, primarySecret, primarySecret, primarySecret)
	return p
}

// restart has the server begin anew with a zone, and without its journal.
func (p *stockPrimary) restart(text string) {
	p.stop(syscall.SIGTERM)
	write(p.n.t, p.file, text)
	for _, state := range []string{"journal", "timers"} {
		must(0, os.RemoveAll(filepath.Join(filepath.Dir(p.file), state)))
	}
	p.process = start(p.n.t, p.cmd.Args...)
}

// killReplicas kills each in turn, and starts it again.
func (p *stockPrimary) killReplicas() {
	for i, r := range p.replicas {
		r.stop(syscall.SIGKILL)
		p.replicas[i] = start(p.n.t, r.cmd.Args...)
	}
	awaitPort(p.n.t, p.notify[0])
}

func (n *network) metrics(replica int) func() string {
	return func() string { return fetch(n.urls("authority")[replica] + "/metrics") }
}

// awaitLook waits until a replica has transferred a version, and found nothing left to do.
func (n *network) awaitLook(replica, serial int) {
	n.t.Helper()
	awaitText(n.t, fmt.Sprintln("\nhalden_authority_primary_serial", serial), n.metrics(replica))
	awaitText(n.t, "\nhalden_authority_primary_behind_seconds 0\n", n.metrics(replica))
}

func TestEachStockPrimaryIsFollowedByIXFR(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for server, stock := range stockPrimaries {
		t.Run(server, func(t *testing.T) {
			need(t, strings.Fields(stock.command)[0], "dig")
			t.Parallel()
			var bulk strings.Builder // several messages
			for i := range 3000 {
				fmt.Fprintf(&bulk, "n%d. NS ns%d.example.\n", i, i)
			}
			n := startNetwork(t)
			p := n.startBelieved(server, exampleWith(2, bulk.String()+"gone. NS ns.example.\nretimed. 60 TXT a"))
			s := n.startResolver(testport.Free(), n.urls("witness"))
			for i := range p.replicas {
				n.awaitLook(i, 2)
			}
			wholes := strings.Count(p.log(), stock.whole)
			// The DNS library cannot decode the last record.
			write(t, p.file, exampleWith(3, bulk.String()+"retimed. 90 TXT a\nretimed. 90 TXT b\nodd. HTTPS 1 . ipv6hint=::ffff:192.0.2.1"))
			if server == "Knot" {
				must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
			} else {
				p.cmd.Process.Signal(syscall.SIGHUP)
			}
			awaitText(t, "\nhalden_authority_primary_serial 3\n", n.metrics(0))
			if wholes == 0 || strings.Count(p.log(), stock.whole) != wholes {
				t.Errorf("only the first version should take a whole transfer")
			}
			awaitText(t, "ipv6hint=::ffff:192.0.2.1", s.axfr)
			// The witnesses that hold a certificate serve it before the replicas do.
			awaitText(t, "proved to be in statement", func() string { return n.lookup("odd.") })
			if got := n.lookup("gone.") + n.lookup("retimed."); !strings.Contains(got, "proved absent") || strings.Count(got, "retimed. 90 IN TXT") != 2 {
				t.Errorf("the published zone has:\n%s", got)
			}
		})
	}
}

// If a true copy had another sum than the AXFR, each version would cost two.
func TestEachStockPrimarysAXFRHasTheSumOfTheCopy(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for server, stock := range stockPrimaries {
		t.Run(server, func(t *testing.T) {
			need(t, strings.Fields(stock.command)[0], "dig")
			t.Parallel()
			const kept = "Mixed. NS Ns.MIXED.\nns.Mixed. A 192.0.2.1\n"
			n := startNetwork(t, "--interval", "200ms")
			p := n.startPrimary(server, exampleWith(2, kept+"gone. NS ns.example.\nretimed. 60 TXT a"))
			for i := range p.replicas {
				n.awaitLook(i, 2)
			}
			write(t, p.file, exampleWith(3, kept+"retimed. 90 TXT a\nNew. NS NS.mixed."))
			must(0, os.Chtimes(p.file, time.Time{}, time.Now().Add(time.Second))) // a server reads a file again only if its time is later
			if server == "Knot" {
				must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
			} else {
				p.cmd.Process.Signal(syscall.SIGHUP)
			}
			awaitText(t, "proved absent", func() string { return n.lookup("gone.") })
			for _, r := range p.replicas {
				if strings.Contains(r.log(), "taking the primary's whole zone") {
					t.Errorf("the steps were not enough:\n%s", r.log())
				}
			}
		})
	}
}

var historySeed = flag.Uint64("history-seed", 1, "draws the history of versions and changes by hand")

// Knot offers versions with any serial, while the zone is changed and put back by hand, and replicas are killed.
// A version must be published if its serial is higher than any before, and must otherwise undo nothing.
func TestARandomHistoryOfVersionsAndChangesByHand(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "dig")
	t.Parallel()
	n := startNetwork(t, "--interval", "200ms")
	version := func(serial int, mark string) string { return exampleWith(serial, "mark. TXT "+mark) }
	p := n.startPrimary("Knot", version(100, "first"))
	highest, published, offered, want := 100, 100, 100, "first"
	n.awaitLook(0, offered)

	steps := slices.Repeat([]string{"hand", "put back", "kill", "order", "new", "new"}, 2)
	rand.New(rand.NewPCG(*historySeed, 0)).Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	t.Logf("with -history-seed %d, the steps are %q", *historySeed, steps)
	for i, step := range steps {
		mark := fmt.Sprint("step", i)
		switch step {
		case "hand":
			n.submit("replace mark. TXT " + mark)
			published, want = published+1, mark
		case "put back":
			n.submit("--serial", "keep", "--zone", write(t, filepath.Join(t.TempDir(), "zone"), version(published-9, mark)))
			published, want = published-9, mark
		case "kill":
			p.killReplicas()
		case "order":
			if out, err := output("halden", "serial", fmt.Sprint(offered), "--token-file", filepath.Join(n.dir, "token"), "--server", strings.Join(n.urls("authority"), ",")); err != nil {
				t.Fatal(out)
			}
			highest = offered
		case "new":
			highest, published, offered, want = highest+1, max(highest, published)+1, highest+1, mark
			p.restart(version(offered, mark))
			awaitText(t, `"`+mark+`"`, func() string { return n.lookup("mark.") })
		}
		// After each step the primary goes back, to another serial than it had.
		if offered == highest-1 {
			offered = highest - 2
		} else {
			offered = highest - 1
		}
		p.restart(version(offered, "old"))
		awaitText(t, fmt.Sprintf("serial %d is not above %d", offered, highest), func() string { return fetch(n.urls("authority")[0] + "/status") })
		if got := n.lookup("mark.") + n.lookup("."); !strings.Contains(got, `"`+want+`"`) || !strings.Contains(got, fmt.Sprintf(" %d 1800 ", published)) {
			t.Fatalf("after step %d, want %q with serial %d, and have:\n%s", i, want, published, got)
		}
	}
}

func TestALostPrimaryShowsEverywhereButIsNotGivenAway(t *testing.T) {
	need(t)
	t.Parallel()
	n, address := startNetwork(t), testport.Free()
	replicas := n.followPrimary(address, []string{testport.Free(), testport.Free(), testport.Free()}, primarySecret, primarySecret, primarySecret)
	const problem = "no transfer from the primary succeeds"
	url, argv := n.urls("authority")[0], replicas[0].cmd.Args
	failing := func(argv ...string) func() string {
		return func() string {
			out, err := output(argv...)
			return map[bool]string{true: out}[err != nil]
		}
	}
	for _, get := range []func() string{
		func() string { return fetch(url + "/status") },
		func() string { return fetch(url + "/page/live") },
		failing("halden", "status", "--server", url),
		failing("halden", "doctor", "--config", argv[len(argv)-1]),
	} {
		if awaitText(t, problem, get); strings.Contains(get(), address) {
			t.Errorf("the hidden primary's address shows in:\n%s", get())
		}
	}
	awaitText(t, "\nhalden_authority_primary_problem 1\n", n.metrics(0))
	if strings.Contains(n.metrics(0)(), "\nhalden_authority_primary_behind_seconds 0\n") {
		t.Error("the log is not said to be behind")
	}
}

// Without "zonefile-load: difference", a Knot that signs leaves the changes of its file out of its IXFR.
// The gate cannot notice, since the NS records of a delegation have no signature.
func TestAFalseIXFROfASigningKnotIsMended(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	n := startNetwork(t)
	p := n.startBelieved("Knot", exampleWith(2, "moved. NS ns.old."), "zonefile-load: difference", "dnssec-signing: on")
	for i := range p.replicas {
		n.awaitLook(i, 3)
	}
	write(t, p.file, exampleWith(3, "moved. NS ns.next."))
	must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
	awaitText(t, "do not fit", p.replicas[0].log)
	if n.awaitLook(0, 4); !strings.Contains(n.lookup("moved."), "ns.next.") {
		t.Fatal("steps that do not fit were believed")
	}
	p.restart(exampleWith(3, "moved. NS ns.new.")) // so it has another version 4
	awaitText(t, "ns.new.", func() string { return n.lookup("moved.") })
	awaitText(t, "IXFR was false", func() string { return fetch(n.urls("authority")[0] + "/status") })
}

// Knot restarts with an edited file under its old serial, so its next IXFR is false. No replica lives to compare it.
func TestAFalseIXFRIsMendedThoughEveryReplicaIsKilled(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	n := startNetwork(t, "--interval", "200ms")
	p := n.startBelieved("Knot", exampleWith(2, "revoked. NS ns.example."))
	for i := range p.replicas {
		n.awaitLook(i, 2)
	}
	p.restart(exampleWith(2, ""))
	awaitText(t, "NXDOMAIN", func() string { return dig(p.address, "revoked.") })
	write(t, p.file, exampleWith(3, "mark. TXT new"))
	must(0, os.Chtimes(p.file, time.Time{}, time.Unix(1, 0))) // Knot reads a file again only if its time is another
	must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
	awaitText(t, `"new"`, func() string { return n.lookup("mark.") })
	p.killReplicas()
	awaitText(t, "proved absent", func() string { return n.lookup("revoked.") })
}

// Knot restarts with an edited file under its old serial, and then makes a version. No statement may have both the new name and the revoked one.
func TestAnEditUnderAnOldSerialIsNeverMixedWithTheNextVersion(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	for name, c := range map[string]struct{ halden, knot string }{
		"by default":                     {"", "zonefile-load: difference"},
		"with the settings of the guide": {"believe_ixfr = true\n", "zonefile-load: difference-no-serial, journal-content: all, dnssec-signing: on"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, "--interval", "200ms")
			p := n.startServer("Knot", exampleWith(2, "revoked. NS ns.example."), "zonefile-load: difference", c.knot)
			n.followPrimaryWith(c.halden, p.address, p.notify, primarySecret, primarySecret, primarySecret)
			n.awaitAtEachReplica("revoked.", "ns.example.")
			p.stop(syscall.SIGTERM)
			write(t, p.file, exampleWith(2, ""))
			must(0, os.Chtimes(p.file, time.Time{}, time.Unix(1, 0))) // Knot reads a file again only if its time is another
			p.process = start(t, p.cmd.Args...)
			awaitText(t, "NXDOMAIN", func() string { return dig(p.address, "revoked.") })
			write(t, p.file, exampleWith(3, "mark. TXT new"))
			must(output("knotc", "-c", p.cmd.Args[2], "zone-reload"))
			n.awaitAtEachReplica("mark.", `"new"`)
			awaitText(t, "proved absent", func() string {
				got := n.lookup("revoked.")
				if strings.Contains(got, "ns.example.") {
					t.Fatalf("the false IXFR was published:\n%s", got)
				}
				return got
			})
		})
	}
}

// BIND sends its zone only over TLS, knows only the second key, and is the standby of a primary that is gone.
func TestAStandbyPrimaryIsFollowedOverTLSWithASecondKey(t *testing.T) {
	prereq.Long(t)
	need(t, "named", "dig", "openssl")
	t.Parallel()
	n, dir, secure := startNetwork(t), t.TempDir(), testport.Free()
	certificate, key := filepath.Join(dir, "crt"), filepath.Join(dir, "key")
	must(output("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=primary",
		"-addext", "subjectAltName=DNS:primary.example", "-keyout", key, "-out", certificate))
	p := n.startServer("BIND", exampleWith(2, "first. TXT two"),
		"controls { };", fmt.Sprintf("controls { }; tls own { key-file %q; cert-file %q; };", key, certificate),
		"recursion no;", fmt.Sprintf("recursion no; listen-on port %s tls own { 127.0.0.1; };", portOf(secure)),
		"allow-transfer", "allow-transfer transport tls", "key halden", "key second")
	keys := strings.Repeat("AAAA", 8) + "\nhmac-sha256:second:" + primarySecret
	settings := fmt.Sprintf("standby = %q\ntls_ca = %q\ntls_name = \"primary.example\"\n", secure, certificate)
	replicas := n.followPrimaryWith(settings, testport.Free(), p.notify, keys, keys, keys)
	awaitText(t, "two", func() string { return n.lookup("first.") })

	argv := replicas[0].cmd.Args
	config := argv[len(argv)-1]
	replicas[0].stop(syscall.SIGTERM)
	write(t, config, adapt(t, config, "primary.example", "another.example", "\naddress =", "\n# ", "standby =", "address ="))
	awaitText(t, "not another.example", start(t, argv...).log)
}
