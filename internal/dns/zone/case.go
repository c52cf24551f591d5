package zone

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// CheckRemovals returns an error if the change that makes next of old removes a record, and leaves one that DNS takes
// for the same. An edit compares a record's data byte for byte, and DNS ignores the case of the names in it.
func CheckRemovals(old, next *snapshot.Snapshot, change []byte) error {
	removals, err := snapshot.Removals(change)
	for _, e := range removals {
		if nameWords[e.Type] == nil {
			continue
		}
		had, left := map[string]bool{}, map[string]snapshot.Record{}
		for _, r := range old.Lookup(e.Name) {
			if r.Type == e.Type {
				had[string(r.Data)] = true
			}
		}
		for _, r := range next.Lookup(e.Name) {
			if r.Type == e.Type && had[string(r.Data)] {
				left[folded(r.Data)] = r
			}
		}
		for _, r := range e.Records {
			twin, found := left[folded(r.Data)]
			if found && !bytes.Equal(twin.Data, r.Data) && isDuplicate(e.Name, r, twin) {
				return fmt.Errorf("%v would keep that record, which is there in other capitals: send \"remove %v %s\"", e.Name, e.Name, typeAndData(twin))
			}
		}
	}
	return err
}

func folded(data []byte) string {
	lower := slices.Clone(data)
	for i, c := range lower {
		if 'A' <= c && c <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return string(lower)
}

func isDuplicate(name snapshot.Name, a, b snapshot.Record) bool {
	first, firstErr := RR(name, a)
	second, secondErr := RR(name, b)
	return firstErr == nil && secondErr == nil && dns.IsDuplicate(first, second)
}
