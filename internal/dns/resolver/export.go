package resolver

import "halden.example/halden/snapshot"

// CheckZone returns an error if a resolver that starts with s would hold it back as broken.
func CheckZone(s *snapshot.Snapshot) error {
	v, err := newVersion(position{snapshot: s}, nil)
	if err != nil {
		return err
	}
	return v.check(nil)
}
