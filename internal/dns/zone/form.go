package zone

import (
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// CheckForm returns an error unless the names that differ between two snapshots pass [CheckName].
func CheckForm(old, next *snapshot.Snapshot) error {
	return snapshot.CheckDifferences(old, next, CheckName)
}

// CheckName returns an error unless a name's new records are well-formed. That is stricter than [snapshot.Snapshot.Check]
// for the records that are added: it parses the types that witnesses leave opaque, and bounds their RRsets.
// Resolvers hold back a zone that fails it, so it must go on passing all that has been published.
func CheckName(d snapshot.Difference) error {
	if e, ok := errors.AsType[*snapshot.FormError](snapshot.CheckRecords(d.Name, d.New)); ok {
		return fmt.Errorf("bad %v record of %v: %w", dns.Type(e.Type), e.Name, e.Err)
	}
	added := addedIn(d)
	for _, r := range added {
		if err := check(d.Name, r); err != nil {
			return err
		}
	}
	return checkSizes(d.Name, d.New, added)
}

// addedIn is [snapshot.Difference.Added] for one who only reads the result. It copies nothing for a new name.
func addedIn(d snapshot.Difference) []snapshot.Record {
	if len(d.Old) == 0 {
		return d.New
	}
	return d.Added()
}
