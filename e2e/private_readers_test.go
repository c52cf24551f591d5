package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/ops/alert"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

// goPrivate has a site's readers take the zone from a private log, and returns the flags with which a resolver does.
func (s *site) goPrivate() (*testprivate.Registry, []string) {
	r := testprivate.NewRegistry(s.t, s.log.Ledger.Head().Snapshot, 0)
	s.servers = r.Server
	write(s.t, s.path("roster"), string(r.Log.Network.Roster.Bytes()))
	return r, []string{"--oracle", r.Oracle, "--sign-with", s.localKey()}
}

// asLocallySigned returns a gist with the TTLs that local signing gives.
func asLocallySigned(g gist) gist {
	var records []string
	for _, line := range g.records {
		words := strings.Split(line, "\t")
		if len(words[1]) > 3 || len(words[1]) == 3 && words[1] > "240" {
			words[1] = "240"
		}
		records = append(records, strings.Join(words, "\t"))
	}
	g.records = records
	return g.with(gist{})
}

func TestAnswersFromAPrivateLogAreThoseOfKnot(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "nsd", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	onDrawnZones(t, func(s *site, names []string) {
		z := s.log.Ledger.Head().Snapshot
		knot, nsd := stockServers["Knot"].follow(s.t, []*snapshot.Snapshot{z}), stockServers["NSD"].follow(s.t, []*snapshot.Snapshot{z})
		_, flags := s.goPrivate()
		s.startSigning(flags...)
		whole := s.primary
		s.startSigning(append(flags, "--light")...)
		awaitText(s.t, "true", func() string { return fmt.Sprint(knot.serves(z) && nsd.serves(z)) })
		outcomes := map[string]int{}
		for _, name := range names {
			for _, rrtype := range []uint16{dns.TypeA, dns.TypeTXT, dns.TypeMX, dns.TypeNS, dns.TypeDS, dns.TypeCNAME, dns.TypeDNAME, dns.TypeSOA} {
				ask := func(server string) string {
					m, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, rrtype), server)
					return asLocallySigned(gistIn(must(m, err), s.apex)).String()
				}
				ours, light := ask(whole), ask(s.primary)
				switch {
				case ours != light:
					s.t.Fatalf("%s %v:\nwhole: %s\nlight: %s", name, dns.Type(rrtype), ours, light)
				case ours == ask(knot.address):
					outcomes["as Knot"]++
				case ours == ask(nsd.address): // the two differ over long chains of aliases
					outcomes["as NSD"]++
				default:
					s.t.Fatalf("%s %v:\nhalden: %s\nKnot: %s\nNSD: %s", name, dns.Type(rrtype), ours, ask(knot.address), ask(nsd.address))
				}
			}
		}
		s.t.Log(outcomes)
	})
}

// One child is honest. The server of another answers with the registry's key, and a third is taken down.
func TestStockResolversResolveThroughAPrivateLog(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "pdns_recursor", "nsd", "dig", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	for _, how := range []string{"--light=false", "--light"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", "opt-out", "")
			s.addChildren("opt-out")
			registry, flags := s.goPrivate()
			validators := s.startValidators(s.startSigning(append(flags, how)...))
			s.checkChildren(validators, true)
			registry.Publish("remove shop.tld.", "remove ns.shop.tld.")
			awaitText(t, "NXDOMAIN", func() string { return answerOf(askOverTCP(s.primary, "shop.tld.", dns.TypeNS)) })
			for kind, address := range validators {
				for _, name := range []string{"absent.tld.", "a.b.absent2.tld."} {
					if m := askOverTCP(address, name, dns.TypeA); m.Rcode != dns.RcodeNameError || !m.AuthenticatedData {
						t.Errorf("%s: %v", kind, m)
					}
				}
			}
		})
	}
}

// Objection 26. Unbound names each client to Halden by the lines of the guide.
func TestAClientOfUnboundGetsOnlyItsRationOfPasses(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, "tld.", "unsigned", "www TXT own\n")
	registry, flags := s.goPrivate()
	anchor := s.startSigning(append(flags, "--client-passes", "1")...)
	halden := strings.TrimSuffix(s.primary, ":53")
	_, rest, _ := strings.Cut(string(must(os.ReadFile("../docs/private-readers.md"))), "```unbound\n")
	guide, _, _ := strings.Cut(rest, "```")
	runUnbound(t, s.address, fmt.Sprintf("trust-anchor: %q aggressive-nsec: no", strings.ReplaceAll(anchor.String(), "\t", " ")),
		strings.ReplaceAll(guide, "127.0.0.1", halden)+"stub-zone: name: tld. stub-addr: "+halden)
	guesses, began, asked := 0, time.Now(), registry.Asked.Load()
	for ; guesses < 1000 && !strings.Contains(dig(s.address, fmt.Sprintf("guess%d.tld.", guesses), "+subnet=198.51.100.1/32"), "SERVFAIL"); guesses++ {
	}
	if spent := registry.Asked.Load() - asked; guesses < 10 || guesses == 1000 || spent > 31+int64(time.Since(began).Seconds()) {
		t.Errorf("%d guesses were answered, with %d passes", guesses, spent)
	}
	if said := dig(s.address, "www.tld.", "TXT", "+subnet=198.51.100.2/32"); !strings.Contains(said, `"own"`) {
		t.Errorf("its neighbour gets\n%s", said)
	}
}

