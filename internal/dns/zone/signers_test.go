package zone

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

var seeds = flag.Uint64("seeds", 1, "multiplies the generated zones that are signed and checked")

// A bench is a folder in which other people's programs run.
type bench struct {
	*testing.T
	dir       string
	addresses map[string]string // by program
}

func newBench(t *testing.T, programs ...string) bench {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			prereq.Missing(t, "%s is not installed", program)
		}
	}
	dir := must(os.MkdirTemp("", "signer")) // the test's own has too long a name for a socket
	t.Cleanup(func() { os.RemoveAll(dir) })
	return bench{t, dir, map[string]string{}}
}

func (b bench) write(name, text string) {
	must(0, os.WriteFile(filepath.Join(b.dir, name), []byte(text), 0o644))
}

func (b bench) writeZone(name string, s *snapshot.Snapshot) {
	var text strings.Builder
	must(0, Write(&text, s))
	b.write(name, text.String())
}

func (b bench) command(line string) *exec.Cmd {
	cmd := exec.Command("sh", "-ec", line)
	cmd.Dir = b.dir
	return cmd
}

func (b bench) run(line string) {
	b.Helper()
	if out, err := b.command(line).CombinedOutput(); err != nil {
		b.Fatalf("%s: %v\n%s", line, err, out)
	}
}

func (b bench) await(what string, done func() bool) {
	b.Helper()
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			logs, _ := b.command("tail *.log").Output()
			b.Fatalf("still waiting for %s\n%s", what, logs)
		}
	}
}

// serve runs a DNS server with a configuration in which DIR and PORT are filled in, until it is stopped or the test ends.
func (b bench) serve(program, flags, config string) (address string, stop func()) {
	if b.addresses[program] == "" {
		b.addresses[program] = testport.Free()
	}
	address = b.addresses[program]
	_, port, _ := net.SplitHostPort(address)
	b.write(program+".conf", strings.NewReplacer("DIR", b.dir, "PORT", port).Replace(config))
	cmd := b.command(fmt.Sprintf("exec %s %s -c %s/%[1]s.conf >%[1]s.log 2>&1", program, flags, b.dir))
	must(0, cmd.Start())
	stop = func() { cmd.Process.Kill(); cmd.Wait() }
	b.Cleanup(stop)
	b.await(program, func() bool {
		question := new(dns.Msg).SetQuestion("test.", dns.TypeSOA)
		question.CheckingDisabled = true
		reply, err := dns.Exchange(question, address)
		return err == nil && len(reply.Answer) > 0
	})
	return address, stop
}

func exchange(m *dns.Msg, address string) *dns.Msg {
	reply, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(m, address)
	return must(reply, err)
}

const unboundConfig = `server:
 interface: 127.0.0.1@PORT
 username: ""
 chroot: ""
 pidfile: ""
 directory: DIR
 use-syslog: no
 do-ip6: no
 do-not-query-address: 0.0.0.0/0
 local-zone: test. nodefault
 trust-anchor-file: anchor
 trust-anchor-signaling: no
 aggressive-nsec: no
 qname-minimisation: no
 val-log-level: 2
auth-zone:
 name: test.
 zonefile: served
 for-downstream: no
 fallback-enabled: no
`

// bogus returns the questions, about the names of s and the gaps between them, whose answers Unbound cannot validate.
func (b bench) bogus(s *snapshot.Snapshot) (questions []string) {
	b.writeZone("served", s)
	b.run("grep ' IN DNSKEY ' served >anchor")
	address, stop := b.serve("unbound", "-d", unboundConfig)
	defer stop()
	for _, n := range nodesOf(s, testApex) {
		if !n.answers() || has(n.records, dns.TypeCNAME) {
			continue
		}
		ask := func(name snapshot.Name, rrtype uint16) {
			if name.Valid() && exchange(new(dns.Msg).SetQuestion(name.String(), rrtype), address).Rcode == dns.RcodeServerFailure {
				questions = append(questions, fmt.Sprint(name, " ", dns.Type(rrtype)))
			}
		}
		if n.name != testApex {
			ask(n.name, dns.TypeDS)
		}
		// Unbound 1.17 proves no name absent below an empty non-terminal, however the zone is signed.
		if parent := (node{records: s.Lookup(n.name.Parent())}); parent.answers() {
			ask(snapshot.Name([]byte{n.name[0] + 1})+n.name[1:1+n.name[0]]+"0"+n.name.Parent(), dns.TypeTXT)
		}
		if !n.hides() {
			ask("\x01x"+n.name, dns.TypeTXT)
			for _, rrtype := range append(n.types(), dns.TypeSRV) {
				ask(n.name, rrtype)
			}
		}
	}
	return questions
}

