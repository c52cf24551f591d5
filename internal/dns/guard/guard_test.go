package guard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const (
	parentServer, bankServer, subServer, stranger = "198.51.100.2", "198.51.100.3", "198.51.100.4", "198.51.100.66"

	zoneKey = " DNSKEY 257 3 13 mdsswUyr3DPW132mOi8V9xESWE8jTo0dxCjjnopKl+GqJxpVXckHAeF+KkxLbxILfDLUT0rAK9iUzy1L53eKGQ=="
	oddKey  = " DNSKEY 257 3 200 AAAA" // of an algorithm that no resolver knows
	soaData = " SOA a. h. 1 1 1 1 1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sig returns the line of a signature. Nothing here checks one.
func sig(owner, rrtype, signer string) string {
	return fmt.Sprintf("%s RRSIG %s 13 %d 3600 20400101000000 20200101000000 1 %s AAAA", owner, rrtype, dns.CountLabel(owner), signer)
}

// reply makes a message of lines. A line is a record, "AA", a code, or "|" for the next section.
func reply(lines ...string) *dns.Msg {
	m, section := new(message), 0
	for _, line := range lines {
		rcode, isCode := dns.StringToRcode[line]
		switch {
		case line == "AA":
			m.Authoritative = true
		case line == "|":
			section++
		case isCode:
			m.Rcode = rcode
		default:
			*m.sections()[section] = append(*m.sections()[section], must(dns.NewRR(line)))
		}
	}
	return &m.Msg
}

// summary spells a message's code, and its records' owners and types.
func summary(m *dns.Msg) string {
	if m == nil {
		return "silence"
	}
	words := []string{dns.RcodeToString[m.Rcode]}
	for rr := range (&message{Msg: *m}).records() {
		words = append(words, rr.Header().Name+dns.Type(rr.Header().Rrtype).String())
	}
	return strings.Join(words, " ")
}

type sourceFunc func(name string, rrtype uint16) *dns.Msg

func (f sourceFunc) ask(name snapshot.Name, rrtype uint16, _ bool, _ time.Duration) (*message, error) {
	m := f(name.String(), rrtype)
	if m == nil {
		return nil, errNoAnswer
	}
	return &message{Msg: *m}, nil
}

// A bench is a guard of one zone, between stand-ins for the log, the resolver and the servers.
type bench struct {
	*Guard
	apex      string
	signed    bool
	logSays   *dns.Msg          // for every question, if it is not nil
	bankGlue  string            // the address of the bank's server in the log
	resolves  map[string]string // by name, the resolver's address
	servers   map[string][]byte // by address, the reply to every question, without a fitting ID or question
	mu        sync.Mutex
	contacted []string
}

func newBench(apex string) *bench {
	b := &bench{apex: apex, signed: true, bankGlue: bankServer, resolves: map[string]string{}, servers: map[string][]byte{}}
	z := &zone{apex: nameOf(apex), log: sourceFunc(b.askLog)}
	z.noteParent(netip.MustParseAddr(parentServer))
	b.Guard = newGuard([]*zone{z}, sourceFunc(b.askResolver), slog.New(slog.DiscardHandler))
	b.exchange = func(r *request, server netip.Addr) (*message, int, error) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.contacted = append(b.contacted, server.String())
		wire, ok := b.servers[server.String()]
		if !ok {
			return nil, 0, os.ErrDeadlineExceeded
		}
		m, at, err := parseHead(slices.Clone(wire))
		if err == nil {
			m.Question, m.Response = r.Question, true
		}
		return m, at, err
	}
	return b
}

func (b *bench) askLog(name string, rrtype uint16) *dns.Msg {
	bank, hosted := "bank."+b.apex, "hosted."+b.apex
	switch {
	case b.logSays != nil:
		return b.logSays.Copy()
	case dns.IsSubDomain(bank, name) && (name != bank || rrtype != dns.TypeDS):
		return reply("|", bank+" NS ns."+bank, "|", "ns."+bank+" A "+b.bankGlue)
	case dns.IsSubDomain(hosted, name):
		return reply("|", hosted+" NS ns.host.other.")
	case dns.IsSubDomain("guest."+b.apex, name):
		return reply("|", "guest."+b.apex+" NS dns."+bank)
	case name == b.apex && rrtype == dns.TypeDNSKEY && b.signed:
		return reply("AA", b.apex+zoneKey, b.apex+oddKey)
	}
	return reply("AA", "|", b.apex+soaData)
}

func (b *bench) askResolver(name string, rrtype uint16) *dns.Msg {
	b.mu.Lock()
	defer b.mu.Unlock()
	if address, ok := b.resolves[name]; ok && rrtype == dns.TypeA {
		return reply(name + " 60 A " + address)
	}
	return reply()
}

func (b *bench) serve(address string, lines ...string) {
	b.servers[address] = must(reply(lines...).Pack())
}

// requestTo returns a question of the resolver's. A type may follow the name, after a space.
func requestTo(server, question string) *request {
	name, rrtype, _ := strings.Cut(question, " ")
	q := new(dns.Msg).SetQuestion(name, dns.StringToType[cmp.Or(rrtype, "A")]).SetEdns0(1232, true)
	q.RecursionDesired = false
	return must(parseRequest(must(q.Pack()), deviceIPv4, netip.MustParseAddr(server), false))
}

// get returns what the resolver reads.
func (b *bench) get(server, question string) *dns.Msg {
	r := requestTo(server, question)
	b.contacted = nil
	answer := b.answer(r)
	if answer == nil {
		return nil
	}
	m, at, err := parseHead(r.pack(answer))
	if err := errors.Join(err, m.parseRecords(at)); err != nil {
		panic(err)
	}
	return &m.Msg
}

func (b *bench) expect(t *testing.T, server, question, want string, contacted ...string) {
	t.Helper()
	if have := summary(b.get(server, question)); have != want || !slices.Equal(b.contacted, contacted) {
		t.Errorf("%s, of %s: %q by way of %v, want %q by way of %v", question, server, have, b.contacted, want, contacted)
	}
}

