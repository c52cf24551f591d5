package zone

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

var nothingVerified *Verified

func (r *registry) zone() *snapshot.Snapshot {
	var edits []snapshot.Edit
	for line := range strings.Lines(strings.TrimSpace(r.file())) {
		edits = append(edits, adding(must(dns.NewRR(line))))
	}
	return must(Apply(snapshot.Empty(), edits))
}

// judge holds the check of s, by its difference from old, against the oracle. It returns nil if both refuse s.
func judge(t *testing.T, old *Verified, s *snapshot.Snapshot, now time.Time) *Verified {
	t.Helper()
	got, err := old.Next(s)
	if old != nil {
		if _, despite := old.NextDespite(old.snapshot, s); (despite == nil) != (err == nil) {
			t.Fatalf("a sound zone excuses %v", err)
		}
	}
	if want := plainVerify(s); (err == nil) != (want == nil) {
		t.Fatalf("by the difference: %v; whole: %v", err, want)
	} else if err != nil || !SealsOf(s).DNSSEC {
		return got
	}
	harm := harmOfChain(s)
	if harm != nil {
		t.Fatalf("it passes, but %v", harm)
	}
	fresh := must(nothingVerified.Recall(s))
	for i := range tables {
		if !maps.Equal(maps.Collect(got.tables[i].from("")), maps.Collect(fresh.tables[i].from(""))) || !maps.Equal(got.uncovered, fresh.uncovered) {
			t.Fatalf("table %d depends on the zones before", i)
		}
	}
	expiry, lapse, inception := plainDates(s, now)
	if !got.Lapse().Equal(lapse) {
		t.Fatalf("the last signature of an RRset ends at %v, and not at %v", lapse, got.Lapse())
	}
	if !got.Expiry().Equal(expiry) || !Expiry(s).Equal(expiry) || !got.Inception(now).Equal(inception) {
		t.Fatalf("the dates are %v, %v and %v, and should be %v and %v", got.Expiry(), Expiry(s), got.Inception(now), expiry, inception)
	}
	last, want := snapshot.Empty(), must(plainWithoutSpares(s))
	if old != nil {
		last = must(plainWithoutSpares(old.snapshot))
	}
	if must(WithoutSpares(s, last)).Root() != want.Root() || (got.CheckSpares(last) == nil) != (want == s) {
		t.Fatal("other records are taken for spare")
	}
	return got
}

func TestTheCheckOfADifferenceAgreesWithTheWholeCheck(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for i, c := range []chain{nsec, nsec, unsalted, unsalted, unsalted, unsalted, unsalted, salted} {
		if testing.Short() && i != 2 {
			continue
		}
		forSeeds(t, c.String(), uint64(i), func(t *testing.T, seed uint64) {
			f := newForger(newRegistry(seed, 4*i, true), c)
			f.omit, f.optOut = uint32(i%5), uint32(i%3*2)
			var good *Verified
			verdicts, lastChained, lastSigned := map[bool]int{}, snapshot.Empty(), snapshot.Empty()
			try := func(s *snapshot.Snapshot) {
				v := judge(t, pick(f.Rand, good, good, good, good, good, good, good, nil), s, time.Unix(f.Int64N(1100), 0))
				if verdicts[v != nil]++; v != nil {
					good = v
				}
			}
			for range 60 {
				f.drift()
				plain := f.zone()
				chained := f.chained(plain, false)
				signed := f.signed(chained)
				otherKeys := *f
				otherKeys.published = f.Perm(4)[:1+f.IntN(3)]
				versions := []*snapshot.Snapshot{
					signed,
					f.spoil(signed, lastSigned),
					f.signed(f.spoil(chained, lastChained)),
					f.signed(f.chained(plain, true)),
					f.signed(f.intruded(plain)),
					f.signed(withTypes(chained, lastChained, dns.TypeNSEC, dns.TypeNSEC3)),
					f.signed(withTypes(lastChained, chained, dns.TypeNSEC, dns.TypeNSEC3)),
					withApex(signed, otherKeys.signedByAll(otherKeys.chained(plain, false))),
				}
				for _, i := range f.Perm(len(versions)) {
					try(versions[i])
				}
				lastChained, lastSigned = chained, signed
			}
			if min(verdicts[true], verdicts[false]) < 60 {
				t.Errorf("too few of one verdict: %v", verdicts)
			}
		})
	}
}

func (f *forger) signedByAll(s *snapshot.Snapshot) *snapshot.Snapshot {
	f.signing = f.published
	return f.signed(s)
}

func withApex(s, other *snapshot.Snapshot) *snapshot.Snapshot {
	return must(Apply(s, []snapshot.Edit{{Op: snapshot.Replace, Name: testApex, Records: other.Lookup(testApex)}}))
}

// delegate registers domains, of which half are signed and one in 20 has glue.
func (r *registry) delegate(from, to int) {
	for i := from; i < to; i++ {
		name := fmt.Sprintf("d%x.test.", uint64(i)*0x9e3779b97f4a7c15>>24)
		r.lines[name+" 60 NS ns.example."] = true
		if i%2 == 0 {
			r.lines[name+" 60 DS 1 13 2 "+strings.Repeat("00", 32)] = true
		}
		if i%20 == 0 {
			r.lines["ns."+name+" 60 A 192.0.2.1"] = true
		}
	}
}

