package gate

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var (
	start  = time.Unix(1_800_000_000, 0)
	forced = Policy{Off: true}
)

func encode(edits []snapshot.Edit) []byte {
	return snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
}

func parse(lines ...string) []byte {
	return encode(testnet.Must(zone.ParseEdits(strings.NewReader(strings.Join(lines, "\n")))))
}

// take moves s on by a change, unless that is refused.
func (s *state) take(p Policy, change []byte, now time.Time) (err error) {
	keys := s.published.With(s.snapshot, now)
	*s, err = s.examine(core.Work{}, p, change, false).decide(core.Work{}, *s, now)
	s.published.RecentKeys = keys.With(s.snapshot, now) // it is published at once
	return err
}

func (s *state) become(p Policy, next *snapshot.Snapshot) error {
	return s.take(p.ForWholeZones(), encode(snapshot.Diff(s.snapshot, next)), start)
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func removals(from, to int) (lines []string) {
	for i := from; i < to; i++ {
		lines = append(lines, fmt.Sprintf("remove d%d.test.", i))
	}
	return lines
}

// inDSA returns a zone whose signatures are in an algorithm that cannot be checked.
func inDSA(serial int) *snapshot.Snapshot {
	const key = "add test. 60 DNSKEY 257 3 3 AAAA" // whose tag is 1028
	lines := []string{key, "add test. 60 NSEC test. NS SOA RRSIG NSEC DNSKEY", fmt.Sprintf("replace test. 60 SOA a. b. %d 1 1 1 1", serial)}
	for _, rrtype := range []string{"NS", "SOA", "NSEC", "DNSKEY"} {
		lines = append(lines, "add test. 60 RRSIG "+rrtype+" 3 1 60 20300101000000 20200101000000 1028 test. AAAA")
	}
	return testzone.Edit(testzone.New(0), lines...)
}

func TestWhatIsRefusedAndWhatForceOverrides(t *testing.T) {
	plain := testzone.New(100)
	var large []string
	for i := range 6 {
		large = append(large, blob(fmt.Sprint("large", i), 65280, 60000))
	}
	heavy, signed := testzone.Edit(plain, large...), testzone.Sign(plain, 1)
	to := func(from, next *snapshot.Snapshot) []byte { return encode(snapshot.Diff(from, next)) }
	raw := func(rrtype uint16, data string) []byte {
		return encode([]snapshot.Edit{{Op: snapshot.Add, Name: "\x01a\x04test\x00", Records: []snapshot.Record{{Type: rrtype, Data: []byte(data)}}}})
	}
	for _, c := range []struct {
		on       *snapshot.Snapshot
		change   []byte
		refusal  string
		forcible bool
	}{
		{plain, raw(2, "\xff\xff"), "bad NS record of a.test.", false},
		{plain, raw(42, "\x00\x01\x21\x09"), "bad APL record", false}, // opaque to the witnesses
		{plain, parse("add d1.test. CNAME example."), "beside other data", false},
		{plain, parse("remove d1.test.", "add d1.test. CNAME example."), "", true},
		{heavy, parse(blob("large0", 65281, 6000)), "over 65535 bytes", false},
		{heavy, parse("advance large0.test.", "advance large1.test.", "advance large2.test.", "advance large3.test.", "advance large4.test."), "too much work", false},
		{plain, parse(blob("a", 65280, 64512), blob("a", 65280, 996)), "", true},
		{plain, parse(blob("a", 65280, 64512), blob("a", 65280, 997)), "BIND loads no zone", false},
		{testzone.Edit(plain, blob("a", 65280, 64512), blob("a", 65280, 997)), parse("add a.test. A 192.0.2.1"), "", true},
		{plain, parse(removals(0, 10)...), "", true},
		{plain, parse(removals(0, 11)...), "removes 11 of the 100", true},
		{plain, parse("remove test. NS"), "no NS records", true},
		{testzone.New(8), parse(removals(0, 5)...), "", true},
		{testzone.New(8), parse(removals(0, 6)...), "removes 6 of the 8", true},
		{testzone.New(8), to(testzone.New(8), testzone.Edit(testzone.New(200), removals(0, 8)...)), "", true},
		{plain, to(plain, testzone.Edit(testzone.New(2000), removals(0, 100)...)), "removes 100 of the 100", true},
		{snapshot.Empty(), parse("add a. TXT x"), "", true},
		{snapshot.Empty(), parse("add a. SOA a. a. 1 1 1 1 1", "add b. TXT x"), "outside the zone", false},

		{plain, to(plain, signed), "", true},
		{signed, to(signed, testzone.Sign(testzone.Edit(plain, "add new.test. NS example.", "advance test."), 1)), "", true},
		{signed, parse("add hello.test. TXT x"), "no signature", true},
		{signed, parse("advance test."), "does not verify", true},
		{signed, parse("replace d1.test. NS elsewhere."), "ZONEMD record does not match", true},
		{signed, parse("remove d1.test."), "leads to d1.test.", true},
		{signed, parse("remove test. ZONEMD"), "lose its ZONEMD", true},
		{signed, to(signed, plain), "lose its DNSSEC", true},
		{signed, to(signed, testzone.Sign(plain, 2)), "no present key", true},
		{testzone.New(0), to(testzone.New(0), inDSA(1)), "cannot be checked", true},
		{inDSA(1), to(inDSA(1), inDSA(2)), "", true},
		{plain, parse("add test. ZONEMD 1 1 1 " + strings.Repeat("00", 48)), "does not match", true},
	} {
		s := verifiedState(c.on)
		err := s.take(Policy{}, c.change, start)
		if wantError(t, err, c.refusal); err != nil && (s.snapshot != c.on || strings.Contains(err.Error(), "--force") != c.forcible) {
			t.Errorf("%q changes the zone, or gives the wrong advice: %v", c.refusal, err)
		}
		s = state{snapshot: c.on}
		if err := s.take(forced, c.change, start); (err == nil) != c.forcible {
			t.Errorf("%q with force: %v", c.refusal, err)
		}
	}
}

func TestASignatureThatWasBrokenByForceIsNotTakenAsVerified(t *testing.T) {
	signed := testzone.SignWithoutDigest(testzone.New(3), testzone.Expiry, []byte{1}, 1)
	s := verifiedState(signed)
	wantError(t, s.take(forced, parse("add d1.test. DS 1 13 2 "+strings.Repeat("00", 32)), start), "")
	wantError(t, s.take(Policy{}, parse("replace d2.test. NS elsewhere."), start), "") // F5078
	if s.verified != nil {
		t.Error("a broken zone vouches for the next")
	}
	wantError(t, s.take(Policy{}, parse("add d1.test. DS 2 13 2 "+strings.Repeat("00", 32)), start), "d1.test.")
	wantError(t, s.take(Policy{}, parse("add d2.test. DS 1 13 2 "+strings.Repeat("00", 32)), start), "d2.test.")
	wantError(t, s.become(Policy{}, signed), "")

	// A digest is of all records, so a false one is the fault of each change.
	s = verifiedState(testzone.Sign(testzone.New(3), 1))
	wantError(t, s.take(forced, parse("add d1.test. DS 1 13 2 "+strings.Repeat("00", 32)), start), "")
	wantError(t, s.take(Policy{}, parse("replace d2.test. NS elsewhere."), start), "ZONEMD record does not match")
}

func TestAChangeThatAltersNothingPassesAndVerifiesNothing(t *testing.T) {
	signed := testzone.Sign(testzone.New(3), 1)
	s := verifiedState(signed)
	wantError(t, s.take(forced, parse("add d1.test. DS 1 13 2 "+strings.Repeat("00", 32)), start), "")
	wantError(t, s.take(Policy{}, parse("remove absent.test."), start), "")
	if s.verified != nil {
		t.Error("the broken zone is taken as verified")
	}
	wantError(t, s.take(Policy{}, parse("replace d2.test. NS elsewhere."), start), "would not verify")
}

func TestRemovalsAddUpOverAnHour(t *testing.T) {
	s, gone := state{snapshot: testzone.New(1000)}, 0
	drain := func(now time.Time) (count int) {
		for ; s.take(Policy{}, parse(removals(gone, gone+1)...), now) == nil; gone++ {
			count++
		}
		return count
	}
	// After an hour the average has fallen from 1,000 to 937, and 93 may be missing from that.
	if first, second := drain(start), drain(start.Add(time.Hour)); first != 100 || second != 56 {
		t.Errorf("%d could be removed, and an hour later %d", first, second)
	}
	wantError(t, s.take(Policy{}, parse("add new.test. NS example."), start.Add(time.Hour)), "")
	wantError(t, s.take(forced, parse(removals(500, 945)...), start.Add(time.Hour)), "")
	if count := drain(start.Add(time.Hour)); count != 40 {
		t.Errorf("%d of 400 could be removed after a forced change", count)
	}
}

func TestAnExaminationIsHeldToTheChangesThatPassedIt(t *testing.T) {
	plain := testzone.New(100)
	for _, c := range []struct {
		slow, quick []byte
		refusal     string
	}{
		{parse("add a.test. TXT x"), parse("add a.test. A 192.0.2.1"), ""},
		{parse("add a.test. CNAME example."), parse("add a.test. A 192.0.2.1"), "beside other data"},
		{parse(removals(0, 8)...), parse(removals(8, 16)...), "16 fewer"},
		{parse(blob("a", 65280, 40000)), parse(blob("a", 65281, 40000)), errStale.Error()},
		{parse(blob("a", 65280, 64512)), parse(blob("a", 65280, 997)), errStale.Error()},
		{encode(snapshot.Diff(plain, testzone.Sign(plain, 1))), parse("add a.test. TXT x"), errStale.Error()},
	} {
		s := state{snapshot: plain}
		x := s.examine(core.Work{}, Policy{}, c.slow, false)
		wantError(t, s.take(Policy{}, c.quick, start), "")
		next, err := x.decide(core.Work{}, s, start)
		if wantError(t, err, c.refusal); err == nil && next.snapshot.Root() != testnet.Must(plain.Apply(c.quick, c.slow)).Root() {
			t.Error("the gate has lost a change")
		}
	}
}

func readData(t *testing.T, pattern string) (texts []string) {
	paths, _ := filepath.Glob("../../../../../shared/data/" + pattern)
	if len(paths) == 0 {
		prereq.Missing(t, "%s is not in ../shared/data", pattern)
	}
	for _, path := range paths {
		texts = append(texts, string(testnet.Must(os.ReadFile(path))))
	}
	return texts
}

func load(text string) *snapshot.Snapshot {
	return testnet.Must(zone.Load(strings.NewReader(text), "zone"))
}

func TestEveryRealRootZonePassesAndOneCutShortDoesNot(t *testing.T) {
	t.Parallel()
	s, texts := state{snapshot: snapshot.Empty()}, readData(t, "root-zone/*.zone")
	for _, text := range append(texts, texts[0], texts[len(texts)-1]) {
		wantError(t, s.become(Policy{}, load(text)), "")
	}
	lines := strings.SplitAfter(texts[len(texts)-1], "\n")
	wantError(t, s.become(Policy{}, load(strings.Join(lines[:3000], ""))), "check that the zone file is whole")
	wantError(t, s.become(Policy{}, load(strings.Join(lines[:len(lines)-2], ""))), "would not verify")
	wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(testzone.Edit(s.snapshot, "add hello. TXT x")), start), "does not verify")
}

