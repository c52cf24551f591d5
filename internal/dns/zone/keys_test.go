package zone

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// keyed returns a zone with a key for each letter of keys: K and L are key-signing keys, R is K revoked, and D is in DSA.
// The DNSKEY records are signed by those in good, and falsely by those in bad. The first of keys signs the rest.
func keyed(keys, good, bad string) *snapshot.Snapshot {
	keyOf := func(letter rune) (*dns.DNSKEY, ed25519.PrivateKey) {
		k := &dns.DNSKEY{Hdr: dns.RR_Header{Name: "test.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE, Protocol: 3, Algorithm: dns.ED25519}
		switch letter {
		case 'K', 'L':
			k.Flags |= dns.SEP
		case 'R':
			k.Flags, letter = k.Flags|dns.SEP|dns.REVOKE, 'K'
		case 'D':
			k.Algorithm = dns.DSA
		}
		secret := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(letter)}, ed25519.SeedSize))
		k.PublicKey = base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
		return k, secret
	}
	var b Builder
	sign := func(letters string, rrset ...dns.RR) {
		for _, letter := range letters {
			k, secret := keyOf(letter)
			s := &dns.RRSIG{Algorithm: dns.ED25519, KeyTag: k.KeyTag(), SignerName: "test."}
			must(0, s.Sign(secret, rrset))
			s.Algorithm = k.Algorithm
			must(0, b.Add(s))
		}
	}
	var rrset []dns.RR
	for _, letter := range keys {
		k, _ := keyOf(letter)
		rrset = append(rrset, k)
		must(0, b.Add(k))
	}
	sign(good, rrset...)
	sign(bad, rrset[1:]...)
	for _, line := range []string{"test. 0 SOA a. b. 1 1 1 1 1", "test. 0 NSEC test. SOA RRSIG NSEC DNSKEY"} {
		rr := must(dns.NewRR(line))
		must(0, b.Add(rr))
		sign(keys[:1], rr)
	}
	return must(b.Snapshot())
}

func TestTheKeysMustBeSignedAsATrustAnchorNeeds(t *testing.T) {
	for _, c := range []struct {
		name, old, next   string // the arguments of keyed, between slashes
		verifies, vouches bool
	}{
		{"a new zone-signing key", "aK/aK/", "abK/aK/", true, true},
		{"and a stale signature", "aK/aK/", "abK/a/K", false, false},
		{"or none", "aK/aK/", "abK/a/", false, false},
		{"one of two is stale", "aKL/KL/", "abKL/L/K", false, true},
		{"only the zone-signing key's is stale", "aK/aK/", "abK/K/a", false, true},
		{"a stale one beside a true one of the same key", "aK/aK/", "abK/aK/K", false, true},
		{"a stale one of a key that has gone", "aK/aK/", "abK/aK/c", true, true},
		{"a rollover", "aKL/K/", "aKL/L/", true, true},
		{"a revocation", "aKL/K/", "aRL/RL/", true, true},
		{"to a key that was never published", "aK/aK/", "aL/aL/", true, false},
		{"signed by a key that has gone", "aK/K/", "aL/KL/", true, false},
		{"no key-signing key signs", "aK/a/", "abK/a/", true, true},
		{"a repair", "aK/a/K", "aK/aK/", true, true},
		{"a signature that cannot be checked", "aD/aD/", "Da/aD/", false, true},
		{"of the keys", "aD/aD/", "abD/D/", false, false},
		{"away from such an algorithm", "D/D/", "aD/aD/", true, true},
	} {
		zoneOf := func(text string) *snapshot.Snapshot {
			parts := strings.Split(text, "/")
			return keyed(parts[0], parts[1], parts[2])
		}
		old, next := zoneOf(c.old), zoneOf(c.next)
		if err := Verify(next, old); (err == nil) != c.verifies || Vouches(old, next) != c.vouches {
			t.Errorf("%s: vouched for: %v; verified: %v", c.name, Vouches(old, next), err)
		}
	}
}