func TestAnOwnersCommandsReadAPrivateLog(t *testing.T) {
	prereq.Long(t)
	need(t, "nsd", "dig")
	t.Parallel()
	const records = "bank NS ns.bank\nbank NS ns.host\nns.bank A 192.0.2.1\nhost NS ns.host\nns.host A 192.0.2.2\nshop.co NS ns.example.\n*.w TXT wild\n"
	zoneFile := "$ORIGIN test.\n$TTL 60\n@ SOA ns.example. admin.example. 1 1800 900 604800 60\n@ NS ns.example.\n" + records
	r, dir, dnsServer := testprivate.NewRegistry(t, testprivate.Zone(records), 0), t.TempDir(), testport.Free()
	serve := startRegistryServer(t, dnsServer, "test.", zoneFile)
	roster := write(t, dir+"/roster", string(r.Log.Network.Roster.Bytes()))
	public := []string{"--roster", roster, "--server", r.Server, "--max-age", "1h"}
	wants := func(status int, argv []string, texts ...string) {
		t.Helper()
		out, err := output(append([]string{"halden"}, argv...)...)
		if exitStatus(err) != status || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(out, text) }) {
			t.Fatalf("%s: %v, and not status %d with %q:\n%s", argv, err, status, texts, out)
		}
	}
	reading := func(args ...string) []string { return slices.Concat(args, public, []string{"--oracle", r.Oracle}) }
	verifying := func(file string) []string { return []string{"verify", "--roster", roster, file} }

	t.Log("each command refuses the log without its oracle")
	for _, args := range [][]string{
		{"lookup", "bank.test"}, {"history", "bank.test"}, {"check", "bank.test"}, {"check", "--sample", "5"},
		{"monitor", "bank.test", "--state", t.TempDir()}, {"monitor", "bank.test", "--light", "--state", t.TempDir()},
		{"resolver", "--data", t.TempDir(), "--listen", testport.Free()}, {"resolver", "--light", "--data", t.TempDir(), "--listen", testport.Free()},
	} {
		wants(1, append(args, public...), "this is a private log", "--oracle")
	}
	wants(1, []string{"setup", "resolver", "--root", t.TempDir(), "--roster", roster, "--server", r.Server}, "this is a private log")

	t.Log("lookups, and their proofs")
	for name, want := range map[string]string{
		"bank.test": "bank.test. 60 IN NS ns.host.test.", "ns.bank.test": "192.0.2.1", "www.bank.test": "lies under the delegation at bank.test.",
		"co.test": "has names below it", "no.co.test": "is proved absent", "x.w.test": "lies under the wildcard at *.w.test.",
	} {
		wants(0, reading("lookup", name, "--save", dir+"/"+name), want)
	}
	wants(0, verifying(dir+"/ns.bank.test"), "ns.bank.test. 60 IN A 192.0.2.1", r.Head.Key.Key.ID())
	wants(0, verifying(dir+"/no.co.test"), "no.co.test. has no records")
	wants(1, reading("lookup", "bank.example"), "not in the log's zone, test.")
	wants(0, reading("lookup", "bank.test", "--pass-key", r.Head.Key.Key.ID()))
	wants(2, reading("lookup", "bank.test", "--pass-key", testprivate.Secret(2).Key().ID()), "ALARM")

	t.Log("no proof shows a name absent by leaving its pass out, or by another name's")
	lines := strings.SplitAfter(string(must(os.ReadFile(dir+"/bank.test"))), "\n")
	without := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return strings.HasPrefix(line, "pass ") })
	wants(1, verifying(write(t, dir+"/forged", strings.Join(without, ""))), "does not show bank.test.")
	wants(1, verifying(write(t, dir+"/forged", strings.ReplaceAll(string(must(os.ReadFile(dir+"/no.co.test"))), "no.co.test", "shop.co.test"))), private.ErrFalsePass.Error())

	t.Log("a hijack of one statement reaches both kinds of monitor, with its proof")
	inboxes := map[string]*inbox{"--light": newInbox(t), "--light=false": newInbox(t)}
	for kind, in := range inboxes {
		root, status := t.TempDir(), testport.Free()
		start(t, setUpMonitor(t, root, "bank.test", kind, "--post", in.url, "--http", status, "--dns=false", "--roster", roster, "--server", r.Server, "--oracle", r.Oracle)...)
		awaitText(t, "watching", func() string { r.Publish(); return fetch("http://" + status + "/readyz") })
	}
	r.Publish("replace ns.bank.test. 60 A 203.0.113.1")
	for _, in := range inboxes {
		wants(0, verifying(write(t, dir+"/alert", in.await(t, alert.Change).Proof)), "A 203.0.113.1")
	}
	r.Publish("replace ns.bank.test. 60 A 192.0.2.1")
	r.Spoil("bank.test.")
	for _, in := range inboxes {
		if text := in.await(t, alert.Alarm).Plain; !strings.Contains(text, "unreadable") {
			t.Errorf("the alarm is %s", text)
		}
	}
	wants(2, reading("lookup", "bank.test"), "ALARM", "unreadable")
	r.Publish()
	wants(0, reading("history", "ns.bank.test", "--replay", "--save", dir+"/history"), "A 203.0.113.1", "unreadable")
	wants(0, verifying(dir+"/history"), "A 203.0.113.1")

	t.Log("the zone's own server is held against the log")
	r.Log.Run(t)
	checking := []string{"check", "bank.test", "shop.co.test", "co.test", "absent.test", "x.w.test", "test", "--dns-server", dnsServer, "--save-in", dir, "--lag", "1s"}
	wants(0, reading(checking...), "agrees with the log (names: 6")
	serve(strings.Replace(zoneFile, "shop.co NS ns.example.", "shop.co NS ns.thief.", 1))
	awaitText(t, "ns.thief.", func() string { return dig(dnsServer, "shop.co.test.") })
	wants(2, reading(checking...), "only in the DNS: shop.co.test. 60 IN NS ns.thief.")
	wants(0, verifying(must(filepath.Glob(dir + "/shop.co.test.*.proof"))[0]), "only in the log: shop.co.test. 60 IN NS ns.example.")
}
