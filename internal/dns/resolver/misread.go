package resolver

import (
	"cmp"
	"sync"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Unbound misreads some zones in a copy of its own. For those it has a stub zone, and asks here. If it has a copy all
// the same, /readyz fails. See journal/what-unbound-may-cache.md.

const misread trouble = "the zone is verified, but Unbound misreads some names in its copy: run \"halden setup resolver\" again"

// NeedsStubMetric is 1 while [NeedsStub] holds for the zone that is served.
const NeedsStubMetric = metricPrefix + needsStubGauge

const needsStubGauge = "unbound_needs_stub"

// NeedsStub reports whether Unbound should ask for the records of a zone, and hold no copy.
func NeedsStub(s *snapshot.Snapshot) bool {
	v, err := newVersion(position{snapshot: s}, nil)
	if err != nil || s.CheckWithin(snapshot.MaxLimit) != nil || v.recall() != nil {
		return false
	}
	v.survey(nil)
	return v.needsStub()
}

// survey finds the shape of v, which has passed, by its difference from old, which may be nil.
func (v *version) survey(old *version) {
	if old != nil {
		v.shape = old.shape
	}
	shape, verified := v.shape.Next(v.snapshot), v.verified
	v.shape = shape
	v.misreading = sync.OnceValue(func() error { return cmp.Or(shape.MisleadsUnbound(), shape.FailsUnbound(verified)) })
}

// needsStub also holds under a wildcard at the apex, where any registrant's leftover glue would be misread.
func (v *version) needsStub() bool {
	return v.snapshot.Lookup(zone.WildcardAt(v.apex)) != nil || v.misreading() != nil
}
