package stories

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
)

var everyday = []string{
	"www.bank.tld=true+AD", "www.sub.bank.tld=true+AD", "absent.sub.bank.tld=NXDOMAIN+AD", "large.bank.tld TXT=NOERROR+AD", "bank.tld DS=NOERROR+AD",
	"www.open.tld=true", "www.hosted.tld=true", "direct.tld=true+AD", "absent.tld=NXDOMAIN+AD", "tld SOA=NOERROR+AD",
	// What Unbound misread in a copy of its own (F2052), or could not ask a stub (F2661).
	"absent.empty.tld=NXDOMAIN+AD", "absent.b.wild.tld=NXDOMAIN+AD", "glue.tld TXT=NOERROR", "tld NS=NOERROR+AD",
	// Outside the zone, next to it, and into it.
	"www.example=true", "tld0=NXDOMAIN+AD", "tld DS=NOERROR+AD", "bank.example=true", "www.glued=true",
	// Children on the registry's own server.
	"www.same.tld=true+AD", "up.same.tld=true+AD", "gone.same.tld=NXDOMAIN+AD", "over.same.tld=true+AD", "www.plain.tld=true", "www.alias.tld=true",
	"lame.tld DS=NOERROR+AD",
	// A child that names other servers than the registry does.
	"a.moved.tld=true", "moved.tld NS=NOERROR", "b.moved.tld=true", "c.moved.tld=true",
}

func (w *world) expectEveryday() {
	w.t.Helper()
	w.expect(everyday...)
	// Knot Resolver gives up whenever it picks the lame server first, with or without the guard.
	if w.kind != kresd {
		w.expect("www.lame.tld=true+AD")
	}
}

func TestEveryday(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		for title, s := range map[string]settings{
			"defaults":              {},
			"whole names":           {wholeNames: true},
			"IPv6":                  {ipv6: true},
			"a stub and an anchor":  {stub: true, anchor: true},
			"random case, a source": {source: secondAddress, more: map[*kind]string{unbound: "use-caps-for-id: yes"}},
		} {
			t.Log(title)
			w.startGuard()
			w.startResolver(s)
			w.expectEveryday()
			w.awaitReadiness("", "guarding")
		}
	})
}

func TestEverydayWithALightResolver(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(tldNetwork(), "--light")
		w.install()
		w.startGuard()
		w.startResolver(settings{})
		w.expectEveryday()
		w.awaitReadiness("", "guarding")
		if have := w.play(stories[0], stories[0].lie); have != "SERVFAIL" {
			t.Errorf("%s: %s", stories[0].title, have)
		}
	})
}

func TestTheRootAloneAndWithAZoneInIt(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newWorld(t, k)
		w.follow(rootNetwork())
		w.install()
		w.startGuard()
		w.startResolver(settings{})
		w.expectEveryday()
		w.awaitReadiness("", "guarding")
		w.awaitReadiness("?zone=tld.", "has no zone")
		byRoot := story{name: "www.bank.tld", lie: as("root answers")}
		if have := w.play(byRoot, byRoot.lie); have != "SERVFAIL" {
			t.Errorf("the root's key answers everywhere: %s", have)
		}

		w.follow(tldNetwork())
		w.install()
		if have := w.play(stories[0], stories[0].lie); have != "SERVFAIL" {
			t.Errorf("%s: %s", stories[0].title, have)
		}
		w.tell(nil)
		w.startResolver(settings{})
		w.expectEveryday()
		w.awaitReadiness("", "guarding")
		if asked := w.heardSuch(func(q question) bool { return q.host == rootServer }); len(asked) > 0 {
			t.Errorf("the root's server was asked about %s", asked[0].name)
		}
	})
}

