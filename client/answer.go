package client

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/snapshot"
)

// An Answer is all the records that the zone holds for a name. None means that it
// is proved to hold none, but the name may exist all the same: see [Client.Cover].
type Answer struct {
	Name    snapshot.Name
	Records []snapshot.Record
	Proof   []byte
	Head    *Entry
}

// String returns the records as lines of a zone file.
func (a *Answer) String() string {
	if len(a.Records) == 0 {
		return fmt.Sprintf("; the zone has no records for %v", a.Name)
	}
	lines := make([]string, len(a.Records))
	for i, r := range a.Records {
		lines[i] = fmt.Sprintf("%v %v", a.Name, r)
	}
	return strings.Join(lines, "\n")
}

// Has reports whether the name has a record of that type.
func (a *Answer) Has(rrtype uint16) bool {
	return slices.ContainsFunc(a.Records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