const (
	referralToBank = "NOERROR bank.tld.NS ns.bank.tld.A"
	wwwRecord      = "www.bank.tld. A 192.0.2.1"
)

var childsReplies = map[string]struct {
	lines []string
	want  string
}{
	"its own":                    {[]string{"AA", wwwRecord, sig("www.bank.tld.", "A", "BANK.tld.")}, "NOERROR www.bank.tld.A www.bank.tld.RRSIG"},
	"signed by the registry":     {[]string{"AA", wwwRecord, sig("www.bank.tld.", "A", "tld.")}, "SERVFAIL"},
	"signed by the root":         {[]string{"AA", "|", "|", sig("WWW.bank.tld.", "A", ".")}, "SERVFAIL"},
	"signed by a lookalike":      {[]string{"AA", sig("www.bank.tld.", "A", `x\.bank.tld.`)}, "SERVFAIL"},
	"its apex signed from above": {[]string{"AA", "bank.tld. DNAME evil.", sig("bank.tld.", "DNAME", "tld.")}, "SERVFAIL"},
	"a wildcard above itself":    {[]string{"AA", wwwRecord, "www.bank.tld. RRSIG A 13 1 1 20400101000000 20200101000000 1 bank.tld. AAAA"}, "SERVFAIL"},
	"others' records": {[]string{"AA", wwwRecord, "www.open.tld. A 192.0.2.66", "|", "tld. NS evil.", ". NS evil.", "|", "evil. A 192.0.2.66"},
		"NOERROR www.bank.tld.A"},
	"the parent's side of the cut": {[]string{"AA", "|", "bank.tld. DS 1 13 2 00", "bank.tld. NSEC c.tld. NS", sig("bank.tld.", "NSEC", "tld.")}, "NOERROR"},
	"its own apex's NSEC": {[]string{"AA", "|", "bank.tld. NSEC c.bank.tld. NS SOA", sig("bank.tld.", "NSEC", "bank.tld.")},
		"NOERROR bank.tld.NSEC bank.tld.RRSIG"},
	"an NSEC record that spans siblings": {[]string{"AA", "|", "z.bank.tld. NSEC zz.tld. A"}, "NOERROR"},
	"an NSEC3 record at its apex": {[]string{"AA", "|", "bank.tld. NSEC3 1 1 0 - " + strings.Repeat("V", 32) + " NS", sig("bank.tld.", "NSEC3", "bank.tld.")},
		"NOERROR"},
	"a denial of another's name": {[]string{"AA", "NXDOMAIN", "www.bank.tld. CNAME open.tld.", "|", "tld." + soaData}, "NOERROR www.bank.tld.CNAME"},
	"a denial of its own name":   {[]string{"AA", "NXDOMAIN", "www.bank.tld. CNAME x.bank.tld."}, "NXDOMAIN www.bank.tld.CNAME"},
	"a referral to the cut":      {[]string{"|", "bank.tld. NS evil."}, referralToBank},
	"a referral upwards":         {[]string{"|", ". NS evil."}, referralToBank},
	"a referral sideways":        {[]string{"|", "open.tld. NS evil."}, "SERVFAIL"},
}

func TestWhatAChildMaySay(t *testing.T) {
	for title, c := range childsReplies {
		t.Run(title, func(t *testing.T) {
			b := newBench("tld.")
			b.serve(bankServer, c.lines...)
			b.expect(t, bankServer, "www.bank.tld.", c.want, bankServer)
		})
	}
}

func dsOf(apex string, digest uint8) string {
	return must(dns.NewRR(apex + zoneKey)).(*dns.DNSKEY).ToDS(digest).String()
}

// nsec3 returns a record of a zone that matches a name, or with the types "covers" has the smallest span that covers it.
func nsec3(zone string, flags, iterations int, name, types string) string {
	hash := dns.HashName(name, dns.SHA1, uint16(iterations), "")
	owner, next := hash, hash[:24]+"VVVVVVVV"
	if types == "covers" {
		owner, types = hash[:24]+"00000000", "A"
	}
	return fmt.Sprintf("%s.%s NSEC3 1 %d %d - %s %s", owner, strings.TrimPrefix(zone, "."), flags, iterations, next, types)
}

func nsec(owner, rest, signer string) []string {
	return []string{owner + " NSEC " + rest, sig(owner, "NSEC", signer)}
}

// What happens to a reply from outside.
const (
	passes = iota
	isRefused
	isRefusedIfSigned
)

