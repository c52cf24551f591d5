package stories

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/guard"
)

// A world is one resolver's machine, and a far namespace with the mock servers. Those answer as the shared NSDs do, or lie.
type world struct {
	*internet
	t         testing.TB
	near, far *namespace
	dir       string
	kind      *kind
	lie       atomic.Pointer[lie]

	mu    sync.Mutex
	heard []question // by the mock servers, since the resolver started

	zones           []string   // the guard's file's part about them
	copies          []*process // "halden resolver" for each
	guard, resolver *process
}

// A question is one that a mock server got.
type question struct {
	*dns.Msg
	world     *world
	from      netip.AddrPort
	host, via string // via is udp, tcp or tls
	name      string // in lower case
	rrtype    uint16
}

// A lie returns the reply to a question, or nil for the honest one.
type lie func(q question) *dns.Msg

func (q question) in(zone string) bool { return dns.IsSubDomain(zone, q.name) }

// as returns the reply of one of the shared NSDs.
func (q question) as(server string) *dns.Msg {
	network := map[string]string{"udp": "udp", "tcp": "tcp", "tls": "tcp"}[q.via]
	reply, err := exchange(q.world.backstage, network, q.world.servers[server], q.Msg)
	if err != nil {
		return new(dns.Msg).SetRcode(q.Msg, dns.RcodeServerFailure)
	}
	return reply
}

const (
	nearAddress, secondAddress = "10.0.0.2", "10.0.0.3"
	guardsUser                 = "64053"
	resolverAddress            = "127.0.0.1:53"
)

// newLink returns two namespaces. The far one has the mock servers' addresses.
func newLink(o owner) (near, far *namespace) {
	near, far = newNamespace(o), newNamespace(o)
	// Without duplicate address detection, IPv6 works at once.
	for _, n := range []*namespace{near, far} {
		n.sh("echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad")
	}
	near.sh(`ip link add name near type veth peer name far netns %d
		ip address add %s/24 dev near; ip address add %s/24 dev near; ip address add 2001:db8:1::2/64 dev near nodad; ip link set near up
		ip route add default via 10.0.0.1; ip -6 route add default via 2001:db8:1::1
		echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter`, far.thread, nearAddress, secondAddress)
	far.sh(`ip address add 10.0.0.1/24 dev far; ip address add 2001:db8:1::1/64 dev far nodad; ip link set far up
		for host in %s; do case $host in *:*) ip address add $host dev lo nodad ;; *) ip address add $host dev lo ;; esac; done`, strings.Join(append(hosts, forwarder), " "))
	return near, far
}

var hosts = []string{rootServer, registry, bankServer, bankIPv6, hoster, evilServer, trueAddress, falseAddress}

func newWorld(t testing.TB, k *kind) *world {
	w := &world{internet: theInternet(), t: t, dir: newFolder(), kind: k}
	w.near, w.far = newLink(t)
	for _, host := range hosts {
		w.serve(host, "udp", &dns.Server{PacketConn: w.far.listenUDP(net.JoinHostPort(host, "53"))})
		w.serve(host, "tcp", &dns.Server{Listener: w.far.listen(net.JoinHostPort(host, "53"))})
	}
	w.serve(bankServer, "tls", &dns.Server{Listener: tls.NewListener(w.far.listen(bankServer+":853"), anyCertificate())})
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the guard said:\n%s", tail(w.guard.log()))
			t.Logf("the resolver said:\n%s", tail(w.resolver.log()))
		}
	})
	return w
}

func tail(text string) string { return text[max(0, len(text)-1500):] }

var anyCertificate = sync.OnceValue(func() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates}
})

func (w *world) serve(host, via string, server *dns.Server) {
	server.Handler = dns.HandlerFunc(func(out dns.ResponseWriter, m *dns.Msg) {
		q := question{m, w, netip.MustParseAddrPort(out.RemoteAddr().String()), host, via, strings.ToLower(m.Question[0].Name), m.Question[0].Qtype}
		w.mu.Lock()
		w.heard = append(w.heard, q)
		w.mu.Unlock()
		reply := w.replyTo(q)
		reply.SetRcode(m, reply.Rcode)
		reply.RecursionAvailable, reply.Compress = m.RecursionDesired, true
		if opt := m.IsEdns0(); opt != nil && reply.IsEdns0() == nil {
			reply.SetEdns0(1232, opt.Do())
		}
		out.WriteMsg(reply)
	})
	server.ReadTimeout = waitLimit // by default it hangs up if a handshake and a question take 2 s
	started := make(chan struct{})
	server.NotifyStartedFunc = func() { close(started) }
	go server.ActivateAndServe()
	<-started
	w.t.Cleanup(func() { server.Shutdown() })
}

func (w *world) replyTo(q question) *dns.Msg {
	if lie := w.lie.Load(); lie != nil && *lie != nil {
		if reply := (*lie)(q); reply != nil {
			return reply
		}
	}
	if q.host == trueAddress || q.host == falseAddress {
		return sure(dns.RcodeRefused, nil, nil)
	}
	if q.host == evilServer {
		labels := dns.SplitDomainName(q.name)
		return forged(q, strings.Join(labels[max(0, len(labels)-2):], ".")+".")
	}
	return q.as(q.host)
}

func (w *world) tell(l lie) { w.lie.Store(&l) }

// heardSuch returns the questions of some kind that the mock servers got.
func (w *world) heardSuch(such func(question) bool) []question {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.heard), func(q question) bool { return !such(q) })
}

