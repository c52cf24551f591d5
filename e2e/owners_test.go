package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// An inbox is the owner's URL for alerts, and for heartbeats.
type inbox struct {
	url string

	mu     sync.Mutex
	down   bool
	beats  int
	alerts map[string]alert.Alert // by id, since one may come twice
}

func newInbox(t *testing.T) *inbox {
	in := &inbox{alerts: map[string]alert.Alert{}}
	in.url = testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		in.mu.Lock()
		defer in.mu.Unlock()
		var a alert.Alert
		switch {
		case in.down:
			w.WriteHeader(http.StatusBadGateway)
		case r.Method == http.MethodGet:
			in.beats++
		case json.NewDecoder(r.Body).Decode(&a) == nil:
			in.alerts[a.ID] = a
		}
	}))
	return in
}

func (in *inbox) setDown(down bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.down = down
}

func (in *inbox) String() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	var kinds []string
	for _, a := range in.alerts {
		kinds = append(kinds, string(a.Kind))
	}
	slices.Sort(kinds)
	return fmt.Sprint(kinds, " beating: ", in.beats > 0)
}

func (in *inbox) await(t *testing.T, kind alert.Kind) (found alert.Alert) {
	awaitText(t, string(kind), in.String)
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, a := range in.alerts {
		if a.Kind == kind {
			found = a
		}
	}
	return found
}

// setUpMonitor runs "halden setup monitor" on a folder, and returns the command of the unit there.
func setUpMonitor(t *testing.T, root string, args ...string) []string {
	if out, err := output(append([]string{"halden", "setup", "monitor", "--root", root}, args...)...); err != nil {
		t.Fatal(out)
	}
	settings := root + "/etc/halden/monitor.env"
	if mode := must(os.Stat(settings)).Mode(); mode != 0o600 {
		t.Errorf("the secret URLs have the mode %v", mode)
	}
	write(t, settings, strings.ReplaceAll(string(must(os.ReadFile(settings))), "=/etc/", "="+root+"/etc/"))
	unit := adapt(t, "../deploy/halden-monitor.service", "\\\n", "", "/usr/local/bin/", "", " /etc/", " "+root+"/etc/", " /var/lib/", " "+root+"/")
	return []string{"sh", "-ac", `. "$0"; exec ` + regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1], settings}
}

// startRegistryServer starts NSD as a zone's ordinary server. The function that it returns gives it another version.
func startRegistryServer(t *testing.T, address, apex, text string) (serve func(text string)) {
	dir := t.TempDir()
	conf := write(t, dir+"/nsd.conf", fmt.Sprintf(`server: ip-address: %s username: "" database: "" pidfile: "" zonesdir: %q xfrdir: %q xfrdfile: ""
		zonelistfile: "list" rrl-ratelimit: 0 remote-control: control-enable: no zone: name: %q zonefile: "zone"`, at(address), dir, prereq.MemoryFolder(t), apex))
	write(t, dir+"/zone", text)
	nsd := start(t, "nsd", "-d", "-c", conf)
	awaitText(t, "SOA", func() string { return dig(address, apex, "SOA") })
	return func(text string) {
		must(0, os.Rename(write(t, dir+"/next", text), dir+"/zone"))
		nsd.cmd.Process.Signal(syscall.SIGHUP)
	}
}

func exitStatus(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return must(0, err)
}

