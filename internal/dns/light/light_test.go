package light

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// e2e/light_answers_test.go holds the answers against those of real servers. These tests are about provers.

func must[T any](v T, err error) T { return testnet.Must(v, err) }

func nameOf(text string) snapshot.Name { return must(snapshot.ParseName(text)) }

func free(int) error { return nil }

func (p *Prover) shown(s *snapshot.Snapshot, name snapshot.Name) *snapshot.Partial {
	return must(snapshot.OpenPartial(s.Root(), must(p.Prove(s, name, free))))
}

// withSpare has an NSEC record below d1 that denies ent.test., as a signer may leave behind.
func withSpare() *snapshot.Snapshot {
	s := testzone.Edit(testzone.New(4), "add a.ent.test. TXT x", "add *.test. CNAME a.ent.test.", "add c.test. CNAME no.ent.test.", "add to.test. DNAME ent.test.")
	return testzone.Edit(testzone.SignWithoutDigest(s, testzone.Expiry, []byte{1}, 1),
		"add x.d1.test. NSEC to.test. A", "add d2.test. 60 NS ns.d3.test.", "add ns.d3.test. A 192.0.2.1")
}

// Whichever names a prover shows, the answer is the honest one or none.
func TestAProverHasNoSayInTheAnswer(t *testing.T) {
	t.Parallel()
	s, random := withSpare(), rand.New(rand.NewPCG(1, 1))
	for _, text := range strings.Fields("test. ent.test. no.ent.test. other.test. c.test. a.to.test. x.d1.test. www.d2.test. ns.d3.test. org.") {
		name, passed := nameOf(text), 0
		want := must(Answer(new(Prover).shown(s, name), name, dns.TypeTXT, true)).String()
		const tries = 400
		for range tries {
			names := append(slices.Collect(s.Names()), nameOf("."), name, nameOf("ent.test."), nameOf("*.ent.test."), nameOf("no.ent.test."))
			names = slices.DeleteFunc(names, func(snapshot.Name) bool { return random.IntN(3) == 0 })
			proof := must(snapshot.OpenPartial(s.Root(), s.ProveAll(names)))
			got, err := Answer(proof, name, dns.TypeTXT, true)
			complete := Check(proof, name) == nil
			if err == nil && got.String() != want || err != nil && (complete || !errors.Is(err, ErrIncomplete)) {
				t.Fatalf("%v from %v: %v\n%v\nand not\n%v", name, names, err, got, want)
			}
			if complete {
				passed++
			}
		}
		if passed == 0 || passed == tries {
			t.Errorf("%d proofs were enough for %v", passed, name)
		}
	}
}

func TestTheTrieOverrulesTheChain(t *testing.T) {
	s := testzone.Edit(withSpare(), "add unchained.test. TXT x")
	name := nameOf("unchained.test.")
	if m, err := Answer(new(Prover).shown(s, name), name, dns.TypeTXT, false); err != nil || len(m.Answer) != 1 || m.Answer[0].Header().Rrtype != dns.TypeTXT {
		t.Error(m, err)
	}
	name = nameOf("below.unchained.test.") // to which the chain would apply the wildcard
	if m, err := Answer(new(Prover).shown(s, name), name, dns.TypeTXT, false); err == nil {
		t.Error(m)
	}
}

func TestNoWildcardIsExpandedOnTrust(t *testing.T) {
	s, name := testzone.Edit(testzone.New(0), "add *.test. TXT wild", "add a.ent.test. TXT x"), nameOf("b.ent.test.")
	proof := new(Prover).shown(s, name)
	if _, err := Answer(proof, name, dns.TypeTXT, true); !errors.Is(err, ErrWildcard) || Check(proof, name) != nil {
		t.Error(err)
	}
	if m, err := Answer(proof, name, dns.TypeA, true); !errors.Is(err, ErrUndecided) {
		t.Error(m, err)
	}
}

// F2517: whichever further names a prover shows, and whatever a cache has seen, an answer is that of a whole copy.
func TestAnUnsignedZoneGetsTheRightAnswerOrNone(t *testing.T) {
	t.Parallel()
	random, s := rand.New(rand.NewPCG(1, 1)), testzone.New(3)
	draw := func() (text string) {
		for range 1 + random.IntN(3) {
			text += []string{"a.", "b.", "c.", "*."}[random.IntN(4)]
		}
		return text + "test."
	}
	var cache Cache
	outcomes := map[string]int{}
	for range 60 {
		s = testzone.Edit(s, "remove "+draw(), "remove "+draw(), "remove "+draw(), "add "+draw()+" TXT x")
		shape := (*zone.Shape)(nil).Next(s)
		for range 50 {
			name := nameOf(draw())
			want := must(new(Prover).Answer(s, shape, name, dns.TypeTXT, false))
			proof := must(snapshot.OpenPartial(s.Root(), must(new(Prover).Prove(s, name, free, nameOf(draw()), nameOf(draw())))))
			cache.Add(proof)
			fromProof, proofErr := ReplyFrom(proof, name, dns.TypeTXT)
			fromCache, _ := cache.Reply(name, dns.TypeTXT)
			if fromProof != nil {
				cache.Hints.Note(fromProof)
			}
			for _, got := range []*Reply{fromProof, fromCache} {
				if got != nil && got.Message(false).String() != want.String() {
					t.Fatalf("%v:\n%v\nand not\n%v", name, got.Message(false), want)
				}
			}
			switch {
			case errors.Is(proofErr, ErrUndecided) && s.Lookup(name) == nil:
				outcomes["undecided"]++
			case proofErr != nil:
				t.Fatal(name, proofErr)
			case s.Lookup(name) == nil:
				outcomes["empty"]++
			}
		}
	}
	if outcomes["undecided"] == 0 || outcomes["empty"] == 0 {
		t.Error(outcomes)
	}
}

