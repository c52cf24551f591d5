package primary

import (
	"cmp"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// trim returns a version as it is published, and logs each record that it newly sets aside.
func (f *Follower) trim(version *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	trimmed, err := zone.Publishable(version, f.trimmed)
	if err != nil || version.CheckWithin(snapshot.MaxLimit) == nil || trimmed.CheckWithin(snapshot.MaxLimit) != nil { // nothing is set aside, or the gate will refuse it
		return trimmed, err
	}
	for d := range snapshot.Differences(cmp.Or(f.trimmed, snapshot.Empty()), trimmed) {
		for _, r := range d.Added() {
			if own, ok := zone.SetAside(d.Name, r, f.Zone); ok {
				f.Log.Warn("a record that cannot be published is set aside, so validators fail for its name: correct it at the primary", "record", zone.Text(d.Name, own))
			}
		}
	}
	return trimmed, nil
}