var outsidersReplies = map[string]struct {
	apex  string
	lines []string
	fate  int
}{
	"a neighbour's denial":        {"tld.", nsec("tld.", "tle. NS DS", "."), passes},
	"the denial before":           {"tld.", nsec("tlc.", "tld. NS DS", "."), passes},
	"another zone's last denial":  {"tld.", nsec("z.other.", "other. A", "other."), passes},
	"no DS record":                {"tld.", nsec("tld.", "tle. NS", "."), isRefusedIfSigned},
	"no cut":                      {"tld.", nsec("tld.", "tle. A DS", "."), isRefused},
	"a span":                      {"tld.", nsec("tlc.", "tle. NS", "."), isRefused},
	"a span by a neighbour's key": {"tld.", nsec("tlc.", "tle. A", "tlc."), isRefused},
	"a span that wraps, by a neighbour's key": {"tld.", nsec("tlc.", ". A", "tlc."), isRefused},
	"a span into the zone":                    {"tld.", nsec("tlc.", "a.tld. NS", "."), isRefused},
	"a span that wraps":                       {"tld.", nsec("z.", "tle. NS", "."), isRefused},
	"a span from the root, as a cut":          {"tld.", nsec(".", "z. NS DS", "."), isRefused},
	"a wildcard's span":                       {"tld.", []string{"u. NSEC v. A", "u. RRSIG NSEC 13 0 1 20400101000000 20200101000000 1 . AAAA"}, isRefused},
	"a DNAME at the root":                     {"tld.", []string{". DNAME evil."}, isRefused},
	"a DNAME elsewhere":                       {"tld.", []string{"other. DNAME tld."}, passes},

	"the right DS record":            {"tld.", []string{"tld. DS 1 200 2 00", dsOf("tld.", dns.SHA384)}, passes},
	"another key's":                  {"tld.", []string{"tld. DS 1 13 2 00"}, isRefused},
	"an odd key's":                   {"tld.", []string{must(dns.NewRR("tld." + oddKey)).(*dns.DNSKEY).ToDS(dns.SHA256).String()}, isRefused},
	"only SHA-1":                     {"tld.", []string{dsOf("tld.", dns.SHA1)}, isRefused},
	"the right one in the margin":    {"tld.", []string{"tld. DS 1 200 2 00", "|", "|", dsOf("tld.", dns.SHA256)}, isRefused},
	"the right one in another class": {"tld.", []string{"tld. DS 1 200 2 00", strings.Replace(dsOf("tld.", dns.SHA256), "IN", "CH", 1)}, isRefused},

	"a cut above":                {"gov.tld.", nsec("tld.", "tle. NS DS", "."), passes},
	"an unsigned cut above":      {"gov.tld.", nsec("tld.", "tle. NS", "."), isRefusedIfSigned},
	"a DNAME above, by its type": {"gov.tld.", nsec("tld.", "a.tld. NS SOA DNAME", "tld."), isRefused},
	"the parent's span":          {"gov.tld.", nsec("tld.", "h.tld. NS SOA", "tld."), isRefused},
	"a DS record above":          {"gov.tld.", []string{"tld. DS 1 8 2 00"}, passes},
	"an odd DS record above":     {"gov.tld.", []string{"tld. DS 1 200 2 00"}, isRefusedIfSigned},

	"NSEC3 by the root":                {"tld.", []string{nsec3("other.", 0, 0, "www.bank.tld.", "A"), sig("h.other.", "NSEC3", ".")}, isRefused},
	"NSEC3 by the parent":              {"gov.tld.", []string{sig(strings.Repeat("V", 32)+".tld.", "NSEC3", "tld.")}, passes},
	"NSEC3 at a label that is no hash": {"gov.tld.", []string{sig(strings.Repeat("v", 31)+`\000.tld.`, "NSEC3", "tld.")}, isRefused},
	"NSEC3 by the parent, too deep":    {"gov.tld.", []string{sig("h.x.tld.", "NSEC3", "tld.")}, isRefused},
	"the root's denial of a sibling":   {"gov.tld.", []string{"NXDOMAIN", "bait. CNAME edu.tld.", "|", "." + soaData}, isRefused},
	"the root's denial of another":     {"gov.tld.", []string{"NXDOMAIN", "|", "." + soaData}, passes},
	"a wildcard above its signer":      {"tld.", []string{"x.evil. RRSIG A 13 0 1 20400101000000 20200101000000 1 evil. AAAA"}, isRefused},

	"NSEC3 of the cut":            {"gov.tld.", []string{nsec3("tld.", 1, 5, "gov.tld.", "NS DS")}, passes},
	"NSEC3 of the parent's apex":  {"gov.tld.", []string{nsec3("tld.", 1, 0, "tld.", "NS SOA")}, passes},
	"NSEC3 of a neighbour":        {"gov.tld.", []string{nsec3("tld.", 1, 0, "edu.tld.", "covers")}, passes},
	"NSEC3 without DS":            {"gov.tld.", []string{nsec3("tld.", 0, 0, "gov.tld.", "NS")}, isRefusedIfSigned},
	"NSEC3 that opts it out":      {"gov.tld.", []string{nsec3("tld.", 1, 0, "gov.tld.", "covers")}, isRefusedIfSigned},
	"NSEC3 that covers it":        {"gov.tld.", []string{nsec3("tld.", 0, 0, "gov.tld.", "covers")}, isRefused},
	"NSEC3 that covers the cut":   {"gov.tld.", []string{nsec3(".", 0, 0, "tld.", "covers")}, isRefused},
	"NSEC3 of many iterations":    {"gov.tld.", []string{nsec3("tld.", 0, 151, "edu.tld.", "A")}, isRefusedIfSigned},
	"NSEC3 that covers by chance": {"gov.tld.", []string{nsec3(".", 0, 0, "gov.tld.", "covers")}, passes},
	"NSEC3 that takes a cut away": {"gov.tld.", []string{nsec3(".", 0, 0, "gov.tld.", "covers"), nsec3(".", 0, 0, "tld.", "A")}, isRefused},
}

func TestWhatAnAncestorMaySay(t *testing.T) {
	for title, c := range outsidersReplies {
		t.Run(title, func(t *testing.T) {
			isRefusedBy := func(signed, island bool) bool {
				b := newBench(c.apex)
				b.signed, b.zones[0].island = signed, island
				b.serve(stranger, c.lines...)
				return b.get(stranger, "bait.").Rcode == dns.RcodeServerFailure
			}
			if have := isRefusedBy(true, false); have != (c.fate != passes) {
				t.Errorf("for a signed zone, refused: %v", have)
			}
			if have := isRefusedBy(true, true); have != (c.fate == isRefused) {
				t.Errorf("for an island, refused: %v", have)
			}
			hasOwnDS := strings.HasPrefix(title, "the right DS")
			if have := isRefusedBy(false, false); have != (c.fate == isRefused || hasOwnDS) {
				t.Errorf("for an unsigned zone, refused: %v", have)
			}
		})
	}
}

