package resolver

import "halden.example/halden/snapshot"

// CheckZone returns an error if a resolver that starts with s would hold it back as broken.
func CheckZone(s *snapshot.Snapshot) error { return new(Judge).Check(s) }

// A Judge checks the versions of a zone as a resolver does, each by its difference from the last sound one.
type Judge struct{ good *version }

// Check returns an error if a resolver would hold s back as broken.
func (j *Judge) Check(s *snapshot.Snapshot) error {
	v, err := newVersion(position{snapshot: s}, j.good)
	if err == nil {
		err = v.check(j.good)
	}
	if err == nil {
		j.good = v
	}
	return err
}

// Recall takes s for the last sound version, since an earlier process has found it so. It checks no signature.
func (j *Judge) Recall(s *snapshot.Snapshot) error {
	v, err := newVersion(position{snapshot: s}, nil)
	if err == nil {
		err = v.recall()
	}
	if err == nil {
		v.survey(nil)
		j.good = v
	}
	return err
}
