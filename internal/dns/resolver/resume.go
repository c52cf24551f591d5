package resolver

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// After a start, transfers are whole, since an old disk lacks serials that a DNS server may hold: see [served].
// The mirror spares a large zone that. Beside the zone it has a hash of the serials, which no old disk matches.

// serialsHash names the serials that are on disk, and the servers that were offered them.
func (f *follower) serialsHash() []byte {
	state := f.served.state()
	hash := sha256.Sum256(fmt.Append(nil, state.Offered, state.Spent, f.config.Notify))
	return hash[:]
}

// resumable returns the hash for the mirror, or nil unless an IXFR may start from v.
func (f *follower) resumable(v *version) []byte {
	if v == nil || !f.served.allRenewed() || !slices.ContainsFunc(v.bases, func(b base) bool { return b.serial == v.soa.Serial }) {
		return nil
	}
	return f.serialsHash()
}

// resume lets an IXFR start from the first version of this process, if the last process let one.
func (f *follower) resume(v *version) {
	if serials, named := f.mirror.read(v); named && slices.Equal(serials, f.serialsHash()) {
		v.bases = []base{{v.soa.Serial, v.snapshot}}
		f.served.renewAll()
	}
}