func TestAnOutsiderLosesTheZonesRecords(t *testing.T) {
	b := newBench("tld.")
	b.serve(stranger, "AA", "NXDOMAIN", "bait. CNAME www.bank.tld.", wwwRecord, sig("bait.", "CNAME", "tld."), "|", "tld. NS evil.")
	b.expect(t, stranger, "bait.", "NOERROR bait.CNAME", stranger)

	b.serve(stranger, "|", "bait. NS ns.bank.tld.", "|", "ns.bank.tld. A "+stranger)
	b.expect(t, stranger, "bait.", "NOERROR bait.NS", stranger)
	b.serve(stranger, "|", "bait. NS ns.bank.tld.", "|", "ns.bank.tld. A "+bankServer)
	b.expect(t, stranger, "bait.", "NOERROR bait.NS ns.bank.tld.A", stranger)

	b.serve(stranger, "AA", "NXDOMAIN")
	b.expect(t, stranger, "tld. DS", "SERVFAIL", stranger)
}

func TestWhereAQuestionGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.serve(bankServer, "|", "sub.bank.tld. 100 NS ns.sub.bank.tld.", "sub.bank.tld. 100 NS ns.host.other.", "|",
			"ns.sub.bank.tld. A "+subServer, "ns.host.other. A "+stranger)
		b.serve(subServer, "AA", "a.sub.bank.tld. A 192.0.2.1", wwwRecord)
		const answer = "NOERROR a.sub.bank.tld.A"

		b.expect(t, stranger, "absent.tld.", "NOERROR tld.SOA")
		b.expect(t, bankServer, "bank.tld. DS", "NOERROR tld.SOA")
		b.expect(t, parentServer, "www.bank.tld.", referralToBank)
		b.expect(t, StubAddress, "a.sub.bank.tld.", referralToBank)

		// The guard finds the way itself, and then knows it. Glue from outside the child counts for nothing.
		b.expect(t, subServer, "a.sub.bank.tld.", answer, bankServer, subServer)
		b.expect(t, subServer, "a.sub.bank.tld.", answer, subServer)
		b.expect(t, stranger, "a.sub.bank.tld.", answer, subServer)

		// What it has learned ends with its TTL, and with the delegation that led to it.
		time.Sleep(101 * time.Second)
		b.expect(t, subServer, "a.sub.bank.tld.", answer, bankServer, subServer)
		b.bankGlue = "198.51.100.9"
		time.Sleep(freshFor)
		b.expect(t, subServer, "a.sub.bank.tld.", "silence", b.bankGlue)

		b.bankGlue = "127.0.0.1"
		time.Sleep(freshFor)
		b.expect(t, stranger, "www.bank.tld.", "SERVFAIL")
	})
}

func TestAServerOutsideTheZoneIsWhereTheResolverSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		const answer = "NOERROR a.hosted.tld.A"
		for _, server := range []string{subServer, parentServer} {
			b.serve(server, "AA", "a.hosted.tld. A 192.0.2.1")
		}
		b.resolves["ns.host.other."] = subServer
		b.expect(t, subServer, "a.hosted.tld.", answer, subServer)
		b.expect(t, stranger, "a.hosted.tld.", answer, subServer)

		// Now the registry's server is the child's too. The resolver comes back to it from the referral, and again much later.
		b.resolves["ns.host.other."] = parentServer
		time.Sleep(time.Hour)
		b.expect(t, parentServer, "hosted.tld.", "NOERROR hosted.tld.NS")
		b.expect(t, parentServer, "a.hosted.tld.", answer, parentServer)
		time.Sleep(time.Hour)
		b.expect(t, parentServer, "a.hosted.tld.", answer, parentServer)
	})
}

func TestAReplyThatGivesAParentANameIsOnlyAReasonToAsk(t *testing.T) {
	for resolved, want := range map[string]string{parentServer: "NOERROR a.hosted.tld.A", subServer: "NOERROR hosted.tld.NS"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench("tld.")
			b.resolves["ns.host.other."] = resolved
			b.serve(parentServer, "AA", "a.hosted.tld. A 192.0.2.1")
			b.serve(stranger, "AA", "ns.host.other. A "+parentServer)
			b.get(stranger, "ns.host.other.")
			if have := summary(b.get(parentServer, "a.hosted.tld.")); have != want {
				t.Errorf("the resolver says %s: %s, want %s", resolved, have, want)
			}
		})
	}
}

// F5377: the resolver has the server's address from before the guard's start, and would take a referral for lameness.
func TestAParentThatServesAChildUnderAnotherDomainsNameIsTraced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.serve(bankServer, "AA", "dns.bank.tld. A "+parentServer)
		b.serve(parentServer, "AA", "a.guest.tld. A 192.0.2.1")
		b.expect(t, parentServer, "a.guest.tld.", "NOERROR a.guest.tld.A", bankServer, parentServer)
	})
}

// A parent that serves a zone deeper in a child is asked again, if the guard has forgotten that and refers.
func TestARepeatedQuestionToAParentIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.serve(bankServer, "|", "sub.bank.tld. NS ns.sub.bank.tld.", "|", "ns.sub.bank.tld. A "+parentServer)
		b.serve(parentServer, "AA", "a.sub.bank.tld. A 192.0.2.1")
		b.expect(t, parentServer, "a.sub.bank.tld.", referralToBank)
		b.expect(t, parentServer, "a.sub.bank.tld.", "NOERROR a.sub.bank.tld.A", bankServer, parentServer)
	})
}

// F5027: the resolver has the address from the former server itself.
func TestAnAddressEndsWithTheDelegationThatVouchedForIt(t *testing.T) {
	for _, asked := range []string{"www.bank.tld.", "www.guest.tld."} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench("tld.")
			b.resolves["ns.bank.tld."], b.resolves["dns.bank.tld."] = stranger, stranger
			b.bankGlue = subServer
			for _, server := range []string{subServer, stranger} {
				b.serve(server, "AA", "ns.bank.tld. A "+stranger)
			}
			for _, name := range []string{"ns.bank.tld.", "dns.bank.tld."} {
				b.get(subServer, name)
			}
			b.get(stranger, asked)
			if !slices.Equal(b.contacted, []string{stranger}) {
				t.Errorf("under the former delegation, %s is asked of %v", asked, b.contacted)
			}

			b.bankGlue = bankServer
			b.serve(bankServer, "AA", "ns.bank.tld. A "+bankServer)
			time.Sleep(freshFor)
			b.get(stranger, asked)
			synctest.Wait()
			if slices.Contains(b.contacted, stranger) || !slices.Contains(b.contacted, bankServer) {
				t.Errorf("under the present delegation, %s is asked of %v", asked, b.contacted)
			}
		})
	}
}

