package zone

import (
	"bytes"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Same reports whether DNS takes two records of a name for the same. Their TTLs do not matter, nor does the case of the names in them.
func Same(a, b snapshot.Record) bool {
	if a.Type != b.Type || len(a.Data) != len(b.Data) {
		return false
	}
	return bytes.Equal(a.Data, b.Data) || a.Check() == nil && b.Check() == nil && bytes.Equal(canonical(a), canonical(b))
}

// Lacking returns those of some records that are not the [Same] as any of the others.
func Lacking(records, others []snapshot.Record) (lacking []snapshot.Record) {
	for _, r := range records {
		if !slices.ContainsFunc(others, func(other snapshot.Record) bool { return Same(r, other) }) {
			lacking = append(lacking, r)
		}
	}
	return lacking
}

// IsSignersOwn reports whether a signer makes the records of a type by itself, from the others and the time.
func IsSignersOwn(rrtype uint16) bool {
	return rrtype == dns.TypeRRSIG || rrtype == dns.TypeNSEC || rrtype == dns.TypeNSEC3 || rrtype == dns.TypeZONEMD
}