// The resolver remembers servers of which the new guard knows nothing.
func TestTheGuardForgets(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.startResolver(settings{})
		w.expect("www.sub.bank.tld=true+AD", "a.hosted.tld=true", "a.moved.tld=true", "moved.tld NS=NOERROR", "b.moved.tld=true")
		w.startGuard()
		w.expect("other.sub.bank.tld=true+AD", "x.sub.bank.tld=NXDOMAIN+AD", "b.hosted.tld=true", "c.moved.tld=true", "www.open.tld=true", "www.same.tld=true+AD")
	})
}

// startForwarder runs an ordinary resolver among the mock servers.
func (w *world) startForwarder() {
	dir := newFolder()
	writeHints(dir)
	file := write(dir+"/unbound.conf", `server: username: "" chroot: "" pidfile: "" use-syslog: no do-ip6: no root-hints: hints access-control: 0.0.0.0/0 allow`,
		unboundPatience,
		"interface: "+forwarder, "directory: "+dir)
	check(w.far.start(w.t, dir, "unbound", "-d", "-c", file).awaitLog("start of service"))
}

func TestForwarders(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.startForwarder()
		oneZone, all := settings{forward: "moved.tld.", forwardTo: forwarder}, settings{forward: ".", forwardTo: forwarder}

		// F1254: a forwarder that is not declared cannot answer for the zone.
		w.startResolver(oneZone)
		if have := w.ask("a.moved.tld"); have != "SERVFAIL" && have != "REFUSED" {
			t.Errorf("through a forwarder that is not declared: %s", have)
		}
		w.awaitLog(w.guard, "declare it under pass")
		w.expect("www.bank.tld=true+AD")
		w.startResolver(all)
		w.expect("www.example=true", "www.bank.tld=SERVFAIL", "www.open.tld=SERVFAIL")

		w.install(`pass = ["` + forwarder + `"]`)
		w.startGuard()
		w.startResolver(oneZone)
		w.expect("a.moved.tld=true", "www.bank.tld=true+AD")
		w.awaitReadiness("", "guarding")

		w.startResolver(all)
		w.startGuard()
		w.expect("www.example=true", "www.bank.tld=true+AD")
		w.awaitReadiness("", "do not pass the guard")
	})
}

func TestBINDAsASecondary(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		secondaryOf := func(zone string) settings {
			return settings{more: map[*kind]string{bind: fmt.Sprintf(`zone %q { type secondary; primaries { %s; }; };`, zone, hoster)}}
		}
		w.startResolver(secondaryOf("copy.example"))
		w.awaitLog(w.resolver, "Transfer status: success")

		w.startResolver(secondaryOf("hosted.tld"))
		w.awaitLog(w.guard, "cannot check a transfer")
		if asked := w.heardSuch(func(q question) bool { return q.rrtype == dns.TypeAXFR }); len(asked) > 0 {
			t.Errorf("a transfer of %s left", asked[0].name)
		}

		w.install(`pass = ["` + hoster + `/31"]`)
		w.startGuard()
		w.startResolver(secondaryOf("hosted.tld"))
		w.awaitLog(w.resolver, "Transfer status: success")
	}, bind)
}

// A signature by TSIG covers a message's bytes.
func TestTSIGPasses(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		const secret = "c2VjcmV0c2VjcmV0c2VjcmV0"
		server := &dns.Server{PacketConn: w.far.listenUDP(forwarder + ":53"), TsigSecret: map[string]string{"key.": secret}}
		server.Handler = dns.HandlerFunc(func(out dns.ResponseWriter, q *dns.Msg) {
			reply := sure(dns.RcodeSuccess, records("copy.example."+soaData), nil).SetReply(q)
			if out.TsigStatus() == nil {
				out.WriteMsg(reply.SetTsig("key.", dns.HmacSHA256, 300, time.Now().Unix()))
			}
		})
		go server.ActivateAndServe()
		defer server.PacketConn.Close()
		for _, opcode := range []string{"query", "notify"} {
			out, err := w.digAs(k.user, "-y", "hmac-sha256:key.:"+secret, "+opcode="+opcode, "@"+forwarder, "copy.example", "SOA")
			if err != nil || !strings.Contains(out, "status: NOERROR") || strings.Contains(out, "verify") {
				t.Errorf("%s: %v\n%s", opcode, err, out)
			}
		}
	}, bind)
}

