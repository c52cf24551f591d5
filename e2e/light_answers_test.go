package e2e

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

var lightSeeds = flag.Uint64("light-seeds", 2, "how many zones of each kind a light resolver is compared on")

// signings are the flags of dnssec-signzone for each kind of zone.
var signings = map[string][]string{"unsigned": nil, "NSEC": {}, "NSEC3": {"-3", "c0ffee", "-H", "2"}, "opt-out": {"-3", "-", "-H", "0", "-A"}}

// newLightSite has published a zone, and runs nothing yet.
func newLightSite(t *testing.T, apex, signing, records string) *site {
	return (&site{log: testlog.New(testnet.New(4, 3))}).begin(t, apex, signing, records)
}

func (s *site) begin(t *testing.T, apex, signing, records string) *site {
	s.hop = &hop{t: t, apex: apex, dir: t.TempDir(), servers: s.log.Serve(t), address: testport.Free(), primary: testport.Free(), http: testport.Free()}
	write(t, s.path("roster"), string(s.log.Network.Roster.Bytes()))
	s.key = s.newKey()
	s.publishSigned(signing, records)
	return s
}

func (s *site) publishSigned(signing, records string) {
	s.serial++
	text := fmt.Sprintf("$ORIGIN %s\n$TTL 3600\n@ SOA ns h %d 1800 900 604800 300\n@ NS ns\nns A %s\n%s", s.apex, s.serial, cmp.Or(s.ownHost, "127.0.0.9"), records)
	file := write(s.t, s.path("zone"), text)
	if flags := signings[signing]; flags != nil {
		write(s.t, file, text+string(must(os.ReadFile(s.key+".key"))))
		s.run(slices.Concat([]string{"dnssec-signzone", "-n", "1", "-z", "-o", s.apex}, flags, []string{file, s.key})...)
		file += ".signed"
	}
	publishSnapshot(s.log, must(zone.LoadFile(file)))
}

func (s *site) startLight(flags ...string) {
	s.resolver = start(s.t, append([]string{"halden", "resolver", "--light", "--roster", s.path("roster"), "--data", s.path("data"), "--server", s.servers,
		"--listen", s.primary, "--notify", s.address, "--http", s.http}, flags...)...)
	awaitPort(s.t, s.http)
}

func (s *site) below(labels string) string { return labels + "." + strings.TrimPrefix(s.apex, ".") }

// name draws from few labels, so that names lie above and beside each other.
func (d drawer) name(most int) string {
	return strings.TrimSuffix(d.some(most, "a.", "b.", "c.", "d.", "e.", "f.", `\000.`), ".")
}

// records returns those of a zone with delegations, glue, wildcards, aliases and empty non-terminals, and their owners.
func (d drawer) records() (text string, owners []string) {
	for range 45 {
		owner := d.some(1, "", "", "", "", "", "", "*.", "a.*.") + d.name(2) + "." + d.name(1) + d.some(1, "", "", "1")
		if d.IntN(12) == 0 {
			owner = d.some(1, "*", d.name(1), d.name(1), d.name(1), d.name(1))
		}
		glue := "ns." + owner
		record := d.some(1, "TXT x", "A 192.0.2.1\n TXT y", "MX 1 "+d.name(2), "CNAME "+d.name(3), "CNAME "+strings.ToUpper(d.name(2)), "CNAME out.example.",
			"NS ns.example.", "NS ns\n NS "+glue+"\n"+glue+" A 192.0.2.2\n AAAA 2001:db8::2", "NS ns.example.\n DS 1 13 2 "+strings.Repeat("ab", 32))
		if !slices.Contains(owners, owner) && !(owner[0] == '*' && record[0] == 'N') {
			text, owners = text+owner+" "+record+"\n", append(owners, owner)
		}
	}
	long := strings.Repeat("."+strings.Repeat("x", 60), 4)[1:]
	return text + "to DNAME a\nfar DNAME " + long + "\nloop CNAME loop\n", append(owners, "to", "a.to", "b.to", "much.too.far.far", "loop", "ns")
}

