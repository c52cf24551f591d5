package compare

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// altered serves a zone, and passes each reply through alter.
func altered(serve func(*world, dns.Question) *dns.Msg, alter func(*dns.Msg)) func(*world, dns.Question) *dns.Msg {
	return func(w *world, q dns.Question) *dns.Msg {
		m := serve(w, q)
		alter(m)
		return m
	}
}

// F5061: the true records keep their signature.
func TestASetIsSignedOnlyAsItIsSaidToBeServed(t *testing.T) {
	t.Parallel()
	signed := testzone.Sign(testzone.Edit(honest, "remove ns.bank.test.", "replace bank.test. NS ns.example."), 1)
	madeUp := testnet.Must(dns.NewRR("bank.test. DS 666 13 1 " + strings.Repeat("66", 32)))
	for lie, alter := range map[string]func(*dns.Msg){
		"a record that does not decode": func(m *dns.Msg) { m.Answer = append(m.Answer, madeUp) },
		"records outside of the answer": func(m *dns.Msg) { m.Answer, m.Extra = nil, m.Answer },
	} {
		result, said := newWorld(t, signed, altered(from(signed), alter)).check(t, "bank.test")
		if len(result.Differing) != 1 || result.Differing[0].Signed || strings.Contains(reopen(t, result.Differing[0].File), "has signed") {
			t.Errorf("%s: %s", lie, said)
		}
	}
}

// F5063: nothing listens at the server's second address.
func TestEachAddressOfAServerMustAnswer(t *testing.T) {
	t.Parallel()
	logged := testzone.Edit(honest, "add ns.test. A 127.0.0.2")
	_, said := newWorld(t, logged, from(logged)).check(t, "bank.test")
	if !strings.Contains(said, "ns.test. has not answered") || !strings.Contains(said, "at 127.0.0.2") {
		t.Error(said)
	}
}

// F5063
func TestAReferralMustHaveTheGlueWithinIt(t *testing.T) {
	t.Parallel()
	result, said := newWorld(t, honest, altered(from(honest), func(m *dns.Msg) { m.Extra = nil })).check(t, "bank.test", "own.test")
	if len(result.Differing) != 1 || len(result.Agreeing) != 1 || !strings.Contains(said, "only in the log: ns.bank.test. 3600 IN A") {
		t.Error(said)
	}
}

// F5063: the log has no address for the name server, and the registry's DNS gives its own.
func TestTheZonesServersCannotSayThatTheyHostAChild(t *testing.T) {
	t.Parallel()
	logged := testzone.Edit(honest, "add shop.test. NS ns.host.test.", "add host.test. NS ns.example.")
	w := newWorld(t, logged, altered(from(logged), func(m *dns.Msg) { m.Authoritative = true }))
	w.resolve = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	_, said := w.check(t, "shop.test")
	if !strings.Contains(said, "answers from the zone shop.test. itself") {
		t.Error(said)
	}
}

// F5064
func TestANameThatCannotBeProvedHidesNoOther(t *testing.T) {
	t.Parallel()
	var edits []string
	for server := range 5 {
		edits = append(edits, fmt.Sprintf("add large.test. NS ns%d.large.test.", server))
		for i := range 50 {
			edits = append(edits, fmt.Sprintf("add ns%d.large.test. TXT %d %s", server, i, strings.Repeat(strings.Repeat("x", 250)+" ", 4)))
		}
	}
	logged := testzone.Edit(honest, edits...)
	w := newWorld(t, logged, from(testzone.Edit(honest, "replace bank.test. NS ns.thief.")))
	names := []string{"large.test", "bank.test"}
	for range 2 {
		result, said := w.check(t, names...)
		if len(result.Uncompared) != 1 || !strings.Contains(said, "ns.thief.") || !strings.Contains(said, "large.test. cannot be compared") {
			t.Error(said)
		}
		slices.Reverse(names)
	}
}

// F5460: without NSEC records, the log cannot show that the wildcard applies.
func TestALieAboutANameUnderAWildcardIsFound(t *testing.T) {
	t.Parallel()
	logged := testzone.Edit(honest, "add *.test. A 192.0.2.7")
	for address, differing := range map[string]int{"192.0.2.7": 0, "203.0.113.66": 1} {
		result, said := newWorld(t, logged, from(testzone.Edit(honest, "add any.test. A "+address))).check(t, "any.test")
		if len(result.Differing) != differing || len(result.Agreeing) > 0 {
			t.Fatal(said)
		}
		if differing > 0 && !strings.Contains(reopen(t, result.Differing[0].File), "only in the DNS: any.test. 3600 IN A "+address) {
			t.Error(said)
		}
	}
}

// F5462: the server lies once, just after an edit of the name. It is late with a true change in the same way.
func TestAnEditExcusesNoDelegationThatTheLogNeverHad(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		server    string
		lag       time.Duration
		differing int
	}{{"ns.thief.", 500 * time.Millisecond, 1}, {"ns.old.", time.Minute, 0}} {
		logged := testzone.Edit(honest, "add shop.test. NS ns.old.")
		var served atomic.Pointer[snapshot.Snapshot]
		served.Store(logged)
		w := newWorld(t, logged, func(w *world, q dns.Question) *dns.Msg {
			if q.Qtype == dns.TypeDS { // the round's last question, so a repeated one gets the lie too
				served.Store(testzone.Edit(honest, "add shop.test. NS ns.new."))
				return from(honest)(w, q)
			}
			return from(served.Load())(w, q)
		})
		w.log.Age = 5 * time.Minute
		before := w.log.Publish().Snapshot.Root()
		w.log.Age = 0
		w.queries.Store(0) // the log goes on only after it has read this, and so sees the age
		w.check(t, "shop.test")

		w.Lag = c.lag
		served.Store(testzone.Edit(honest, "add shop.test. NS "+c.server))
		w.edits <- "replace shop.test. NS ns.new."
		for w.log.Ledger.Head().Snapshot.Root() == before {
			time.Sleep(10 * time.Millisecond)
		}
		result, said := w.check(t, "shop.test")
		if len(result.Differing) != c.differing {
			t.Errorf("%s: %s", c.server, said)
		}
	}
}

