package authority

import (
	"cmp"
	"fmt"
	"slices"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// servesEarly is the version of 0.8.0, the one release that serves a certificate before it is held.
const servesEarly = 8

const spokenFile, spokenFormat = "spoken", "halden-spoken/v1"

// spoken is the newest version that every listed replica was last known to speak. It is in a file,
// so that a replica which is away holds back the next version, and not the one that it has.
type spoken struct {
	version int
	saved   int       // what the file has, or is about to
	saving  *disk.Job // or nil
}

func readSpoken(fs disk.FS) spoken {
	version := wire.Oldest
	sealed, _ := disk.ReadFile(fs, spokenFile) // without it, the version waits for every replica
	data, err := disk.Unseal(spokenFormat, sealed)
	if err == nil && len(data) == 1 {
		version = max(wire.Oldest, min(int(data[0]), wire.Version))
	}
	return spoken{version: version, saved: version}
}

// tendSpoken works it out anew. A replica that has not been heard since the start counts as it did before.
func (r *Replica) tendSpoken() {
	s, most := &r.spoken, wire.Version
	for _, other := range r.others {
		n, _ := r.peers.Last(other)
		most = min(most, cmp.Or(n.Release.Version, s.version))
	}
	s.version = most
	if s.saved != most && len(r.others) > 0 && (s.saving == nil || s.saving.Done()) {
		s.saved = most
		s.saving = r.config.FS.Background(func() {
			_ = disk.WriteFile(r.config.FS, spokenFile, disk.Seal(spokenFormat, []byte{byte(most)})) // the replica watches its folder for failures
		})
	}
}

// admitsAdministrator returns why a listed replica might be unable to read the orders, once they have an administrator's token.
func (r *Replica) admitsAdministrator() error {
	if slices.ContainsFunc(r.orders().Tokens, func(t *orders.Token) bool { return t.MayOrder }) {
		return nil
	}
	for _, other := range r.others {
		n, _ := r.peers.Last(other)
		switch {
		case n.Release.Version == 0:
			return fmt.Errorf("%w: the first administrator's token needs every replica to be upgraded, and %s has not been heard: start it, or remove it", ErrUnavailable, other[1:])
		case n.Release.Version < orders.FirstMayOrder:
			return fmt.Errorf("%w: an administrator's token needs version %d of the protocol: upgrade the replica %s", ErrConflict, orders.FirstMayOrder, other[1:])
		}
	}
	return nil
}

// tendVersion chooses the version of the protocol: the newest that every replica and nearly
// every witness speaks. Standbys choose too, so that a new leader goes on where the last one was.
func (r *Replica) tendVersion() {
	r.tendSpoken()
	if r.version.Follow(r.directory.Common(r.spoken.version), r.now) {
		r.env.Log.Info("the version of the protocol in use has changed", "version", r.version.InUse())
	}
}

// Runners says which release each witness runs.
func (r *Replica) Runners() []directory.Runner { return r.directory.Runners() }

// Ailments says which witnesses would not sign now, and why.
func (r *Replica) Ailments(isAbsent func(index int) bool) []directory.Ailment {
	return r.directory.Ailments(isAbsent)
}