// F5027: the domain's own server has named another address, once.
func TestAnAddressCannotVouchForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.resolves["ns.bank.tld."] = stranger
		for _, server := range []string{bankServer, stranger} {
			b.serve(server, "AA", "ns.bank.tld. 100 A "+stranger, "|", "bank.tld. NS ns.bank.tld.", "|", "ns.bank.tld. A "+stranger)
		}
		b.get(bankServer, "ns.bank.tld.")
		for range 3 {
			time.Sleep(25 * time.Minute)
			b.get(stranger, "ns.bank.tld.")
		}
		if !slices.Equal(b.contacted, []string{bankServer}) {
			t.Errorf("after every TTL of the domain's own server, the question goes to %v", b.contacted)
		}
	})
}

// F5040: a block list, or a limit for each client, keeps the resolver from answering the guard.
func TestAnAddressIsLearnedFromTheReplyThatPasses(t *testing.T) {
	for question, lines := range map[string][]string{
		"ns.host.other.": {"AA", "ns.host.other. A " + subServer},
		"host.other.":    {"|", "host.other. NS ns.host.other.", "|", "ns.host.other. A " + subServer},
		"evil.other.":    {"|", "other. NS ns.host.other.", "|", "ns.host.other. A " + subServer},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench("tld.")
			b.serve(stranger, lines...)
			b.serve(subServer, "AA", "a.hosted.tld. A 192.0.2.1")
			b.get(stranger, question)
			if question == "evil.other." {
				b.expect(t, subServer, "a.hosted.tld.", "SERVFAIL")
			} else {
				b.expect(t, subServer, "a.hosted.tld.", "NOERROR a.hosted.tld.A", subServer)
			}
		})
	}
}

// F5040
func TestTheResolverIsAskedWithoutValidation(t *testing.T) {
	q := new(dns.Msg)
	if err := q.Unpack(queryFor(1, nameOf("ns.host.other."), dns.TypeA, true, false)); err != nil || !q.CheckingDisabled {
		t.Error(q, err)
	}
}

// F5039: every referral of the bank's server names new servers, without glue.
func TestAMazeOfServersCostsLittle(t *testing.T) {
	for _, suffix := range []string{"bank.tld.", "maze.other."} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench("tld.")
			var names, lookups, questions atomic.Int32
			b.exchange = func(r *request, _ netip.Addr) (*message, int, error) {
				questions.Add(1)
				labels, lines := dns.SplitDomainName(r.name.String()), []string{"|"}
				for range 12 {
					lines = append(lines, fmt.Sprintf("%s.bank.tld. NS ns.z%d.%s", labels[1], names.Add(1), suffix))
				}
				return parseHead(must(reply(lines...).SetReply(&r.Msg).Pack()))
			}
			// For each lookup, the resolver asks an address that the guard does not know.
			b.lookups.resolver = sourceFunc(func(name string, _ uint16) *dns.Msg {
				if strings.HasPrefix(name, "ns.z") && lookups.Add(1) < 2000 {
					time.Sleep(time.Millisecond)
					b.answer(requestTo(stranger, fmt.Sprintf("www.z%d.bank.tld.", names.Add(1))))
				}
				return reply()
			})
			b.answer(requestTo(stranger, "www.z0.bank.tld."))
			time.Sleep(time.Minute)
			if lookups.Load() > lookupBurst || questions.Load() > maxOwnQuestions+maxDetour {
				t.Errorf("in %s, one question causes %d lookups and %d questions", suffix, lookups.Load(), questions.Load())
			}
		})
	}
}

func TestAServerCannotKeepItselfInTheDelegation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		for _, server := range []string{bankServer, parentServer} {
			b.serve(server, "AA", wwwRecord, "|", "bank.tld. NS slipped.bank.tld.", "|", "slipped.bank.tld. A "+parentServer)
		}
		const answer = "NOERROR www.bank.tld.A bank.tld.NS slipped.bank.tld.A"
		b.expect(t, bankServer, "www.bank.tld.", answer, bankServer)
		time.Sleep(40 * time.Minute)
		b.expect(t, parentServer, "www.bank.tld.", answer, parentServer)
		time.Sleep(40 * time.Minute)
		b.expect(t, parentServer, "www.bank.tld.", referralToBank)
	})
}

func TestWhileTheLogFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.serve(bankServer, "AA", wwwRecord)
		b.expect(t, parentServer, "bank.tld.", referralToBank)
		b.logSays = reply("REFUSED")
		time.Sleep(time.Minute)
		b.expect(t, bankServer, "www.bank.tld.", "NOERROR www.bank.tld.A", bankServer)
		b.expect(t, parentServer, "www.bank.tld.", "SERVFAIL")
		time.Sleep(time.Hour)
		b.expect(t, bankServer, "www.bank.tld.", "SERVFAIL")
	})
}

// F2517: a light resolver of an unsigned zone cannot say NXDOMAIN for it.
func TestARemovedDelegationEndsThoughItsNameIsUndecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.serve(bankServer, "AA", wwwRecord)
		b.expect(t, parentServer, "bank.tld.", referralToBank)
		b.logSays = reply("SERVFAIL").SetEdns0(1232, true)
		b.logSays.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeNotSupported}}
		time.Sleep(freshFor)
		for range 2 {
			b.expect(t, bankServer, "www.bank.tld.", "SERVFAIL")
		}
	})
}

