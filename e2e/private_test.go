package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// unlisted is part of every name of the registry's zone, but for its apex.
const unlisted = "unlisted"

// registryZone has so many delegations, and each other kind of node.
func registryZone(serial, delegations int, more string) string {
	text := fmt.Sprintf(`$ORIGIN nu.
$TTL 60
@ SOA a.~ ~ %d 3600 600 604800 60
@ NS a.~
a.~ A 192.0.2.53
bank.co~ NS ns.~0
*.wild~ TXT "~"
old~ DNAME ~0
alias~ CNAME a.~
`, serial)
	for i := range delegations {
		text += fmt.Sprintf("~%[1]d NS ns.~%[1]d\nns.~%[1]d A 192.0.2.%[1]d\n", i)
		if i%2 == 0 {
			text += fmt.Sprintf("~%d DS 1 13 2 %064d\n", i, i)
		}
	}
	return strings.ReplaceAll(text+more, "~", unlisted)
}

// A registry is Knot as a signer, two blinders and an oracle, beside a network that has only their log.
type registry struct {
	*network
	knot, knotConfig, zoneFile string
	notify                     [2]string
	blinders                   [2]*unitOf
	oracle                     *unitOf
	reader                     *client.Client
}

// A unitOf is a service that "halden setup" has laid out below a folder.
type unitOf struct {
	*process
	dir, url string
	earlier  string // the logs of its earlier processes
}

func startUnit(t testing.TB, role string, args ...string) *unitOf {
	root, address := t.TempDir(), testport.Free()
	setup := append([]string{"halden", "setup", role, "--root", root, "--http", address}, args...)
	if out, err := onceCurrent(func() (string, error) { return output(setup...) }); err != nil {
		t.Fatal(out)
	}
	unit := adapt(t, "../deploy/halden-"+role+".service", "/usr/local/bin/", "", " /var/lib/", " "+root+"/var/lib/")
	argv := strings.Fields(regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1])
	return &unitOf{process: start(t, argv...), dir: root + "/var/lib/halden/" + role, url: "http://" + address}
}

func (u *unitOf) restart() {
	u.stop(syscall.SIGKILL)
	u.earlier += u.log()
	u.process = start(u.t, u.cmd.Args...)
}

// run runs a command with the unit's configuration.
func (u *unitOf) run(args ...string) (string, error) {
	return onceCurrent(func() (string, error) { return output(slices.Concat([]string{"halden"}, args, u.cmd.Args[2:])...) })
}

