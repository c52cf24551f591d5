package zone

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// signedLines returns the zone "test." with a key of those flags, an SOA record and those lines, each an RRset.
// A line is signed unless it begins with "!". One that ends in "; as NAME" has the signature that it would have at that name.
func signedLines(flags uint16, lines ...string) *snapshot.Snapshot {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	k := &dns.DNSKEY{Hdr: dns.RR_Header{Name: "test.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: flags, Protocol: 3, Algorithm: dns.ED25519}
	k.PublicKey = base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
	var b Builder
	for _, line := range append(slices.Clip(lines), k.String(), "test. 0 SOA a. b. 1 1 1 1 1") {
		line, unsigned := strings.CutPrefix(line, "!")
		rr := must(dns.NewRR(line))
		if must(0, b.Add(rr)); unsigned {
			continue
		}
		s, covered := &dns.RRSIG{Algorithm: dns.ED25519, KeyTag: k.KeyTag(), SignerName: "test."}, dns.Copy(rr)
		if _, name, moved := strings.Cut(line, "; as "); moved {
			covered.Header().Name = name
		}
		must(0, s.Sign(secret, []dns.RR{covered}))
		s.Hdr.Name = rr.Header().Name
		must(0, b.Add(s))
	}
	return must(b.Snapshot())
}

func TestAZoneThatUnboundWouldNotValidateDoesNotVerify(t *testing.T) {
	chain := func(owner, types string) []string {
		return []string{"test. 0 NSEC " + owner + " SOA RRSIG NSEC DNSKEY", owner + " 0 NSEC test. " + types}
	}
	delegation := append(chain("d.test.", "NS RRSIG NSEC"), "!d.test. 0 NS a.d.test.", "!a.d.test. 0 A 192.0.2.1")
	hash := dns.HashName("test.", dns.SHA1, 0, "")
	hashed := []string{"test. 0 NSEC3PARAM 1 0 0 -", hash + ".test. 0 NSEC3 1 0 0 - " + hash + " SOA RRSIG DNSKEY NSEC3PARAM"}
	// With a digest, which is of an unknown hash here, DNS servers must be given every record.
	withDigest := func(lines ...string) (all []string) {
		for _, line := range lines {
			if strings.Contains(line, "DNSKEY") {
				line += " ZONEMD"
			}
			all = append(all, line)
		}
		return append(all, "test. 0 ZONEMD 1 1 200 "+strings.Repeat("00", 12))
	}
	hiddenNSEC := append(slices.Clip(delegation), "a.d.test. 0 NSEC b.d.test. A")
	partOfAChain := append(slices.Clip(hashed), "test. 0 NSEC a.test. SOA RRSIG NSEC DNSKEY NSEC3PARAM")
	for _, lines := range [][]string{hiddenNSEC, partOfAChain, append(slices.Clip(delegation), hashed[1])} {
		s, without := signedLines(dns.ZONE, lines...), signedLines(dns.ZONE, lines[:len(lines)-1]...)
		if must(WithoutSpares(s, nil)).Root() != without.Root() || must(snapshot.Empty().Apply(FirstChanges(s))).Root() != without.Root() {
			t.Errorf("the zone is not published without just %s", lines[len(lines)-1])
		}
		unsigned := must(Apply(s, []snapshot.Edit{{Op: snapshot.Remove, Name: testApex, Type: dns.TypeDNSKEY}}))
		if v := must(nothingVerified.Next(s)); v.CheckSpares(without) == nil || v.CheckSpares(unsigned) == nil || v.CheckSpares(s) != nil {
			t.Errorf("%s should be refused just if it is new", lines[len(lines)-1])
		}
	}
	for name, c := range map[string]struct {
		flags uint16
		lines []string
		want  string
	}{
		"glue":                    {dns.ZONE, delegation, "<nil>"},
		"glue with NSEC":          {dns.ZONE, withDigest(hiddenNSEC...), "hides it"},
		"as Knot leaves it":       {dns.ZONE, withDigest(append(slices.Clip(delegation), "!a.d.test. 0 NSEC b.d.test. A")...), "<nil>"},
		"only a revoked key":      {dns.ZONE | dns.REVOKE, delegation, "no signature"},
		"a wildcard":              {dns.ZONE, append(chain("*.test.", "TXT RRSIG NSEC"), "*.test. 0 TXT x"), "<nil>"},
		"its signature elsewhere": {dns.ZONE, append(chain("a.test.", "TXT RRSIG NSEC"), "a.test. 0 TXT x ; as *.test."), "does not verify"},
		"NSEC3":                   {dns.ZONE, hashed, "<nil>"},
		"and a whole NSEC chain":  {dns.ZONE, withDigest(hashed[0], hashed[1], "test. 0 NSEC test. SOA RRSIG NSEC DNSKEY NSEC3PARAM"), "<nil>"},
		"NSEC3PARAM with a flag":  {dns.ZONE, []string{"test. 0 NSEC3PARAM 1 1 0 -", "test. 0 NSEC test. SOA RRSIG NSEC DNSKEY NSEC3PARAM"}, "<nil>"},
		"unsigned NSEC3 at a cut": {dns.ZONE, []string{hashed[0], "!" + hashed[1], "!" + hash + ".test. 0 NS a."}, "no signature"},
		"and a part of one":       {dns.ZONE, withDigest(partOfAChain...), "which has none"},
	} {
		if err := Verify(signedLines(c.flags, c.lines...), nil); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// F5076: the new key-signing and zone-signing keys both sign the records for the parent, before they are published.
func TestTwoKeysMaySignCDSRecordsBeforeTheyArePublished(t *testing.T) {
	for record, passes := range map[string]bool{"CDS 0 0 0 00": true, "CDNSKEY 0 3 0 AA==": true, "TXT x": false} {
		rrtype := strings.Fields(record)[0]
		types := "SOA RRSIG NSEC DNSKEY " + rrtype
		if rrtype == "TXT" {
			types = "SOA TXT RRSIG NSEC DNSKEY"
		}
		lines := []string{"test. 0 " + record, "test. 0 NSEC test. " + types}
		for tag := range 2 {
			lines = append(lines, fmt.Sprintf("!test. 0 RRSIG %s 13 1 0 1 0 %d test. AAAA", rrtype, tag))
		}
		if err := Verify(signedLines(dns.ZONE, lines...), nil); (err == nil) != passes {
			t.Errorf("%s: %v", rrtype, err)
		}
	}
}

// Resolvers verify by the same code, and such a zone may have been published long ago.
func TestOnlyTheGateRefusesTwoSignaturesInUnknownAlgorithms(t *testing.T) {
	chain := "test. 0 NSEC test. SOA RRSIG NSEC DNSKEY"
	s := signedLines(dns.ZONE, chain, "!test. 0 RRSIG SOA 200 1 0 1 0 1 test. AAAA", "!test. 0 RRSIG SOA 201 1 0 1 0 2 test. AAAA")
	err := Verify(s, nil)
	if err != nil {
		t.Errorf("it does not verify: %v", err)
	}
	d := snapshot.Difference{Name: testApex, Old: signedLines(dns.ZONE, chain).Lookup(testApex), New: s.Lookup(testApex)}
	err = viewOf(s).checkNewSignatures(d, time.Unix(0, 0))
	if !strings.Contains(fmt.Sprint(err), "among several") {
		t.Errorf("the gate's verdict is %v", err)
	}
}