func TestFallingBackToOrdinaryDNSSEC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		b.logSays = reply("AA", "tld. NS nic.tld.", "|", "|", "nic.tld. A "+parentServer)
		b.get(StubAddress, "tld. NS")
		synctest.Wait()

		b.logSays = reply("REFUSED").SetEdns0(1232, true)
		b.logSays.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeNotAuthoritative}}
		b.serve(parentServer, "|", "new.tld. 86400 NS evil.")
		b.expect(t, StubAddress, "new.tld.", "NOERROR new.tld.NS", parentServer)
		if ttl := b.get(parentServer, "new.tld.").Ns[0].Header().Ttl; ttl != unguardedTTL {
			t.Errorf("the TTL is %d", ttl)
		}
		if err := b.checkZone(b.zones[0]); !errors.Is(err, errUnguarded) {
			t.Errorf("the check for readiness: %v", err)
		}

		b.logSays = nil
		b.serve(bankServer, "AA", wwwRecord)
		for _, want := range []uint32{10, 0, 3600} {
			time.Sleep(50 * time.Second)
			if ttl := b.get(bankServer, "www.bank.tld.").Answer[0].Header().Ttl; ttl != want {
				t.Errorf("after the log's return, a TTL is %d, want %d", ttl, want)
			}
		}
	})
}

func TestAZoneThatFallsBackCannotSpeakForTheZoneAboveIt(t *testing.T) {
	b := newBench("tld.")
	givenUp := reply("REFUSED").SetEdns0(1232, true)
	givenUp.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EDE{InfoCode: dns.ExtendedErrorCodeNotAuthoritative}}
	inner := &zone{apex: nameOf("bank.tld."), log: sourceFunc(func(string, uint16) *dns.Msg { return givenUp })}
	b.zones = []*zone{inner, b.zones[0]}
	b.serve(bankServer, "AA", wwwRecord, "tld. DNAME evil.", sig("tld.", "DNAME", "tld."))
	b.expect(t, bankServer, "www.bank.tld.", "NOERROR www.bank.tld.A", bankServer)
}

func TestAnObserverReadsAReferralBeforeItJudgesWhereThatLed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		var reports strings.Builder
		b.log = slog.New(slog.NewTextHandler(&reports, nil))
		observe := func(server string, sent func([]byte), lines ...string) {
			q := new(dns.Msg).SetQuestion("a.sub.bank.tld.", dns.TypeA)
			r := must(parseRequest(must(q.Pack()), deviceIPv4, netip.MustParseAddr(server), false))
			b.observe(r, must(reply(lines...).SetReply(q).Pack()), sent)
		}
		const answer = "a.sub.bank.tld. A 192.0.2.1"
		follow := func([]byte) {
			go observe(subServer, func([]byte) {}, "AA", answer)
			synctest.Wait()
		}
		observe(bankServer, follow, "|", "sub.bank.tld. NS ns.sub.bank.tld.", "|", "ns.sub.bank.tld. A "+subServer)
		synctest.Wait()
		observe(stranger, func([]byte) {}, "AA", answer)
		if strings.Count(reports.String(), "\n") != 1 || !strings.Contains(reports.String(), stranger) {
			t.Errorf("it reports:\n%s", &reports)
		}
	})
}

func TestAnExtendedCodeHidesNothing(t *testing.T) {
	for rcode, want := range map[int]string{16 + dns.RcodeNameError: "SERVFAIL", dns.RcodeBadCookie: "BADCOOKIE"} {
		b := newBench("gov.tld.")
		m := reply("|", "."+soaData).SetEdns0(1232, true)
		m.Rcode = rcode
		b.servers[stranger] = must(m.Pack())
		b.expect(t, stranger, "edu.tld.", want, stranger)
	}
}

func TestAnAncestorsNSEC3IsNotCached(t *testing.T) {
	b := newBench("gov.tld.")
	b.serve(stranger, "|", nsec3("tld.", 0, 0, "www.bank.gov.tld.", "A"), nsec3("tld.", optOut, 0, "edu.tld.", "NS"), nsec3("other.", 0, 0, "a.other.", "A"))
	for i, rr := range b.get(stranger, "bait.").Ns {
		if isUncached := rr.Header().Ttl == 0; isUncached != (i == 0) {
			t.Errorf("the resolver gets %v", rr)
		}
	}
}

// F5023: Unbound denies DS records from the NSEC3 records of a referral, whoever has signed them.
func TestNoReferralHasAnAncestorsNSEC3(t *testing.T) {
	hashed := func(zone string) (lines []string, owner string) {
		record := nsec3(zone, optOut, 0, "www.bank.gov.tld.", "NS")
		owner, _, _ = strings.Cut(record, " ")
		return []string{record, sig(owner, "NSEC3", owner)}, owner
	}
	roots, _ := hashed(".")
	parents, owner := hashed("tld.")
	kept := " " + owner + "NSEC3 " + owner + "RRSIG"
	for _, c := range []struct {
		head, hash []string
		want       string
	}{
		{[]string{"AA", "bait.tld. A 192.0.2.1", "|"}, roots, "NOERROR bait.tld.A"},
		{[]string{"|", "bait.tld. NS evil."}, roots, "NOERROR bait.tld.NS"},
		{[]string{"|", "bait.tld. NS evil."}, parents, "NOERROR bait.tld.NS"},
		{[]string{"bait.tld. NS evil.", "|"}, parents, "NOERROR bait.tld.NS"},
		{[]string{"AA", "|", "bait.tld. NS evil."}, parents, "NOERROR" + kept},
		{[]string{"AA", "|", "tld." + soaData}, parents, "NOERROR tld.SOA" + kept},
	} {
		b := newBench("gov.tld.")
		b.serve(stranger, slices.Concat(c.head, c.hash)...)
		b.expect(t, stranger, "bait.tld.", c.want, stranger)
	}
}

