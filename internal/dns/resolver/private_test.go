package resolver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/localsign"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

// A privateSite is a resolver of either kind on a private log.
type privateSite struct {
	*testprivate.Registry
	t      *testing.T
	light  bool
	config Config

	address string
	handler http.Handler
	stop    func() error
}

func onPrivateLog(t *testing.T, age time.Duration, records []string, test func(*testing.T, *privateSite)) {
	t.Parallel()
	for _, kind := range []string{"whole", "light"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := &privateSite{Registry: testprivate.NewRegistry(t, testprivate.Zone(records...), age), t: t, light: kind == "light"}
			s.config = configFor(t, s.Log, s.Server)
			s.config.MaxAge = time.Hour + 2*age
			s.config.Signer = must(localsign.ParseKey(localsign.NewKey()))
			s.config.ClientPasses = 1
			s.start()
			s.await("test.", "NOERROR")
			test(t, s)
		})
	}
}

func (s *privateSite) start() {
	s.config.Private = s.Reader(client.Folder(s.config.Data))
	if s.light {
		l := runLight(s.t, s.config)
		s.address, s.handler, s.stop = l.Addr(), l.Handler(), l.stop
	} else {
		r := run(s.t, s.config)
		s.address, s.handler, s.stop = r.Addr(), r.Handler(), r.stop
	}
}

func (s *privateSite) ask(name string, options ...dns.EDNS0) *dns.Msg {
	request := question(name, dns.TypeTXT).SetEdns0(1232, true)
	request.IsEdns0().Option = options
	m, _, err := (&dns.Client{Net: "tcp", Timeout: time.Minute}).Exchange(request, s.address)
	return must(m, err)
}

// gistOf gives the code, and then the texts, the servers and their addresses.
func gistOf(m *dns.Msg) string {
	words := []string{dns.RcodeToString[m.Rcode]}
	for _, rr := range append(append(m.Answer, m.Ns...), m.Extra...) {
		if rrtype := rr.Header().Rrtype; rrtype == dns.TypeTXT || rrtype == dns.TypeNS || rrtype == dns.TypeA {
			words = append(words, dns.Field(rr, 1))
		}
	}
	return strings.Join(words, " ")
}

func (s *privateSite) await(name, want string) {
	s.t.Helper()
	var got string
	defer func() {
		if got != want {
			s.t.Logf("the last answer was %.200s", got)
		}
	}()
	eventually(s.t, fmt.Sprintf("%s give %.200s", name, want), func() bool {
		got = gistOf(s.ask(name))
		return got == want
	})
}

func (s *privateSite) awaitPage(path, want string) {
	s.t.Helper()
	eventually(s.t, path+" say "+want, func() bool { return strings.Contains(string(bodyOf(s.handler, path)), want) })
}

// reach waits until the resolver has looked at a statement.
func (s *privateSite) reach(number uint64) {
	s.t.Helper()
	s.awaitPage("/metrics", fmt.Sprintf("halden_resolver_statement %d\n", number))
}

var privateRecords = []string{
	"bank NS ns.host", "host NS ns.host", "ns.host A 192.0.2.1", "shop.co NS ns.example.", "*.w TXT wild", "a.b.w TXT own", "to DNAME w",
}

func TestAPrivateLogIsAnsweredAsItsZone(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		for name, want := range map[string]string{
			"www.bank.test.": "NOERROR ns.host.test. 192.0.2.1", "shop.co.test.": "NOERROR ns.example.", "co.test.": "NOERROR", "no.co.test.": "NXDOMAIN",
			"x.y.w.test.": "NOERROR wild", "b.w.test.": "NOERROR", "x.b.w.test.": "NXDOMAIN", "a.b.to.test.": "NOERROR own", "other.": "REFUSED",
			"test.invalid.": "REFUSED",
		} {
			s.await(name, want)
		}
		s.Publish("remove bank.test.", "add new.test. NS ns.host.test.", "replace ns.host.test. A 192.0.2.2")
		s.await("www.bank.test.", "NXDOMAIN")
		s.await("new.test.", "NOERROR ns.host.test. 192.0.2.2")
		s.Publish("add test. 60 TXT top")
		s.await("test.", "NOERROR top")
		soa := exchange("tcp", s.address, question("test.", dns.TypeSOA)).Answer[0].(*dns.SOA)
		if soa.Serial != s.Head.Serial {
			t.Errorf("the serial is %d, and the signer's is %d", soa.Serial, s.Head.Serial)
		}
		if m := exchange("tcp", s.address, new(dns.Msg).SetAxfr("test.invalid.")); m.Rcode != dns.RcodeRefused {
			t.Errorf("a transfer gets %v", m)
		}
	})
}

