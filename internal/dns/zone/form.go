package zone

import (
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// CheckForm returns an error unless the names that differ between two snapshots are
// well-formed in next. That is stricter than [snapshot.Snapshot.Check], for it also
// parses the types that the specification leaves opaque, and bounds the records that are added.
func CheckForm(old, next *snapshot.Snapshot) error {
	for d := range snapshot.Differences(old, next) {
		if e, ok := errors.AsType[*snapshot.FormError](snapshot.CheckRecords(d.Name, d.New)); ok {
			return fmt.Errorf("bad %v record of %v: %w", dns.Type(e.Type), e.Name, e.Err)
		}
		added := d.Added()
		for _, r := range added {
			if err := check(d.Name, r); err != nil {
				return err
			}
		}
		if err := checkSizes(d.Name, d.New, added); err != nil {
			return err
		}
	}
	return nil
}
