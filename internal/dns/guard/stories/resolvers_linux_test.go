package stories

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/guard"
)

// A kind is one of the four resolvers. Each validates, listens on every address at port 53, and has no word of Halden in its file.
type kind struct {
	name, user string
	// command writes the resolver's file, and returns how to start it.
	command func(dir string, s settings) []string
}

// settings are what an operator may have chosen.
type settings struct {
	wholeNames  bool   // no QNAME minimisation
	ipv6        bool   // it also asks over IPv6
	forward     string // a zone that it forwards
	forwardTo   string
	stub        bool   // tld. is a stub zone at the guard's address for that
	anchor      bool   // the key of tld. is a trust anchor too
	source      string // the address that it asks from
	rootKeyFile string // for Unbound, where it keeps the root's anchor by RFC 5011
	more        map[*kind]string

	anchors []*dns.DS
}

func when(condition bool, format string, args ...any) string {
	if !condition {
		return ""
	}
	return fmt.Sprintf(format, args...)
}

func (s settings) eachAnchor(format string) (text string) {
	for _, ds := range s.anchors {
		text += fmt.Sprintf(format+"\n", ds.Hdr.Name, ds.KeyTag, ds.Algorithm, ds.DigestType, ds.Digest)
	}
	return text
}

var (
	unbound  = &kind{name: "Unbound", user: "unbound"}
	bind     = &kind{name: "BIND", user: "bind"}
	kresd    = &kind{name: "Knot", user: "knot-resolver"}
	powerDNS = &kind{name: "PowerDNS", user: "pdns"}
	kinds    = []*kind{unbound, bind, kresd, powerDNS}
)

// unboundPatience is the 25 s that BIND and PowerDNS get. By default Unbound drops a question after 1.9 s, which a busy machine can take.
const unboundPatience = "discard-timeout: 25000"

func init() {
	unbound.command = func(dir string, s settings) []string {
		return []string{"unbound", "-d", "-c", write(dir+"/unbound.conf",
			`server: interface: 0.0.0.0 username: "" chroot: "" pidfile: "" use-syslog: no val-log-level: 2 root-hints: hints directory: `+dir,
			unboundPatience,
			s.eachAnchor(`trust-anchor: "%s DS %d %d %d %s"`),
			when(s.wholeNames, "qname-minimisation: no"),
			when(!s.ipv6, "do-ip6: no"),
			when(s.source != "", "outgoing-interface: %s", s.source),
			when(s.rootKeyFile != "", "auto-trust-anchor-file: %s", s.rootKeyFile),
			s.more[unbound],
			when(s.forward != "", "forward-zone: name: %s forward-addr: %s", s.forward, s.forwardTo),
			when(s.stub, "stub-zone: name: tld. stub-addr: %s", guard.StubAddress))}
	}
	bind.command = func(dir string, s settings) []string {
		forward := when(s.forward != "", "forward only; forwarders { %s; };", s.forwardTo)
		file := write(dir+"/named.conf",
			`options { pid-file none; session-keyfile none; dnssec-validation yes; listen-on-v6 { none; }; resolver-query-timeout 25000; max-cache-size 100m;`,
			when(s.wholeNames, "qname-minimization off;"),
			when(s.source != "", "query-source address %s;", s.source),
			when(s.forward == ".", "%s", forward),
			`}; controls { }; zone "." { type hint; file "hints"; };`,
			s.eachAnchor(`trust-anchors { %s static-ds %d %d %d "%s"; };`),
			when(len(s.forward) > 1, "zone %q { type forward; %s };", s.forward, forward),
			when(s.stub, `zone "tld." { type static-stub; server-addresses { %s; }; forward only; forwarders { }; };`, guard.StubAddress),
			s.more[bind])
		return strings.Fields("named -g -n 1 -c " + file + when(!s.ipv6, " -4"))
	}
	kresd.command = func(dir string, s settings) []string {
		return []string{"kresd", "-n", "-c", write(dir+"/kresd.conf",
			`log_target('stderr') net.listen('0.0.0.0', 53) cache.open(10 * MB, 'lmdb://.') trust_anchors.remove('.')`,
			`modules.load('hints > iterate') hints.root_file('hints')`,
			s.eachAnchor(`trust_anchors.add('%s DS %d %d %d %s')`),
			when(s.wholeNames, "policy.add(policy.all(policy.FLAGS('NO_MINIMIZE')))"),
			when(!s.ipv6, "net.ipv6 = false"),
			when(s.source != "", "net.outgoing_v4('%s')", s.source),
			when(s.forward == ".", "policy.add(policy.all(policy.FORWARD('%s')))", s.forwardTo),
			when(len(s.forward) > 1, "policy.add(policy.suffix(policy.STUB('%s'), {todname('%s')}))", s.forwardTo, s.forward),
			s.more[kresd]), dir}
	}
	powerDNS.command = func(dir string, s settings) []string {
		write(dir+"/pdns.lua", "clearTA()", s.eachAnchor(`addTA("%s", "%d %d %d %s")`))
		write(dir+"/recursor.conf", "local-address=0.0.0.0", "hint-file=hints", "dnssec=validate", "lua-config-file=pdns.lua", "security-poll-suffix=",
			"dont-query=", "socket-dir=.", "threads=1", "disable-syslog=yes", "network-timeout=10000", "max-total-msec=25000",
			when(s.wholeNames, "qname-minimization=no"),
			when(s.ipv6, "query-local-address=0.0.0.0,::"),
			when(s.source != "", "query-local-address=%s", s.source),
			when(s.forward != "", "forward-zones-recurse=%s=%s", s.forward, s.forwardTo),
			s.more[powerDNS])
		return []string{"pdns_recursor", "--config-dir=."}
	}
}

func writeHints(dir string) { write(dir+"/hints", ". 3600 NS a.root.", "a.root. 3600 A "+rootServer) }

// start starts a resolver as its Debian user, and waits until it answers.
func (k *kind) start(t testing.TB, n *namespace, s settings) *process {
	dir := newFolder()
	writeHints(dir)
	as := []string{"setpriv", "--reuid", k.user, "--regid", "nogroup", "--clear-groups", "--pdeathsig", "KILL"}
	n.sh("echo 0 >/proc/sys/net/ipv4/ip_unprivileged_port_start")
	p := n.start(t, dir, append(as, k.command(dir, s)...)...)
	eventually(t, func() error {
		q := new(dns.Msg).SetQuestion("version.bind.", dns.TypeTXT)
		q.Question[0].Qclass = dns.ClassCHAOS
		_, err := exchange(n, "tcp", resolverAddress, q)
		if p.hasEnded() {
			t.Fatalf("%s has ended:\n%s", k.name, p.log())
		}
		return err
	})
	if k == bind {
		check(p.awaitLog(" running"))
	}
	return p
}

// startResolver starts it anew, with an empty cache.
func (w *world) startResolver(s settings) {
	w.resolver.stop()
	w.mu.Lock()
	w.heard = nil
	w.mu.Unlock()
	if s.rootKeyFile == "" {
		s.anchors = append(s.anchors, w.root.public.ToDS(dns.SHA256))
	}
	if s.anchor {
		s.anchors = append(s.anchors, w.tld.public.ToDS(dns.SHA256))
	}
	w.resolver = w.kind.start(w.t, w.near, s)
}

// withEach runs a test with each of some resolvers, or of all, side by side.
func withEach(t *testing.T, test func(t *testing.T, k *kind), only ...*kind) {
	need(t)
	t.Parallel()
	if only == nil {
		only = kinds
	}
	for _, k := range only {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			test(t, k)
		})
	}
}
