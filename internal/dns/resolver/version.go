package resolver

import (
	"errors"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A position is a verified place in the log.
type position struct {
	cosign.Checkpoint
	time     time.Time // of the first certificate that was seen for it
	snapshot *snapshot.Snapshot
}

// A version is a position whose snapshot can be served as a zone. It is immutable.
type version struct {
	position
	apex snapshot.Name
	soa  *dns.SOA

	// DNS servers know a zone only by its serial. If the authority changes the zone
	// without taking a serial higher than all before, they do not hear of it.
	highest uint32
	stuck   bool

	// bases are the recent snapshots that IXFR may start from. Each is the only
	// one that was ever served under its serial: the difference from any other
	// would leave the receiver with a zone that nobody cosigned. That rules out
	// the first, since an earlier process may have served its serial.
	bases []base
}

type base struct {
	serial   uint32
	snapshot *snapshot.Snapshot
}

// maxBases is plenty for servers on this machine, which are told of each serial.
const maxBases = 8

// next returns the version at a later position than v, which may be nil.
func (v *version) next(at position) (*version, error) {
	if v != nil && v.snapshot.Root() == at.snapshot.Root() {
		next := *v
		next.position = at
		return &next, nil
	}
	next := &version{position: at}
	if v != nil {
		next.apex, next.soa = v.apex, zone.SOA(v.apex, at.snapshot.Lookup(v.apex))
	}
	if next.soa == nil {
		next.apex, next.soa = findApex(at.snapshot)
	}
	if next.soa == nil {
		return nil, errors.New("its snapshot has no SOA record, or two at its top")
	}
	serial := next.soa.Serial
	switch {
	case v == nil || v.apex != next.apex:
		next.highest = serial
	case zone.Newer(serial, v.highest):
		next.highest = serial
		next.bases = append(slices.Clone(v.bases[max(len(v.bases)-maxBases, 0):]), base{serial, at.snapshot})
	default:
		next.highest, next.stuck = v.highest, true
		next.bases = slices.DeleteFunc(slices.Clone(v.bases), func(b base) bool { return b.serial == serial })
	}
	return next, nil
}

// findApex returns the shortest name that has an SOA record.
func findApex(s *snapshot.Snapshot) (apex snapshot.Name, soa *dns.SOA) {
	for name, records := range s.All() {
		if apex == "" || len(name) < len(apex) {
			if found := zone.SOA(name, records); found != nil {
				apex, soa = name, found
			}
		}
	}
	return apex, soa
}
