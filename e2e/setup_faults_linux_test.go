package e2e

import (
	"os"
	"strings"
	"testing"
)

// These tests are of "halden setup resolver" and its --undo when something is in their way.

// state returns all that setup may change for the DNS server, and the services that run.
func (m *machine) state() string {
	return m.sh(`find /etc/{unbound,bind,knot-resolver,powerdns,systemd} /etc/halden/{guard,resolver}.toml -type f -exec md5sum {} \; 2>/dev/null | sort
		ip rule; ip -6 rule; nft list ruleset; ls /run/*.service.pid`)
}

// refuses runs a command that must fail for a reason, and change nothing.
func (m *machine) refuses(command, reason string) {
	m.t.Helper()
	before := m.state()
	out, err := m.try(command)
	if err == nil || !strings.Contains(out, reason) {
		m.t.Fatalf("want %q, got %v: %s", reason, err, out)
	}
	if after := m.state(); after != before {
		m.t.Fatalf("the machine was\n%s\nand is\n%s", before, after)
	}
}

func (m *machine) awaitOutcome(question, want string) {
	m.t.Helper()
	awaitText(m.t, want, func() string { return m.outcome("+time=2 " + question) })
}

// F5036: each service has the user and the system calls that its unit gives it.
func TestTheResolversServicesRunUnderTheirUnitsFilters(t *testing.T) {
	need(t, "systemd-analyze")
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.put("/usr/local/bin/filtered", string(must(os.ReadFile("testdata/guides/filtered"))))
		m.sh("chmod +x /usr/local/bin/filtered; mknod -m 666 /run/tun c 10 200; mount -B /run/tun /dev/net/tun") // as udev would
		m.setUp(s, "")
		m.awaitOutcome("www.bank.tld TXT", "NOERROR ad 1")
		status := m.sh("cat /proc/$(</run/halden-guard.service.pid)/status")
		if !strings.Contains(status, "Seccomp:\t2") || strings.Contains(status, "Uid:\t0") {
			m.t.Errorf("the guard has no filter, or is root:\n%s", status)
		}
	}, "unbound")
}

// F5031
func TestObservingAZoneUnguardsNoOther(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		first, second := m.addLog("tld.", "NSEC", shopRecords), m.addLog("other.", "NSEC", shopRecords)
		m.serveRoot(first.delegation() + second.delegation())
		m.setUp(first, "")
		m.refuses(m.setupCommand(second, "--observe"), "would end the protection of tld.")
		m.setUp(second, "")
		m.refuses(m.setupCommand(first, "--observe"), "would end the protection of other.")
	}, "unbound")
}

// F5042
func TestBINDStartsAfterAnUndo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ prepare, left string }{
		"a comment": {`sed -i 's|^include.*default-zones.*|view own {\n&\ninclude "/etc/bind/halden-zones.conf"; // ours\n};|' named.conf`, "named.conf\n"},
		"a link":    {"mkdir ../site; mv named.conf.local ../site; ln -s ../site/named.conf.local .", ""},
	} {
		t.Run(name, func(t *testing.T) {
			onEachResolver(t, func(m *machine) {
				s, _ := m.withBank()
				m.sh("cd /etc/bind; " + c.prepare)
				m.setUp(s, "")
				m.setUp(s, "")
				m.sh("halden setup resolver --undo; named-checkconf")
				m.awaitOutcome("www.bank.tld TXT", "NOERROR ad 1")
				if left := m.sh("cd /etc/bind; grep -l halden-zones named.conf* || true"); left != c.left {
					m.t.Errorf("the line is in %q", left)
				}
			}, "bind")
		})
	}
}

// F5042, F5038
func TestAnUndoRestartsOnlyAResolverThatWouldStart(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "")
		m.put("/etc/unbound/unbound.conf.d/slip.conf", "no such setting\n")
		m.refuses("halden setup resolver --undo", "Unbound is left as it was")

		m.sh("systemctl stop unbound; touch /run/unbound.removed; halden setup resolver --undo")
		if out := m.sh("halden setup resolver --undo; ls /run/*.service.pid 2>/dev/null || true"); out != "This machine takes no zone from a log.\n" {
			m.t.Error(out)
		}
	}, "unbound")
}

// F5044: the guard refuses questions to another server on the machine, as it does DNS over TLS.
func TestSetupGoesBackIfOtherNamesNoLongerResolve(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.put("/run/forwarder.conf", `server: interface: 127.0.0.53 username: nobody chroot: "" pidfile: "" root-hints: /usr/share/dns/root.hints`)
		m.put("/etc/unbound/unbound.conf.d/forward.conf", "server: do-not-query-localhost: no\nforward-zone: name: . forward-addr: 127.0.0.53\n")
		m.sh("unbound -d -c /run/forwarder.conf >/run/forwarder.log 2>&1 &")
		awaitText(m.t, "NOERROR", func() string { out, _ := m.try("dig @127.0.0.53 +time=1 . SOA"); return out })
		m.restart()
		m.awaitOutcome(". SOA", "NOERROR ad 1")
		m.setUp(s, "--observe")

		m.refuses(m.setupCommand(s, "--light"), "give that address with --pass")
		m.awaitOutcome("other. TXT", "NOERROR ad 1")
		m.setUp(s, "--pass 127.0.0.53")
	}, "unbound")
}

// F5053: another program has the zone's port, so setup waits.
func TestAnInterruptedSetupLeavesNothingRunning(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.restart()
		m.sh("python3 -m http.server -b 127.0.0.1 5300 >/run/other.log 2>&1 &")
		awaitText(m.t, "<html", func() string { out, _ := m.try("curl -s 127.0.0.1:5300"); return out })
		for _, signal := range []string{"TERM", "HUP"} {
			m.refuses("rm -f /run/halden-resolver.log; env --default-signal=HUP "+m.setupCommand(s, "")+` &
				until grep -qs "in use" /run/halden-resolver.log; do kill -0 $!; sleep 0.1; done
				kill -`+signal+` $!; wait $!`, "This machine is back as it was")
		}
	}, "unbound")
}

// F5500: the DNS server does not run when setup begins, so it cannot show the parent's DS record.
func TestAFirstAnchorNeedsTheParentsWord(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", shopRecords)
		m.serveRoot(newLightSite(m.t, "tld.", "NSEC", "").delegation())
		out, err := m.try(m.setupCommand(s, ""))
		if err == nil || !strings.Contains(out, "nothing shows that the parent of tld. lists the keys") {
			m.t.Fatalf("%v: %s", err, out)
		}
		m.sh("test ! -e /etc/unbound/unbound.conf.d/halden.conf")
	}, "unbound")
}

// F3348, F5037
func TestAGuardedResolverStartsOnlyBehindTheLock(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		m.setUp(s, "")
		if dropIn := m.sh("cat /etc/systemd/system/unbound.service.d/halden.conf"); !strings.Contains(dropIn, "\nStartLimitIntervalSec=0\n") {
			m.t.Errorf("a run of the guard's repairs can stop Unbound:\n%s", dropIn)
		}
		m.sh("systemctl stop unbound halden-guard; halden guard remove; (systemctl start unbound; touch /run/started) >/dev/null 2>&1 &")
		awaitText(m.t, "Waiting for halden-guard", func() string { return m.sh("cat /run/unbound.log") })
		m.sh("test ! -e /run/unbound.service.pid")

		m.sh("halden guard install")
		awaitText(m.t, "started", func() string { return m.sh("ls /run") })
		m.sh("systemctl start halden-guard")
		awaitText(m.t, "serving tld.", m.readyz(s, 0))
	}, "unbound")
}
