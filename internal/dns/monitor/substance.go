package monitor

import (
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A signer renews a name's signatures every few days, and rewrites its NSEC record whenever a neighbour comes or goes. Neither
// changes what the name resolves to. But records that stay and lose their last signature do: validators then refuse them.

// ofSubstance returns the records of a difference that are not the signer's routine work.
func ofSubstance(d snapshot.Difference, records []snapshot.Record) []snapshot.Record {
	return slices.DeleteFunc(records, func(r snapshot.Record) bool { return zone.IsSignersOwn(r.Type) && !isLostSignature(d, r) })
}

// isLostSignature reports whether r signed records that are still there, and now have no signature.
func isLostSignature(d snapshot.Difference, r snapshot.Record) bool {
	signed := covered(r)
	signs := func(other snapshot.Record) bool { return covered(other) == signed }
	return signed != 0 && has(d.New, signed) && !slices.ContainsFunc(d.New, signs)
}

// covered returns the type that an RRSIG record signs, and 0 for any other record.
func covered(r snapshot.Record) uint16 {
	if r.Type != dns.TypeRRSIG || len(r.Data) < 2 {
		return 0
	}
	return binary.BigEndian.Uint16(r.Data)
}
