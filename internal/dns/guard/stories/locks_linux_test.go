package stories

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func (w *world) digAs(user string, args ...string) (string, error) {
	return w.near.run(append([]string{"setpriv", "--reuid", user, "dig", "-r", "+norecurse", "+tries=1", "+time=30"}, args...)...)
}

// ways are those by which a resolver's packets may leave.
var ways = [][]string{{"@" + bankServer}, {"@" + bankIPv6}, {"@" + bankServer, "+tcp"}, {"@" + bankIPv6, "+tcp"}, {"@" + bankServer, "-b", secondAddress, "+tcp"}}

// What happens to a question that the bank's server answers with the registry's key.
const (
	leaks   = "leaks"
	guarded = "is guarded"
	held    = "is held"
)

func (w *world) fateOf(user string, way ...string) string {
	out, err := w.digAs(user, append(way, "+dnssec", "www.bank.tld")...)
	switch {
	case strings.Contains(out, falseAddress):
		return leaks
	case err == nil && strings.Contains(out, "status: SERVFAIL"):
		return guarded
	case err != nil:
		return held
	}
	return out
}

func (w *world) expectFate(when, user, want string) {
	w.t.Helper()
	for _, way := range ways {
		if have := w.fateOf(user, way...); have != want {
			w.t.Errorf("%s, a question by %s with %v %s, want: %s", when, user, way, have, want)
		}
	}
}

func (w *world) expectFlushes(when string, want int) {
	w.t.Helper()
	if have := len(must(os.ReadFile(w.dir + "/flushes"))); have != want {
		w.t.Errorf("%s, there have been %d flushes, want %d", when, have, want)
	}
}

const (
	everySetting = "ip rule; ip -6 rule; ip route list table all; ip -6 route list table all; ip -brief address; nft list ruleset"
	deleteRules  = "for f in -4 -6; do while ip $f rule delete priority 53 2>/dev/null; do :; done; done"
)

func TestTheLocks(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(tldNetwork())
		w.tell(as("registry answers"))
		const onThisMachine = "127.0.0.53"
		w.serve(bankServer, "udp", &dns.Server{PacketConn: w.near.listenUDP(onThisMachine + ":53")})
		expectUnread := func(when, want string) {
			for _, way := range [][]string{{"@" + bankServer, "+tls"}, {"@" + onThisMachine}} {
				if have := w.fateOf(k.user, way...); have != want {
					t.Errorf("%s, a question with %v %s", when, way, have)
				}
			}
		}
		w.expectFate("at first", k.user, leaks)
		expectUnread("at first", leaks)
		before := w.near.sh(everySetting)

		w.install()
		w.expectFlushes("after the first install", 1)
		w.expectFate("before the guard has started", k.user, held)
		w.startGuard()
		w.expectFate("with the guard", k.user, guarded)
		w.expectFate("with the guard", "nobody", leaks)
		expectUnread("with the guard", held)

		w.install()
		w.expectFlushes("after a plain restart", 1)
		w.startGuard()

		w.near.sh("nft flush ruleset")
		w.awaitLog(w.guard, "nftables table is missing")
		w.stopGuard()
		w.expectFate("without the nftables table or the guard", k.user, held)
		w.install()
		w.expectFlushes("after the nftables table was put back", 2)
		w.startGuard()

		w.near.sh(deleteRules)
		w.expectFate("without the rules", k.user, held)
		w.awaitLog(w.guard, "rules are missing")
		w.install()
		w.expectFlushes("after the rules were put back", 3)
		w.startGuard()
		w.expectFate("after the repairs", k.user, guarded)

		w.install(fmt.Sprintf("pass = [%q, %q, %q]", bankServer, bankIPv6, onThisMachine))
		w.expectFlushes("after a change of the file", 4)
		w.expectFate("once the server is declared", k.user, leaks)
		expectUnread("once the servers are declared", leaks)

		w.near.sh("halden guard remove; halden guard remove")
		w.expectFate("at last", k.user, leaks)
		if after := w.near.sh(everySetting); after != before {
			t.Errorf("before the install:\n%s\nand after the removal:\n%s", before, after)
		}
	}, unbound)
}

