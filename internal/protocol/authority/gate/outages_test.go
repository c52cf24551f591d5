package gate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var secure = "add d%d.test. DS 1 13 2 " + strings.Repeat("00", 32)

// each returns a line for each of the first delegations.
func each(count int, format string) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprintf(format, i))
	}
	return lines
}

// wantForcible checks the verdict on a change, and that force overrides a refusal.
func wantForcible(t *testing.T, p Policy, on *snapshot.Snapshot, change []byte, refusal string) {
	t.Helper()
	err := p.CheckAt(start, on, change)
	if wantError(t, err, refusal); err != nil {
		wantError(t, err, "--force")
	}
	wantError(t, forced.CheckAt(start, on, change), "")
}

func TestABadExportIsRefusedAndARegistrantsMistakeIsNot(t *testing.T) {
	t.Parallel()
	plain := testzone.Edit(testzone.New(200), "add test. 60 NS ns.nic.test.", "add ns.nic.test. A 192.0.2.1", "add example.test. NS x.")
	many, few, one := testzone.Edit(plain, each(100, secure)...), testzone.Edit(plain, each(16, secure)...), testzone.Edit(plain, each(1, secure)...)
	undotted := testzone.Edit(plain, append(each(200, "replace d%d.test. NS ns.example.test."), "replace test. NS ns.nic.test.test.")...)
	for _, c := range []struct {
		on      *snapshot.Snapshot
		lines   []string
		refusal string
	}{
		{many, each(100, "remove d%d.test. DS"), "from 100 of the 100"},
		{many, each(21, "remove d%d.test. DS"), "from 21 of the 100"},
		{many, each(20, "remove d%d.test. DS"), ""},
		{few, each(9, "remove d%d.test. DS"), "from 9 of the 16"},
		{few, each(8, "remove d%d.test. DS"), ""},
		{many, each(20, "remove d%d.test."), ""},
		{many, each(100, strings.Replace(secure, "add d%d.test. DS 1", "replace d%d.test. DS 2", 1)), ""},
		{one, each(1, "remove d%d.test. DS"), ""},

		{plain, each(21, "replace d%d.test. NS ns.example.test."), "final dots"},
		{plain, each(21, "replace d%d.test. NS ns.example.TEST."), "final dots"},
		{plain, each(20, "replace d%d.test. NS ns.example.test."), ""},
		{plain, each(200, "replace d%d.test. NS ns.renamed.test."), ""},
		{plain, []string{"replace test. NS NS.nic.test.test."}, "ns.nic.test.test. would have no address"},
		{plain, []string{"replace test. NS NS.NIC.test.", "add test. NS ns.d1.test."}, ""},
		{undotted, each(100, "replace d%d.test. NS ns.example."), ""},
		{undotted, []string{"add test. NS ns.nic.test."}, ""},
	} {
		wantForcible(t, Policy{}.ForWholeZones(), c.on, parse(c.lines...), c.refusal)
	}
	wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(undotted), start), "final dot")
}

func TestLostDSRecordsAddUpOverAnHour(t *testing.T) {
	t.Parallel()
	s := state{snapshot: testzone.Edit(testzone.New(200), each(200, secure)...)}
	for range 50 { // one registrant's do not
		wantError(t, s.take(Policy{}, parse("remove d0.test. DS"), start), "")
		wantError(t, s.take(Policy{}, parse(each(1, secure)...), start), "")
	}
	for _, line := range each(20, "remove d%d.test. DS") {
		wantError(t, s.take(Policy{}, parse(line), start), "")
	}
	wantError(t, s.take(Policy{}, parse("remove d20.test. DS"), start), "from 21 of the 200")
	wantError(t, s.take(Policy{}, parse("remove d21.test."), start), "")
	wantError(t, s.take(Policy{}, parse("remove d20.test. DS"), start.Add(time.Hour)), "")
}

// F1160
func TestAnExportWithoutItsGlueIsRefused(t *testing.T) {
	t.Parallel()
	on := testzone.Edit(testzone.New(200), append(each(200, "replace d%d.test. NS a.D%[1]d.test.\nadd d%[1]d.test. NS b.d%[1]d.test.\nadd a.d%[1]d.test. A 192.0.2.1\nadd b.d%[1]d.test. AAAA ::1"),
		"replace test. NS a.nic.test.", "add test. NS b.nic.test.", "add a.nic.test. A 192.0.2.1", "add b.nic.test. A 192.0.2.1")...)
	const both = "remove a.d%d.test.\nremove b.d%[1]d.test."
	for _, c := range []struct {
		lines   []string
		refusal string
	}{
		{each(21, both), "21 delegations would lose all the glue"},
		{each(20, both), ""},
		{each(200, "remove b.d%d.test."), ""},
		{each(200, both+"\nreplace d%[1]d.test. NS elsewhere."), ""},
		{[]string{"remove a.nic.test."}, ""},
		{[]string{"remove a.nic.test.", "remove b.nic.test."}, "own name servers"},
	} {
		wantForcible(t, Policy{}.ForWholeZones(), on, parse(c.lines...), c.refusal)
	}
}

