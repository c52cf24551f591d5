package compare

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var network = testnet.New(4, 3)

var honest = testzone.Edit(snapshot.Empty(), "add test. SOA ns.test. h.test. 1 1 1 1 1", "add test. NS ns.test.", "add ns.test. A 127.0.0.1",
	"add bank.test. NS ns.bank.test.", "add bank.test. NS ns.example.", "add ns.bank.test. A 192.0.2.1", "add bank.test. DS 1 13 2 "+strings.Repeat("11", 32),
	"add own.test. NS ns.test.", "add www.test. CNAME ns.test.", "add big.test. TXT "+strings.Repeat(`"`+strings.Repeat("x", 250)+`" `, 8))

// A world is a log and a DNS server. The log stands still until the server is first asked.
type world struct {
	*Checker
	log     *testlog.Log
	edits   chan string // each is published as a statement
	queries atomic.Int32
}

func newWorld(t *testing.T, logged *snapshot.Snapshot, serve func(w *world, q dns.Question) *dns.Msg) *world {
	w := &world{log: testlog.New(network), edits: make(chan string, 8)}
	w.log.Age = time.Minute
	w.log.PublishBatch(zone.FirstChanges(logged), nil)
	w.log.Age = 0
	w.log.Publish()
	c := testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{w.log.Serve(t)}, MaxAge: time.Hour}))
	port := testnet.Must(dnsserver.Listen("127.0.0.1:0"))
	w.Checker = &Checker{Maker: &proof.Maker{Client: c}, Lag: 100 * time.Millisecond, otherPort: uint16(port.Addr().Port),
		resolve: func(context.Context, string, string) ([]netip.Addr, error) { return nil, errors.New("no such host") }}

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		port.Serve(t.Context(), dns.HandlerFunc(func(out dns.ResponseWriter, query *dns.Msg) {
			m := serve(w, query.Question[0])
			w.queries.Add(1)
			m.SetRcode(query, m.Rcode)
			if out.RemoteAddr().Network() == "udp" {
				m.Truncate(1232)
			}
			out.WriteMsg(m)
		}), nil)
	})
	running.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			if w.queries.Load() > 0 && len(w.edits) > 0 {
				w.log.Publish(<-w.edits)
			} else if w.queries.Load() > 0 {
				w.log.Publish()
			}
		}
	})
	return w
}

func from(s *snapshot.Snapshot) func(*world, dns.Question) *dns.Msg {
	return func(_ *world, q dns.Question) *dns.Msg {
		return testnet.Must(new(light.Prover).Answer(s, (*zone.Shape)(nil).Next(s), testnet.Must(snapshot.ParseName(q.Name)), q.Qtype, true))
	}
}

func (w *world) check(t *testing.T, texts ...string) (*Result, string) {
	var names []snapshot.Name
	for _, text := range texts {
		names = append(names, testnet.Must(snapshot.ParseName(text)))
	}
	result, err := w.Check(t.Context(), names)
	if err != nil {
		t.Fatal(err)
	}
	return result, fmt.Sprint(result.Differing, result.Problems)
}

func TestHarmlessDifferencesAreNone(t *testing.T) {
	t.Parallel()
	served := testzone.Edit(honest, "advance test.", "replace bank.test. 60 NS NS.Example.", "add bank.test. 60 NS ns.bank.test.", "add other.test. NS ns.thief.")
	names := []string{"test", "bank.test", "www.bank.test", "ns.bank.test", "own.test", "www.test", "big.test", "absent.test"}
	result, said := newWorld(t, honest, from(served)).check(t, names...)
	if said != "[] []" || len(result.Agreeing) != len(names) {
		t.Errorf("%d agree: %s", len(result.Agreeing), said)
	}
}

