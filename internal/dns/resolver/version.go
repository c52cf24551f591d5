package resolver

import (
	"errors"
	"fmt"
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
	time     time.Time // as of which it is known to be the newest: see [client.Entry]
	snapshot *snapshot.Snapshot
}

func (p position) stated() stated { return stated{p.Number, p.snapshot.Root()} }

// A version is a position whose snapshot is a zone that DNS servers can load.
// It is immutable once it is offered.
type version struct {
	position
	apex snapshot.Name
	soa  *dns.SOA

	// verified lets the next version be checked by its difference. It is nil until v is checked or recalled.
	verified *zone.Verified
	shape    *zone.Shape // is set by [version.check] or [version.survey]

	// bases are the recent snapshots that IXFR may start from. Each is the only one
	// that was ever offered under its serial: see [served].
	bases []base
	// replaced says, by serial, about how many bytes of each base later versions have replaced.
	replaced map[uint32]int
}

type base struct {
	serial   uint32
	snapshot *snapshot.Snapshot
}

// maxBases is plenty for servers on this machine, which are told of each serial.
const maxBases = 8

// replacedLimit bounds what the bases hold beyond the zone itself. A server that is further behind gets the whole zone.
func (v *version) replacedLimit() int { return max(v.snapshot.Size()/4, 16<<20) }

// replacedSince estimates the bytes of old that v does not share, and stops counting past the limit.
func (v *version) replacedSince(old *version) (size int) {
	const withEachName = 2 << 10 // its neighbours are copied with it
	for d := range snapshot.Differences(old.snapshot, v.snapshot) {
		for _, r := range d.Old {
			size += len(r.Data)
		}
		if size += withEachName; size > v.replacedLimit() {
			break
		}
	}
	return min(size, old.snapshot.Size())
}

// newVersion keeps the apex of old, which may be nil, if that is still one.
func newVersion(at position, old *version) (*version, error) {
	v := &version{position: at}
	if old != nil && has(at.snapshot.Lookup(old.apex), dns.TypeSOA) {
		v.apex = old.apex
	} else {
		v.apex = zone.FindApex(at.snapshot)
	}
	if v.soa = zone.SOA(v.apex, at.snapshot.Lookup(v.apex)); v.soa == nil {
		return nil, errors.New("not all of its names lie under one SOA record")
	}
	return v, nil
}

// check returns an error if a DNS server would refuse v, load only part of it, or find
// its signatures false. It looks at what differs from good, which has passed or is nil.
func (v *version) check(good *version) (err error) {
	old, verified, shape := snapshot.Empty(), (*zone.Verified)(nil), (*zone.Shape)(nil)
	if good != nil && good.apex == v.apex {
		old, verified, shape = good.snapshot, good.verified, good.shape
	}
	pass := snapshot.NewPass(old, v.snapshot)
	verify, survey := verified.Begin(pass), shape.Begin(pass)
	err = pass.Check(func(d snapshot.Difference) error {
		switch {
		case len(d.New) > 0 && !d.Name.Within(v.apex):
			return fmt.Errorf("%v is outside the zone %v", d.Name, v.apex)
		case d.Name != v.apex && has(d.New, dns.TypeSOA):
			return fmt.Errorf("%v has a second SOA record", d.Name)
		case d.Name == v.apex && has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS):
			return fmt.Errorf("%v has lost its NS records", d.Name)
		}
		return zone.CheckName(d)
	})()
	if err != nil {
		return err
	}
	if v.verified, err = verify(); err != nil {
		return err
	}
	if v.shape, err = survey(); err != nil {
		return err
	}
	if err := zone.CheckEntryKept(old, v.snapshot); err != nil || old.Len() > 0 {
		return err
	}
	// No earlier zone shows what this one has lost, so it must have all that a zone may not lose.
	if !has(v.snapshot.Lookup(v.apex), dns.TypeNS) {
		return fmt.Errorf("%v has no NS records", v.apex)
	}
	return zone.CheckEntry(v.snapshot)
}

// survey finds the shape of v, which has passed, by its difference from old, which may be nil.
func (v *version) survey(old *version) {
	if old != nil && v.shape == nil {
		v.shape = old.shape
	}
	v.shape = v.shape.Next(v.snapshot)
}

// recall is check for a version that an earlier process has passed. It makes the indexes, and checks no signature.
func (v *version) recall() (err error) {
	v.verified, err = v.verified.Recall(v.snapshot)
	return err
}

// inherit gives v the bases of old, which may be nil, and itself if its serial is new.
// The base whose root is sent stays however many follow it, for a server may hold it still.
func (v *version) inherit(old *version, unspent bool, sent snapshot.Hash) {
	if old == nil || old.apex != v.apex {
		return
	}
	v.replaced = map[uint32]int{}
	more := v.replacedSince(old)
	for _, b := range old.bases {
		if replaced := old.replaced[b.serial] + more; b.serial != v.soa.Serial && (replaced <= v.replacedLimit() || b.snapshot.Root() == sent) {
			v.bases, v.replaced[b.serial] = append(v.bases, b), replaced
		}
	}
	if unspent {
		v.bases = append(v.bases, base{serial: v.soa.Serial, snapshot: v.snapshot})
	}
	if len(v.bases) > maxBases+1 {
		oldest := slices.IndexFunc(v.bases, func(b base) bool { return b.snapshot.Root() != sent })
		v.bases = slices.Delete(v.bases, oldest, oldest+1)
	}
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