// F2843.
func TestAnEditLeavesNoCDSRecordWithoutItsKey(t *testing.T) {
	t.Parallel()
	keyed := testzone.Edit(testzone.New(1), "add test. DNSKEY 257 3 15 "+strings.Repeat("A", 43)+"=", "add test. CDS 1 15 2 "+strings.Repeat("0", 64))
	wantForcible(t, Policy{}, keyed, parse("remove test. DNSKEY"), "none of its keys")
	wantForcible(t, Policy{}, keyed, parse("remove test. DNSKEY", "remove test. CDS"), "")
}

// F2843
func TestAnEditLeavesNoOwnServerWithoutAnAddress(t *testing.T) {
	on := testzone.Edit(testzone.New(1), "replace test. NS a.nic.test.", "add test. NS b.nic.test.", "add a.nic.test. A 192.0.2.1", "add b.nic.test. A 192.0.2.1")
	wantError(t, Policy{}.CheckAt(start, on, parse("remove a.nic.test.")), "no address")
	wantForcible(t, Policy{}, on, parse("remove a.nic.test. A"), "no address")
	wantForcible(t, Policy{}, on, parse("remove a.nic.test.", "remove test. NS a.nic.test."), "")
}

func TestAFaultThatAZoneHasHoldsUpNothingElse(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ fault, refusal, other, mend string }{
		{"add *.test. NS x.\nadd *.test. NS y.", "wildcard", "add *.test. TXT x", "remove *.test. NS x."},
		{`add a.test. TYPE257 \# 3 00012d`, "malformed", `add a.test. CAA 0 issue ";"`, "remove a.test. CAA"},
		{"add d0.test. DNAME x.", "beside NS", "replace d0.test. NS y.", "remove d0.test. DNAME"},
		{"add a.test. DNAME x.\nadd c.b.a.test. TXT x", "below the DNAME", "replace a.test. DNAME y.", "remove c.b.a.test."},
	} {
		wantForcible(t, Policy{}, testzone.New(1), parse(c.fault), c.refusal)
		faulty := testzone.Edit(testzone.New(1), c.fault)
		wantForcible(t, Policy{}, faulty, parse(c.other), "")
		wantForcible(t, Policy{}, faulty, parse(c.mend), "")
	}
	twoTTLs := testzone.Edit(testzone.New(1), "add d0.test. 70 NS x.", "add d0.test. 80 NS y.")
	wantForcible(t, Policy{}, twoTTLs, parse("add d0.test. TXT x", "remove d0.test. NS y."), "")
	wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(twoTTLs), start), "TTLs")
	wantError(t, Policy{}.CheckZone(core.Work{}, zone.FirstChanges(testzone.Edit(testzone.New(1), "add *.test. NS x.")), start), "wildcard")
}

func TestADNAMEOverAnOldNameIsRefusedButStopsNoWholeZone(t *testing.T) {
	t.Parallel()
	on, change := testzone.Edit(testzone.New(1), "add c.b.a.test. A 192.0.2.1"), parse("add a.test. DNAME x.")
	wantForcible(t, Policy{}, on, change, "c.b.a.test. would be below")
	wantForcible(t, Policy{}.ForWholeZones(), on, change, "")
}

func TestTwoChangesThatPassEachOtherMakeNoFault(t *testing.T) {
	t.Parallel()
	for slow, quick := range map[string]string{
		"add a.test. 60 TXT x": "add a.test. 70 TXT y",
		"add a.test. DNAME x.": "add b.a.test. TXT y",
		"add b.a.test. TXT y":  "add a.test. DNAME x.",
	} {
		s := state{snapshot: testzone.New(1)}
		x := s.examine(core.Work{}, Policy{}, parse(slow), false)
		wantError(t, s.take(Policy{}, parse(quick), start), "")
		_, err := x.decide(core.Work{}, s, start)
		wantError(t, err, errStale.Error())
	}
}

