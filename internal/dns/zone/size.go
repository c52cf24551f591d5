package zone

import (
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// MaxRRset is the most data that BIND takes in one RRset, with 2 more bytes for each record.
// For a larger one it refuses the whole zone.
const MaxRRset = 65512

// checkSizes returns an error if DNS servers could not take the records that were added to a name.
// It leaves the other RRsets alone, so one that is too large already holds up nothing else.
func checkSizes(name snapshot.Name, records, added []snapshot.Record) error {
	total := 0
	for _, r := range records {
		total += 2 + len(r.Data)
	}
	if total <= MaxRRset {
		return nil
	}
	sizes := map[[2]uint16]int{}
	for _, r := range records {
		sizes[[2]uint16{r.Type, r.Covers()}] += 2 + len(r.Data)
	}
	for _, r := range added {
		if size := sizes[[2]uint16{r.Type, r.Covers()}]; size > MaxRRset {
			return fmt.Errorf("the %v records of %v take %d bytes, and BIND loads no zone with over %d", dns.Type(r.Type), name, size, MaxRRset)
		}
	}
	return nil
}