// The registry of the real .gov zone takes one domain through the log, and another on its DNS server alone.
func TestAHijackFromTheEditToAStrangersCheck(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t, "nsd", "promtool")
	const zoneFile = "../../shared/data/gov-zone/gov-2025-05-16.zone"
	gov, err := os.ReadFile(zoneFile)
	if err != nil {
		prereq.Missing(t, "../shared/data/gov-zone is absent")
	}
	n, in, root, status, dnsServer := startNetwork(t, "--zone", zoneFile), newInbox(t), t.TempDir(), testport.Free(), testport.Free()
	serve := startRegistryServer(t, dnsServer, "gov.", string(gov))
	awaitText(t, "akam.net.", func() string { return n.lookup("nasa.gov") })
	reading := []string{"--roster", n.roster(), "--server", strings.Join(n.urls("authority"), ","), "--dns-server", dnsServer}
	check := func(args ...string) (string, error) {
		return output(slices.Concat([]string{"halden", "check", "--save-in", root}, reading, args)...)
	}
	if out, err := onceCurrent(func() (string, error) { return check("--sample", "100", "nasa.gov") }); err != nil {
		t.Fatal(out)
	}

	t.Log("the owner sets up a monitor")
	argv := setUpMonitor(t, root, append(reading, "nasa.gov", "irs.gov", "--post", in.url+"/hook?a=$b&c", "--heartbeat", in.url, "--http", status, "--dns=false")...)
	watching := start(t, argv...)
	awaitText(t, "watching 2 names", func() string { return fetch("http://" + status + "/readyz") })
	awaitText(t, "[test] beating: true", in.String)
	if out, err := output("sh", "-c", `promtool check metrics <"$0"`, write(t, root+"/metrics", fetch("http://"+status+"/metrics"))); err != nil {
		t.Error(out)
	}

	t.Log("the registry takes nasa.gov for a moment, while the owner's pager is down. The monitor is killed")
	in.setDown(true)
	n.submit("--wait", "replace nasa.gov. NS ns.thief.example.")
	n.submit(append(restoring(string(gov), "nasa.gov."), "--wait")...)
	awaitText(t, "halden_monitor_undelivered_alerts 2", func() string { return fetch("http://" + status + "/metrics") })
	watching.stop(syscall.SIGKILL)
	in.setDown(false)
	start(t, append(argv[:2:2], argv[2]+" --dns --dns-every 1s --lag 1s", argv[3])...)
	awaitText(t, "[change change test]", in.String)
	inLog := in.await(t, alert.Change)

	t.Log("it takes irs.gov on its DNS server alone")
	serve(strings.Replace(string(gov), "irs.gov.\t10800\tIN\tNS\tns0022.secondary.cloudflare.com.", "irs.gov.\t10800\tIN\tNS\tns.thief.example.", 1))
	inDNS := in.await(t, alert.Served)
	out, err := check("irs.gov", "--lag", "1s")
	saved := must(filepath.Glob(root + "/irs.gov.*.proof"))
	if exitStatus(err) != 2 || len(saved) != 1 {
		t.Fatalf("halden check: %v\n%s", err, out)
	}
	if got := in.String(); got != "[change change dns test] beating: true" {
		t.Errorf("the owner has got %s", got)
	}

	t.Log("a stranger has only the roster")
	n.stop(syscall.SIGTERM)
	roster := write(t, filepath.Join(t.TempDir(), "roster"), string(must(os.ReadFile(n.roster()))))
	for file, want := range map[string]string{
		write(t, root+"/log.proof", inLog.Proof): "  nasa.gov. 3600 IN NS ns.thief.example.",
		write(t, root+"/dns.proof", inDNS.Proof): "only in the DNS: irs.gov. 10800 IN NS ns.thief.example.",
		saved[0]:                                 "only in the log: irs.gov. 10800 IN NS ns0022.secondary.cloudflare.com.",
	} {
		if out, err := output("halden", "verify", "--roster", roster, file); err != nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v\n%s", file, err, out)
		}
	}
}

// restoring returns the edits that give a name its NS records in a zone file again.
func restoring(zoneFile, name string) (edits []string) {
	for line := range strings.Lines(zoneFile) {
		if strings.HasPrefix(line, name+"\t") && strings.Contains(line, "\tNS\t") {
			edits = append(edits, "replace "+strings.TrimSpace(line))
		}
	}
	return edits
}

// From one day of the real root zone to the next, every signature is renewed, and one of its first 500 delegations changes.
func TestTwoDaysOfTheRootZoneRaiseOneAlert(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	need(t)
	days := rootZones(t)
	first, second := must(zone.LoadFile(days[len(days)-2])), must(zone.LoadFile(days[len(days)-1]))
	var names strings.Builder
	for _, name := range slices.SortedFunc(slices.Values(compare.Sample(first, first.Len())), zone.Compare)[:500] {
		fmt.Fprintln(&names, monitor.Spell(name))
	}
	for _, kind := range []string{"--light", "--light=false"} {
		log, in, dir := testlog.New(testnet.New(4, 3)), newInbox(t), t.TempDir()
		argv := []string{"halden", "monitor", kind, "--names", write(t, dir+"/names", names.String()), "--state", dir + "/state", "--post", in.url,
			"--roster", write(t, dir+"/roster", string(log.Network.Roster.Bytes())), "--server", log.Serve(t), "--max-age", "1h"}
		for i, day := range []*snapshot.Snapshot{first, second} {
			publishSnapshot(log, day)
			if out, err := output(argv...); exitStatus(err) != 2*i {
				t.Fatalf("%s, day %d: %v\n%.2000s", kind, i, err, out)
			}
		}
		if a := in.await(t, alert.Change); len(in.alerts) != 1 || len(a.Events) != 1 || a.Events[0].Name != "bostik." || a.Proof == "" {
			t.Errorf("%s: %v, and a proof of %d bytes:\n%s", kind, in, len(a.Proof), a.Plain)
		}
	}
}