// An entry of the greatest size must come in one proof with the others that its answer needs.
func TestAHugeEntryIsAnswered(t *testing.T) {
	records := []string{"bank NS ns.host", "host NS ns.host", "ns.host A 192.0.2.1"}
	for i := range 1500 {
		records = append(records, fmt.Sprintf("old%d.host AAAA 2001:db8::1", i))
	}
	for i := range 300 { // so that no proof shows the entry by chance
		records = append(records, fmt.Sprintf("n%d NS ns.example.", i))
	}
	onPrivateLog(t, 0, records, func(t *testing.T, s *privateSite) { s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1") })
}

// An owner's walk reads no wildcard that its parent does not list, so a resolver must not either.
func TestAPlantedEntryHasNoEffect(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		planted := testprivate.Blind(t, testprivate.Zone("* TXT planted", "www.bank TXT planted", "a.gone TXT planted"), s.Keys[0])
		log := s.Log.Ledger.Head().Snapshot
		for _, name := range []string{"*.test.", "www.bank.test.", "a.gone.test."} {
			edit := snapshot.Edit{Op: snapshot.Add, Name: s.Label(name), Records: planted.Lookup(s.Label(name))}
			log = must(log.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{edit}})))
		}
		s.reach(s.Show(log))
		s.await("www.bank.test.", "NOERROR ns.host.test. 192.0.2.1")
		for _, name := range []string{"x.test.", "*.test.", "a.gone.test."} {
			s.await(name, "NXDOMAIN")
		}
	})
}

func TestAnUnreadableEntryFailsOnlyItsName(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		s.reach(s.Spoil("bank.test."))
		s.await("www.bank.test.", "SERVFAIL")
		s.await("shop.co.test.", "NOERROR ns.example.")
		if page := string(bodyOf(s.handler, "/metrics")); strings.Contains(page, "unreadable_total 0") || !strings.Contains(page, "unreadable_total") {
			t.Errorf("no alarm in\n%s", page)
		}
	})
}

// The oracle answers under a second key, for which the log has other entries.
func TestAFalsePassGetsOnlySERVFAIL(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1")
		other := testprivate.Secret(2)
		s.Keys = append(s.Keys, other)
		s.Publish()
		s.SetOracle(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			answer, _ := other.Answer(private.Point(must(io.ReadAll(r.Body))))
			w.Write(answer[:])
		}))
		for _, name := range []string{"shop.co.test.", "absent.test."} {
			if got := gistOf(s.ask(name)); got != "SERVFAIL" {
				t.Errorf("%s: %s", name, got)
			}
		}

		// The passes outlast a restart, and the operator is told.
		s.stop()
		s.start()
		s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1")
		s.await("shop.co.test.", "SERVFAIL")
		s.awaitPage("/readyz", private.ErrFalsePass.Error())
	})
}

// Objection 24: the registry logs a record with a TTL of a year for a moment, and replays the resolver's signature of it.
func TestNothingSignedForAPrivateLogLastsFiveMinutes(t *testing.T) {
	onPrivateLog(t, 0, []string{"bank 31536000 NS ns.example.", "bank 31536000 DS 1 13 2 " + strings.Repeat("ab", 32)}, func(t *testing.T, s *privateSite) {
		s.await("bank.test.", "NOERROR ns.example.")
		signatures := 0
		for _, rr := range s.ask("bank.test.").Ns {
			signature, _ := rr.(*dns.RRSIG)
			if signature != nil {
				signatures++
			}
			if rr.Header().Ttl > 300 || signature != nil && (signature.OrigTtl > 300 || int64(signature.Expiration) > time.Now().Unix()+300) {
				t.Errorf("this lasts too long: %v", rr)
			}
		}
		if signatures != 1 {
			t.Errorf("the referral has %d signatures", signatures)
		}
	})
}

// Objection 25: the registry switches to a key under which it has planted a hijack, and dates that key long ago.
func TestAKeyCountsOnlyAWeekAfterItsAnnouncement(t *testing.T) {
	const began = private.Notice + 2*time.Hour // ago
	onPrivateLog(t, began, []string{"bank NS ns.example."}, func(t *testing.T, s *privateSite) {
		old, next := s.Head, testprivate.Secret(2)
		s.await("bank.test.", "NOERROR ns.example.")
		s.SetOracle(testprivate.Handler(s.Keys[0], next))
		swap := func() uint64 {
			hijacked := testprivate.Zone("bank NS ns.thief.")
			return s.Show(testprivate.BlindAs(t, hijacked, testprivate.Head(hijacked, next), next))
		}
		refuses := func() {
			t.Helper()
			s.awaitPage("/metrics", "pass_key_refused 1")
			if got := gistOf(s.ask("bank.test.")); got != "SERVFAIL" {
				t.Errorf("under the new key: %s", got)
			}
		}
		s.reach(swap())
		refuses()
		s.awaitPage("/readyz", private.ErrUnannounced.Error())
		s.stop()
		s.start()
		refuses()

		// The announcement is backdated too, and counts from when the resolver last looked.
		s.reach(s.Publish())
		s.await("bank.test.", "NOERROR ns.example.")
		s.Head.Next = private.DatedKey{Key: next.Key(), Announced: old.Key.Announced}
		s.reach(s.Publish())
		s.awaitPage("/metrics", "pass_key_announced 1")
		s.Log.Age = began - private.Notice + time.Hour
		s.reach(swap())
		refuses()
		s.Log.Age = 0
		s.reach(swap())
		s.await("bank.test.", "NOERROR ns.thief.")
	})
}

