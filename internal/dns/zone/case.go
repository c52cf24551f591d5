package zone

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// typesWithNames lists the types in whose data the library finds names.
var typesWithNames = []uint16{
	dns.TypeNS, dns.TypeCNAME, dns.TypeDNAME, dns.TypePTR, dns.TypeNSEC, dns.TypeNSAPPTR, dns.TypeMD, dns.TypeMF, dns.TypeMB, dns.TypeMG,
	dns.TypeMR, dns.TypeSOA, dns.TypeMINFO, dns.TypeRP, dns.TypeTALINK, dns.TypePX, dns.TypeMX, dns.TypeAFSDB, dns.TypeRT, dns.TypeKX, dns.TypeLP,
	dns.TypeSVCB, dns.TypeHTTPS, dns.TypeSRV, dns.TypeIPSECKEY, dns.TypeAMTRELAY, dns.TypeNAPTR, dns.TypeSIG, dns.TypeRRSIG, dns.TypeHIP,
}

// CheckRemovals returns an error if the change that makes next of old removes a record, and leaves one that DNS takes
// for the same. An edit compares a record's data byte for byte, and DNS ignores the case of the names in it.
// Its work follows the size of the change, and of the names that it touches, each counted once.
func CheckRemovals(old, next *snapshot.Snapshot, change []byte) error {
	removals, err := snapshot.Removals(change)
	left := map[snapshot.Name]map[spelling]snapshot.Record{}
	for _, e := range removals {
		if !slices.Contains(typesWithNames, e.Type) {
			continue
		}
		if left[e.Name] == nil {
			left[e.Name] = inBoth(old.Lookup(e.Name), next.Lookup(e.Name))
		}
		for _, r := range e.Records {
			// A twin is as long as r.
			twin, found := left[e.Name][spelling{r.Type, folded(r.Data)}]
			if found && !bytes.Equal(twin.Data, r.Data) && isDuplicate(e.Name, r, twin) {
				return fmt.Errorf("%v would keep that record, which is there in other capitals: add \"remove %v %s\" to the change", e.Name, e.Name, typeAndData(twin))
			}
		}
	}
	return err
}

type spelling struct {
	rrtype uint16
	data   string
}

// inBoth returns the records that a change has left, by their data in small letters.
func inBoth(old, next []snapshot.Record) map[spelling]snapshot.Record {
	had, left := map[spelling]bool{}, map[spelling]snapshot.Record{}
	for _, r := range old {
		had[spelling{r.Type, string(r.Data)}] = true
	}
	for _, r := range next {
		if had[spelling{r.Type, string(r.Data)}] {
			left[spelling{r.Type, folded(r.Data)}] = r
		}
	}
	return left
}

func folded(data []byte) string {
	lower := slices.Clone(data)
	fold(lower)
	return string(lower)
}

func fold(data []byte) {
	for i, c := range data {
		if 'A' <= c && c <= 'Z' {
			data[i] += 'a' - 'A'
		}
	}
}

func isDuplicate(name snapshot.Name, a, b snapshot.Record) bool {
	first, firstErr := RR(name, a)
	second, secondErr := RR(name, b)
	return firstErr == nil && secondErr == nil && dns.IsDuplicate(first, second)
}