func TestEachWayToTakeANameIsFoundAndProved(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, edits, want string }{
		{"bank.test", "add bank.test. NS ns.thief.", "only in the DNS: bank.test. 3600 IN NS ns.thief."},
		{"bank.test", "remove bank.test. NS ns.example.", "only in the log: bank.test. 3600 IN NS ns.example."},
		{"www.bank.test", "remove bank.test. DS", "only in the log: bank.test. 3600 IN DS"},
		{"bank.test", "add ns.bank.test. AAAA 2001:db8::1", "only in the DNS: ns.bank.test. 3600 IN AAAA"},
		{"bank.test", "remove bank.test.;remove ns.bank.test.", "only in the log: bank.test. 3600 IN NS"},
		{"www.bank.test", "remove bank.test.;add www.bank.test. A 192.0.2.66", "only in the DNS: www.bank.test. 3600 IN A 192.0.2.66"},
		{"absent.test", "add absent.test. NS ns.thief.", "only in the DNS: absent.test. 3600 IN NS"},
		{"big.test", "add big.test. TXT more", `only in the DNS: big.test. 3600 IN TXT "more"`},
	} {
		t.Run(c.edits, func(t *testing.T) {
			t.Parallel()
			result, said := newWorld(t, honest, from(testzone.Edit(honest, strings.Split(c.edits, ";")...))).check(t, c.name, "own.test")
			if len(result.Differing) != 1 || len(result.Agreeing) != 1 || !strings.Contains(said, c.want) || result.Differing[0].Signed {
				t.Fatal(said)
			}
			if again := reopen(t, result.Differing[0].File); !strings.Contains(again, c.want) {
				t.Errorf("the proof shows %s", again)
			}
		})
	}
}

// reopen returns what a stranger learns from a proof's last statement.
func reopen(t *testing.T, text string) string {
	file := testnet.Must(proof.Parse([]byte(text)))
	facts := testnet.Must(file.Open([]*cosign.Roster{network.Roster}))
	if len(facts) != 2 {
		t.Errorf("the proof has %d statements", len(facts))
	}
	return fmt.Sprint(testnet.Must(Saved(file.Answers, facts[len(facts)-1])))
}

func TestOnlyTheZonesOwnKeyMakesAnAnswerSigned(t *testing.T) {
	t.Parallel()
	plain := testzone.Edit(honest, "remove ns.bank.test.", "replace bank.test. NS ns.example.")
	forged := testzone.Edit(plain, "replace bank.test. DS 2 13 2 "+strings.Repeat("66", 32))
	for key, want := range map[byte]bool{1: true, 2: false} {
		result, said := newWorld(t, testzone.Sign(plain, 1), from(testzone.Sign(forged, key))).check(t, "bank.test")
		if len(result.Differing) != 1 || strings.Contains(reopen(t, result.Differing[0].File), "has signed the served DS records") != want {
			t.Errorf("key %d: %s", key, said)
		}
	}
}

func TestAServerMayAnswerOnlyForAChildThatIsDelegatedToIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
		m := from(honest)(w, q)
		m.Authoritative = true
		return m
	})
	result, said := w.check(t, "own.test", "bank.test")
	if len(result.Agreeing) != 1 || !strings.Contains(said, "answers from the zone bank.test. itself") {
		t.Error(said)
	}
}

func TestTheDNSMayLead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, honest, from(testzone.Edit(honest, "replace bank.test. NS ns.new.")))
	w.Lag = time.Hour
	w.edits <- "replace bank.test. NS ns.new."
	w.edits <- "replace bank.test. NS ns.newer."
	result, said := w.check(t, "bank.test")
	if len(result.Agreeing) != 1 {
		t.Error(said)
	}
}

func TestTheLogMayLeadButNotForLong(t *testing.T) {
	t.Parallel()
	const edit = "replace bank.test. NS ns.new."
	for stale, want := range map[int32]int{2: 0, 1000: 1} {
		w := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
			if w.queries.Load() < stale {
				return from(honest)(w, q)
			}
			return from(testzone.Edit(honest, edit))(w, q)
		})
		w.log.Publish(edit)
		result, said := w.check(t, "bank.test")
		if len(result.Differing) != want || len(result.Agreeing) != 1-want {
			t.Errorf("with %d old answers: %s", stale, said)
		}
	}
}

func TestAHijackOfOneAnswerIsNotForgiven(t *testing.T) {
	t.Parallel()
	w := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
		if w.queries.Load() < 2 {
			return from(testzone.Edit(honest, "replace bank.test. NS ns.thief."))(w, q)
		}
		return from(honest)(w, q)
	})
	w.edits <- "replace test. SOA ns.test. h.test. 2 1 1 1 1"
	_, said := w.check(t, "bank.test")
	if !strings.Contains(said, "ns.thief.") {
		t.Error(said)
	}
}