func TestBehindAFirewallThatLetsInOnlyReplies(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.near.sh(`nft 'add table inet host; add chain inet host in { type filter hook input priority 0; policy drop; };
			add rule inet host in iifname lo accept; add rule inet host in ct state established,related accept; add rule inet host in meta l4proto ipv6-icmp accept'`)
		w.tell(as("registry answers"))
		w.expectFate("behind a firewall", k.user, guarded)
	}, unbound)
}

// F5026: the kernel routes a packet again once a firewall has changed it, and then without its user.
func TestBehindAFirewallThatMarksPackets(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.tell(as("registry answers"))
		for _, change := range []string{"meta mark set 7", "ip dscp set ef"} {
			w.near.sh(`nft 'add table inet qos; flush table inet qos; add chain inet qos out { type route hook output priority mangle; }; add rule inet qos out %s'`, change)
			w.expectFate("with "+change, k.user, guarded)
			if have := w.fateOf(k.user, "@"+bankServer, "-b", secondAddress); have != guarded {
				t.Errorf("with %s, a question over UDP from a source address %s", change, have)
			}
		}

		// Another program's routing rule takes the packets after the guard's has passed them.
		w.near.sh(`ip rule add priority 10 from %s uidrange 0-0 table main`, secondAddress)
		if have := w.fateOf(k.user, "@"+bankServer, "-b", secondAddress, "+time=1"); have != held {
			t.Errorf("with an earlier rule, a question %s", have)
		}
	}, unbound)
}

// F5035
func TestNoFirewallsRulePassesForTheLock(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.near.sh(`nft 'flush ruleset; add table inet host; add chain inet host out { type filter hook output priority 0; };
			add rule inet host out ip daddr 169.254.0.0/16 drop'`)
		w.awaitLog(w.guard, "nftables table is missing")
	}, unbound)
}

func TestAMachineThatGainsIPv6(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(tldNetwork())
		w.tell(as("registry answers"))
		w.near.sh("ip address delete 2001:db8:1::2/64 dev near")
		w.install()
		w.startGuard()
		if have := w.fateOf(k.user, "@"+bankIPv6); have != held {
			t.Errorf("without an address, a question over IPv6 %s", have)
		}
		w.near.sh("ip address add 2001:db8:1::2/64 dev near nodad; ip -6 route replace default via 2001:db8:1::1")
		w.awaitLog(w.guard, "does not fit the machine's addresses")
		w.install()
		w.startGuard()
		w.expectFate("with an address", k.user, guarded)
		w.expectFlushes("at last", 1)
	}, unbound)
}

// F5043
func TestAMachineWhereNewDevicesGetNoIPv6(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(tldNetwork())
		w.tell(as("registry answers"))
		w.near.sh("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6")
		w.install()
		w.startGuard()
		w.expectFate("without IPv6 by default", k.user, guarded)
	}, unbound)
}

// F5045: a SERVFAIL would pass for the word of a near server.
func TestAQuestionWithoutARouteBounces(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.near.sh("ip route delete default; ip -6 route delete default")
		for _, server := range []string{bankServer, bankIPv6} {
			if out, _ := w.digAs(k.user, "@"+server, "www.example"); !strings.Contains(out, "connection refused") {
				t.Errorf("a question to %s gets:\n%s", server, out)
			}
		}
	}, unbound)
}