func TestAYearOfGovPassesInNoTime(t *testing.T) {
	t.Parallel()
	first := load(readData(t, "gov-zone/*.zone")[0])
	s, days := state{snapshot: first}, strings.Split(readData(t, "gov-zone/days.diff")[0], "@ ")[1:]
	for _, day := range days {
		var lines []string
		for _, line := range strings.Split(strings.TrimSpace(day), "\n")[1:] {
			lines = append(lines, map[byte]string{'-': "remove ", '+': "add "}[line[0]]+line[1:])
		}
		wantError(t, s.take(Policy{}, parse(lines...), start), "")
	}
	atOnce := state{snapshot: first}
	wantError(t, atOnce.become(Policy{}, s.snapshot), "")
	t.Logf("%d days, from %d delegations to %d, of which %d were removed", len(days), first.Delegations(), s.snapshot.Delegations(), testnet.Must(Policy{}.checkNames(snapshot.NewPass(first, s.snapshot))).removed)
}

// BenchmarkASmallChange should take much the same time in a zone of any size.
func BenchmarkASmallChange(b *testing.B) {
	for _, delegations := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint(delegations), func(b *testing.B) {
			s, changes := state{snapshot: testzone.New(delegations)}, [][]byte{}
			for i := range 2000 {
				changes = append(changes, parse(fmt.Sprintf("replace d%d.test. NS ns%d.example.", i%1000, i), "advance test."))
			}
			for i := 0; b.Loop(); i++ {
				s = testnet.Must(s.examine(core.Work{}, Policy{}, changes[i%len(changes)], true).decide(core.Work{}, s, start))
			}
		})
	}
}