// F5063: as NSD and BIND do, the server leaves out what does not fit, and does not say so.
func TestGlueThatDoesNotFitIsNotLost(t *testing.T) {
	t.Parallel()
	var edits []string
	for i := range 22 {
		edits = append(edits, fmt.Sprintf("add wide.test. NS nameserver%d.wide.test.", i),
			fmt.Sprintf("add nameserver%d.wide.test. A 192.0.2.1", i), fmt.Sprintf("add nameserver%d.wide.test. AAAA 2001:db8::1", i))
	}
	logged := testzone.Edit(honest, edits...)
	for glue, differing := range map[int]int{26: 0, 0: 1} {
		result, said := newWorld(t, logged, altered(from(logged), func(m *dns.Msg) {
			m.Extra, m.Compress = m.Extra[:min(glue, len(m.Extra))], true
			m.SetEdns0(udpSize, true)
		})).check(t, "wide.test")
		if len(result.Differing) != differing {
			t.Errorf("with %d addresses: %s", glue, said)
		}
	}
	logged = testzone.Edit(honest, "add ns.bank.test. AAAA 2001:db8::1")
	_, said := newWorld(t, logged, from(honest)).check(t, "bank.test")
	if !strings.Contains(said, "only in the log: ns.bank.test. 3600 IN AAAA") {
		t.Error(said)
	}
}

// F5460
func TestADNAMEMayLeadUnderAWildcard(t *testing.T) {
	t.Parallel()
	logged := testzone.Edit(honest, "add old.test. DNAME new.test.", "add *.new.test. A 192.0.2.7")
	result, said := newWorld(t, logged, from(testzone.Edit(logged, "add a.new.test. A 192.0.2.7"))).check(t, "a.old.test")
	if len(result.Differing) > 0 {
		t.Error(said)
	}
}

// F5383
func TestALieBehindAnAliasToAWildcardIsFound(t *testing.T) {
	t.Parallel()
	aliased := testzone.Edit(honest, "add shop.test. CNAME shop.host.test.")
	logged := testzone.Edit(aliased, "add *.host.test. A 192.0.2.7")
	for address, differing := range map[string]int{"192.0.2.7": 0, "203.0.113.66": 1} {
		result, said := newWorld(t, logged, from(testzone.Edit(aliased, "add shop.host.test. A "+address))).check(t, "shop.test")
		if len(result.Differing) != differing || len(result.Undecided) != 1-differing {
			t.Error(said)
		}
	}
}

// F5462
func TestAnEditOfAnotherTypeExcusesNoDelegation(t *testing.T) {
	t.Parallel()
	var hasLied atomic.Bool
	w := newWorld(t, honest, func(w *world, q dns.Question) *dns.Msg {
		if q.Qtype == dns.TypeDS { // the round's last question
			hasLied.Store(true)
		}
		if hasLied.Load() {
			return from(honest)(w, q)
		}
		return from(testzone.Edit(honest, "replace bank.test. NS ns.thief."))(w, q)
	})
	w.log.Publish("remove bank.test. TXT")
	result, said := w.check(t, "bank.test")
	if len(result.Differing) != 1 {
		t.Error("the lie passes:", said)
	}
}

// F5460: the wildcard applies to any.test., and not to empty.test., which has a name below it.
func TestTheWholeZoneDecidesWhetherAWildcardApplies(t *testing.T) {
	t.Parallel()
	wild := testzone.Edit(honest, "add *.test. A 192.0.2.7")
	logged := testzone.Edit(wild, "add deep.empty.test. TXT x")
	for story, c := range map[string]struct {
		served   *snapshot.Snapshot
		agreeing string
	}{
		"the truth":            {logged, "[any.test. empty.test.]"},
		"no wildcard":          {honest, "[empty.test.]"},
		"a wildcard too often": {wild, "[any.test.]"},
	} {
		w := newWorld(t, logged, from(c.served))
		w.MayFetchZone = true
		result, said := w.check(t, "any.test", "empty.test")
		slices.Sort(result.Agreeing)
		if fmt.Sprint(result.Agreeing) != c.agreeing || len(result.Problems) != 2-len(result.Agreeing) {
			t.Errorf("%s: %v agree: %s", story, result.Agreeing, said)
		}
	}
}

// F5702: the signature is false without the record that is set aside, so a server may give that out.
func TestADSRecordThatIsSetAsideIsNoDifference(t *testing.T) {
	t.Parallel()
	signed := testzone.Sign(testzone.Edit(honest, "remove ns.bank.test.", "replace bank.test. NS ns.example."), 1)
	aside := func(digest string) *snapshot.Snapshot {
		return testzone.Edit(signed, "replace bank.test. DS 2 13 2 "+strings.Repeat("22", 32), `add bank.test. TYPE65323 \# 5 00010d02`+digest)
	}
	for served, differing := range map[string]int{"ff": 0, "ee": 1} {
		result, said := newWorld(t, aside("ff"), from(aside(served))).check(t, "bank.test")
		if len(result.Differing) != differing {
			t.Errorf("with the digest %s: %s", served, said)
		}
	}
}
