package authority

import (
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// tendVersion chooses the version of the protocol: the newest that every replica and nearly
// every witness speaks. Standbys
// choose too, so that a new leader goes on where the last one was.
func (r *Replica) tendVersion() {
	most := wire.Version
	for _, other := range r.others {
		if n, _ := r.peers.Last(other); n.Release.Version != 0 {
			most = min(most, n.Release.Version)
		}
	}
	if r.version.Follow(r.directory.Common(most), r.now) {
		r.env.Log.Info("the version of the protocol in use has changed", "version", r.version.InUse())
	}
}

// Runners says which release each witness runs.
func (r *Replica) Runners() []directory.Runner { return r.directory.Runners() }

// Ailments says which witnesses would not sign now, and why.
func (r *Replica) Ailments(isAbsent func(index int) bool) []directory.Ailment {
	return r.directory.Ailments(isAbsent)
}
