package zone

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha1"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cloudflare/circl/sign/ed448"
	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file has the limits that some stock validator sets for a zone whose signatures are all true.
// A test of the gate holds them against Unbound, BIND, Knot Resolver and PowerDNS Recursor.

// maxHashBlocks is how many blocks of SHA-1 Knot Resolver computes for one NSEC3 hash. That allows 50 iterations with a salt of up to 44 bytes.
const maxHashBlocks = 51

// CheckForValidators returns an error if the keys or the NSEC3 parameters of next fail a stock validator, unless those of old do so too.
func CheckForValidators(old, next *snapshot.Snapshot) error {
	for _, check := range []func(*snapshot.Snapshot) error{checkTags, checkKeyCount, checkHashCost} {
		if !SealsOf(next).DNSSEC || SealsOf(old).DNSSEC && check(old) != nil {
			continue
		}
		if err := check(next); err != nil {
			return err
		}
	}
	return checkNewKeys(old, next)
}

// checkNewKeys refuses a key that fails a validator, even if it signs nothing yet.
func checkNewKeys(old, next *snapshot.Snapshot) error {
	if !SealsOf(next).DNSSEC {
		return nil
	}
	var had []key
	if SealsOf(old).DNSSEC {
		had = allKeys(old, FindApex(old))
	}
	for _, k := range allKeys(next, FindApex(next)) {
		if flaw := k.flaw(); flaw != "" && !k.in(had) {
			return fmt.Errorf("the key %d %s: correct it, or make another key in its place", k.id.tag(), flaw)
		}
	}
	return nil
}

const (
	// With any of the highKeyFlags, which are reserved, Knot Resolver takes a key for no zone's.
	highKeyFlags = 0xfe00
	// maxExponentBits is the most that BIND takes in an RSA key.
	maxExponentBits = 35
	// maxKeys is the most records that BIND keeps of one type, by default.
	maxKeys = 100
)

// leastRSABits is the shortest modulus of each algorithm (RFC 3110, section 3, and RFC 5702, section 2).
var leastRSABits = map[uint8]int{dns.RSASHA1: 512, dns.RSASHA1NSEC3SHA1: 512, dns.RSASHA256: 512, dns.RSASHA512: 1024}

// flaw says why a validator fails on k, or returns "".
func (k key) flaw() string {
	public := k.public()
	switch {
	case k.Flags&highKeyFlags != 0:
		return fmt.Sprintf("has the flags %d, and Knot Resolver takes no signature by such a key", k.Flags)
	case !isReadable(k.Algorithm, public):
		return "is no key of its algorithm, and BIND gives up at a key that it cannot read"
	case leastRSABits[k.Algorithm] == 0:
		return ""
	}
	exponent, modulus := rsaKey(public)
	if bits, least := modulus.BitLen(), leastRSABits[k.Algorithm]; bits < least || bits > maxRSABits {
		return fmt.Sprintf("has %d bits, and BIND takes %d to %d in that algorithm", bits, least, maxRSABits)
	}
	if exponent.BitLen() > maxExponentBits {
		return fmt.Sprintf("has an exponent of %d bits, and BIND takes at most %d", exponent.BitLen(), maxExponentBits)
	}
	return ""
}

// isReadable reports whether a public key has the form of its algorithm. Validators ignore those of algorithms that they lack.
func isReadable(algorithm uint8, public []byte) bool {
	isPoint := func(curve elliptic.Curve) bool {
		_, err := ecdsa.ParseUncompressedPublicKey(curve, append([]byte{4}, public...))
		return err == nil
	}
	switch algorithm {
	case dns.RSASHA1, dns.RSASHA1NSEC3SHA1, dns.RSASHA256, dns.RSASHA512:
		exponent, modulus := rsaKey(public)
		return exponent.Sign() > 0 && modulus.Sign() > 0
	case dns.ECDSAP256SHA256:
		return isPoint(elliptic.P256())
	case dns.ECDSAP384SHA384:
		return isPoint(elliptic.P384())
	case dns.ED25519:
		return len(public) == ed25519.PublicKeySize
	case dns.ED448:
		return len(public) == ed448.PublicKeySize
	}
	return algorithm != dns.DH // which cannot sign, so its number is a slip
}