// F5701
func TestAReferralWithoutAProofIsGivenTwiceAtEachAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const second = "198.51.100.9"
		b := newBench("tld.")
		b.zones[0].noteParent(netip.MustParseAddr(second))
		b.zones[0].log = sourceFunc(func(string, uint16) *dns.Msg {
			m := reply("|", "open.tld. NS ns.open.tld.", nsec3("tld.", optOut, 0, "open.tld.", "NS"), "|", "ns.open.tld. A "+bankServer)
			m.Ns[1].Header().Ttl = 0 // as a light resolver gives it
			return m
		})
		b.serve(bankServer, "AA", "www.open.tld. A 192.0.2.1")
		for i, address := range []string{parentServer, second, parentServer, parentServer} {
			if isAnswer := len(b.get(address, "www.open.tld.").Answer) > 0; isAnswer != (i == 3) {
				t.Errorf("question %d is answered in the child's place: %v", i, isAnswer)
			}
		}
	})
}

// F5024
func TestACosignedReferralLosesItsNSEC3(t *testing.T) {
	b := newBench("tld.")
	b.logSays = reply("|", "open.tld. NS ns.other.", nsec3("tld.", optOut, 0, "www.bank.tld.", "NS"))
	b.expect(t, parentServer, "www.open.tld.", "NOERROR open.tld.NS")
}

// F5425: an SOA record above the zone makes a light resolver take the zone for a delegation.
func TestTheLogCannotReferToTheZonesOwnServers(t *testing.T) {
	for _, cut := range []string{"gov.tld.", "tld."} {
		b := newBench("gov.tld.")
		b.logSays = reply("|", cut+" NS nic.gov.tld.", "|", "nic.gov.tld. A "+parentServer)
		b.serve(parentServer, "AA", "www.bank.gov.tld. A 192.0.2.66", sig("www.bank.gov.tld.", "A", "gov.tld."))
		for range 2 {
			b.expect(t, parentServer, "www.bank.gov.tld.", "SERVFAIL")
		}
	}
}

// F5422, F5373, F5375
func TestTheResolverGetsASignedDomainOrAnOptOutAboveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		types, ds := "covers", []string{"bank.co.tld. DS 1 13 2 00"}
		b.zones[0].log = sourceFunc(func(name string, rrtype uint16) *dns.Msg {
			switch {
			case name == "co.tld.":
				m := reply("AA", "|", nsec3("tld.", optOut, 0, name, types))
				m.Ns[0].Header().Ttl = 0
				return m
			case rrtype == dns.TypeDS:
				return reply(ds...)
			}
			return reply("|", "bank.co.tld. NS ns.bank.co.tld.", "bank.co.tld. DS 1 13 2 00", "|", "ns.bank.co.tld. A "+bankServer)
		})
		b.serve(bankServer, "AA")
		expect := func(when, server, question string, want int) {
			t.Helper()
			if have := b.get(server, question); have.Rcode != want {
				t.Errorf("%s, %s gets %s", when, question, summary(have))
			}
		}
		const denial, answer = "co.tld. DS", "www.bank.co.tld."
		expect("at first", parentServer, denial, dns.RcodeSuccess)
		time.Sleep(time.Hour)
		expect("while the chain opts out", bankServer, answer, dns.RcodeServerFailure)

		types = ""
		expect("once the name has its link", bankServer, answer, dns.RcodeSuccess)
		expect("once the name has its link", parentServer, denial, dns.RcodeSuccess)

		types = "covers"
		time.Sleep(time.Hour)
		expect("after the domain's answer", parentServer, denial, dns.RcodeServerFailure)
		ds = nil
		expect("once the domain is unsigned", parentServer, denial, dns.RcodeSuccess)

		types = ""
		time.Sleep(30 * time.Second)
		expect("while a resolver may go by the denial", bankServer, answer, dns.RcodeServerFailure)
	})
}

func TestOnlyTheCanariesDenialIsCutShort(t *testing.T) {
	b := newBench("tld.")
	covering := nsec3("tld.", 0, 0, "halden_guard.tld.", "covers")
	b.logSays = reply(slices.Concat([]string{"AA", "NXDOMAIN", "|", "tld." + soaData, covering}, nsec("a.tld.", "b.tld. A", "tld."), nsec("g.tld.", "i.tld. A", "tld."))...)
	var ttls []uint32
	for _, rr := range b.get(parentServer, "h.tld.").Ns {
		ttls = append(ttls, rr.Header().Ttl)
	}
	if want := []uint32{3600, canaryTTL, 3600, 3600, canaryTTL, canaryTTL}; !slices.Equal(ttls, want) {
		t.Errorf("the TTLs are %v, want %v", ttls, want)
	}
}

func TestDataThatTheLibraryRefusesPassesAsItIs(t *testing.T) {
	b := newBench("tld.")
	// The keys of this HTTPS record are out of order.
	odd := &dns.RFC3597{Hdr: dns.RR_Header{Name: "bait.", Rrtype: dns.TypeHTTPS, Class: dns.ClassINET}, Rdata: "000100" + "0003000201bb" + "00010003026832"}
	b.servers[stranger] = must((&dns.Msg{Answer: []dns.RR{odd}}).Pack())
	if new(dns.Msg).Unpack(b.servers[stranger]) == nil {
		t.Fatal("the library takes the record, so this shows nothing")
	}
	if have := b.get(stranger, "bait. HTTPS").Answer; len(have) != 1 || have[0].(*dns.RFC3597).Rdata != odd.Rdata {
		t.Errorf("the answer is %v", have)
	}
}

