package gate

import (
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A Judge applies a policy to one version of a zone after another, outside any replica. It is for the blinder of
// a private log, whose replicas never see the zone. It is immutable, and the zero value has taken no version.
type Judge struct{ state state }

// Zone returns the last version that was taken, or nil.
func (j Judge) Zone() *snapshot.Snapshot { return j.state.snapshot }

// Next returns the judge that has taken a version, or why the policy refuses that. It does not look at serials.
func (j Judge) Next(p Policy, version *snapshot.Snapshot, now time.Time) (Judge, error) {
	s := j.state
	if s.snapshot == nil {
		s.snapshot = zone.EmptyFor(version.Size())
	}
	s.now = now
	change, _ := zone.Delta{Old: s.snapshot, New: version}.Change([16]byte{})
	p = p.ForWholeZones().Within(snapshot.MaxLimit)
	s, err := s.examine(core.Work{}, p, change.Bytes(), false).decide(core.Work{}, s, now)
	if err != nil {
		return j, err
	}
	if j.Zone() == nil {
		s.average = wire.Average{} // the zone was not empty in the last hour, only unknown
	}
	s.index = s.index.Of(s.snapshot)
	s.published.RecentKeys = s.published.With(s.snapshot, now)
	return Judge{s}, nil
}