func (u *unitOf) await(is func(blinder.Status) bool) {
	u.t.Helper()
	eventually(u.t, func() error {
		var s blinder.Status
		if json.Unmarshal([]byte(fetch(u.url+"/status")), &s); !is(s) {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

func (u *unitOf) awaitSerial(serial uint32) {
	u.t.Helper()
	u.await(func(s blinder.Status) bool {
		return s.Serial == serial && s.LogSerial == serial && s.BehindMS == 0 && s.NamesToDo == 0 && s.Problem == ""
	})
}

// startRegistry has Knot sign a zone, and starts the network with some flags.
func startRegistry(t testing.TB, text string, flags ...string) *registry {
	dir := t.TempDir()
	r := &registry{knot: testport.Free(), zoneFile: write(t, dir+"/zone", text), notify: [2]string{testport.Free(), testport.Free()}}
	r.network = startNetwork(t, append(flags, "--zone", write(t, dir+"/first", private.FirstZone("\x02nu\x00")))...)
	r.knotConfig = write(t, dir+"/conf", strings.NewReplacer("DIR", dir, "PORT", portOf(r.knot), "NOTIFY", portOf(r.notify[0]), "SECRET", primarySecret).Replace(
		knotBlocks.Replace(strings.NewReplacer(
			"acl: [", "remote: [id: s, address: "+at(r.notify[1])+", key: halden]\npolicy: [id: p, nsec3: on, nsec3-opt-out: on, signing-threads: 4]\nacl: [",
			"domain: .", "domain: nu.", "notify: r", "notify: r, notify: s, dnssec-signing: on, dnssec-policy: p",
			"difference", "difference-no-serial, journal-content: all, journal-max-usage: 8G",
		).Replace(stockPrimaries["Knot"].config))))
	start(t, "knotd", "-c", r.knotConfig)
	awaitText(t, "RRSIG", func() string { return dig(r.knot, "nu.", "SOA", "+dnssec") })
	r.reader = must(client.New(client.Config{Roster: must(config.ReadRoster(r.roster())), Servers: r.urls("authority")}))
	return r
}

// startBlinder starts one of the two. The first makes the key.
func (r *registry) startBlinder(i int) *unitOf {
	keys := ""
	if i > 0 {
		keys = r.blinders[0].dir + "/pass.keys"
	}
	r.blinders[i] = startUnit(r.t, "blinder", "nu", "--primary", r.knot, "--notify", r.notify[i], "--pass-keys="+keys,
		"--tsig-key", write(r.t, r.t.TempDir()+"/tsig", "hmac-sha256:halden:"+primarySecret+"\n"),
		"--server", strings.Join(r.urls("authority"), ","), "--roster", r.roster(), "--token-file", r.dir+"/token")
	return r.blinders[i]
}

// knotc runs a command of Knot's that makes a version, and returns that one's serial.
func (r *registry) knotc(command string) (serial uint32) {
	was := r.serial()
	if out, err := output("knotc", "-c", r.knotConfig, "-b", command, "nu."); err != nil {
		r.t.Fatal(out)
	}
	eventually(r.t, func() error {
		if serial = r.serial(); serial == was {
			return fmt.Errorf("the serial stays %d", was)
		}
		return nil
	})
	return serial
}

func (r *registry) load(delegations int, more string) uint32 {
	write(r.t, r.zoneFile, registryZone(10, delegations, more))
	return r.knotc("zone-reload")
}

func (r *registry) ask(name string, qtype uint16) (reply *dns.Msg) {
	eventually(r.t, func() (err error) {
		reply, _, err = (&dns.Client{Net: "tcp"}).Exchange(new(dns.Msg).SetQuestion(name, qtype), r.knot)
		return err
	})
	return reply
}

func (r *registry) serial() uint32 { return r.ask("nu.", dns.TypeSOA).Answer[0].(*dns.SOA).Serial }

// logWith returns the log's snapshot, once that has a serial.
func (r *registry) logWith(serial uint32) (log *snapshot.Snapshot, head private.Head, at *client.Entry) {
	eventually(r.t, func() (err error) {
		if log, at, err = r.reader.Snapshot(context.Background()); err != nil {
			return err
		}
		if head, err = private.ReadHead(zone.FindApex(log), log.Lookup(zone.FindApex(log))); err == nil && head.Serial != serial {
			err = fmt.Errorf("the log has serial %d, not %d", head.Serial, serial)
		}
		return err
	})
	return log, head, at
}

// compareWithKnot walks to names of every kind, as a reader would, and has Knot answer for each.
func (r *registry) compareWithKnot() {
	r.t.Helper()
	log, head, _ := r.logWith(r.serial())
	oracle, checker, passes := &private.Oracle{URLs: []string{r.oracle.url}}, must(head.Key.Key.Checker()), map[snapshot.Name]private.Pass{}
	read := func(name snapshot.Name) (*private.Node, error) {
		if _, ok := passes[name]; !ok {
			eventually(r.t, func() (err error) {
				passes[name], err = oracle.Pass(context.Background(), checker, name)
				return err
			})
		}
		return passes[name].Open(name, log.Lookup(passes[name].Label(private.LogApex(head.Zone))))
	}
	names := strings.Fields("~ a.~ b.a.~ co~ bank.co~ www.bank.co~ none.co~ wild~ a.wild~ a.b.wild~ *.wild~ a.*.wild~ old~ www.old~ alias~ new~ www.~0 ns.~0")
	for i := range 42 {
		names = append(names, fmt.Sprint("~", i))
	}
	for _, text := range append(names, "") {
		text = strings.TrimPrefix(strings.ReplaceAll(text, "~", unlisted)+".nu.", ".")
		name := must(snapshot.ParseName(text))
		end := must(private.Walk(head.Zone, name, read))
		for _, qtype := range []uint16{dns.TypeA, dns.TypeTXT, dns.TypeDS, dns.TypeSOA, dns.TypeDNSKEY} {
			ours, knots := sayOf(end, head, name, qtype), sayOfReply(r.ask(text, qtype), end)
			if !slices.Equal(ours, knots) {
				r.t.Errorf("%s %v: the log says %q, and Knot %q", text, dns.Type(qtype), ours, knots)
			}
		}
	}
}

// sayOf returns the records with which a server's answer begins, or NXDOMAIN.
func sayOf(end private.End, head private.Head, name snapshot.Name, qtype uint16) (lines []string) {
	owner, wanted := name, []uint16{qtype, dns.TypeCNAME}
	switch {
	case end.Outcome == private.Absent:
		return []string{"NXDOMAIN"}
	case end.Outcome == private.Redirected:
		owner, wanted = end.Node.Name, []uint16{dns.TypeDNAME}
	case end.Outcome == private.Delegated && (qtype != dns.TypeDS || name != end.Node.Name):
		owner, wanted = end.Node.Name, []uint16{dns.TypeNS}
		for _, g := range end.Node.Glue {
			lines = append(lines, must(zone.RR(g.Owner, g.Record)).String())
		}
	}
	for _, record := range end.Node.Records {
		if slices.Contains(wanted, record.Type) {
			lines = append(lines, must(zone.RR(owner, head.WithSerial(record))).String())
		}
	}
	slices.Sort(lines)
	return lines
}

// sayOfReply leaves out what another walk would give: the rest of a chain, and a sibling's glue.
func sayOfReply(reply *dns.Msg, end private.End) (lines []string) {
	records := reply.Answer
	switch {
	case len(records) > 0:
		first := records[0].Header()
		records = slices.DeleteFunc(slices.Clone(records), func(r dns.RR) bool { return r.Header().Name != first.Name })
	case reply.Rcode == dns.RcodeNameError:
		return []string{"NXDOMAIN"}
	case !reply.Authoritative:
		records = append(reply.Ns, slices.DeleteFunc(reply.Extra, func(r dns.RR) bool { return !dns.IsSubDomain(end.Node.Name.String(), r.Header().Name) })...)
	}
	for _, r := range records {
		lines = append(lines, must(dns.NewRR(r.String())).String())
	}
	slices.Sort(lines)
	return lines
}

// mustNameNothing looks through all that the replicas and the witnesses have written, and all that the registry's services say.
func (r *registry) mustNameNothing() {
	check := func(where string, text []byte) {
		if bytes.Contains(bytes.ToLower(text), []byte(unlisted)) {
			r.t.Errorf("%s names a part of the zone", where)
		}
	}
	files := 0
	filepath.WalkDir(r.dir, func(path string, _ fs.DirEntry, _ error) error {
		if text, err := os.ReadFile(path); err == nil {
			check(path, text)
			files++
		}
		return nil
	})
	if files < 30 {
		r.t.Errorf("only %d files were read", files)
	}
	urls := slices.Concat(r.urls("authority"), r.urls("witness"))
	for _, u := range append(r.blinders[:], r.oracle) {
		check("the log of "+u.dir, []byte(u.earlier+u.log()))
		urls = append(urls, u.url)
	}
	for _, url := range urls {
		for _, path := range []string{"/status", "/metrics", "/readyz"} {
			check(url+path, []byte(fetch(url+path)))
		}
	}
}

// payloadAfter returns the bytes of all changes from one statement to another, and looks through them.
func (r *registry) payloadAfter(from, to *client.Entry) (size int) {
	for statements := r.reader.Follow(from.Checkpoint); ; {
		e := must(statements.Next(context.Background()))
		if bytes.Contains(e.Payload, []byte(unlisted)) {
			r.t.Errorf("statement %d names a part of the zone", e.Number)
		}
		if size += len(e.Payload); e.Number >= to.Number {
			return size
		}
	}
}

func TestTwoBlindersFollowKnotAndGiveAwayNoName(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc", "dig")
	t.Parallel()
	r := startRegistry(t, registryZone(10, 40, ""), "--interval", "200ms")
	a, b := r.startBlinder(0), r.startBlinder(1)
	r.oracle = startUnit(t, "oracle", "--pass-keys", a.dir+"/pass.keys", "--rates", "127.0.0.0/8=10000")
	bothShow := func(serial uint32) {
		t.Helper()
		a.awaitSerial(serial)
		b.awaitSerial(serial)
	}
	bothShow(r.serial())
	r.compareWithKnot()

	_, _, before := r.logWith(r.serial())
	_, _, after := r.logWith(r.knotc("zone-sign"))
	if size := r.payloadAfter(before, after); size >= 1000 {
		t.Errorf("signing the zone again has cost the log %d bytes", size)
	}

	// One blinder is enough, and the other comes back with nothing.
	a.stop(syscall.SIGKILL)
	must(0, os.RemoveAll(a.dir+"/data"))
	b.awaitSerial(r.load(39, "new~ NS ns.~1\n"))
	a.restart()
	bothShow(r.load(38, "~1 DS 2 13 2 "+strings.Repeat("ab", 32)+"\n"))
	r.compareWithKnot()

	// A truncated zone is refused, also after a restart.
	good, cut := r.serial(), r.load(20, "")
	isRefused := func(s blinder.Status) bool { return s.Serial == cut && s.Refused && s.LogSerial == good }
	b.await(isRefused)
	a.restart()
	a.await(isRefused)
	if details := string(must(os.ReadFile(a.dir + "/data/" + blinder.DetailsFile))); !strings.Contains(details, fmt.Sprint("halden blinder accept ", cut)) {
		t.Errorf("the details are:\n%s", details)
	}
	if out, err := a.run("doctor"); err == nil || !strings.Contains(out, "is refused") {
		t.Errorf("the doctor says:\n%s", out)
	}
	r.mustNameNothing()
	must(a.run("blinder", "accept", fmt.Sprint(cut)))
	a.awaitSerial(cut)
	a.stop(syscall.SIGTERM)
	b.awaitSerial(r.load(21, ""))
	a.restart()

	// This refusal has a name in its reason.
	bad := r.load(21, "@ NS nowhere~\n")
	b.await(func(s blinder.Status) bool { return s.Serial == bad && s.Refused })
	if details := string(must(os.ReadFile(b.dir + "/data/" + blinder.DetailsFile))); !strings.Contains(details, "nowhere"+unlisted) {
		t.Errorf("the details are:\n%s", details)
	}
	r.mustNameNothing()
	bothShow(r.load(22, ""))

	// A new key is announced only once the oracle has it, and the log then holds the zone twice.
	single, _, _ := r.logWith(r.serial())
	id, _, _ := strings.Cut(must(a.run("blinder", "new-key")), "\n")
	settings := a.dir + "/blinder.toml"
	write(t, settings, fmt.Sprintf("oracles = [%q]\n%s", r.oracle.url, must(os.ReadFile(settings))))
	if out, err := a.run("blinder", "announce", id); err == nil || !strings.Contains(out, "nothing was announced") {
		t.Fatalf("without the oracle: %s", out)
	}
	for _, u := range []*unitOf{b, r.oracle} {
		must(0, config.WritePrivate(u.dir+"/pass.keys", must(os.ReadFile(a.dir+"/pass.keys"))))
	}
	awaitText(t, "takes over", func() string { out, _ := a.run("blinder", "announce", id); return out })
	awaitEntries := func(want int) {
		eventually(t, func() error {
			if log, _, _ := r.logWith(r.serial()); log.Len() != 1+want {
				return fmt.Errorf("the log has %d entries, not %d", log.Len()-1, want)
			}
			return nil
		})
	}
	awaitEntries(2 * (single.Len() - 1))
	r.compareWithKnot()
	awaitText(t, "announces no key", func() string { out, _ := b.run("blinder", "withdraw"); return out })
	awaitEntries(single.Len() - 1)
	for _, u := range []*unitOf{a, r.oracle} {
		eventually(t, func() error {
			if out, err := u.run("doctor"); err != nil {
				return fmt.Errorf("the doctor says:\n%s", out)
			}
			return nil
		})
	}

	// A blinder whose primary is dead follows the standby.
	a.stop(syscall.SIGTERM)
	settings = b.dir + "/blinder.toml"
	write(t, settings, adapt(t, settings, fmt.Sprintf("address = %q", r.knot), fmt.Sprintf("address = %q\nstandby = %q", testport.Free(), r.knot)))
	b.restart()
	_, _, last := r.logWith(r.load(23, ""))
	r.payloadAfter(new(client.Entry), last)
	r.mustNameNothing()
}

// privateNodes returns the blinder and the oracle of "halden dev --private".
func (n *network) privateNodes() (nodes []struct {
	URL  string
	Argv []string
}) {
	must(0, json.Unmarshal(must(os.ReadFile(n.dir+"/private-nodes.json")), &nodes))
	return nodes
}

func TestDevShowsAPrivateLogAndTakesALowerSerialOnlyOnOrder(t *testing.T) {
	prereq.Long(t)
	need(t)
	t.Parallel()
	n := startNetwork(t, "--private", "--interval", "200ms", "--zone", write(t, t.TempDir()+"/zone", registryZone(10, 3, "")))
	nodes := n.privateNodes()
	b := &unitOf{process: n.process, url: nodes[0].URL}
	b.awaitSerial(10)
	write(t, n.dir+"/private.zone", registryZone(11, 4, ""))
	b.awaitSerial(11)
	write(t, n.dir+"/private.zone", registryZone(1, 5, ""))
	b.await(func(s blinder.Status) bool { return s.Serial == 1 && s.LogSerial == 11 && s.Names == 14 })
	must(output(slices.Concat(nodes[0].Argv, []string{"accept", "1"})...))
	b.awaitSerial(1)
	awaitText(t, "TYPE65403 \\# 4 00000001", func() string {
		out, _ := output("halden", "export", "--roster", n.roster(), "--server", n.urls("authority")[0])
		if strings.Contains(out, unlisted) {
			t.Fatalf("the export names a part of the zone:\n%s", out)
		}
		return out
	})
}
