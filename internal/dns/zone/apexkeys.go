package zone

import (
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// ApexKeys check the signatures of single RRsets, for a reader that need not have the whole zone.
type ApexKeys []key

// KeysAt returns those keys among an apex's records whose algorithms can be checked.
func KeysAt(apex snapshot.Name, records []snapshot.Record) ApexKeys {
	return slices.DeleteFunc(keysAmong(apex, records), func(k key) bool { return !k.checkable() })
}

// HaveSigned reports whether one of the keys has ever signed exactly those of a name's records that have a type.
func (keys ApexKeys) HaveSigned(name snapshot.Name, records []snapshot.Record, rrtype uint16) bool {
	if slices.ContainsFunc(records, isMalformed) {
		return false
	}
	good, _ := countSignatures(name, keys.asSigned(name, records), rrtype, keys, nil)
	return good > 0
}

// Validate reports whether the stock validators take those of a name's records that have a type, at some time.
func (keys ApexKeys) Validate(name snapshot.Name, records []snapshot.Record, rrtype uint16, at time.Time) bool {
	if slices.ContainsFunc(records, isMalformed) {
		return false
	}
	now := uint32(at.Unix())
	current := slices.DeleteFunc(slices.Clone(keys.asSigned(name, records)), func(r snapshot.Record) bool {
		return r.Type == dns.TypeRRSIG && (Newer(rrsig(r.Data).inception(), now) || Newer(now, rrsig(r.Data).expiry()))
	})
	return verifyRRset(name, current, rrtype, keys, nil) == nil
}

// asSigned gives the DS records that have been set aside at a name their own type back.
func (keys ApexKeys) asSigned(name snapshot.Name, records []snapshot.Record) []snapshot.Record {
	return view{apex: name, keys: keys}.asSigned(name, records)
}

func isMalformed(r snapshot.Record) bool { return r.Check() != nil }
