package resolver

import (
	"crypto/ed25519"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func TestAResolverWithAnEmptyFolderTakesNoZoneWithoutNSRecords(t *testing.T) {
	l := newLog()
	l.Publish("remove . NS", "advance .")
	r := run(t, configFor(t, l, l.Serve(t)))
	eventually(t, "a verdict", func() bool { return r.broken.Load() != nil || r.current.Load() != nil })
	r.want(0, notServing)
	r.wantReady(". has no NS records")
	r.reaches(l.Publish("add . NS b.", "advance .").Number)
	r.want(0, "3  a 3")
}

// signedZone has a zone-signing key and a key-signing key. Those with these flags sign the DNSKEY records.
func signedZone(signers ...uint16) *version {
	edits := signedEdits(signers, ". 0 SOA a. b. 1 1 1 1 1", ". 0 NS a.", ". 0 NSEC . NS SOA RRSIG NSEC DNSKEY")
	return must(newVersion(positionAfter(edits...), nil))
}

// signedEdits add those keys, and the lines, each an RRset, with signatures.
func signedEdits(signers []uint16, lines ...string) (edits []string) {
	var keys []dns.RR
	sign := map[uint16]func(...dns.RR){}
	for _, flags := range []uint16{dns.ZONE, dns.ZONE | dns.SEP} {
		k := &dns.DNSKEY{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: flags, Protocol: 3, Algorithm: dns.ED25519}
		secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		k.PublicKey = base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
		keys, edits = append(keys, k), append(edits, "add "+k.String())
		sign[flags] = func(rrset ...dns.RR) {
			s := &dns.RRSIG{Algorithm: k.Algorithm, KeyTag: k.KeyTag(), SignerName: "."}
			must(0, s.Sign(secret, rrset))
			edits = append(edits, "add "+s.String())
		}
	}
	for _, flags := range signers {
		sign[flags](keys...)
	}
	for _, line := range lines {
		edits = append(edits, "add "+line)
		sign[dns.ZONE](must(dns.NewRR(line)))
	}
	return edits
}

func TestTheFirstZoneNeedsTheSignatureOfAKeySigningKey(t *testing.T) {
	if err := signedZone(dns.ZONE | dns.SEP).check(nil); err != nil {
		t.Error(err)
	}
	without := signedZone(dns.ZONE)
	if err := without.check(nil); err == nil || !strings.Contains(err.Error(), "key-signing key") {
		t.Errorf("without it: %v", err)
	}
	if err := without.check(without); err != nil {
		t.Errorf("after a zone that had none either: %v", err)
	}
}
