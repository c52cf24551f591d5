package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// The mock servers of a [machine]'s world. Nothing else can be reached from there.
const (
	rootHost, registryHost, childHost, forwarderHost, thiefHost = "198.51.100.1", "198.51.100.2", "198.51.100.3", "198.51.100.5", "198.51.100.66"
	logHost                                                     = "198.51.100.10"
)

// resolverUnits are Debian's, for the kinds of DNS server that setup knows.
var resolverUnits = map[string]string{"unbound": "unbound", "bind": "named", "kresd": "kresd@1", "pdns": "pdns-recursor"}

// A machine has a stock resolver with Debian's configuration, on which the real "halden setup resolver" is run.
// A script stands in for systemd. Its one link leads to a world of mock servers, in a further namespace.
type machine struct {
	t           *testing.T
	kind        string
	root        *site  // has the root's key, and no log
	self, world string // the ids of processes in the two namespaces
	nsd         map[string]*process
	logs        int
}

func needMachines(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("all of Halden runs in other processes, so the race detector's run would show nothing more")
	}
	need(t, "unbound", "named", "kresd", "pdns_recursor", "nsd", "dig", "curl", "python3", "nft", "ip", "nsenter", "setpriv", "systemd-sysusers", "ldns-keygen", "dnssec-signzone")
	if out, err := output("unshare", "--net", "ip", "tuntap", "add", "mode", "tun"); err != nil {
		prereq.Missing(t, "it takes root, namespaces and TUN devices: %s", out)
	}
}

// onEachResolver runs a test for all four kinds, or for those that are named.
func onEachResolver(t *testing.T, test func(*machine), kinds ...string) {
	needMachines(t)
	t.Parallel()
	for kind := range resolverUnits {
		if len(kinds) == 0 || slices.Contains(kinds, kind) {
			t.Run(kind, func(t *testing.T) {
				t.Parallel()
				test(newMachine(t, kind))
			})
		}
	}
}

// newMachine has started nothing on it yet.
func newMachine(t *testing.T, kind string) *machine {
	m := &machine{t: t, kind: kind, root: newLightSite(t, ".", "unsigned", ""), nsd: map[string]*process{}}
	write(t, m.root.path("root.hints"), ". 3600 NS a.root.\na.root. 3600 A "+rootHost+"\n")
	m.root.run("sh", "-c", `sed 's/;.*//' "$1".key >root.key; cp "$1".ds root.ds; ln -s "$2"/halden .`, "sh", m.root.key, scratch)
	hold := func(argv ...string) string {
		p := start(t, argv...)
		t.Cleanup(func() { p.cmd.Process.Kill() })
		awaitText(t, "ready", p.log)
		return fmt.Sprint(p.cmd.Process.Pid)
	}
	m.world = hold("unshare", "--net", "sh", "-c", "echo ready; exec sleep 1000")
	m.self = hold("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "testdata/guides/resolver-machine", m.root.dir, kind)
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := m.try("tail -n 25 /run/*.log")
			fmt.Fprintln(t.Output(), logs)
		}
	})
	m.root.run("nsenter", "--net", "-t", m.world, "sh", "-ec", `ip link set lo up; ip link add name far up type veth peer name eth0 netns $0
		ip address add 10.0.0.1/24 dev far; for host; do ip address add $host dev lo; done`, m.self, rootHost, registryHost, childHost, forwarderHost, thiefHost, logHost)
	m.sh("ip link set eth0 up; ip address add 10.0.0.2/24 dev eth0; ip route add default via 10.0.0.1")
	return m
}