// F5045: the kernel then refuses a question to a public address at once.
func TestAMachineWithOnlyAPrivateIPv6Address(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(tldNetwork())
		w.tell(as("registry answers"))
		w.near.sh("ip -6 route delete default; ip address delete 2001:db8:1::2/64 dev near; ip address add fd00:1::2/64 dev near nodad")
		w.far.sh("ip address add fd00:1::1/64 dev far nodad")
		w.serve(bankServer, "udp", &dns.Server{PacketConn: w.far.listenUDP("[fd00:1::1]:53")})
		w.install()
		w.startGuard()
		expectRoute := func(want bool) {
			route, _ := w.near.run("sh", "-c", "ip route get "+bankIPv6+" uid $(id -u "+k.user+") ipproto udp dport 53")
			if strings.Contains(route, "halden0") != want {
				t.Errorf("the resolver's route is: %s", route)
			}
		}
		expectRoute(false)
		if out, _ := w.digAs(k.user, "@fd00:1::1", "www.example"); !strings.Contains(out, "status: ") {
			t.Errorf("a question to a private address gets:\n%s", out)
		}

		w.near.sh("ip route add 2001:db8:53::/48 via fd00:1::1")
		w.awaitLog(w.guard, "does not fit the machine's addresses")
		w.install()
		w.startGuard()
		expectRoute(true)
		w.expectFate("with a route", k.user, guarded)
	}, unbound)
}

// F5050
func TestASourceAddressFromAPrefix(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		const prefix = "2001:db8:99::/64"
		w.near.sh("ip route add local %s dev lo", prefix)
		w.far.sh("ip route add %s via 2001:db8:1::2", prefix)
		w.tell(func(q question) *dns.Msg {
			if q.host == bankServer {
				return sure(dns.RcodeRefused, nil, nil)
			}
			return nil
		})
		more := "ip-freebind: yes outgoing-interface: " + nearAddress + " outgoing-interface: " + prefix
		w.startResolver(settings{ipv6: true, more: map[*kind]string{unbound: more}})
		w.expect("www.bank.tld=true+AD")
	}, unbound)
}

func TestReadinessProvesThatTheResolversPacketsPass(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.awaitReadiness("", "the DNS resolver: it does not answer")

		// A resolver denies a name by itself, from the denial of a neighbour. A new guard has seen nothing.
		w.startResolver(settings{})
		w.expect("halden.tld=NXDOMAIN+AD", "nic.tld=other+AD", "nic.tld AAAA=NODATA+AD")
		w.startGuard()
		w.awaitReadiness("?zone=tld", "guarding")

		other := *k
		other.user = "nobody"
		w.kind = &other
		w.startResolver(settings{})
		w.startGuard()
		w.expect("www.bank.tld=true+AD")
		w.awaitReadiness("", "do not pass the guard")
	})
}

// F3002: Unbound had a copy of the root before it had the guard. It still asks the children, and its primary for the serial.
func TestAResolverWithItsOwnCopyIsNotReady(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(rootNetwork())
		w.install()
		w.startGuard()
		older := write(newFolder()+"/root.zone", strings.Replace(string(must(os.ReadFile(w.rootZone.path))), "h.root. 1 1800 900", "h.root. 0 1 1", 1))
		w.startResolver(settings{more: map[*kind]string{unbound: "auth-zone: name: . for-downstream: no primary: " + rootServer + " zonefile: " + older}})
		w.awaitLog(w.guard, "cannot check a transfer")
		w.expect("www.bank.tld=true+AD")
		if status, _ := w.get("/readyz"); status == http.StatusOK {
			t.Error("it is ready")
		}
		w.awaitReadiness("", "do not pass the guard")
	}, unbound)
}