// F5047: stock resolvers take these.
func TestTheRepliesOfOldServersPass(t *testing.T) {
	q := new(dns.Msg).SetQuestion("old.", dns.TypeA)
	answer, failure := must(reply("AA", "old. A 192.0.2.1").SetReply(q).Pack()), must(new(dns.Msg).SetRcode(q, dns.RcodeFormatError).Pack())
	withExtra := func(wire []byte, record string) []byte {
		wire = append(slices.Clone(wire), record...)
		be.PutUint16(wire[10:], 1)
		return wire
	}
	opt := func(option string) string {
		return "\x00\x00\x29\x04\xd0\x00\x00\x00\x00\x00" + string([]byte{byte(len(option))}) + option
	}
	const answered = "NOERROR old.A"
	for title, c := range map[string]struct {
		wire []byte
		want string
	}{
		"a count without a record":    {withExtra(answer, ""), answered},
		"the same in a failure":       {withExtra(failure, ""), "FORMERR"},
		"the question's header alone": {withExtra(failure[:headerSize], ""), "FORMERR"},
		"a short address":             {withExtra(answer, "\xc0\x0c\x00\x1c\x00\x01\x00\x00\x00\x3c\x00\x04\xc0\x00\x02\x01"), answered},
		"a subnet with a long scope":  {withExtra(answer, opt("\x00\x08\x00\x07\x00\x01\x18\x38\xc0\x00\x02")), answered},
		"an empty extended error":     {withExtra(answer, opt("\x00\x0f\x00\x00")), answered},
		"a short keepalive":           {withExtra(answer, opt("\x00\x0b\x00\x01\x01")), answered},
		"more than was allowed":       {withExtra(answer, "\xc0\x0c\x00\x0a\x00\x01\x00\x00\x00\x3c\x06\x00"+strings.Repeat("x", 0x600)), answered + " old.NULL"},
		"an answer that is cut short": {answer[:len(answer)-1], "SERVFAIL"},
	} {
		b := newBench("tld.")
		b.servers[stranger] = c.wire
		if have := summary(b.get(stranger, "old.")); have != c.want {
			t.Errorf("%s: %s, want %s", title, have, c.want)
		}
	}
}

// F5049: the resolver then asks again, with the server's cookie or without EDNS.
func TestADetourPassesOnAComplaintAboutTheQuestion(t *testing.T) {
	for _, code := range []string{"BADCOOKIE", "FORMERR"} {
		b := newBench("tld.")
		b.servers[bankServer] = must(reply(code).SetEdns0(1232, true).Pack())
		b.expect(t, stranger, "www.bank.tld.", code, bankServer)
	}
}

// F3876
func TestALightResolversDenialOfADSRecordOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench("tld.")
		isDown, isSigned := false, false
		b.zones[0].log = sourceFunc(func(name string, rrtype uint16) *dns.Msg {
			switch {
			case isDown:
				return nil
			case name == "tld.":
				return reply("AA", "tld."+soaData)
			case rrtype == dns.TypeDS && isSigned:
				return reply("AA", "open.tld. DS 1 13 2 00")
			}
			return reply("|", "open.tld. NS ns.other.", "open.tld. 0 NSEC p.tld. NS")
		})
		whileDown := func(after time.Duration, want string) {
			t.Helper()
			isDown = true
			time.Sleep(after)
			b.expect(t, parentServer, "open.tld. DS", want)
			isDown = false
		}
		b.get(parentServer, "www.open.tld.")
		whileDown(time.Minute, "NOERROR tld.SOA open.tld.NSEC")
		whileDown(time.Hour, "SERVFAIL")

		b.get(parentServer, "www.open.tld.")
		isSigned = true
		b.get(parentServer, "open.tld. DS")
		whileDown(time.Minute, "SERVFAIL")
	})
}

// FuzzReplies has a child's server and an outsider say anything, and reads what the resolver gets.
func FuzzReplies(f *testing.F) {
	for _, c := range childsReplies {
		f.Add(must(reply(c.lines...).Pack()))
	}
	for _, c := range outsidersReplies {
		m := reply(c.lines...).SetEdns0(1232, true)
		m.Compress = true
		f.Add(must(m.Pack()))
	}
	bank := nameOf("bank.tld.")
	f.Fuzz(func(t *testing.T, wire []byte) {
		b := newBench("tld.")
		b.servers[bankServer], b.servers[stranger] = wire, wire
		for rr := range (&message{Msg: *b.get(bankServer, "www.bank.tld.")}).records() {
			if !ownerOf(rr).Within(bank) || isSignedOutside(rr, bank) {
				t.Errorf("the child's server got this through: %v", rr)
			}
		}
		for rr := range (&message{Msg: *b.get(stranger, "bait.")}).records() {
			address, _ := addressOf(rr)
			if isBelow(ownerOf(rr), bank.Parent()) && address.String() != bankServer {
				t.Errorf("the outsider got this through: %v", rr)
			}
		}
		deep := newBench("gov.tld.")
		deep.servers[stranger] = wire
		deep.get(stranger, "bait.")

		query := must(new(dns.Msg).SetQuestion("www.bank.tld.", dns.TypeA).Pack())
		b.observe(must(parseRequest(query, deviceIPv4, netip.MustParseAddr(bankServer), false)), wire, func([]byte) {})
	})
}

// FuzzPackets takes any packet from the device, as far as its reply.
func FuzzPackets(f *testing.F) {
	query := must(new(dns.Msg).SetQuestion("www.bank.tld.", dns.TypeA).SetEdns0(1232, true).Pack())
	for _, address := range []netip.Addr{deviceIPv4, deviceIPv6} {
		from, to := netip.AddrPortFrom(address, 4711), netip.AddrPortFrom(address.Next(), dnsPort)
		f.Add(datagram(from, to, query).marshal())
		f.Add(packet{protocolTCP, from, to, make([]byte, tcpHeader)}.marshal())
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		p, ok := parsePacket(wire)
		if !ok {
			return
		}
		again, ok := parsePacket(p.marshal())
		if !ok || again.from != p.from || again.to != p.to || len(again.segment) != len(p.segment) {
			t.Fatalf("%+v became %+v", p, again)
		}
		r, err := parseRequest(p.segment[udpHeader:], p.from.Addr(), p.to.Addr(), false)
		if err != nil {
			return
		}
		if answer := newBench("tld.").answer(r); answer != nil && len(r.pack(answer)) > r.room() {
			t.Errorf("the reply to %v is too large", r)
		}
	})
}