func TestAServerThatRefusesDoesNotAgree(t *testing.T) {
	t.Parallel()
	w := newWorld(t, honest, func(*world, dns.Question) *dns.Msg { return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeRefused}} })
	result, said := w.check(t, "bank.test")
	if len(result.Agreeing) != 0 || !strings.Contains(said, "ns.test. has not answered for 1 of the names: it says REFUSED") {
		t.Error(said)
	}
}

func TestASampleMissesNoDelegation(t *testing.T) {
	s, drawn := testzone.New(10), map[snapshot.Name]bool{}
	for range 200 {
		names := Sample(s, 3)
		for _, name := range names {
			drawn[name] = true
		}
		if len(slices.Compact(slices.Sorted(slices.Values(names)))) != 3 {
			t.Fatal(names)
		}
	}
	if len(drawn) != 10 {
		t.Errorf("%d names are drawn", len(drawn))
	}
}

func FuzzReply(f *testing.F) {
	name := testnet.Must(snapshot.ParseName("bank.test"))
	shown := testnet.Must(new(light.Prover).Prove(honest, name, func(int) error { return nil }))
	partial := testnet.Must(snapshot.OpenPartial(honest.Root(), shown))
	m := from(honest)(nil, dns.Question{Name: "bank.test.", Qtype: dns.TypeA})
	f.Add(testnet.Must(m.SetQuestion("bank.test.", dns.TypeA).Pack()))
	f.Fuzz(func(t *testing.T, message []byte) {
		event, _ := Saved([]proof.Answer{{Message: message}}, proof.Fact{Certificate: new(cosign.Certificate), Zone: partial})
		if event != nil && event.Signed {
			t.Fatal("a zone without keys has signed", event)
		}
	})
}

// F3602: each reply has all of the log's records, and no others.
func TestAReplyIsTakenAsAResolverWould(t *testing.T) {
	t.Parallel()
	denial := testnet.Must(dns.NewRR("bank.test. NSEC big.test. NS RRSIG NSEC"))
	for lie, c := range map[string]struct {
		rrtype  uint16
		alter   func(m *dns.Msg)
		missing string
	}{
		"a referral that denies the DS records": {dns.TypeA, func(m *dns.Msg) {
			m.Ns = append(slices.DeleteFunc(m.Ns, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeDS }), denial)
		}, "DS"},
		"a referral with NXDOMAIN":         {dns.TypeA, func(m *dns.Msg) { m.Rcode = dns.RcodeNameError }, "NS"},
		"a name server that is set aside":  {dns.TypeA, func(m *dns.Msg) { m.Ns, m.Extra = m.Ns[1:], append(m.Extra, m.Ns[0]) }, "NS"},
		"DS records outside of the answer": {dns.TypeDS, func(m *dns.Msg) { m.Answer, m.Extra = nil, m.Answer }, "DS"},
	} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			result, said := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
				m := from(honest)(w, q)
				if q.Qtype == c.rrtype {
					c.alter(m)
				}
				return m
			}).check(t, "bank.test")
			want := "only in the log: bank.test. 3600 IN " + c.missing
			if len(result.Differing) != 1 || !strings.Contains(reopen(t, result.Differing[0].File), want) {
				t.Error(said)
			}
		})
	}
}

// F3602: without NSEC records, the log cannot show that the alias leads nowhere.
func TestOnlyTheAliasThatADNAMEGivesIsHarmless(t *testing.T) {
	t.Parallel()
	logged := testzone.Edit(honest, "add old.test. DNAME new.test.")
	for target, differing := range map[string]int{"a.new.test.": 0, "a.thief.": 1} {
		result, said := newWorld(t, logged, func(*world, dns.Question) *dns.Msg {
			return &dns.Msg{Answer: []dns.RR{testnet.Must(dns.NewRR("old.test. DNAME new.test.")), testnet.Must(dns.NewRR("a.old.test. CNAME " + target))}}
		}).check(t, "a.old.test")
		if len(result.Differing) != differing || len(result.Agreeing) != 1-differing {
			t.Error(said)
		}
	}
}