// They were made at 2020-01-01, in an algorithm that spares the test a signer.
func TestSignaturesThatAreNotValidYetAreRefused(t *testing.T) {
	made, change := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), encode(snapshot.Diff(inDSA(1), inDSA(2)))
	s := state{snapshot: inDSA(1)}
	wantError(t, s.take(Policy{}, change, made.Add(-2*time.Hour)), "valid before 2020-01-01")
	wantError(t, s.take(Policy{}, change, made.Add(-time.Second)), "valid before 2020-01-01")
	wantError(t, s.take(Policy{}, change, made), "")
	s = state{snapshot: inDSA(1)}
	wantError(t, s.take(forced, change, made.Add(-2*time.Hour)), "")

	expired := testzone.Edit(inDSA(2), "add test. 60 RRSIG SOA 3 1 60 20190101000000 20180101000000 1028 test. AAAA")
	for _, rrtype := range []string{"NS", "NSEC", "DNSKEY"} {
		expired = testzone.Edit(expired, "add test. 60 RRSIG "+rrtype+" 3 1 60 20190101000000 20180101000000 1028 test. AAAA")
	}
	s = state{snapshot: inDSA(1), now: made.Add(-2 * time.Hour)}
	wantError(t, s.take(Policy{}, encode(snapshot.Diff(s.snapshot, expired)), s.now), "valid before 2020-01-01")
}

