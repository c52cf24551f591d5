package zone

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// knotSigns returns what Knot makes of a registry's zone with some more lines.
func knotSigns(t *testing.T, settings, lines string, policy ...string) *snapshot.Snapshot {
	s := &signer{bench: newBench(t, "knotd"), registry: newRegistry(1, 0, false)}
	s.write("policy", "policy:\n  - id: p\n"+strings.Join(policy, ""))
	s.write("zone", s.file()+lines)
	s.address, _ = s.serve("knotd", "", knotConfig+settings)
	var b Builder
	for envelope := range must(new(dns.Transfer).In(new(dns.Msg).SetAxfr("test."), s.address)) {
		for _, rr := range must(envelope.RR, envelope.Error) {
			name, r, _ := Record(rr) // which returns a malformed record too
			must(0, b.AddUnchecked(name, r))
		}
	}
	return must(b.Snapshot())
}

var shortDigest = fmt.Sprintf("bad.test. 60 NS a.\nbad.test. 60 DS \\# 24 00010d02%040d\n", 1)

// The type of a record that is set aside gives a token's holder no way round a signature.
func TestOnlyWhatTheSignerSignedAndNoWitnessWouldIsSetAside(t *testing.T) {
	t.Parallel()
	signed := knotSigns(t, "", shortDigest+fmt.Sprintf("good.test. 60 NS a.\ngood.test. 60 DS 1 13 2 %064d\nalias.test. 60 CNAME a.\n", 1))
	s := must(Publishable(signed, nil))
	v := must(nothingVerified.Next(s))
	if again := must(Publishable(signed, s)); again.Root() != s.Root() || len(snapshot.Diff(signed, s)) > 2 {
		t.Errorf("other records are set aside: %v", snapshot.Diff(signed, again))
	}
	const bad, good, alias = "\x03bad" + testApex, "\x04good" + testApex, "\x05alias" + testApex
	record := func(name snapshot.Name, rrtype uint16) snapshot.Record {
		return signed.Lookup(name)[slices.IndexFunc(signed.Lookup(name), func(r snapshot.Record) bool { return r.Type == rrtype })]
	}
	aside := func(name snapshot.Name, r snapshot.Record) snapshot.Edit {
		r.Type += asideBy
		return snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}}
	}
	short := record(bad, dns.TypeDS)
	shorter := snapshot.Record{Type: dns.TypeDS, TTL: 60, Data: short.Data[:23]}
	for what, edits := range map[string][]snapshot.Edit{
		"its removal":       {{Op: snapshot.Remove, Name: bad, Type: dns.TypeDS + asideBy}},
		"other data":        {{Op: snapshot.Remove, Name: bad, Type: dns.TypeDS + asideBy}, aside(bad, shorter)},
		"a forged one":      {{Op: snapshot.Remove, Name: good, Type: dns.TypeDS}, aside(good, short)},
		"a sound DS record": {{Op: snapshot.Remove, Name: good, Type: dns.TypeDS}, aside(good, record(good, dns.TypeDS))},
		"a sound alias":     {{Op: snapshot.Remove, Name: alias, Type: dns.TypeCNAME}, aside(alias, record(alias, dns.TypeCNAME))},
	} {
		if _, err := v.Next(must(Apply(s, edits))); err == nil || !strings.Contains(err.Error(), edits[0].Name.String()) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// F1274
func TestAShortDigestStopsNoZoneWithZONEMD(t *testing.T) {
	t.Parallel()
	s := must(Publishable(knotSigns(t, "    zonemd-generate: zonemd-sha384\n", shortDigest), nil))
	if err := Verify(s, nil); err != nil {
		t.Fatal(err)
	}
	if err := Verify(must(Apply(s, must(ParseEdits(strings.NewReader("add bad.test. 60 NS evil."))))), nil); err == nil {
		t.Error("the digest no longer covers that name")
	}
}

// F1274
func TestALabelThatIsAHashStopsNoZoneWithZONEMD(t *testing.T) {
	t.Parallel()
	hash := func(name string) string { return dns.HashName(name, dns.SHA1, 0, "") + ".test." }
	for _, c := range []struct {
		optOut, record string
		stays          bool
	}{
		{"off", "NS a.", true}, {"on", "NS a.", false}, {"on", "CNAME a.", false},
		{"on", "NS ns." + hash("good.test.") + "\nns." + hash("good.test.") + " 60 A 192.0.2.1", true},
		{"on", "NS a.\na.b." + hash("good.test.") + " 60 A 192.0.2.1", true},
	} {
		signed := knotSigns(t, "    zonemd-generate: zonemd-sha384\n", "good.test. 60 TXT a\n"+hash("good.test.")+" 60 "+c.record+"\n",
			"    nsec3: on\n    nsec3-salt-length: 0\n    nsec3-iterations: 0\n    nsec3-opt-out: "+c.optOut+"\n")
		s := must(Publishable(signed, nil))
		if err := Verify(s, nil); err != nil || has(s.Lookup(must(ParseName(hash("good.test.")))), dns.TypeNS) != c.stays || must(Publishable(signed, s)).Root() != s.Root() {
			t.Errorf("%+v: %v", c, err)
		}
		if Verify(must(Apply(s, must(ParseEdits(strings.NewReader("add "+hash("test.")+" 60 NS evil."))))), nil) == nil {
			t.Errorf("%+v: a delegation can be added at another hash", c)
		}
	}
}

// That is why no record is dropped that a ZONEMD record covers.
func TestUnboundDropsAZoneThatLacksARecordOrItsDigest(t *testing.T) {
	t.Parallel()
	signed := knotSigns(t, "    zonemd-generate: zonemd-sha384\n", "d.test. 60 NS a.\nd.test. 60 NS b.\n")
	for _, left := range []string{"d.test. .* NS b", "IN ZONEMD", "IN (RRSIG )?ZONEMD"} {
		b := newBench(t, "unbound")
		b.writeZone("whole", signed)
		b.run(fmt.Sprintf("grep ' IN DNSKEY ' whole >anchor; grep -Ev %q whole >served", left))
		b.write("conf", strings.NewReplacer("DIR", b.dir, "127.0.0.1@PORT", strings.Replace(testport.Free(), ":", "@", 1)).Replace(unboundConfig)+" zonemd-check: yes\n")
		unbound := b.command("exec unbound -d -c conf >unbound.log 2>&1")
		must(0, unbound.Start())
		t.Cleanup(func() { unbound.Process.Kill(); unbound.Wait() })
		b.await("a refusal without "+left, func() bool { return b.command("grep -q 'ZONEMD verification failed' unbound.log").Run() == nil })
	}
}

func TestASavedVersionLoadsWithItsUnfitRecord(t *testing.T) {
	const plain = "test. 60 SOA a. b. 1 1 1 1 1\n"
	const signed = plain + "test. 60 DNSKEY 257 3 15 AAAA\ntest. 60 RRSIG SOA 15 1 60 2 1 1 test. AAAA\n"
	for _, unfit := range []string{shortDigest, fmt.Sprintf("bad.test. 60 NS a.\nbad.test. 60 DS 1 13 2 %040d\n", 1)} {
		for _, c := range []struct {
			apex          string
			forced, loads bool
		}{{signed, false, true}, {plain, true, true}, {plain, false, false}, {signed + fmt.Sprintf("test. 60 ZONEMD 1 1 1 %096d\n", 0), true, true}} {
			path := filepath.Join(t.TempDir(), "zone")
			must(0, os.WriteFile(path, []byte(c.apex+unfit), 0o600))
			s, err := LoadVersion(nil, path, c.forced, func(string) {})
			if line := fmt.Sprint("at line: ", strings.Count(c.apex, "\n")+2); (err == nil) != c.loads || err != nil && !strings.HasSuffix(err.Error(), line) {
				t.Errorf("%+v: %v", c, err)
			} else if c.loads && !has(must(Publishable(s, nil)).Lookup("\x03bad"+testApex), dns.TypeDS+asideBy) {
				t.Errorf("%+v: the record is not set aside", c)
			}
		}
	}
}

// F2500
func TestASignersOwnRecordOfThePrivateTypeIsNotTakenForOneSetAside(t *testing.T) {
	t.Parallel()
	const private = "x.test. 60 TYPE65323 \\# 6 00010d020102\n"
	delegation := fmt.Sprintf("x.test. 60 NS a.\nx.test. 60 DS 1 13 2 %064d\n", 1)
	beside := fmt.Sprintf("bad.test. 60 DS 1 13 2 %064d\n", 1) + shortDigest
	for _, settings := range []string{"", "    zonemd-generate: zonemd-sha384\n"} {
		for _, lines := range []string{private, private + "x.test. 60 NS a.\n", private + delegation + beside, "y." + private + delegation} {
			if err := Verify(must(Publishable(knotSigns(t, settings, lines), nil)), nil); err != nil {
				t.Errorf("%s%s: %v", settings, lines, err)
			}
		}
	}
}
