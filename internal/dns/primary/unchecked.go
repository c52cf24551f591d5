package primary

import (
	"encoding/binary"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A replica that starts takes the whole zone, and has no copy to compare that with. If the log has other records under the same
// serial, either an IXFR was false, or the primary has gone back to an old version. So a version that came of IXFRs is noted on disk
// until it has been compared. Without the note, the next version is the repair.

const (
	uncheckedFile   = "primary-unchecked"
	uncheckedFormat = "halden-primary-unchecked/v1"
)

// An unchecked names a version that IXFRs have made. The zero value names none.
type unchecked struct {
	From    int32 // an index in [Follower.servers]
	Serial  uint32
	Records snapshot.Hash // see [recordsOf]
}

// noteUnchecked notes the version that is about to be published, or with nil that all are known to be true.
func (f *Follower) noteUnchecked(version *snapshot.Snapshot) {
	var u unchecked
	if version != nil {
		u = unchecked{f.followed.Load(), serialOf(version, f.Zone), recordsOf(version, f.Zone)}
	}
	if u == f.unchecked {
		return
	}
	data, _ := binary.Append(nil, be, u) // cannot fail: its size is fixed
	if err := disk.WriteFile(f.Folder, uncheckedFile, disk.Seal(uncheckedFormat, data)); err != nil {
		f.Log.Warn("cannot note the version; if its IXFR was false and this replica restarts, only the next version mends that", "reason", err)
	}
	f.unchecked = u
}

// compareWithNote compares a process's first transfer, without its spare records, with what an earlier process has noted.
func (f *Follower) compareWithNote(whole *snapshot.Snapshot) {
	sealed, _ := disk.ReadFile(f.Folder, uncheckedFile)
	data, err := disk.Unseal(uncheckedFormat, sealed)
	if err == nil {
		_, err = binary.Decode(data, be, &f.unchecked)
	}
	u := f.unchecked
	if err != nil || u == (unchecked{}) || u.From != f.followed.Load() || u.Serial != serialOf(whole, f.Zone) || u.Records == recordsOf(whole, f.Zone) {
		return
	}
	f.believed = &u.Records
	f.health.compared(true)
	f.Log.Error(falseIXFR, "serial", u.Serial)
}

// recordsOf returns a hash of all that a zone has but its serial.
func recordsOf(s *snapshot.Snapshot, apex snapshot.Name) snapshot.Hash {
	renumbered, err := zone.Apply(s, []snapshot.Edit{soaEdit(s, apex, 0)})
	if err != nil {
		return s.Root()
	}
	return renumbered.Root()
}
