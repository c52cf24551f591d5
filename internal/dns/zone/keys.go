package zone

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A keyID is how a signature names its key: by algorithm and tag. Two keys can have the same.
type keyID [3]byte

func idOf(algorithm uint8, tag uint16) keyID { return keyID{algorithm, byte(tag >> 8), byte(tag)} }

func (id keyID) algorithm() uint8 { return id[0] }

func (id keyID) tag() uint16 { return be.Uint16(id[1:]) }

func (id keyID) String() string { return fmt.Sprint(id.algorithm(), "/", id.tag()) }

type key struct {
	*dns.DNSKEY
	owner    snapshot.Name
	id       keyID
	verifies checker  // nil if the algorithm cannot be checked
	p256     *p256Key // nil for other algorithms
}

func (k key) public() []byte {
	public, _ := base64.StdEncoding.DecodeString(k.PublicKey) // the library has encoded it
	return public
}

func (k key) checkable() bool { return k.verifies != nil }

func (k key) revoked() bool { return k.Flags&dns.REVOKE != 0 }

func (k key) isEntry() bool { return k.Flags&dns.SEP != 0 && !k.revoked() }

func (k key) in(keys []key) bool {
	return slices.ContainsFunc(keys, func(other key) bool { return dns.IsDuplicate(k.DNSKEY, other.DNSKEY) })
}

func allKeys(s *snapshot.Snapshot, apex snapshot.Name) []key { return keysAmong(apex, s.Lookup(apex)) }

func keysAmong(apex snapshot.Name, records []snapshot.Record) (keys []key) {
	for _, k := range decode[*dns.DNSKEY](apex, records, dns.TypeDNSKEY) {
		next := key{DNSKEY: k, owner: apex, id: idOf(k.Algorithm, k.KeyTag())}
		if read := checkers[k.Algorithm]; read != nil {
			public := next.public()
			if next.verifies = read(public); k.Algorithm == dns.ECDSAP256SHA256 {
				next.p256 = newP256Key(public)
			}
		}
		keys = append(keys, next)
	}
	return keys
}

// keysOf returns the keys whose signatures count: those that can be checked. If there are none, the zone
// is [Uncheckable]. All its keys are then returned, so that a signature which is missing is still noticed.
func keysOf(s *snapshot.Snapshot, apex snapshot.Name) []key {
	keys := allKeys(s, apex)
	if !slices.ContainsFunc(keys, key.checkable) {
		return keys
	}
	return slices.DeleteFunc(keys, func(k key) bool { return !k.checkable() })
}

// Uncheckable reports whether s is signed, but only in algorithms that cannot be checked, such as DSA.
// Validators that lack them take the zone for unsigned, and [Verified.Next] says nothing of whether its signatures are true.
func Uncheckable(s *snapshot.Snapshot) bool {
	return SealsOf(s).DNSSEC && !slices.ContainsFunc(allKeys(s, FindApex(s)), key.checkable)
}

// entryKeys returns the keys that a trust anchor may name: they have the SEP flag, and are not revoked.
// A validator believes no other key until such a one has signed the DNSKEY records.
func entryKeys(s *snapshot.Snapshot, apex snapshot.Name) []key {
	return slices.DeleteFunc(keysOf(s, apex), func(k key) bool { return !k.isEntry() })
}

// anchors returns the keys by which a validator can believe the DNSKEY records.
// That is the entry keys alone, unless none of them signs: the flag is only a custom.
func (v view) anchors() []key {
	entry := slices.DeleteFunc(slices.Clone(v.keys), func(k key) bool { return !k.isEntry() })
	for s := range signaturesOf(v.snapshot.Lookup(v.apex), dns.TypeDNSKEY) {
		if slices.ContainsFunc(entry, func(k key) bool { return k.id == s.keyID() }) {
			return entry
		}
	}
	return v.keys
}

// signKeys reports whether one of the keys signs the DNSKEY records of s.
func signKeys(keys []key, s *snapshot.Snapshot, apex snapshot.Name) bool {
	good, _ := countSignatures(apex, s.Lookup(apex), dns.TypeDNSKEY, keys, nil)
	return good > 0
}

// CheckEntryKept returns an error if a key-signing key signed the DNSKEY records of old, and s is signed and has such keys, but none of them does.
func CheckEntryKept(old, s *snapshot.Snapshot) error {
	if apex := FindApex(s); CheckEntry(s) != nil && signKeys(entryKeys(old, apex), old, apex) {
		return errors.New("the DNSKEY records have lost their signature by a key-signing key")
	}
	return nil
}

// CheckEntry returns an error if s is signed and has key-signing keys, but none of them signs its DNSKEY records.
func CheckEntry(s *snapshot.Snapshot) error {
	apex := FindApex(s)
	if keys := entryKeys(s, apex); SealsOf(s).DNSSEC && len(keys) > 0 && !signKeys(keys, s, apex) {
		return errors.New("the DNSKEY records have no signature by a key-signing key")
	}
	return nil
}

// Vouches reports whether resolvers that trust old's keys can trust next's: a key that is in
// both signs the keys of next. If an entry key signed those of old, it must be an entry key.
func Vouches(old, next *snapshot.Snapshot) bool {
	apex := FindApex(old)
	trusted, kept := entryKeys(old, apex), allKeys(next, apex)
	if !signKeys(trusted, old, apex) {
		trusted = keysOf(old, apex)
	}
	return signKeys(slices.DeleteFunc(trusted, func(k key) bool { return !k.in(kept) }), next, apex)
}
