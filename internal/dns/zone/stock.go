package zone

import (
	"crypto/sha1"
	"fmt"
	"slices"

	"halden.example/halden/snapshot"
)

// This file has the limits that some stock validator sets for a zone whose signatures are all true.
// A test of the gate holds them against Unbound, BIND, Knot Resolver and PowerDNS Recursor.

// maxHashBlocks is how many blocks of SHA-1 Knot Resolver computes for one NSEC3 hash. That allows 50 iterations with a salt of up to 44 bytes.
const maxHashBlocks = 51

// CheckForValidators returns an error if the keys or the NSEC3 parameters of next fail a stock validator, unless those of old do so too.
func CheckForValidators(old, next *snapshot.Snapshot) error {
	for _, check := range []func(*snapshot.Snapshot) error{checkTags, checkHashCost} {
		if !SealsOf(next).DNSSEC || SealsOf(old).DNSSEC && check(old) != nil {
			continue
		}
		if err := check(next); err != nil {
			return err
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

// countStrangers counts those signatures of an RRset that a validator would try, and for which it would find no key.
func countStrangers(records []snapshot.Record, rrtype uint16, keys []key) (count int) {
	for s := range signaturesOf(records, rrtype) {
		hasKey := slices.ContainsFunc(keys, func(k key) bool { return k.id == s.keyID() && !k.revoked() })
		if !hasKey && checkers[s.keyID().algorithm()] != nil {
			count++
		}
	}
	return count
}
