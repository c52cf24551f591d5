package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

func exampleWith(serial int, more string) string {
	return strings.Replace(zone.Example, " 1 1800 ", fmt.Sprintf(" %d 1800 ", serial), 1) + more + "\n"
}

// followPrimary restarts the replicas with a [primary] table in their configuration.
func (n *network) followPrimary(primary string, listen []string, secrets ...string) []*process {
	return n.followPrimaryWith("", primary, listen, secrets...)
}

// followPrimaryWith adds some settings to that table.
func (n *network) followPrimaryWith(settings, primary string, listen []string, secrets ...string) (replicas []*process) {
	for _, node := range n.nodes {
		if node.Role != "authority" {
			continue
		}
		i, config := len(replicas), node.Argv[len(node.Argv)-1]
		write(n.t, filepath.Join(filepath.Dir(config), "tsig.key"), "hmac-sha256:halden:"+secrets[i]+"\n")
		write(n.t, config, fmt.Sprintf("%s\n[primary]\naddress = %q\nzone = \".\"\ntsig_key = \"tsig.key\"\nnotify = %q\n",
			must(os.ReadFile(config)), primary, listen[i])+settings)
		syscall.Kill(node.Pid, syscall.SIGTERM)
		awaitText(n.t, fmt.Sprintf("authority %d has ended", i), n.log)
		replicas = append(replicas, start(n.t, node.Argv...))
	}
	return replicas
}

// startKnotPrimary serves a root zone with the shipped file. reload replaces the zone.
func startKnotPrimary(t *testing.T, address, secret string, listen []string, first string) (knot *process, file string, reload func(string)) {
	dir := t.TempDir()
	file = write(t, filepath.Join(dir, "root.zone"), first)
	config := write(t, filepath.Join(dir, "knot.conf"), adapt(t, "../deploy/knot/primary.conf",
		"192.0.2.53@53", at(address)+"\n    rundir: "+dir+"\n    udp-workers: 1\n    tcp-workers: 1\n    background-workers: 1",
		"SECRET", secret, "/var/lib/knot/root.zone", file,
		"192.0.2.1@5353", at(listen[0]), "192.0.2.2@5353", at(listen[1]), "192.0.2.3@5353", at(listen[2]),
	)+"database:\n    storage: "+dir+"\nlog:\n  - target: stderr\n    any: info\n")
	knot = start(t, "knotd", "-c", config)
	return knot, file, func(text string) {
		write(t, file, text)
		if out, err := output("knotc", "-c", config, "-b", "zone-reload", "."); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}

// awaitNotified waits until a replica has acknowledged Knot's NOTIFY. Knot waits 5 s for that, and
// tries again only after minutes, so it is told to, twice at most.
func awaitNotified(t *testing.T, knot *process, replica string, serial int) {
	notify, repeats := "notify, outgoing, remote "+at(replica), 0
	awaitText(t, fmt.Sprint(notify, ", serial ", serial), func() string {
		log := knot.log()
		if timeouts := strings.Count(log, notify+", failed (connection timeout)"); timeouts > repeats && repeats < 2 {
			repeats = timeouts
			output("knotc", "-c", knot.cmd.Args[2], "zone-notify", ".")
		}
		return log
	})
}

func TestFollowingKnot(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	n, address := startNetwork(t), testport.Free()
	secret, wrong := base64.StdEncoding.EncodeToString([]byte(rand.Text())), base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	listen := []string{testport.Free(), testport.Free(), testport.Free()}
	knot, file, reload := startKnotPrimary(t, address, secret, listen, exampleWith(2, "first. TXT whole"))
	s := n.startResolver(testport.Free(), n.urls("witness"))
	dryRun := func(file, serial string) string {
		n.awaitAtEachReplica(".", " "+serial+" 1800 ")
		return n.submit("--zone", file, "--dry-run")
	}

	// Two replicas race to publish each zone, and the third has the wrong key.
	replicas := n.followPrimary(address, listen, secret, secret, wrong)
	awaitText(t, "TSIG failed", replicas[2].log)
	awaitText(t, "whole", s.axfr)
	reload(exampleWith(3, "second. TXT incremental"))
	awaitText(t, "incremental", s.axfr)
	awaitText(t, "IXFR, outgoing", knot.log)
	awaitNotified(t, knot, listen[0], 3)
	if out := dryRun(file, "3"); !strings.HasPrefix(out, "; names that differ: 0,") {
		t.Errorf("the published zone is not the primary's:\n%s", out)
	}

	// The primary meets the same gate as everyone.
	reload(strings.SplitAfter(exampleWith(4, ""), "cosigned\"\n")[0])
	awaitText(t, "removes 8 of the 8 delegations", replicas[0].log)
	reload(exampleWith(5, "third. TXT whole"))
	awaitText(t, "third", s.axfr)

	paths, _ := filepath.Glob("../../shared/data/root-zone/root-*.zone")
	for _, path := range paths {
		text := string(must(os.ReadFile(path)))
		reload(text)
		serial := strings.Fields(text)[6]
		awaitText(t, serial, s.soa)
		if out := dryRun(path, serial); !strings.HasSuffix(out, "\n; names that differ: 0, records removed: 0, added: 0\n") {
			t.Errorf("%s changed on its way:\n%.500s", path, out)
		}
	}
}

func TestSubmit(t *testing.T) {
	need(t)
	t.Parallel()
	n, dir := startNetwork(t), t.TempDir()
	serial := func() string { _, soa, _ := strings.Cut(n.lookup("."), " SOA "); return strings.Fields(soa)[2] }
	file := func(text string) string { return write(t, filepath.Join(dir, rand.Text()), text) }

	for want, args := range map[string][]string{
		"does not parse":          {"--zone", file(exampleWith(2, "a. A nonsense"))},
		"has no SOA record":       {"--zone", file("a. 60 A 192.0.2.1\n")},
		"raise the serial":        {"--zone", file(exampleWith(1, "a. A 192.0.2.1"))},
		"line 2: ":                {"add a. A 192.0.2.1", "add b. A nonsense"},
		"no SOA record: to alter": {"remove ."},
		"the token is wrong":      {"--token-file", file(rand.Text()), "add a. A 192.0.2.1"},
	} {
		if out, err := n.trySubmit(args...); err == nil || !strings.Contains(out, want) {
			t.Errorf("%q: want %q, have %v: %s", args, want, err, out)
		}
	}
	if out := n.submit("--dry-run", "add", "a.", "60", "A", "192.0.2.1"); !strings.Contains(out, "\n+ a. 60 IN A 192.0.2.1\n") {
		t.Errorf("the dry run shows:\n%s", out)
	}
	// The same key makes the change once, which the serial shows. It is published
	// after anything that the failures above might have sent.
	edits := file("# a comment\nadd c. 60 A 192.0.2.3\n")
	if once, again := n.submit("--key", "k", "--wait", "--file", edits), n.submit("--key", "k", "--wait", "--file", edits); once != again {
		t.Errorf("first %q, then %q", once, again)
	}
	awaitText(t, "192.0.2.3", func() string { return n.lookup("c.") })
	if serial() != "2" || !strings.Contains(n.lookup("a."), "proved absent") {
		t.Errorf("the zone has:\n%s%s", n.lookup("."), n.lookup("a."))
	}

	// The first server in the list may hang.
	syscall.Kill(n.nodes[0].Pid, syscall.SIGSTOP)
	n.submit("--wait", "remove c.")
	syscall.Kill(n.nodes[0].Pid, syscall.SIGCONT)
	awaitText(t, "proved absent", func() string { return n.lookup("c.") })
}