func subnet(address string) dns.EDNS0 {
	return &dns.EDNS0_SUBNET{Code: dns.EDNS0SUBNET, Family: 1, SourceNetmask: 32, Address: net.ParseIP(address)}
}

// Objection 26: one client guesses names through the resolver.
func TestOneClientCannotUseUpThePasses(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1")
		began, asked, failed := time.Now(), s.Asked.Load(), 0
		for i := 0; failed < 100 && i < 1000; i++ {
			if s.ask(fmt.Sprintf("guess%d.test.", i), subnet("198.51.100.1")).Rcode == dns.RcodeServerFailure {
				failed++
			}
		}
		if spent, ration := s.Asked.Load()-asked, int64(rationSeconds+time.Since(began).Seconds()+1); spent > ration || spent < rationSeconds {
			t.Errorf("the guesser got %d passes, of a ration of %d", spent, ration)
		}
		eventually(t, "the guesser get a known name", func() bool { return s.ask("bank.test.", subnet("198.51.100.1")).Rcode == dns.RcodeSuccess })
		eventually(t, "its neighbour get a new name", func() bool { return s.ask("shop.co.test.", subnet("198.51.100.2")).Rcode == dns.RcodeSuccess })
	})
}

func TestKnownNamesDoNotWaitBehindNewOnes(t *testing.T) {
	onPrivateLog(t, 0, privateRecords, func(t *testing.T, s *privateSite) {
		s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1")
		s.SetOracle(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			io.ReadAll(r.Body)
			<-r.Context().Done()
		}))
		conn := must(dns.Dial("udp", s.address))
		defer conn.Close()
		for i := range 2 * maxWaiting {
			conn.WriteMsg(question(fmt.Sprintf("junk%d.test.", i), dns.TypeA))
			if i%64 == 0 && s.ask("bank.test.").Rcode != dns.RcodeSuccess {
				t.Fatalf("a known name fails behind %d others", i)
			}
		}
		eventually(t, "questions turned away", func() bool { return !strings.Contains(string(bodyOf(s.handler, "/metrics")), "turned_away_total 0") })
	})
}

func TestAResolverRefusesTheOtherKindOfLog(t *testing.T) {
	t.Parallel()
	sealed, public := testprivate.NewRegistry(t, testprivate.Zone(), 0), newLog()
	for _, light := range []bool{false, true} {
		without, with := configFor(t, sealed.Log, sealed.Server), configFor(t, public, public.Serve(t))
		with.Private = sealed.Reader(nil)
		for want, config := range map[error]Config{reader.ErrNeedsOracle: without, reader.ErrPublic: with} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var err error
			var asking sync.WaitGroup
			if light {
				l := must(OpenLight(config))
				asking.Go(func() { l.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/readyz", nil)) })
				err = l.Run(ctx)
			} else {
				err = must(Open(config)).Run(ctx)
			}
			cancel()
			asking.Wait()
			if !errors.Is(err, want) {
				t.Errorf("light %v: got %v, want %v", light, err, want)
			}
		}
	}
}

func FuzzClientOf(f *testing.F) {
	f.Add([]byte{0, 8, 0, 7, 0, 1, 24, 0, 198, 51, 100})
	f.Add([]byte{0, 10, 0, 0, 0, 8, 0, 5, 0, 2, 200, 0, 0x20})
	f.Fuzz(func(t *testing.T, options []byte) {
		if client := clientOf(&dnsserver.Query{Options: options}); client != client.Masked() || client.Bits() > householdBits {
			t.Errorf("%x names %v", options, client)
		}
	})
}

func TestAfterABootUnderAnUnmetPolicyOnlyUnchangedEntriesAreAnswered(t *testing.T) {
	t.Parallel()
	s := &privateSite{Registry: testprivate.NewRegistry(t, testprivate.Zone(privateRecords...), 0), t: t}
	s.Log.Close(0, 4)
	s.config = configFor(t, s.Log, s.Server)
	s.config.Signer = must(localsign.ParseKey(localsign.NewKey()))
	s.config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
	s.start()
	s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.1")
	s.stop()
	s.Publish("replace ns.host.test. A 192.0.2.66", "add new.test. TXT x", "remove *.w.test.")
	s.Log.Close(0, 3)
	s.start()
	s.awaitPage("/readyz", string(doubted))
	for name, want := range map[string]string{
		"shop.co.test.": "NOERROR ns.example.", "free.test.": "NXDOMAIN", "bank.test.": "SERVFAIL", "new.test.": "SERVFAIL", "x.w.test.": "SERVFAIL",
	} {
		s.await(name, want)
	}
	s.Publish()
	s.Log.Close(0, 4)
	s.await("bank.test.", "NOERROR ns.host.test. 192.0.2.66")
}