// A gist is an answer without what servers add as they please: the zone's NS records, and addresses that no referral needs.
type gist struct {
	rcode         int
	authoritative bool
	records       []string
}

func (g gist) String() string {
	return fmt.Sprintf("%s, AA %v\n%s\n", dns.RcodeToString[g.rcode], g.authoritative, strings.Join(g.records, "\n"))
}

func gistOf(server string, question *dns.Msg, apex string) gist {
	m, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(question, server)
	if must(m, err).Truncated {
		m, _, err = (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(question, server)
	}
	return gistIn(must(m, err), apex)
}

func gistIn(m *dns.Msg, apex string) gist {
	g, referral := gist{rcode: m.Rcode, authoritative: m.Authoritative}, false
	for i, section := range [][]dns.RR{m.Answer, m.Ns, m.Extra} {
		for _, rr := range section {
			line, h := strings.ToLower(rr.String()), rr.Header()
			own := h.Name == apex && (h.Rrtype == dns.TypeNS || strings.Contains(line, "rrsig\tns "))
			if i == 0 || i == 1 && !own || referral && (h.Rrtype == dns.TypeA || h.Rrtype == dns.TypeAAAA) {
				g.records, referral = append(g.records, fmt.Sprint(i, " ", line)), referral || i == 1 && h.Rrtype == dns.TypeNS
			}
		}
	}
	return g.with(gist{})
}

// with adds another's records, and sorts them.
func (g gist) with(other gist) gist {
	g.records = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.records, other.records))))
	return g
}

// uncached returns a signed gist as a light resolver must give it: no denial may stay in a cache.
func (g gist) uncached() gist {
	if !strings.Contains(g.String(), "\trrsig\t") {
		return g
	}
	var records []string
	for _, line := range g.records {
		line = nsecAnswerLine.ReplaceAllString(line, "${1}0$2")
		records = append(records, denialLine.ReplaceAllString(line, "${1}0$2"))
	}
	g.records = records
	return g.with(gist{})
}

var denialLine = regexp.MustCompile(`^(1 [^\t]+\t)\d+(\t\w+\t(?:rrsig\t)?(?:soa|nsec|nsec3)\s)`)
var nsecAnswerLine = regexp.MustCompile(`^(0 [^\t]+\t)\d+(\t\w+\t(?:rrsig\t)?nsec\s)`)

// limitFor names the limit in docs/light.md that lets our answer differ from the right one, which is asked with DNSSEC.
func limitFor(z *snapshot.Snapshot, ours, right gist, question string) string {
	text := right.String()
	if zone.SealsOf(z).DNSSEC && !strings.Contains(text, "nsec3\t1 1 ") {
		return ""
	}
	names := []string{question}
	for _, line := range right.records {
		if _, alias, ok := strings.Cut(line, "\tcname\t"); ok {
			names = append(names, alias)
		}
	}
	lacksRecords := func(name string) bool {
		isDelegated := slices.ContainsFunc(right.records, func(line string) bool {
			return line[0] == '1' && strings.Contains(line, "\tns\t") && dns.IsSubDomain(strings.Fields(line)[1], name)
		})
		return !isDelegated && !zone.Exists(z.Lookup(must(snapshot.ParseName(name))))
	}
	if ours.rcode == dns.RcodeServerFailure && slices.ContainsFunc(names, lacksRecords) {
		return "SERVFAIL for a name without records"
	}
	return ""
}

func TestLightAnswersAreThoseOfNSDOrKnot(t *testing.T) {
	prereq.Long(t)
	need(t, "nsd", "knotd", "named", "ldns-keygen", "dnssec-signzone")
	t.Parallel()
	onDrawnZones(t, func(s *site, names []string) { s.compare(names, comparedTypes...) })
}

var comparedTypes = []uint16{dns.TypeA, dns.TypeTXT, dns.TypeMX, dns.TypeNS, dns.TypeDS, dns.TypeCNAME, dns.TypeDNAME, dns.TypeSOA, dns.TypeDNSKEY, dns.TypeNSEC}