func TestWhichSignedZoneMayFollowWhich(t *testing.T) {
	t.Parallel()
	// Key 1 signs the keys. Those that are published follow it, and the signatures last so many days from now.
	version := func(days int, published string, signers ...byte) *snapshot.Snapshot {
		return testzone.SignWithoutDigest(testzone.New(3), uint32(start.AddDate(0, 0, days).Unix()), []byte("\x01"+published), signers...)
	}
	for _, c := range []struct {
		old, next *snapshot.Snapshot
		refusal   string
	}{
		{version(9, "a", 'a'), version(-1, "a", 'a'), "expired"},
		{version(9, "a", 'a'), version(1, "a", 'a'), ""},
		{version(-9, "a", 'a'), version(-1, "a", 'a'), ""},
		{version(-1, "a", 'a'), version(9, "b", 'b'), ""},

		{version(9, "a", 'a'), version(9, "b", 'b'), "new key"},
		{version(9, "a", 'a'), version(9, "ab", 'b'), "new key"},
		{version(9, "ab", 'a'), version(9, "b", 'b'), "would be gone"},
		{version(9, "a", 'a'), version(9, "ab", 'b'), "if the log has missed that step"},
		{version(9, "ab", 'a'), version(9, "b", 'b'), "if the log has missed that step"},
		// Pre-publication.
		{version(9, "a", 'a'), version(9, "ab", 'a'), ""},
		{version(9, "ab", 'a'), version(9, "ab", 'b'), ""},
		{version(9, "ab", 'b'), version(9, "bc", 'b'), ""},
		// Double signatures.
		{version(9, "a", 'a'), version(9, "ab", 'a', 'b'), ""},
		{version(9, "ab", 'a', 'b'), version(9, "b", 'b'), ""},
	} {
		wantForcible(t, Policy{}.ForWholeZones(), c.old, encode(snapshot.Diff(c.old, c.next)), c.refusal)
	}

	// A key may sign alone once the DNSKEY records without it have left the caches, or nearly.
	s := state{snapshot: version(9, "a", 'a')}
	keys := slices.DeleteFunc(s.snapshot.Lookup("\x04test\x00"), func(r snapshot.Record) bool { return r.Type != dns.TypeDNSKEY })
	keys[0].TTL, keys[1].TTL = 3600, 3600
	s.snapshot = testnet.Must(zone.Apply(s.snapshot, []snapshot.Edit{{Op: snapshot.Add, Name: "\x04test\x00", Records: keys}}))
	after := func(wait time.Duration, next *snapshot.Snapshot) error {
		s.now = start.Add(wait)
		return s.take(Policy{}.ForWholeZones(), encode(snapshot.Diff(s.snapshot, next)), s.now)
	}
	wantError(t, after(0, version(9, "ab", 'a')), "")
	wantError(t, after(time.Minute, version(9, "ab", 'a', 'b')), "")
	wantError(t, after(58*time.Minute, version(9, "ab", 'b')), "lack until 2027-01-15T08:59:00Z")
	wantError(t, after(59*time.Minute, version(9, "ab", 'b')), "")

	// A signer leaves its signatures on what a new delegation hides, and there they expire.
	old := version(9, "a", 'a')
	stale := testzone.SignWithoutDigest(testzone.Edit(testzone.New(0), "add ns.d1.test. A 192.0.2.1"), 1, []byte("a"), 'a')
	const glue = "\x02ns\x02d1\x04test\x00"
	left := slices.DeleteFunc(stale.Lookup(glue), func(r snapshot.Record) bool { return r.Type == dns.TypeNSEC })
	wantForcible(t, Policy{}, old, encode([]snapshot.Edit{{Op: snapshot.Add, Name: glue, Records: left}}), "")
}

// F2496
func TestWhatBINDWouldNotLoadFromAnExportIsRefused(t *testing.T) {
	s := testzone.Edit(testzone.New(3), "add test. DNSKEY 257 3 13 AAAB")
	for line, refusal := range map[string]string{
		"add test." + someDS:                                   "BIND",
		"add a.test. MD b.":                                    "BIND",
		"add test. CDNSKEY 257 3 15 AAAA":                      "BIND",
		"add test. CDS 1 15 2 " + strings.Repeat("00", 32):     "BIND",
		"add test. CDS 1 13 2 " + strings.Repeat("00", 32):     "",
		"add a.test. CDS 1 15 2 " + strings.Repeat("00", 32):   "",
		"add test. CDS 0 0 0 00\nadd test. CDNSKEY 0 3 0 AA==": "",
	} {
		wantError(t, Policy{}.CheckAt(start, s, parse(line)), refusal)
	}
}

func TestBugAnEditLeavesNoServerOfTheRootWithoutAnAddress(t *testing.T) {
	root := testzone.Edit(snapshot.Empty(), "add . 60 SOA a. b. 1 1 1 1 1", "add . 60 NS a.", "add . 60 NS b.", "add a. 60 A 192.0.2.1", "add b. 60 A 192.0.2.2")
	wantForcible(t, Policy{}, root, parse("remove b."), "no address")
}