// try runs commands as root on the machine.
func (m *machine) try(script string) (string, error) {
	cmd := exec.Command("nsenter", "--net", "--mount", "--pid=/proc/"+m.self+"/ns/pid_for_children", "-t", m.self, "bash", "-ec", script)
	cmd.Env = []string{"PATH=/usr/local/bin:/usr/sbin:/usr/bin", "HOME=/run"}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (m *machine) sh(script string) string {
	m.t.Helper()
	out, err := m.try(script)
	if err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return out
}

// put writes a file on the machine.
func (m *machine) put(path, text string) {
	m.sh(fmt.Sprintf("install -D -m 644 %s %s", write(m.t, m.root.path("put"), text), path))
}

// inWorld calls open in the world's namespace, where its sockets then stay.
func (m *machine) inWorld(open func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the thread ends here
		namespace := must(os.Open("/proc/" + m.world + "/ns/net"))
		defer namespace.Close()
		must(0, unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		open()
	}()
	<-done
}

// addLog begins a log in the world, with a first zone.
func (m *machine) addLog(apex, signing, records string) *site {
	m.logs++
	s := (&site{log: testlog.New(testnet.New(3+m.logs, 3+m.logs)), ownHost: registryHost}).begin(m.t, apex, signing, records)
	s.servers = fmt.Sprintf("http://%s:%d", logHost, 8000+m.logs)
	var listener net.Listener
	m.inWorld(func() { listener = must(net.Listen("tcp", strings.TrimPrefix(s.servers, "http://"))) })
	server := &http.Server{Handler: testlog.Handler(s.log.Config())}
	go server.Serve(listener)
	m.t.Cleanup(func() { server.Close() })
	return s
}

// serveFiles has NSD serve pairs of a zone's name and its file at a host, in place of what it served there.
func (m *machine) serveFiles(host string, pairs ...string) {
	if old := m.nsd[host]; old != nil {
		old.stop(syscall.SIGTERM)
	}
	dir := m.t.TempDir()
	config := fmt.Sprintf(`server: ip-address: %s username: "" pidfile: "" database: "" zonelistfile: "" xfrdfile: "" xfrdir: %q rrl-ratelimit: 0 rrl-size: 100
		remote-control: control-enable: no`, host, prereq.MemoryFolder(m.t))
	for i := 0; i < len(pairs); i += 2 {
		config += fmt.Sprintf("\nzone: name: %q provide-xfr: 0.0.0.0/0 NOKEY zonefile: %q", pairs[i], write(m.t, fmt.Sprint(dir, "/", i), string(must(os.ReadFile(pairs[i+1])))))
	}
	m.nsd[host] = start(m.t, "nsenter", "--net", "-t", m.world, "nsd", "-d", "-c", write(m.t, dir+"/nsd.conf", config))
	m.nsd[host].cmd.Args[0] = "nsd"
	awaitText(m.t, "NOERROR", func() string {
		out, _ := m.try(fmt.Sprintf("dig @%s +time=1 +tries=1 %s SOA", host, pairs[0]))
		return out
	})
}

// signed returns a new file with the records of a zone, signed with a key unless that is "".
func (m *machine) signed(apex, key, records string) string {
	file := write(m.t, m.t.TempDir()+"/zone", fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA a.root. h.root. 1 1800 900 604800 3600\n%s", apex, records))
	if key != "" {
		m.root.run("ldns-signzone", "-f", file, file, key)
	}
	return file
}

// delegation returns the records with which a parent secures the site's zone.
func (s *site) delegation() string {
	return fmt.Sprintf("%s NS %s\n%[2]s A %s\n%s", s.apex, s.below("nic"), registryHost, must(os.ReadFile(s.key+".ds")))
}

const rootServers = "@ NS a.root.\na.root. A " + rootHost + "\n"

// serveRoot has the root server serve a signed root with those records.
func (m *machine) serveRoot(records string) {
	m.serveFiles(rootHost, ".", m.signed(".", m.root.key, rootServers+records))
}

// mock has a function answer at a host, and counts the questions.
func (m *machine) mock(host string, answer func(name string, rrtype uint16) *dns.Msg) *atomic.Int64 {
	var port *dnsserver.Port
	m.inWorld(func() { port = must(dnsserver.Listen(host + ":53")) })
	asked := new(atomic.Int64)
	serveDNSAt(m.t, port, func(q dns.Question, _ *dns.Msg) *dns.Msg {
		asked.Add(1)
		return answer(strings.ToLower(q.Name), q.Qtype)
	})
	return asked
}

func recordsOf(lines ...string) (records []dns.RR) {
	for _, line := range lines {
		records = append(records, must(dns.NewRR(line)))
	}
	return records
}

// saying answers every question for a text with that one.
func saying(text string) func(string, uint16) *dns.Msg {
	return func(name string, rrtype uint16) *dns.Msg {
		reply := &dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true, RecursionAvailable: true}}
		if rrtype == dns.TypeTXT {
			reply.Answer = recordsOf(name + " TXT " + text)
		}
		return reply
	}
}

// restart starts the DNS server anew.
func (m *machine) restart() {
	m.t.Helper()
	m.sh("systemctl restart " + resolverUnits[m.kind])
	awaitText(m.t, "status: ", func() string { return m.dig("+time=1 version.bind CH TXT") })
}

func (m *machine) setupCommand(s *site, flags string) string {
	return fmt.Sprintf("halden setup resolver --server %s --roster-id %v %s", s.servers, s.log.Network.Roster.ID(), flags)
}

// setUp succeeds only once /readyz does. It keeps the log fresh, as a slow machine needs.
func (m *machine) setUp(s *site, flags string) string {
	m.t.Helper()
	s.log.Publish()
	return m.sh(m.setupCommand(s, flags))
}

func (m *machine) dig(question string) string {
	out, _ := m.try("dig -r @127.0.0.1 +time=12 +tries=1 " + question)
	return out
}

var outcomeIn = regexp.MustCompile(`status: (\w+).*\n;; flags: qr rd ra( ad)?.* ANSWER:( \d+)`)

// outcome is like [site.outcome], for a whole name.
func (m *machine) outcome(question string) string {
	answer := m.dig(question)
	if found := outcomeIn.FindStringSubmatch(answer); found != nil {
		return strings.Join(found[1:], "")
	}
	return answer
}

func (m *machine) want(question, want string) {
	m.t.Helper()
	if got := m.outcome(question); got != want {
		m.t.Errorf("%s: got %s, want %s", question, got, want)
	}
}

// askBelow asks for the text of a new name below one.
func (m *machine) askBelow(name string) func() string {
	return func() string { return m.dig(fmt.Sprintf("-t TXT q%d.%s", questions.Add(1), name)) }
}

// readyz returns what the machine's nth zone says, and keeps its log fresh.
func (m *machine) readyz(s *site, n int) func() string {
	return func() string {
		s.log.Publish()
		out, _ := m.try(fmt.Sprintf("curl -sS -m 20 127.0.0.1:%d/readyz", 9530+n))
		return out
	}
}

// awaitHead waits until "halden resolver" answers from the site's newest zone.
func (m *machine) awaitHead(s *site) {
	m.t.Helper()
	port := m.sh(". /etc/halden/resolver.env; LISTEN=${LISTEN:-:5300}; printf %s ${LISTEN#*:}")
	awaitText(m.t, fmt.Sprintf(" %d 1800 ", s.serial), func() string { return m.dig("-p " + port + " +norec +dnssec " + s.apex + " SOA") })
}