// onDrawnZones runs a test on zones of each kind, with the names to ask about.
func onDrawnZones(t *testing.T, test func(s *site, names []string)) {
	for signing := range signings {
		for seed := range *lightSeeds {
			t.Run(fmt.Sprint(signing, " ", seed), func(t *testing.T) {
				t.Parallel()
				d := drawer{rand.New(rand.NewPCG(seed, 0))}
				records, owners := d.records()
				s := newLightSite(t, []string{".", "tld.", "co.tld."}[seed%3], signing, records)
				names := []string{s.apex, "elsewhere."}
				for _, owner := range owners {
					names = append(names, s.below(owner), s.below(d.name(2)+"."+owner), s.below(strings.ToUpper(d.name(4))), must(snapshot.ParseName(s.below(owner))).Parent().String())
				}
				for name := range s.log.Ledger.Head().Snapshot.Names() {
					if name[0] == 32 && d.IntN(10) == 0 { // the owner of an NSEC3 record
						names = append(names, name.String(), "a."+name.String())
					}
				}
				test(s, names)
			})
		}
	}
}

// Two sound zones differ only in unsigned delegations, whose names no reader could guess. A stock server tells them apart, so
// only a proof of the whole zone could. A light resolver therefore gives no answer, unless its proof happens to show such a name.
func TestTwinZonesForceTheLimitsOfALightResolver(t *testing.T) {
	need(t, "nsd", "ldns-keygen", "dnssec-signzone", "dnssec-verify")
	t.Parallel()
	for _, signing := range []string{"unsigned", "opt-out"} {
		t.Run(signing, func(t *testing.T) {
			t.Parallel()
			s := newLightSite(t, "tld.", signing, "*.w TXT wild\n")
			var ours, theirs [2][]gist
			for i, edits := range [][]string{nil, {"add secret.x.tld. NS ns.example.", "add secret.x.w.tld. NS ns.example."}} {
				z := s.log.Publish(edits...).Snapshot
				file, nsd := s.path(fmt.Sprint("twin", i)), testport.Free()
				s.run("halden", "export", file, "--roster", s.path("roster"), "--server", s.servers, "--max-age", "1h")
				if signing == "opt-out" {
					s.run("dnssec-verify", "-z", "-o", s.apex, file)
				}
				// From a file, NSD has the zone before it answers. After a transfer, its process without the zone answers for a moment more.
				start(t, "nsd", "-d", "-c", write(t, file+".conf", fmt.Sprintf(`server: ip-address: %s username: "" pidfile: "" database: "" zonelistfile: "" xfrdfile: "" xfrdir: %q
					remote-control: control-enable: no zone: name: %q zonefile: %q`, at(nsd), prereq.MemoryFolder(t), s.apex, file)))
				awaitPort(t, nsd)
				for _, q := range []dns.Question{{Name: "x.tld.", Qtype: dns.TypeA}, {Name: "x.w.tld.", Qtype: dns.TypeTXT}, {Name: "x.w.tld.", Qtype: dns.TypeA}} {
					name := must(snapshot.ParseName(q.Name))
					proof := must(snapshot.OpenPartial(z.Root(), must(new(light.Prover).Prove(z, name, func(int) error { return nil }))))
					m := &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
					if answer, err := light.Answer(proof, name, q.Qtype, true); !errors.Is(err, light.ErrUndecided) {
						must(0, m.Unpack(must(must(answer, err).Pack())))
					}
					ours[i] = append(ours[i], gistIn(m, s.apex))
					theirs[i] = append(theirs[i], gistOf(nsd, new(dns.Msg).SetQuestion(q.Name, q.Qtype).SetEdns0(1232, true), s.apex))
				}
			}
			for q, differs := range []bool{true, true, signing == "opt-out"} {
				none := gist{rcode: dns.RcodeServerFailure}.String()
				isRight := ours[0][q].String() == none && slices.Contains([]string{none, theirs[1][q].String()}, ours[1][q].String())
				if (theirs[0][q].String() != theirs[1][q].String()) != differs || !isRight {
					t.Errorf("question %d:\nhalden: %v%v\nNSD: %v%v", q, ours[0][q], ours[1][q], theirs[0][q], theirs[1][q])
				}
			}
		})
	}
}