func TestSignpostsOutliveChanges(t *testing.T) {
	t.Parallel()
	var prover Prover
	random, skimmed, searches := rand.New(rand.NewPCG(1, 1)), 0, 0
	for range 4 {
		var edits []string
		for range 500 {
			edits = append(edits, fmt.Sprintf("remove d%d.test.", random.IntN(1000)))
		}
		s := testzone.Sign(testzone.Edit(testzone.New(1000), edits...), 1)
		for range 200 {
			name := nameOf(fmt.Sprintf("d%dx.test.", random.IntN(1000)))
			proof := must(prover.Prove(s, name, func(names int) error { skimmed += names; return nil }))
			if m, err := Answer(must(snapshot.OpenPartial(s.Root(), proof)), name, dns.TypeA, true); err != nil || m.Rcode != dns.RcodeNameError {
				t.Fatal(name, m, err)
			}
			searches += 2 // for the name, and for the wildcard
		}
	}
	if skimmed > 2*stride*searches || len(prover.signposts.owners) > 2*1000/stride {
		t.Errorf("%d searches skimmed %d names, and left %d signposts", searches, skimmed, len(prover.signposts.owners))
	}
}

func TestASearchThatIsGivenUpLosesNoWork(t *testing.T) {
	t.Parallel()
	var prover Prover
	s, spent := testzone.Sign(testzone.New(20*stride), 1), errors.New("spent")
	for try := 0; ; try++ {
		budget := 4 * stride
		_, err := prover.Prove(s, nameOf("z.test."), func(names int) error {
			if budget -= names; budget < 0 {
				return spent
			}
			return nil
		})
		if err == nil && try > 0 {
			return
		} else if err != spent || try > 6 {
			t.Fatalf("try %d: %v", try, err)
		}
	}
}

// F5024: a resolver would keep that record from a neighbour's denial, and take the domain for unsigned.
func TestNoDenialHidesACosignedDSRecord(t *testing.T) {
	sound := testzone.Sign(testzone.Edit(testzone.New(0), "add bank.test. NS ns.other."), 1)
	broken := testzone.Edit(sound, "add bank.test. DS 1 13 2 "+strings.Repeat("ab", 32))
	neighbour := nameOf("bank0.test.")
	for s, isSound := range map[*snapshot.Snapshot]bool{sound: true, broken: false} {
		m, err := Answer(new(Prover).shown(s, neighbour), neighbour, dns.TypeA, true)
		if isSound != (err == nil) {
			t.Errorf("%v\n%v", err, m)
		}
	}
}

// F5423: Unbound would keep that record from a neighbour's denial, and take the name for unsigned.
func TestNoDenialMakesANameInASignedDomainUnsigned(t *testing.T) {
	s := testzone.Edit(testzone.New(0), "add bank.test. NS ns.other.", "add bank.test. DS 1 13 2 "+strings.Repeat("ab", 32))
	s = testzone.Edit(testzone.Sign(s, 1), "remove bank.test. NSEC", "add bank.test. NSEC www.bank.test. NS DS RRSIG NSEC", "add www.bank.test. NS ns.other.")
	neighbour := nameOf("bank0.test.")
	for _, types := range []string{"NS DS", "NS"} {
		linked := testzone.Edit(s, "add www.bank.test. NSEC test. "+types+" RRSIG NSEC")
		m, err := new(Prover).Answer(linked, (*zone.Shape)(nil).Next(linked), neighbour, dns.TypeA, true)
		if err == nil {
			t.Errorf("with the types %s: %v", types, m)
		}
	}
}

// F5425: the resolver may still have the zone's keys from before.
func TestNoChangeOfTheApexLetsASpareDSRecordOut(t *testing.T) {
	s := testzone.Sign(testzone.Edit(testzone.New(0), "add bank.co.test. NS ns.other.", "add co.test. DS 1 200 2 "+strings.Repeat("ab", 32)), 1)
	name := nameOf("co.test.")
	for _, edits := range [][]string{
		{"remove test. DNSKEY"},
		{"remove test. SOA", "add co.test. SOA ns.example. admin.example. 1 1800 900 604800 60"},
	} {
		changed := testzone.Edit(s, edits...)
		if m, err := Answer(new(Prover).shown(changed, name), name, dns.TypeDS, true); err == nil {
			t.Errorf("after %v:\n%v", edits, m)
		}
	}
}