// follow starts "halden resolver" for a network's zone, which the guard will then guard.
func follow(t testing.TB, near *namespace, n *network, index int, flags ...string) (p *process, zone string) {
	server, listen := fmt.Sprintf("127.0.0.1:%d", 8080+index), fmt.Sprintf("127.0.0.1:%d", 5300+index)
	listener := near.listen(server)
	t.Cleanup(func() { listener.Close() })
	go relayTo(n.backstage, listener)
	dir := newFolder()
	p = near.start(t, dir, append([]string{"halden", "resolver", "--roster", n.dir + "/net/roster", "--server", "http://" + server, "--listen", listen, "--data", dir + "/data"}, flags...)...)
	eventually(t, func() error {
		reply, err := exchange(near, "tcp", listen, new(dns.Msg).SetQuestion(n.apex, dns.TypeNS))
		if err != nil || reply.Rcode != dns.RcodeSuccess {
			return fmt.Errorf("halden resolver does not answer: %v\n%s", err, p.log())
		}
		return nil
	})
	return p, fmt.Sprintf("[[zone]]\nname = %q\nserver = %q", n.apex, listen)
}

func (w *world) follow(n *network, flags ...string) {
	p, zone := follow(w.t, w.near, n, len(w.zones), flags...)
	w.copies, w.zones = append(w.copies, p), append(w.zones, zone)
}

// relayTo carries connections to a network's first replica.
func relayTo(backstage *namespace, listener net.Listener) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := backstage.connect("tcp", networkAddress)
		if err != nil {
			client.Close()
			continue
		}
		pipe := func(to, from net.Conn) {
			io.Copy(to, from)
			to.Close()
		}
		go pipe(client, server)
		go pipe(server, client)
	}
}

// install writes the guard's file with some more settings, and routes the resolver's packets. A flush adds a line to a file.
func (w *world) install(settings ...string) {
	w.guard.stop()
	head := []string{fmt.Sprintf("user = %q", w.kind.user), fmt.Sprintf(`flush = ["sh", "-c", "echo >>%s/flushes"]`, w.dir)}
	write(w.dir+"/guard.toml", slices.Concat(head, settings, w.zones)...)
	w.near.sh("halden guard install --config %s/guard.toml --for %s", w.dir, guardsUser)
}

// startGuard starts it anew, with no memory. It is not root, as under its unit. Its one capability is for machines
// without udev, where only root may open /dev/net/tun.
func (w *world) startGuard() {
	w.guard.stop()
	w.guard = w.near.start(w.t, w.dir, "setpriv", "--reuid", guardsUser, "--pdeathsig", "KILL", "--inh-caps=+dac_override", "--ambient-caps=+dac_override",
		"halden", "guard", "--config", "guard.toml")
	w.awaitLog(w.guard, " zone=")
}

func (w *world) awaitLog(p *process, want string) {
	w.t.Helper()
	if err := p.awaitLog(want); err != nil {
		w.t.Fatal(err)
	}
}

// stopGuard waits until the kernel has noticed.
func (w *world) stopGuard() {
	w.guard.stop()
	eventually(w.t, func() error {
		_, err := w.near.run("sh", "-c", "! { ip route list table 5353; ip -6 route list table 5353; } | grep halden0 | grep -v linkdown")
		return err
	})
}

// newGuardedWorld has the guard for tld., and no resolver yet.
func newGuardedWorld(t testing.TB, k *kind, settings ...string) *world {
	w := newWorld(t, k)
	w.follow(tldNetwork())
	w.install(settings...)
	w.startGuard()
	return w
}

// ask returns "true", "FALSE" or "other" for an address, and else a code, with "+AD" if the resolver vouches for it. A type may follow the name, after a space.
func (w *world) ask(text string) string {
	name, rrtype, _ := strings.Cut(text, " ")
	q := new(dns.Msg).SetQuestion(dns.Fqdn(name), dns.StringToType[cmp.Or(rrtype, "A")])
	q.AuthenticatedData = true
	reply, err := exchange(w.near, "tcp", resolverAddress, q)
	if err != nil {
		return err.Error()
	}
	verdict := dns.RcodeToString[reply.Rcode]
	if reply.Rcode == dns.RcodeSuccess && len(reply.Answer) == 0 {
		verdict = "NODATA"
	}
	for _, rr := range reply.Answer {
		// Knot Resolver leaves the address of a bogus alias's target in its SERVFAIL, without the alias.
		isStray := reply.Rcode == dns.RcodeServerFailure && rr.Header().Name != q.Question[0].Name && len(reply.Answer) == 1
		if a, ok := rr.(*dns.A); ok && !isStray {
			verdict = cmp.Or(map[string]string{trueAddress: "true", falseAddress: "FALSE"}[a.A.String()], "other")
		}
	}
	if reply.AuthenticatedData && reply.Rcode != dns.RcodeServerFailure {
		verdict += "+AD"
	}
	return verdict
}

// expect asks in turn. Each line is a question, "=", and its verdict.
func (w *world) expect(lines ...string) {
	w.t.Helper()
	for _, line := range lines {
		question, want, _ := strings.Cut(line, "=")
		if have := w.ask(question); have != want {
			w.t.Errorf("%s: %s, want %s", question, have, want)
		}
	}
}

// get returns the status and the text of one of the guard's pages.
func (w *world) get(path string) (int, string) {
	client := http.Client{Transport: &http.Transport{DialContext: w.near.dialContext, DisableKeepAlives: true}}
	response, err := client.Get("http://" + guard.DefaultHTTP + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// awaitReadiness waits until /readyz says something. It says "guarding" only with status 200.
func (w *world) awaitReadiness(query, want string) {
	w.t.Helper()
	eventually(w.t, func() error {
		status, text := w.get("/readyz" + query)
		if !strings.Contains(text, want) || (status == http.StatusOK) != (want == "guarding") {
			return fmt.Errorf("/readyz%s: %d %s, want %q", query, status, text, want)
		}
		return nil
	})
}