func TestLightAnswersOfTheRootZone(t *testing.T) {
	need(t, "nsd", "knotd", "named", "dig", "ldns-keygen")
	t.Parallel()
	s, root := newLightSite(t, ".", "unsigned", ""), must(zone.LoadFile(rootZones(t)[0]))
	publishSnapshot(s.log, root)
	names := []string{".", "www.example.com.", "zzzz."}
	for _, name := range slices.Collect(root.Names())[:150] {
		names = append(names, name.String(), strings.TrimSuffix(name.String(), ".")+"0.")
	}
	s.compare(names, dns.TypeNS, dns.TypeDS)
	if answer := dig(s.primary, "+dnssec", "+ignore", "+bufsize=1232", "www.example.com."); !strings.Contains(answer, "flags: qr rd; QUERY: 1, ANSWER: 0, AUTHORITY: 15, ADDITIONAL: 27") {
		t.Errorf("the referral to com. does not fit a packet:\n%s", answer)
	}
}

// compare puts questions to a light resolver and to stock servers, with and without DNSSEC. BIND is there because NSD and
// Knot both give a false proof below an empty non-terminal that opt-out has left out.
func (s *site) compare(names []string, types ...uint16) {
	s.startLight("--max-age", "1h")
	s.compareWithin(limitFor, names, types)
}

// compareWithin is [site.compare] for whatever runs at halden's address, with the limits that it is allowed.
func (s *site) compareWithin(limitFor func(*snapshot.Snapshot, gist, gist, string) string, names []string, types []uint16) {
	z, outcomes := s.log.Ledger.Head().Snapshot, map[string]int{}
	peers, servers := []string{"NSD", "Knot", "BIND"}, map[string]secondary{}
	for _, peer := range peers {
		stock := stockServers[peer]
		stock.start = strings.NewReplacer("ip-address:", "rrl-ratelimit: 0 ip-address:", "notify no;", "notify no; zero-no-soa-ttl no;").Replace(stock.start)
		servers[peer] = stock.follow(s.t, []*snapshot.Snapshot{z})
	}
	for _, server := range servers {
		awaitText(s.t, "true", func() string { return fmt.Sprint(server.serves(z)) })
	}
	judge := func(name string, rrtype uint16, dnssec bool) string {
		askFor := func(rrtype uint16, server string, dnssec bool) gist {
			g := gistOf(server, new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(1232, dnssec), s.apex)
			if server != s.primary && s.resolver != nil && slices.Contains(s.resolver.cmd.Args, "--light") {
				return g.uncached()
			}
			return g
		}
		ask := func(server string, dnssec bool) gist { return askFor(rrtype, server, dnssec) }
		ours, theirs := ask(s.primary, dnssec), map[string]gist{}
		for _, peer := range peers {
			if theirs[peer] = ask(servers[peer].address, dnssec); ours.String() == theirs[peer].String() {
				return "as " + peer
			}
		}
		// For a wildcard that is an empty non-terminal, each has one of the two records that RFC 4035 asks for.
		both := theirs["NSD"].with(theirs["Knot"])
		if ours.String() == both.String() {
			return "as NSD and Knot together"
		}
		all := both.with(askFor(dns.TypeLOC, servers["BIND"].address, dnssec)) // a denial, after every alias
		for _, peer := range peers {
			if limit := limitFor(z, ours, ask(servers[peer].address, true), name); limit != "" && len(all.with(ours).records) == len(all.records) {
				return limit
			}
		}
		s.t.Fatalf("%s %v, DNSSEC %v:\nhalden: %v\n%v", name, dns.Type(rrtype), dnssec, ours, theirs)
		return ""
	}
	for _, name := range names {
		for _, rrtype := range types {
			outcomes[judge(name, rrtype, true)]++
			outcomes[judge(name, rrtype, false)]++
		}
	}
	s.t.Log(outcomes)
}
