package zone

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// FindApex returns the owner of the SOA record, in constant time, or "" if s is no
// zone. Unlike [Apex], it does not check that all of s lies within that.
func FindApex(s *snapshot.Snapshot) snapshot.Name {
	root := s.Root()
	slot := &recentApexes[int(root[0])%len(recentApexes)]
	if known := slot.Load(); known != nil && known.root == root {
		return known.apex
	}
	found := &apexOfRoot{root: root}
	for name := range s.Names() {
		found.apex = highestSOA(s, name)
		break
	}
	slot.Store(found)
	return found.apex
}

// recentApexes spares the gate a fifth of its time, since ten of its rules look for the apex of the same two snapshots.
var recentApexes [32]atomic.Pointer[apexOfRoot]

type apexOfRoot struct {
	root snapshot.Hash
	apex snapshot.Name
}

// highestSOA returns the highest of a name and its ancestors that has an SOA record, or "". It looks at none below that.
func highestSOA(s *snapshot.Snapshot, name snapshot.Name) snapshot.Name {
	if len(name) > 1 {
		if apex := highestSOA(s, name.Parent()); apex != "" {
			return apex
		}
	}
	if _, soas := s.First(name, dns.TypeSOA); soas > 0 {
		return name
	}
	return ""
}

// Seals says by what a zone vouches for its own records.
type Seals struct {
	DNSSEC bool // the apex has keys and signatures
	ZONEMD bool
}

// Any reports whether the zone is signed in either way.
func (s Seals) Any() bool { return s.DNSSEC || s.ZONEMD }

// SealsOf returns the seals of a zone, in constant time.
func SealsOf(s *snapshot.Snapshot) Seals {
	records := s.Lookup(FindApex(s))
	return Seals{has(records, dns.TypeDNSKEY) && has(records, dns.TypeRRSIG), has(records, dns.TypeZONEMD)}
}

// A Verified is a zone that has passed, with the indexes by which another can be checked at the cost of their
// difference. It is immutable. A nil one stands for the empty zone, so the whole check is the same code as any other.
type Verified struct {
	view
	tables [tables]*tally // all nil unless the zone has DNSSEC
	// uncovered has the names, by their hashes, that lack an NSEC3 record outside any opt-out span.
	// They may, since their parents lack one too. Only a zone that mixes both kinds of span has any.
	uncovered map[string]snapshot.Name
	read      int
}

// Next returns an error if s has a ZONEMD record that does not match it, or is signed and has a missing or false
// signature or a broken chain of NSEC or NSEC3 records. It ignores the dates of signatures: see [Verified.Inception] and
// [Verified.Expiry], and also [Uncheckable].
//
// Whether s passes does not depend on v, but the cost does. It follows their difference, and large work uses all
// cores. All names are read for a ZONEMD record, and as [step.bearsOnAll] says. An unsigned zone passes in constant time.
func (v *Verified) Next(s *snapshot.Snapshot) (*Verified, error) {
	return v.Begin(snapshot.NewPass(snapshot.Empty(), s))()
}

// Begin is [Verified.Next] for the new snapshot of a pass.
func (v *Verified) Begin(pass *snapshot.Pass) func() (*Verified, error) {
	advance := v.beginAdvance(pass, false)
	return func() (*Verified, error) {
		next, err := advance()
		if err == nil {
			err = next.checkDigest()
		}
		if err != nil {
			return nil, err
		}
		return next, nil
	}
}

// checkDigest is the last step in making v, if its zone has a ZONEMD record.
func (v *Verified) checkDigest() error {
	s := v.snapshot
	if !SealsOf(s).ZONEMD {
		return nil
	}
	v.read += s.Size()
	return cmp.Or(v.checkDigestedSpares(), verifyDigest(s, FindApex(s)))
}

// Recall is [Verified.Next] for a snapshot that is known to have passed. It checks no signature and no digest.
func (v *Verified) Recall(s *snapshot.Snapshot) (*Verified, error) {
	return v.beginAdvance(snapshot.NewPass(snapshot.Empty(), s), true)()
}

func (v *Verified) beginAdvance(pass *snapshot.Pass, trusted bool) func() (*Verified, error) {
	s := pass.New
	switch seals := SealsOf(s); {
	case seals.Any() && s.CheckWithin(snapshot.MaxLimit) != nil:
		return concluded(nil, s.CheckWithin(snapshot.MaxLimit))
	case !seals.DNSSEC:
		return concluded(&Verified{view: view{snapshot: s}}, nil)
	}
	return v.beginStep(pass, viewOf(s), trusted, excuses{})
}

func concluded(v *Verified, err error) func() (*Verified, error) {
	return func() (*Verified, error) { return v, err }
}

// Zone returns that of v.
func (v *Verified) Zone() *snapshot.Snapshot {
	if v == nil {
		return snapshot.Empty()
	}
	return v.snapshot
}

// Read returns how many bytes of records were read to make v.
func (v *Verified) Read() int { return v.read }

// Verify is [Verified.Next] and [CheckEntryKept], for one who keeps no indexes. verified is nil, or a snapshot that has passed.
func Verify(s, verified *snapshot.Snapshot) error {
	verified = cmp.Or(verified, snapshot.Empty())
	v, _ := (*Verified)(nil).Recall(verified) // if that fails, all of s is checked
	if _, err := v.Next(s); err != nil {
		return err
	}
	return CheckEntryKept(verified, s)
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}

// decode returns those of a name's records that have one type, and can be parsed.
func decode[T dns.RR](name snapshot.Name, records []snapshot.Record, rrtype uint16) (all []T) {
	for _, r := range records {
		if r.Type != rrtype {
			continue
		}
		if rr, err := RR(name, r); err == nil {
			all = append(all, rr.(T))
		}
	}
	return all
}
