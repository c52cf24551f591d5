package zone

import (
	"fmt"
	"iter"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// maxFailures bounds the checks that may fail for one RRset, as validators have
// since KeyTrap (CVE-2023-50387). A true signature fails under another key of the same tag.
const maxFailures = 8

// verifyRRset asks for a true signature by one of the keys, and for no false one: BIND gives up at the first of those.
// PowerDNS Recursor tries only two signatures, so one at most may be by a key that the zone lacks.
func verifyRRset(name snapshot.Name, records []snapshot.Record, rrtype uint16, keys []key, known func(rrsig) bool) error {
	_, strangers := countStrangers(records, rrtype, keys)
	switch good, bad := countSignatures(name, records, rrtype, keys, known); {
	case bad > 0 && good > 0:
		return fmt.Errorf("a signature of the %v records of %v does not verify, though another does: remove it", dns.Type(rrtype), name)
	case bad > 0:
		return fmt.Errorf("the signature of the %v records of %v does not verify", dns.Type(rrtype), name)
	case good == 0:
		return fmt.Errorf("the %v records of %v have no signature by a key of the zone", dns.Type(rrtype), name)
	case strangers > 1:
		return fmt.Errorf("the %v records of %v have several signatures by keys that the zone lacks, and PowerDNS Recursor gives up after two: remove them", dns.Type(rrtype), name)
	}
	return nil
}

// isOfKeys reports whether a type is one that key-signing keys sign too. In a rollover of the algorithm,
// two keys may sign such records before they are published (RFC 6781, section 4.1.4).
func isOfKeys(rrtype uint16) bool {
	return rrtype == dns.TypeDNSKEY || rrtype == dns.TypeCDS || rrtype == dns.TypeCDNSKEY
}

// countSignatures judges those signatures of an RRset that name one of the keys. For keys that cannot be checked, see [keysOf].
// A true signature by a revoked key is neither good nor bad: it shows only the revocation (RFC 5011).
// known, which may be nil, reports whether a signature is known to be true under every key that it names.
func countSignatures(name snapshot.Name, records []snapshot.Record, rrtype uint16, keys []key, known func(rrsig) bool) (good, bad int) {
	failures := 0
	for s := range signaturesOf(records, rrtype) {
		named, verifies, revoked := false, false, false
		for _, k := range keys {
			if verifies || k.id != s.keyID() {
				continue
			}
			named, revoked = true, k.revoked()
			verifies = !k.checkable() || failures < maxFailures && (known != nil && known(s) || s.isTrue(k, name, records))
			if !verifies {
				failures++
			}
		}
		if verifies && !revoked {
			good++
		} else if named && !verifies {
			bad++
		}
	}
	return good, bad
}

func signaturesOf(records []snapshot.Record, rrtype uint16) iter.Seq[rrsig] {
	return func(yield func(rrsig) bool) {
		for _, r := range records {
			if r.Covers() == rrtype && !yield(r.Data) {
				return
			}
		}
	}
}