func checkKeyCount(s *snapshot.Snapshot) error {
	if _, count := s.First(FindApex(s), dns.TypeDNSKEY); count > maxKeys {
		return fmt.Errorf("the zone has %d DNSKEY records, and BIND takes at most %d: remove old keys", count, maxKeys)
	}
	return nil
}

// flaw says why a validator fails on a signature at a name, whether or not it is true and the zone has its key, or returns "".
func (s rrsig) flaw(name, apex snapshot.Name, now time.Time) string {
	switch {
	case !s.isInNameOf(apex):
		return "in the name of another zone"
	case !s.isMadeFor(name):
		return "with the wrong count of labels"
	case s.originalTTL() > math.MaxInt32:
		return "with an original TTL of over 68 years"
	case s.isCurrent(now) && int32(s.expiry()-s.inception()) < 0: // RFC 4034, section 3.1.5
		return "whose dates are over 68 years apart"
	}
	return ""
}

// checkNewSignatures refuses a flawed signature that a name gains, for records that need one.
func (v view) checkNewSignatures(d snapshot.Difference, now time.Time) error {
	for _, r := range d.New {
		if r.Type != dns.TypeRRSIG {
			continue
		}
		flaw := rrsig(r.Data).flaw(d.Name, v.apex, now)
		if strangers, _ := countStrangers(d.New, r.Covers(), v.keys); flaw == "" && strangers > 1 {
			flaw = "among several that PowerDNS Recursor cannot use"
		}
		if flaw != "" && !hasSignature(d.Old, r.Data) && slices.Contains(v.node(d.Name, d.New).signed(), r.Covers()) {
			return fmt.Errorf("the %v records of %v would have a signature %s, on which validators fail: remove it, or sign them again", dns.Type(r.Covers()), d.Name, flaw)
		}
	}
	return nil
}

// checkTags refuses two keys of one algorithm and tag. BIND tries only one of them, so neither can safely sign.
func checkTags(s *snapshot.Snapshot) error {
	keys := allKeys(s, FindApex(s))
	for i, k := range keys {
		if slices.ContainsFunc(keys[:i], func(other key) bool { return other.id == k.id }) {
			return fmt.Errorf("two keys have the tag %d, and BIND tries only one of them: make another key in place of the new one", k.id.tag())
		}
	}
	return nil
}

func checkHashCost(s *snapshot.Snapshot) error {
	c := chainAt(s.Lookup(FindApex(s)))
	if c == nsec {
		return nil
	}
	salt := len(c.salt())
	blocks := (sha1.Size + salt + sha1.BlockSize - 1) / sha1.BlockSize
	if (c.iterations()+1)*blocks > maxHashBlocks {
		return fmt.Errorf("NSEC3 has %d iterations and a salt of %d bytes, so Knot Resolver would not validate its denials: use 0 iterations and no salt (RFC 9276)", c.iterations(), salt)
	}
	return nil
}

// countStrangers counts those signatures of an RRset for which a validator finds no key that it can use: all, and those in algorithms that it has.
func countStrangers(records []snapshot.Record, rrtype uint16, keys []key) (all, checkable int) {
	if isOfKeys(rrtype) {
		return 0, 0
	}
	for s := range signaturesOf(records, rrtype) {
		hasKey := slices.ContainsFunc(keys, func(k key) bool { return k.id == s.keyID() && !k.revoked() })
		if hasKey {
			continue
		}
		all++
		if checkers[s.keyID().algorithm()] != nil {
			checkable++
		}
	}
	return all, checkable
}