func TestAFirstZoneThatIsNotValidYetIsRefused(t *testing.T) {
	first := zone.FirstChanges(load(readData(t, "root-zone/*.zone")[0]))
	wantError(t, Policy{replay: true}.CheckZone(core.Work{}, first, start), "")
	wantError(t, Policy{replay: true}.CheckZone(core.Work{}, first, time.Unix(1e9, 0)), "valid before")
}

func TestARemovalThatLeavesTheRecordInOtherCapitalsIsRefused(t *testing.T) {
	on := testzone.Edit(testzone.New(1), "add a.test. NS NS1.OLD.NET.", "add a.test. NS ns2.net.", "add a.test. NS NS2.net.", "add b.test. MX 65 mx.net.", "add b.test. TXT A", "add c.test. HIP 2 00 AA== RVS.net.")
	for refusal, changes := range map[string][][]string{
		`add "remove a.test. NS NS1.OLD.NET."`: {{"remove a.test. NS ns1.old.net."}},
		`RVS.net." to the change`:              {{"remove c.test. HIP 2 00 AA== rvs.net."}},
		`add "remove a.test. NS NS2.net."`:     {{"remove a.test. NS ns2.net."}},
		"": {
			{"remove a.test. NS NS1.OLD.NET."},
			{"remove a.test. NS ns2.net.", "remove a.test. NS NS2.net."},
			{"remove a.test. NS NS1.OLD.NET.", "add a.test. NS ns1.old.net."},
			{"remove a.test. NS absent.net.", "remove b.test. MX 97 mx.net.", "remove b.test. TXT a"},
		},
	} {
		for _, lines := range changes {
			wantError(t, Policy{}.Check(on, parse(lines...)), refusal)
			wantError(t, forced.Check(on, parse(lines...)), "")
		}
	}
}

func TestManyRemovalsAtOneNameReadItOnce(t *testing.T) {
	var servers []string
	for i := range 1000 {
		servers = append(servers, fmt.Sprintf("add a.test. NS n%d.", i))
	}
	on := testzone.Edit(testzone.New(1), servers...)
	allocations := func(removals int) float64 {
		change := parse(slices.Repeat([]string{"remove a.test. NS absent."}, removals)...)
		return testing.AllocsPerRun(1, func() { wantError(t, Policy{}.Check(on, change), "") })
	}
	if one, many := allocations(1), allocations(100); many > 2*one {
		t.Errorf("one removal takes %v allocations, and a hundred %v", one, many)
	}
}

// F5077: the removal of a name takes a few bytes, whatever it has.
func TestAVersionMayRemoveLargeNames(t *testing.T) {
	plain := testzone.New(100)
	heavy := testzone.Edit(plain, numbered(13, blob("large%d", 65280, 60000))...)
	for _, p := range []Policy{{}, forced} {
		s := state{snapshot: heavy}
		wantError(t, s.take(p, encode(snapshot.Diff(heavy, plain)), start), "too much work")
		wantError(t, s.become(p, plain), "")
	}
}