func TestASmallChangeReadsLittleOfALargeZone(t *testing.T) {
	t.Parallel()
	for _, c := range []chain{nsec, unsalted} {
		f := newForger(newRegistry(1, 0, false), c)
		f.omit, f.optOut = 4, 4
		f.delegate(0, 400)
		version := func() *snapshot.Snapshot { return f.signed(f.chained(f.zone(), false)) }
		v := judge(t, nil, version(), time.Unix(500, 0))
		for i, change := range []func(){
			func() { f.delegate(400, 402) },
			func() { delete(f.lines, "d0.test. 60 NS ns.example.") },
			func() { f.published = []int{0, 2} },
			func() { f.published = []int{0} },
		} {
			change()
			if v = must(v.Next(version())); v.Read() == 0 || v.Read() > 2000 {
				t.Errorf("%v: change %d reads %d bytes of %d", c, i, v.Read(), v.snapshot.Size())
			}
		}
	}
}

// A signature that a key-holder did not make is found when its key comes, and when its name is uncovered.
func TestASignatureIsCheckedOnceItCounts(t *testing.T) {
	f := newForger(newRegistry(1, 0, false), nsec)
	f.delegate(0, 1)
	falseAt := func(name snapshot.Name, rrtype uint16, k int) *snapshot.Snapshot {
		edit := snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{f.signature(node{name: name}, rrtype, k)}}
		return must(Apply(f.signed(f.chained(f.zone(), false)), []snapshot.Edit{edit}))
	}
	for _, c := range []struct {
		name   snapshot.Name
		rrtype uint16
		key    int
		change func()
	}{
		{"\x02d0" + testApex, dns.TypeDS, 2, func() { f.published = slices.Concat(f.published, []int{2}) }},
		{"\x02ns\x02d0" + testApex, dns.TypeA, 0, func() { delete(f.lines, "d0.test. 60 NS ns.example.") }},
	} {
		old := must(nothingVerified.Next(falseAt(c.name, c.rrtype, c.key)))
		c.change()
		if _, err := old.Next(falseAt(c.name, c.rrtype, c.key)); !strings.Contains(fmt.Sprint(err), c.name.String()+" does not verify") {
			t.Errorf("%v: %v", c.name, err)
		}
	}
}

// These are too rare for the generated changes to be sure of meeting them.
func TestChangesThatBearOnOtherNames(t *testing.T) {
	f := newForger(newRegistry(1, 0, false), unsalted)
	f.omit, f.optOut = 4, 4
	f.lines["a.co.test. 60 NS ns.example."], f.lines["a.b.c.test. 60 A 192.0.2.1"], f.lines["n.b.c.test. 60 NS ns.example."] = true, true, true
	for i := 0; ; i++ {
		if name := fmt.Sprint(i, ".test."); strings.HasPrefix(hashOf(name), "00") {
			f.lines[name+" 60 NS ns.example."] = true
			break
		}
	}
	first := f.chained(f.zone(), false)
	old := judge(t, nil, f.signed(first), time.Unix(0, 0))
	want := func(what string, passes bool, s *snapshot.Snapshot) {
		t.Helper()
		if (judge(t, old, f.signed(s), time.Unix(0, 0)) != nil) != passes {
			t.Errorf("%s: the verdict should be %v", what, passes)
		}
	}

	last := old.lookup(old.ownerAt(old.tables[turns].first))
	record := last.rrset(dns.TypeNSEC3)[0]
	record.Data = slices.Concat(record.Data[:1], []byte{0}, record.Data[2:])
	edit := snapshot.Edit{Op: snapshot.Replace, Name: last.name, Records: []snapshot.Record{record}}
	want("the span that turns back loses its flag", false, must(Apply(first, []snapshot.Edit{edit})))

	f.lines["b.c.test. 60 NS ns.example."], f.lines["c.test. 60 NS ns.example."] = true, true
	want("two cuts above one name", true, f.chained(f.zone(), false))
	delete(f.lines, "b.c.test. 60 NS ns.example.")
	delete(f.lines, "c.test. 60 NS ns.example.")

	unlinked := withTypes(first, snapshot.Empty(), dns.TypeNSEC3)
	linked := existingNames(nodesOf(unlinked, testApex), testApex)
	i := slices.IndexFunc(linked, func(e existing) bool { return e.name == "\x01a\x02co"+testApex })
	linked[i].records = nil
	for i := range linked {
		linked[i].mayLack = false
	}
	want("the link of a delegation that could opt out lists nothing", false, must(Apply(unlinked, f.links(unsalted, linked, false))))

	f.lines["b.co.test. 60 A 192.0.2.1"] = true
	bare := withTypes(f.chained(f.zone(), false), snapshot.Empty(), dns.TypeNSEC3)
	names := slices.DeleteFunc(existingNames(nodesOf(bare, testApex), testApex), func(e existing) bool { return e.name == "\x02co"+testApex })
	want("data below an empty non-terminal that is left out", false, must(Apply(bare, f.links(unsalted, names, false))))
}