func TestOtherNamesResolveWithoutTheLog(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.startResolver(settings{})
		w.expect("www.bank.tld=true+AD")
		w.copies[0].cmd.Process.Signal(syscall.SIGSTOP)
		w.expect("www.example=true", "tld0=NXDOMAIN+AD")
		w.copies[0].stop()
		time.Sleep(time.Second) // after which the guard would ask about the delegation again
		w.expect("a.many.example=true", "www.glued=true", "www.sub.bank.tld=true+AD", "www.open.tld=SERVFAIL")
		w.awaitReadiness("", "halden resolver for tld.")

		w.startGuard()
		w.startResolver(settings{})
		w.expect("www.example=true", "tlc0=NXDOMAIN+AD", "www.bank.tld=SERVFAIL")
	})
}

func TestChangesAndRollovers(t *testing.T) {
	need(t)
	t.Parallel()
	in := theInternet()
	ksk, zsk := newKSK("tld."), newKey("tld.", "ECDSAP256SHA256")
	nextKSK, nextZSK := newKSK("tld."), newKey("tld.", "ECDSAP256SHA256")
	edKSK, edZSK := newKey("tld.", "ED25519", "-f", "KSK"), newKey("tld.", "ED25519")
	lines, serial := slices.Clone(in.tldLines), 0
	version := func(signing []*key, onlyListed []*key, flags ...string) zoneFile {
		serial++
		all := slices.Clone(lines)
		for _, k := range slices.Concat(signing, onlyListed) {
			all = append(all, k.public.String())
		}
		z := plainZone("tld.", all...)
		write(z.path, strings.Replace(string(must(os.ReadFile(z.path))), "h.root. 1 ", fmt.Sprintf("h.root. %d ", serial), 1))
		return z.signedBy(signing, flags...)
	}
	log := newNetwork(t, version([]*key{ksk, zsk}, nil))
	var worlds []*world
	for _, k := range kinds {
		w := newWorld(t, k)
		w.follow(log)
		w.install()
		w.startGuard()
		worlds = append(worlds, w)
	}
	// step publishes a version, gives the root's server some DS records, and then plays with each resolver.
	step := func(title string, z zoneFile, listed []*key, play func(*world)) {
		t.Log(title)
		if z.path != "" {
			check(log.submit("--zone", z.path, "--serial", "keep"))
		}
		var set []string
		for _, k := range listed {
			set = append(set, k.ds())
		}
		var plays sync.WaitGroup
		for _, w := range worlds {
			w.tell(at(rootServer, "tld.", func(question) *dns.Msg { return sure(dns.RcodeSuccess, in.root.sign(set...), nil) }))
			plays.Go(func() {
				check(retry(func() error { return w.hasSerial(serial) }))
				play(w)
			})
		}
		plays.Wait()
	}
	cold := func(w *world) {
		w.startResolver(settings{})
		w.expect("www.bank.tld=true+AD", "a.hosted.tld=true", "www.open.tld=true", "direct.tld=true+AD", "tld DS=NOERROR+AD")
	}
	step("the next ZSK is published", version([]*key{ksk, zsk}, []*key{nextZSK}), []*key{ksk}, cold)
	step("it signs", version([]*key{ksk, nextZSK}, []*key{zsk}), []*key{ksk}, func(w *world) {
		// The resolver is warm.
		w.expect("www.same.tld=true+AD", "absent.tld=NXDOMAIN+AD")
	})
	step("the parent lists the next KSK before the zone does", zoneFile{}, []*key{ksk, nextKSK}, cold)
	step("both KSKs sign, and the parent has the old one", version([]*key{ksk, nextKSK, nextZSK}, nil), []*key{ksk}, cold)
	step("the parent has the new one", zoneFile{}, []*key{nextKSK}, cold)
	step("a second algorithm signs too", version([]*key{nextKSK, nextZSK, edKSK, edZSK}, nil), []*key{nextKSK}, cold)
	step("it signs alone, with NSEC3", version([]*key{edKSK, edZSK}, nil, "-3", "-", "-H", "0"), []*key{edKSK}, cold)

	lines = slices.DeleteFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "open NS") || strings.HasPrefix(line, "hosted NS")
	})
	lines = append(slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "ns.open") }), "open NS ns.host.example.")
	step("one child moves, and another is taken down", version([]*key{edKSK, edZSK}, nil, "-3", "-", "-H", "0"), []*key{edKSK}, func(w *world) {
		time.Sleep(time.Second) // for which the guard goes by the delegation that it has
		// The resolver still has the old delegations. Only the new server has this name.
		w.expect("new.open.tld=true")
		if have := w.ask("b.hosted.tld"); have == "true" {
			t.Errorf("%s: a name of the child that was taken down resolves", w.kind.name)
		}
	})
}