// follow checks that each version that a signer has made passes after the one before, and that Unbound validates what is published of it.
func (b bench) follow(versions ...*snapshot.Snapshot) {
	var last *Verified
	s := snapshot.Empty()
	for i, version := range versions {
		s = must(WithoutSpares(version, s))
		v, err := last.Next(s)
		if err := cmp.Or(err, plainVerify(s)); err != nil {
			b.Errorf("version %d is refused: %v", i, err)
			continue
		}
		if last != nil && (!Vouches(last.snapshot, s) || CheckEntryKept(last.snapshot, s) != nil) {
			b.Errorf("the keys before version %d do not vouch for it", i)
		}
		if questions := b.bogus(s); questions != nil && !(SealsOf(s).ZONEMD && v.tables[spareOwners] != nil) { // F1042
			b.Errorf("version %d passes, but Unbound fails for %q", i, questions)
		}
		last = v
	}
}

func forSeeds(t *testing.T, name string, first uint64, test func(t *testing.T, seed uint64)) {
	for i := range *seeds {
		t.Run(fmt.Sprint(name, "/", first+100*i), func(t *testing.T) {
			t.Parallel()
			test(t, first+100*i)
		})
	}
}

func TestAwkwardZonesPassWhoeverSignsThem(t *testing.T) {
	t.Parallel()
	const (
		ldns = "ldns-signzone -f signed %s zone $(ldns-keygen -k -a %s test.)"
		bind = "dnssec-keygen -q -f KSK -a %[2]s test.; dnssec-signzone -q -n 1 -S -z -P -O full %[1]s -o test. -f signed zone"
	)
	for i, c := range [][3]string{
		{ldns, "", "RSASHA1 -b 512"},
		{ldns, "-n -t 0", "RSASHA256 -b 777"},
		{ldns, "-n -t 0 -p", "ED448"},
		{ldns, "-n -t 150 -s ABCD -z 1:1", "RSASHA512 -b 1024"},
		{bind, "", "ECDSAP384SHA384"},
		{bind, "-3 - -H 0", "ED25519"},
		{bind, "-3 - -H 0 -A", "ECDSAP256SHA256"},
		{bind, "-3 00 -H 1 -A", "NSEC3RSASHA1 -b 1024"},
	} {
		forSeeds(t, strings.Fields(c[2])[0], uint64(i), func(t *testing.T, seed uint64) {
			b := newBench(t, strings.Fields(c[0])[0], "unbound")
			b.write("zone", newRegistry(seed, 60, c[0] == ldns).file())
			b.run(fmt.Sprintf(c[0], c[1], c[2]))
			b.follow(must(LoadFile(filepath.Join(b.dir, "signed"))))
		})
	}
}

// A signer is a DNS server that signs a registry's zone as it changes.
type signer struct {
	bench
	*registry
	address  string
	versions []*snapshot.Snapshot
}

// transfer fetches every version that the signer has made since the last, and returns the newest.
func (s *signer) transfer() *snapshot.Snapshot {
	request, now := new(dns.Msg).SetAxfr("test."), snapshot.Empty()
	if s.versions != nil {
		now = s.versions[len(s.versions)-1]
		request.SetIxfr("test.", SOA(testApex, now.Lookup(testApex)).Serial, ".", ".")
	}
	var rrs []dns.RR
	for envelope := range must((&dns.Transfer{DialTimeout: time.Minute, ReadTimeout: time.Minute}).In(request, s.address)) {
		rrs = append(rrs, must(envelope.RR, envelope.Error)...)
	}
	op := snapshot.Add
	for i, rr := range rrs[:len(rrs)-1] {
		name, r, err := Record(rr)
		if must(r, err).Type == dns.TypeSOA && s.versions != nil {
			if i == 0 {
				continue
			}
			op = snapshot.Add + snapshot.Remove - op
		}
		now = must(Apply(now, []snapshot.Edit{{Op: op, Name: name, Records: []snapshot.Record{r}}}))
		if op == snapshot.Add && rrs[i+1].Header().Rrtype == dns.TypeSOA {
			s.versions = append(s.versions, now)
		}
	}
	return now
}

func (s *signer) update(remove, add []string) {
	m := new(dns.Msg).SetUpdate("test.")
	for _, line := range remove {
		m.Remove([]dns.RR{must(dns.NewRR(line))})
	}
	for _, line := range add {
		m.Insert([]dns.RR{must(dns.NewRR(line))})
	}
	if reply := exchange(m, s.address); reply.Rcode != dns.RcodeSuccess {
		s.Fatalf("the signer answers %s to %v", dns.RcodeToString[reply.Rcode], m)
	}
}

// register makes so many dynamic updates.
func (s *signer) register(updates int) {
	for range updates {
		old, was := s.sorted(), maps.Clone(s.lines)
		s.step()
		s.step()
		s.update(slices.DeleteFunc(old, func(l string) bool { return s.lines[l] }), slices.DeleteFunc(s.sorted(), func(l string) bool { return was[l] }))
	}
	s.transfer()
}