// Only the gate keeps such zones out, and it can be overruled.
func TestBrokenZonesHarmNeitherEnd(t *testing.T) {
	t.Parallel()
	sound, random := withSpare(), rand.New(rand.NewPCG(1, 1))
	names := append(slices.Collect(sound.Names()), nameOf("."), nameOf("zz.test."), nameOf("no.ent.test."))
	types := []uint16{dns.TypeSOA, dns.TypeNS, dns.TypeCNAME, dns.TypeDNAME, dns.TypeNSEC, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNSEC3PARAM}
	for range 500 {
		other := string(names[random.IntN(len(names))])
		data := []string{"", "\xff", other, other + "\x00\x01\x40", "\x01\x00\x00\x00\x00", "\x01\x00\xff\xff\x00"}
		r := snapshot.Record{Type: types[random.IntN(len(types))], Data: []byte(data[random.IntN(len(data))])}
		edit := snapshot.Edit{Op: snapshot.Replace, Name: names[random.IntN(len(names))], Type: r.Type, Records: []snapshot.Record{r}}
		s := must(zone.Apply(sound, []snapshot.Edit{edit}))
		for _, name := range names {
			if m, err := Answer(new(Prover).shown(s, name), name, r.Type, true); err == nil {
				if err := new(dns.Msg).Unpack(must(m.Pack())); err != nil {
					t.Fatalf("%v after %v: %v", name, edit, err)
				}
			}
		}
	}
}

func TestAProofIsBounded(t *testing.T) {
	s := testzone.New(0)
	for i := range 4 {
		s = testzone.Edit(s, fmt.Sprintf("add big.test. NS n%d.test.", i), fmt.Sprintf(`add n%d.test. TYPE65280 \# 60000 %0120000d`, i, 0))
		if _, err := new(Prover).Prove(s, nameOf("big.test."), free); errors.Is(err, ErrTooLarge) != (i == 3) {
			t.Errorf("with %d large names: %v", i+1, err)
		}
	}
}

func TestBugAnUnsignedZoneHasNoNXDOMAINAndNoWildcards(t *testing.T) {
	if knownbug.Open(t, "F2517", "only a whole copy can show that a name does not exist") {
		return
	}
	s := testzone.Edit(testzone.New(1000), "add *.w.test. TXT wild")
	for text, want := range map[string]int{"free.test.": dns.RcodeNameError, "x.w.test.": dns.RcodeSuccess} {
		if m, err := Answer(new(Prover).shown(s, nameOf(text)), nameOf(text), dns.TypeTXT, false); err != nil || m.Rcode != want {
			t.Error(text, m, err)
		}
	}
}

// F5075: PowerDNS leads its chain through a delegation that another hides.
func TestALinkAtAHiddenNameDeniesIfTheChainLeadsThere(t *testing.T) {
	s := testzone.Edit(testzone.SignWithoutDigest(testzone.New(4), testzone.Expiry, []byte{1}, 1),
		"replace d1.test. NSEC shop.d1.test. NS RRSIG NSEC", "add shop.d1.test. NS ns.example.", "add shop.d1.test. NSEC d2.test. NS RRSIG NSEC")
	name := nameOf("d1x.test.")
	m, err := Answer(new(Prover).shown(s, name), name, dns.TypeA, true)
	if err != nil || m.Rcode != dns.RcodeNameError || !strings.Contains(m.String(), "shop.d1.test.") {
		t.Error(m, err)
	}
}

// F5360, F5370: a registry can skip its gate, and a light resolver has not checked the chain.
func TestNoDenialCarriesALinkThatSpeaksForARegistrantsZone(t *testing.T) {
	unsigned := testzone.Sign(testzone.Edit(testzone.New(0), "add bank.test. NS ns.other."), 1)
	for _, c := range []struct {
		owner, link, record string
		isGiven             bool
	}{
		{"www.bank.test.", "test. NS", "NS ns.other.", true},
		{"www.bank.test.", "test. NS DS", "NS ns.other.", true},
		{"www.bank.test.", "test.", "NS ns.other.", false},
		{"www.bank.test.", "test. NS SOA", "NS ns.other.", false},
		{"www.bank.test.", "test. A", "A 192.0.2.1", false},
		{"www.bank.test.", "a.b.bank.test. NS", "NS ns.other.", false},
		{"a.www.bank.test.", "test. NS", "NS ns.other.", false},
		{`\000.bank.test.`, "test. NS", "NS ns.other.", false},
	} {
		s := testzone.Edit(unsigned, "remove bank.test. NSEC", "add bank.test. NSEC "+c.owner+" NS RRSIG NSEC",
			"add "+c.owner+" "+c.record, "add "+c.owner+" NSEC "+c.link+" RRSIG NSEC")
		name := nameOf("bank0.test.")
		m, err := Answer(new(Prover).shown(s, name), name, dns.TypeA, true)
		if c.isGiven != (err == nil) {
			t.Errorf("%v: %v\n%v", c, err, m)
		}
	}
}