func TestSpoofers(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		// It sees a question, and knows the resolver's own port and ID as well.
		const port, id = 40053, 4711
		server := w.far.listenUDP(forwarder + ":53")
		defer server.Close()
		go func() {
			buffer := make([]byte, dns.MaxMsgSize)
			for {
				n, from, err := server.ReadFrom(buffer)
				var q dns.Msg
				if err != nil || q.Unpack(buffer[:n]) != nil {
					return
				}
				name := q.Question[0].Name
				lie := sure(dns.RcodeSuccess, records(name+" A "+falseAddress), nil).SetReply(&q)
				if name == "guessed.example." {
					lie.Id++
					server.WriteTo(must(lie.Pack()), from)
				} else {
					lie.Id = id
					for _, address := range []string{"169.254.53.53", secondAddress} {
						server.WriteTo(must(lie.Pack()), net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(address), port)))
					}
				}
				server.WriteTo(must(sure(dns.RcodeSuccess, records(name+" A "+trueAddress), nil).SetReply(&q).Pack()), from)
			}
		}()
		w.far.sh("ip route add 169.254.53.53 via %s", nearAddress)
		for _, source := range []string{"0.0.0.0", secondAddress} {
			out, err := w.digAs(k.user, "@"+forwarder, "-b", fmt.Sprintf("%s#%d", source, port), fmt.Sprintf("+qid=%d", id), "direct.example")
			if err != nil || !strings.Contains(out, trueAddress) {
				t.Errorf("from %s, with a reply sent straight to the resolver: %v\n%s", source, err, out)
			}
		}
		out, err := w.digAs(k.user, "@"+forwarder, "+ignore", "guessed.example")
		if err != nil || !strings.Contains(out, "flags: qr tc") || strings.Contains(out, falseAddress) {
			t.Errorf("after a wrong guess: %v\n%s", err, out)
		}

		// Of 200 ports drawn from 64,512, the chance of 20 repeats, or of under 40 on either side of 32,768, is below 1e-15.
		w.startResolver(settings{source: secondAddress, more: map[*kind]string{unbound: "use-caps-for-id: yes"}})
		for i := range 200 {
			w.expect(fmt.Sprintf("n%d.many.example=true", i))
		}
		ports, ids, low, mixedCase := map[uint16]bool{}, map[uint16]bool{}, 0, 0
		for _, q := range w.heardSuch(func(q question) bool { return q.in("many.example.") }) {
			ports[q.from.Port()], ids[q.Id] = true, true
			if q.from.Port() < 1<<15 {
				low++
			}
			if q.Question[0].Name != q.name {
				mixedCase++
			}
			if q.from.Addr().String() != secondAddress {
				t.Fatalf("a question came from %v", q.from)
			}
		}
		if len(ports) < 180 || len(ids) < 180 || low < 40 || len(ports)-low < 40 || mixedCase < 180 {
			t.Errorf("%d ports, of which %d are low; %d IDs; %d names in mixed case", len(ports), low, len(ids), mixedCase)
		}
	}, unbound)
}

// The guard sees neither a zone file nor a change of the root's anchor. The zone's own anchor covers those.
func TestWhatOnlyATrustAnchorStops(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		rootCopy := story{name: "www.bank.tld"}
		rootCopy.settings.more = map[*kind]string{unbound: "auth-zone: name: . for-downstream: no zonefile: " + w.grandZone.path}
		if have := w.play(rootCopy, nil); have != "FALSE+AD" {
			t.Errorf("a false copy of the root, without the anchor: %s", have)
		}
		rootCopy.settings.anchor = true
		if have := w.play(rootCopy, nil); have != "SERVFAIL" {
			t.Errorf("a false copy of the root, with the anchor: %s", have)
		}

		revoked := *w.root
		revoked.public = dns.Copy(w.root.public).(*dns.DNSKEY)
		revoked.public.Flags |= dns.REVOKE
		revoke := both(onPath(forging("bank.tld.")), func(q question) *dns.Msg {
			if q.name != "." || q.rrtype != dns.TypeDNSKEY {
				return nil
			}
			return sure(dns.RcodeSuccess, revoked.sign(revoked.public.String()), nil)
		})
		for anchor, want := range map[bool]string{false: "FALSE", true: "SERVFAIL"} {
			file := write(newFolder()+"/root.key", w.root.ds())
			check(os.Chmod(file, 0o666))
			s := story{name: "direct.tld", settings: settings{anchor: anchor, rootKeyFile: file}}
			w.play(s, nil)
			w.expect("example DS=NODATA+AD")
			w.play(s, revoke)
			w.ask("example DS")
			if have := w.ask("www.bank.tld"); have != want {
				t.Errorf("the root revokes its key, and the anchor is %v: %s, want %s", anchor, have, want)
			}
		}
	}, unbound)
}