// hasSerial returns nil once the first "halden resolver" has that version.
func (w *world) hasSerial(serial int) error {
	reply, err := exchange(w.near, "tcp", "127.0.0.1:5300", new(dns.Msg).SetQuestion("tld.", dns.TypeSOA).SetEdns0(1232, true))
	if err != nil || len(reply.Answer) == 0 || reply.Answer[0].(*dns.SOA).Serial != uint32(serial) {
		return fmt.Errorf("want serial %d, have %v, %v\n%s", serial, reply, err, w.copies[0].log())
	}
	return nil
}

func TestObserving(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k, "observe = true")
		w.startResolver(settings{})
		w.expectEveryday()
		w.awaitReadiness("", "only observes")
		if _, metrics := w.get("/metrics"); !strings.Contains(metrics, "differing_replies_total 0\n") || strings.Contains(metrics, "observed_replies_total 0\n") {
			t.Errorf("after honest answers:\n%s", metrics)
		}

		for _, s := range []struct {
			story
			verdict, report string
		}{
			{story{name: "www.bank.tld", lie: at(registry, "bank.tld.", as("registry answers"))}, "FALSE+AD", "does not lead to this server"},
			{story{name: "www.bank.tld", lie: rootSays(noDS)}, "FALSE", "denies the zone's DS record"},
			{story{name: "www.open.tld", lie: at(registry, "open.tld.", func(q question) *dns.Msg {
				reply := q.as(registry)
				reply.Extra = records("ns.open.tld. A " + evilServer)
				return reply
			})}, "FALSE", "gives ns.open.tld. the address " + evilServer},
		} {
			if have := w.play(s.story, s.lie); have != s.verdict {
				t.Errorf("%s: %s, want %s", s.report, have, s.verdict)
			}
			w.awaitLog(w.guard, s.report)
		}

		w.tell(nil)
		w.stopGuard()
		w.expect("www.example=true")
	})
}

func TestFallingBackWhileTheLogIsSilent(t *testing.T) {
	withEach(t, func(t *testing.T, k *kind) {
		w := newGuardedWorld(t, k)
		w.copies[0].stop()
		dir := newFolder()
		silent := w.near.start(t, dir, "halden", "resolver", "--roster", tldNetwork().dir+"/net/roster", "--server", "http://127.0.0.1:8099",
			"--data", dir+"/data", "--max-age", "2s", "--on-stale", "dnssec")
		w.awaitLog(silent, "NOT PROTECTED")
		w.startResolver(settings{})
		w.expect("www.bank.tld=true+AD", "direct.tld=true+AD")
		w.awaitReadiness("", "falls back to ordinary DNSSEC")
	})
}
