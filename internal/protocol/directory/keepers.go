package directory

// draftsVersion is the first version of the protocol whose witnesses keep drafts.
const draftsVersion = 7

// KeepsNoDrafts reports whether the witness has said that it runs a release which signs, but keeps no drafts.
func (e *Entry) KeepsNoDrafts() bool {
	return e.release.Version != 0 && e.release.Version < draftsVersion
}
