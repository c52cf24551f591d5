package primary

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// PowerDNS signs as it transfers, and no two ECDSA signatures are alike. So two transfers are of one version
// if they have the same records, signed by the same keys for the same dates.

// sameVersion reports whether two zones differ in no more than the bytes of the signatures in their RRSIG records.
func sameVersion(a, b *snapshot.Snapshot) bool {
	for d := range snapshot.Differences(a, b) {
		if !slices.EqualFunc(withoutSignatureBytes(d.Old), withoutSignatureBytes(d.New), snapshot.Record.Equal) {
			return false
		}
	}
	return true
}

// rrsigFields is the size of all that comes before the signer's name in an RRSIG record: the type, key and dates among it.
const rrsigFields = 18

// withoutSignatureBytes keeps the order of a name's records, since those fields come first in it.
func withoutSignatureBytes(records []snapshot.Record) []snapshot.Record {
	records = slices.Clone(records)
	for i, r := range records {
		if r.Type == dns.TypeRRSIG && len(r.Data) > rrsigFields {
			records[i].Data = r.Data[:rrsigFields]
		}
	}
	return records
}