const knotConfig = `server:
  rundir: DIR
  listen: 127.0.0.1@PORT
  udp-workers: 1
  tcp-workers: 1
  background-workers: 1
database:
  storage: DIR
acl:
  - id: all
    address: 127.0.0.1
    action: [update, transfer]
include: DIR/policy
zone:
  - domain: test.
    file: DIR/zone
    acl: all
    dnssec-signing: on
    dnssec-policy: p
    zonefile-sync: -1
    zonefile-load: difference-no-serial
    journal-content: all
    journal-max-depth: 1000
`

func TestEveryVersionThatKnotSignsPasses(t *testing.T) {
	prereq.Long(t)
	followKnot(t, "")
}

func TestEveryVersionThatKnotSignsAndDigestsPasses(t *testing.T) {
	prereq.Long(t)
	followKnot(t, "    zonemd-generate: zonemd-sha384\n")
}

func followKnot(t *testing.T, settings string) {
	t.Parallel()
	forSeeds(t, "seed", 1, func(t *testing.T, seed uint64) {
		s := &signer{bench: newBench(t, "knotd", "keymgr", "unbound"), registry: newRegistry(seed, 30, true)}
		policy := func(lines ...string) {
			s.write("policy", "policy:\n  - id: p\n    "+strings.Join(append(lines, "manual: on"), "\n    ")+"\n")
		}
		const keys, knotc = "keymgr -D keys test. ", "; knotc -b -t 120 -s knot.sock "
		policy()
		s.write("zone", s.file())
		s.run("mkdir keys;" + keys + "generate algorithm=13 ksk=yes >ksk;" + keys + "generate algorithm=13 >zsk")
		s.address, _ = s.serve("knotd", "", knotConfig+settings)
		s.transfer()
		for i, delegation := range []string{"", "held.test. 60 NS ns.held.test.\n"} {
			s.write("zone", s.file()+delegation+"ns.held.test. 60 A 192.0.2.7\n")
			s.run(fmt.Sprint("touch -d @", i, " zone", knotc, "zone-reload test.")) // Knot reads a file again only if its time is another
		}
		for _, c := range []struct{ policy, keys string }{
			{"nsec3: off", "generate algorithm=13 >zsk2"},
			{"nsec3: on,nsec3-salt-length: 0", "set $(cat zsk) retire=+0 remove=+0"},
			{"nsec3: on,nsec3-salt-length: 0,nsec3-opt-out: on", "generate algorithm=15 ksk=yes zsk=yes"},
			{"nsec3: on,nsec3-salt-length: 4,nsec3-opt-out: on", "delete $(cat ksk);" + keys + "delete $(cat zsk2)"},
			{"nsec3: off", "list"},
		} {
			if settings != "" { // Knot's digest is false while a label is a hash (F1042), and the registry's are those without a salt
				c.policy = strings.Replace(c.policy, "length: 0", "length: 2", 1)
			}
			policy(strings.Split(c.policy, ",")...)
			s.run(keys + c.keys + knotc + "reload" + knotc + "zone-sign test.")
			s.register(3)
			for range 2 {
				s.step()
				s.step()
				s.write("zone", s.file())
				s.run(fmt.Sprint("touch -d @", s.Uint32(), " zone", knotc, "zone-reload test."))
			}
		}
		s.transfer()
		s.follow(s.versions...)
	})
}

const bindConfig = `options {
	directory "DIR"; pid-file none; session-keyfile none; listen-on port PORT { 127.0.0.1; }; listen-on-v6 { none; };
	recursion no; dnssec-validation no; notify no; check-names primary ignore; check-integrity no; max-ixfr-ratio unlimited;
};
controls { };
zone "test." { type primary; file "signed"; allow-update { any; }; allow-transfer { any; }; sig-signing-nodes 20; };
`

// BIND builds a chain, and takes one down, over many versions.
func TestEveryVersionThatBINDSignsPasses(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	forSeeds(t, "seed", 1, func(t *testing.T, seed uint64) {
		s := &signer{bench: newBench(t, "named", "dnssec-signzone", "unbound"), registry: newRegistry(seed, 30, false)}
		s.write("zone", s.file())
		s.run("dnssec-keygen -q -a 13 -f KSK test.; dnssec-keygen -q -a 13 test.; dnssec-signzone -q -n 1 -S -o test. -f signed zone")
		s.address, _ = s.serve("named", "-g -n 1", bindConfig)
		s.transfer()
		s.careless = true
		var old []string
		for _, next := range [][]string{{"test. 0 NSEC3PARAM 1 0 0 -"}, {"test. 0 NSEC3PARAM 1 1 1 ABCD"}, nil} {
			s.register(4)
			s.update(old, next)
			const inProgress = 65534
			s.await("the new chain", func() bool { return !has(s.transfer().Lookup(testApex), inProgress) })
			old = nil
			for _, p := range decode[dns.RR](testApex, s.transfer().Lookup(testApex), dns.TypeNSEC3PARAM) {
				old = append(old, p.String())
			}
		}
		s.follow(s.versions...)
	})
}
